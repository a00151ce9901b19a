package virtual_test

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/memnet"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// The set-up is in secondimport_test.go and secondpool_test.go. Our pool imports a key to operators 1 to 4.

func twoCommittees() virtual.Options {
	options := oneImport()
	options.Scenario = "{operators: 8, validators: 1, slots_per_epoch: 4, slots: 48, proposal_share: 0}"
	options.Committee = []uint32{1, 2, 3, 4}
	return options
}

func TestAnOperatorRefusesAKeyThatAnotherOfItsPoolsHas(t *testing.T) {
	t.Parallel()
	for says, importThere := range map[string]func(secondPool, *tbls.SecretKey){
		"another pool has dealt us a share": func(p secondPool, key *tbls.SecretKey) { p.deal(key, 4, 5, 6, 7) },
		"imported into the pool":            func(p secondPool, key *tbls.SecretKey) { p.ok(p.logSwitch(p.deal(key, 5, 6, 7, 8))) },
	} {
		t.Run(says, func(t *testing.T) {
			t.Parallel()
			options := twoCommittees()
			options.Scenario = "{operators: 8, validators: 4, slots_per_epoch: 4, slots: 24, proposal_share: 0}" // with more room
			virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(0.7)
				secret := keyOnTheChain(n)
				importThere(serveSecondPool(n), secret)
				outcome, err := n.Pool.Try(importToFour(secret))
				if err != nil || !strings.Contains(outcome.String(), says) || strings.Contains(outcome.String(), "may sign") {
					n.T.Errorf("the import says: %v %v", outcome, err)
				}
			})
		})
	}
}

// Both pools deal before either logs its sharing. A claim with another key's proof must hold nothing up.
func TestNoCheckEndsWhileAnotherPoolProvesAnImportOfTheKey(t *testing.T) {
	t.Parallel()
	for name, byOwner := range map[string]bool{"by the owner": true, "by a pool without the key": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, twoCommittees(), func(n *virtual.Network) {
				n.RunTo(0.7)
				secret := keyOnTheChain(n)
				second, prover := serveSecondPool(n), secret
				if !byOwner {
					prover = keyOnTheChain(n)
				}
				dealt := second.deal(secret, 5, 6, 7, 8)
				n.Pool.DieAtSwitch(importToFour(secret))
				dealt.Whole = prover
				if void := second.logSwitch(dealt); (void == nil) != byOwner {
					n.T.Fatalf("the second pool's switch: %v", void)
				}
				n.Pool.Do(resume)
				for _, o := range n.Operators(1, 2) { // they stop serving it, and so tell their peers that the check has ended
					second.ok(os.Remove(secondPoolsFile(o)))
				}
				n.RunTo(48)
				if votes := votesOfTheImport(n); (len(votes) == 0) != byOwner {
					n.T.Errorf("the key has %d votes", len(votes))
				}
			})
		})
	}
}

// otherPool makes a pool of operators 5 to 8, which then serve no other, and opens it with its guardian.
func otherPool(n *virtual.Network) *coordinator.Pool {
	for _, o := range n.Operators(5, 6, 7, 8) {
		if err := os.Remove(must(filepath.Glob(filepath.Join(o.Dir, operator.PoolsDir, "*.json")))[0]); err != nil {
			n.T.Fatal(err)
		}
	}
	return otherPoolFrom(n, 5)
}

// otherPoolFrom makes a pool of four operators in a row, has them serve it too, and opens it with its guardian.
func otherPoolFrom(n *virtual.Network, first uint32) *coordinator.Pool {
	ours, dir, password := n.Pool.Log().Definition, n.T.TempDir(), vault.PasswordOf("the other pool's")
	guardian := filepath.Join(n.T.TempDir(), "guardian")
	definition := must(folder.Init(dir, folder.InitOptions{
		Definition: manifest.PoolDefinition{
			Name: "other", Network: ours.Network, ChainSpec: must(operator.LoadRecord(n.Operator(first).Dir)).ChainSpec(), Withdrawal: ours.Withdrawal,
			Operators: ours.Operators[first-1:][:4], Policy: ours.Policy,
		},
		GuardianFile: guardian, Password: password, GuardianPassword: password, Cost: vault.Light,
	}))
	for _, o := range n.Operators(first, first+1, first+2, first+3) {
		if err := manifest.Save(secondPoolsFile(o), definition); err != nil {
			n.T.Fatal(err)
		}
	}
	n.RunFor(2 * time.Second)
	p := must(coordinator.Open(dir, password))
	if err := p.UnlockGuardian(guardian, password); err != nil {
		n.T.Fatal(err)
	}
	return p
}

// No member serves both pools, so none has more reason to wait than if the other pool did not exist. Only the claim
// stands between the two commands.
func TestTwoPoolsThatCannotSeeEachOtherDoNotBothClearAKey(t *testing.T) {
	t.Parallel()
	options := twoCommittees()
	options.Scenario = "{operators: 8, validators: 1, slots_per_epoch: 8, slots: 96, proposal_share: 0}" // both mandates in one epoch
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(0.7)
		secret, other := unclaimedKey(n), otherPool(n)
		defer func() { _ = other.Close() }()
		var ours, theirs *report.Outcome
		must(n.Pool.Try(func(ctx context.Context, p *coordinator.Pool) (_ *report.Outcome, err error) {
			other.Sockets, other.Beacon, other.Execution = p.Sockets, p.Beacon, p.Execution
			var both sync.WaitGroup
			defer both.Wait()
			both.Go(func() { theirs = must(importWith(secret, duty.Watermark{})(ctx, other)) })
			ours, err = importToFour(secret)(ctx, p)
			return ours, err
		}))
		n.RunTo(92)
		cleared := map[bool]int{}
		for _, o := range n.Operators() {
			if v, has := o.Shares().Validators.Find(secret.PublicKey()); has && v.Current().Doppelganger.State == sharedb.DoppelgangerPassed {
				cleared[o.ID <= 4]++
			}
		}
		if len(cleared) != 1 || cleared[ours.Done == 1] != 4 || len(votesOfTheImport(n)) == 0 {
			n.T.Errorf("%d and %d members may sign in epoch %d, and the key has %d votes",
				cleared[true], cleared[false], n.Epoch(), len(votesOfTheImport(n)))
		}
		if said := ours.String() + theirs.String(); ours.Done+theirs.Done != 1 || !strings.Contains(said, "another pool has claimed it") {
			n.T.Errorf("the commands say: %s", said)
		}
	})
}

// A second pool admits an operator, and opens an import to it and to two of ours. Between Open and Store, a reorg
// drops the import. Whatever our operators answer, they must be able to start again.
func TestASecondPoolCannotKeepAnOperatorFromStarting(t *testing.T) {
	t.Parallel()
	for name, reorgs := range map[string]bool{"control": false, "reorg": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, virtual.Options{Scenario: "{validators: 16, slots_per_epoch: 4, slots: 40}"}, func(n *virtual.Network) {
				second := serveSecondPool(n)
				storeAfterAReorg(second, reorgs)
				for _, o := range n.Operators(1, 2) {
					second.ok(os.Remove(secondPoolsFile(o)))
					for range 2 {
						o.Restart(time.Second)
						if err := o.Err(); err != nil {
							n.T.Errorf("operator %d does not start: %v", o.ID, err)
						}
					}
					n.RunFor(2 * n.Chain.SlotLength)
				}
				n.ExpectAllLanded(28, 40)
			})
		})
	}
}

func storeAfterAReorg(p secondPool, reorgs bool) {
	p.n.RunTo(1)
	p.ok(p.order(mandate.Order{Admit: []manifest.OperatorRecord{madeUp(p.n, 105)}}))
	p.ok(p.send(poolstate.Entry{Confirm: new(p.State.LastMandate)}))
	runEpochs(p.n, 3) // an admission counts once it is final
	open := p.open(must(tbls.GenerateKey(rand.Reader)), 1, 2, 101, 105)
	if reorgs {
		p.n.Ledger.Reorg(2, true)
		if p.read(); p.State.Records > 2 {
			p.n.T.Fatal("the reorg has kept the import")
		}
	}
	p.n.RunFor(2 * p.n.Chain.SlotLength)
	for _, conn := range open.conns {
		_, _ = askOne(conn, keyapi.Store, open.choice()) // a refusal would do
		_ = conn.Close()
	}
}

// laneWriter writes to a pool's lane and calls its operators with code of its own, so it passes over a command's checks.
type laneWriter struct {
	*testpool.Pool // its state is the chain's, as of the last call of read

	n          *virtual.Network
	host       *memnet.Host
	definition manifest.PoolDefinition
}

func newLaneWriter(n *virtual.Network, definition manifest.PoolDefinition) *laneWriter {
	w := &laneWriter{Pool: testpool.From(nil), n: n, host: n.Stranger(netip.MustParseAddr("10.254.0.1")), definition: definition}
	w.read()
	return w
}

func (w *laneWriter) ok(err error) {
	w.n.T.Helper()
	if err != nil {
		w.n.T.Fatal(err)
	}
}

func (w *laneWriter) read() { w.State, w.Now = w.n.LogOf(w.definition), time.Now() }

// send has a block take an entry, and returns why that is void, if it is.
func (w *laneWriter) send(entry poolstate.Entry) error {
	w.read()
	sealed, records := w.Seal(w.HotKey, entry), w.State.Records
	void := w.Land(sealed)
	w.n.Ledger.Submit(sealed.Call())
	for w.read(); w.State.Records == records; w.read() {
		w.n.RunFor(w.n.Chain.SlotLength / 2)
	}
	return void
}

func (w *laneWriter) order(order mandate.Order, keys ...ed25519.PrivateKey) error {
	w.read()
	return w.send(poolstate.Entry{Mandate: w.Mandate(order, keys...)})
}

// call connects to an operator with the hot key.
func (w *laneWriter) call(id cluster.OperatorID) *keyapi.Conn {
	to := w.State.Operators[id]
	raw, err := p2p.Call(w.n.T.Context(), w.host, to.Address, to.Identity[:], to.Network.GenesisValidatorsRoot, w.HotKey)
	w.ok(err)
	conn := &keyapi.Conn{Conn: raw}
	w.n.T.Cleanup(func() { _ = conn.Close() })
	_, err = askOne(conn, keyapi.Greet, keyapi.Greeting{Version: keyapi.Version, Pool: w.State.Pool})
	w.ok(err)
	return conn
}

// askOne puts one question to an operator. A refusal is an error.
func askOne[Q, A any](conn *keyapi.Conn, step keyapi.Step[Q, A], question Q) (A, error) {
	result, err := step.AskOne(conn, question, time.Minute)
	return result.Answer, cmp.Or(err, result.Err())
}

// madeUp returns the record of an operator whose identity the test has. Nothing answers at its address.
func madeUp(n *virtual.Network, id cluster.OperatorID) manifest.OperatorRecord {
	record := testpool.Record(id)
	record.Network = must(operator.LoadRecord(n.Operator(1).Dir)).Network
	record.Address = fmt.Sprint("10.254.0.1:", id)
	return must(record.Sign(testpool.Identity(id)))
}

// secondPool is another pool that all of a run's operators serve. It has no key of theirs, or of the first pool's.
// It has made up operators 101 to 103.
type secondPool struct{ *laneWriter }

func serveSecondPool(n *virtual.Network) secondPool {
	definition := testpool.Definition(4, func(d *manifest.PoolDefinition) {
		d.Name, d.Delay, d.Operators = "second", 0, nil
		for _, o := range n.Operators() {
			d.Operators = append(d.Operators, must(operator.LoadRecord(o.Dir)))
		}
		d.Network, d.ChainSpec = d.Operators[0].Network, d.Operators[0].ChainSpec()
		for _, id := range testpool.IDs(101, 103) {
			d.Operators = append(d.Operators, madeUp(n, id))
		}
	})
	p := secondPool{newLaneWriter(n, definition)}
	for _, o := range n.Operators() {
		p.ok(manifest.Save(secondPoolsFile(o), definition))
	}
	n.RunFor(2 * time.Second)
	return p
}

// secondPoolsFile is what `splitkey serve --stop` removes.
func secondPoolsFile(o *virtual.Operator) string {
	return filepath.Join(o.Dir, operator.PoolsDir, "second.json")
}

// openImport is a session that each of the run's operators among its members has opened.
type openImport struct {
	key     *tbls.SecretKey
	session dkg.Session
	conns   []*keyapi.Conn
}

// open orders the import of a key, and splits it for the members.
func (p secondPool) open(key *tbls.SecretKey, members ...cluster.OperatorID) openImport {
	p.ok(p.order(testpool.Import(key.PublicKey(), members)))
	v := p.State.Validator(manifest.ImportID(key.PublicKey()))
	open := openImport{key: key, session: dkg.NewSession(p.State, v, nil, p.State.Expiry(time.Now()))}
	open.session.Importer = manifest.KeyOf(p.HotKey)
	for place, deal := range must(open.session.Split(key, p.HotKey)) {
		if id := members[place]; id < 100 {
			conn := p.call(id)
			_, err := askOne(conn, keyapi.Open, keyapi.Opening{Session: open.session, Import: &deal})
			p.ok(err)
			open.conns = append(open.conns, conn)
		}
	}
	return open
}

func (open openImport) choice() keyapi.Choice {
	return keyapi.Choice{Session: open.session.Digest(), Dealers: []int{0}}
}

// dealtImport is a sharing that its members have stored, and that the log lacks.
type dealtImport struct {
	*testpool.Dealt
	receipts []manifest.Signature
}

// deal has the members store their shares of a key. The made-up members sign here.
func (p secondPool) deal(key *tbls.SecretKey, members ...cluster.OperatorID) dealtImport {
	open := p.open(key, members...)
	dealt := dealtImport{Dealt: &testpool.Dealt{Whole: key}}
	for _, conn := range open.conns {
		receipt, err := askOne(conn, keyapi.Store, open.choice())
		p.ok(err)
		dealt.Sharing, dealt.receipts = receipt.Sharing, append(dealt.receipts, receipt.Signature)
	}
	dealt.receipts = append(dealt.receipts, dealt.Receipts()[len(dealt.receipts):]...)
	return dealt
}

// logSwitch proves a sharing with the key that it names as whole, and returns why the record is void, if it is.
func (p secondPool) logSwitch(dealt dealtImport) error {
	p.read()
	return p.send(p.Switches(dealt.Dealt))
}

// commit waits until a logged sharing is final, and gives its certificate to some operators.
func (p secondPool) commit(dealt dealtImport, to ...cluster.OperatorID) {
	p.read()
	first := must(p.State.Find(&dealt.Sharing)).FirstEpoch
	if p.n.Epoch() < first-1 {
		runInto(p.n, first-1, 1)
	}
	cert := must(p.State.Certify(dealt.Sharing, dealt.receipts, nil, first))
	for _, id := range to {
		_, err := askOne(p.call(id), keyapi.Commit, *cert)
		p.ok(err)
	}
}

// A second pool takes 8 seats with keys that have no deposit, and logs many policies for epochs far ahead.
// Each has a long list of builders. The operator then stops serving that pool.
func TestASecondPoolCannotSwellTheVaultForGood(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		policies duty.Epoch
		builders string
	}{
		"control":  {1, "https://builder.example"},
		"spaces":   {64, strings.Repeat(" ", 50_000)},
		"builders": {400, strings.Repeat("https://builder.example/"+strings.Repeat("x", 230)+" ", duty.MaxBuilders)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, virtual.Options{Scenario: "{slots_per_epoch: 4, slots: 56}"}, func(n *virtual.Network) {
				p := serveSecondPool(n)
				var dealt []dealtImport
				for range 8 {
					dealt = append(dealt, p.deal(must(tbls.GenerateKey(rand.Reader)), 1, 101, 102, 103))
					p.ok(p.logSwitch(dealt[len(dealt)-1]))
				}
				for _, d := range dealt {
					p.commit(d, 1)
				}
				p.read()
				for i := range c.policies {
					change := mandate.PoolPolicy{From: 1e9 + i, Policy: p.definition.Policy}
					change.Policy.Builders = duty.BuilderList(c.builders)
					entry := poolstate.Entry{Expiry: p.State.Expiry(p.Now), Mandate: p.Mandate(mandate.Order{Policy: &change})}
					if sealed, err := entry.Write(p.State.Lane, p.HotKey); err == nil { // a refusal would do, or a void record
						_ = p.Land(sealed)
						n.Ledger.Submit(sealed.Call())
					}
				}
				runEpochs(n, 4)

				o := n.Operator(1)
				p.ok(os.Remove(secondPoolsFile(o)))
				n.RunFor(time.Minute)
				if size := testpool.Must(os.Stat(filepath.Join(o.Dir, sharedb.File))).Size(); size > 8<<20 {
					n.T.Errorf("the vault has %d MiB for %d validators", size>>20, o.Shares().Validators.Len())
				}
			})
		})
	}
}
