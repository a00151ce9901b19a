package coordinator_test

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// forge has the Byzantine operators answer Store with a sharing of their choice. They say yes to any Commit.
func (w *world) forge(byzantineIDs []id, change func(manifest.Sharing) manifest.Sharing, commit func(id, manifest.Certificate) keyapi.Committed) {
	w.falsify(byzantineIDs, func(byzantine id, step string, question, answer codec.Raw) any {
		switch step {
		case keyapi.Store.Name:
			receipt, _ := codec.Unmarshal[keyapi.Receipt](answer) // a refusal has none
			sharing := change(receipt.Sharing)
			return keyapi.Receipt{Sharing: sharing, Signature: manifest.Sign(w.nodes[byzantine].stored().Identity, sharing.Digest())}
		case keyapi.Commit.Name:
			return commit(byzantine, must(codec.Unmarshal[manifest.Certificate](question)))
		}
		return nil
	})
}

func holds(id, manifest.Certificate) keyapi.Committed { return keyapi.Committed{Holds: true} }

func TestACapturedCommitteeDestroysNoOtherValidator(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 10)
	made := w.create(four, []id{5, 6, 7, 8})
	victim, theirs := made[0], made[1]
	w.forge([]id{5, 6, 7, 8}, func(r manifest.Sharing) manifest.Sharing {
		r.PublicKey, r.Ticket, r.Former = victim.PublicKey, victim.Ticket, victim.Members
		return r
	}, holds)
	o := must(w.pool.Refresh(t.Context(), []tbls.PublicKey{theirs.PublicKey}))
	if v := w.nodes[1].stored().Validators[victim.PublicKey]; v.HasReplacedShare(12) {
		t.Errorf("refresh of ANOTHER validator: %d done, error %v; honest 1-4 stop and erase for a generation with %d holders", o.Done, o.Err(), len(w.signers(&v.Newest().Certificate)))
	}
}

func TestACapturedCommitteeRedirectsNoStake(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	secret := must(tbls.GenerateKey(rand.Reader))
	shares := must(tbls.Split(secret, 4, 3, rand.Reader))
	w.forge(four, func(r manifest.Sharing) manifest.Sharing {
		r.PublicKey, r.Credentials = secret.PublicKey(), must(deposit.NewCredentials(1, duty.Address{0xba, 0xd}))
		for i, s := range shares {
			r.Shares[i] = s.PublicKey()
		}
		return r
	}, func(m id, c manifest.Certificate) keyapi.Committed {
		root := c.Deposit().SigningRoot(network.GenesisForkVersion)
		partial := shares[m-1].SignPartial(tbls.Hash(root[:]))
		return keyapi.Committed{Holds: true, Deposit: partial[:]}
	})
	w.ok(w.pool.Plan([][]id{four}, coordinator.ValidatorOptions{}))
	o := must(w.pool.Create(t.Context()))
	if d := w.deposits(); len(d) > 0 && d[0].Credentials.Address() != w.pool.Definition().Withdrawal {
		t.Errorf("create: %d done, error %v; the deposit pays %v", o.Done, o.Err(), d[0].Credentials.Address())
	}
}

func TestAnOldRegistryImportsNoKeyToASecondCommittee(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40, 10)
	keys := oneKey()
	restore := w.snapshot()
	for range 10 { // a draw that overlaps the first committee fails; of 600 operators, 97% do not
		restore()
		must(w.pool.Import(t.Context(), keys, 4, 100, coordinator.ValidatorOptions{}))
		committees := map[manifest.Digest][]id{}
		for _, n := range w.nodes {
			if v, ok := n.stored().Validators[keys[0].Secret.PublicKey()]; ok && v.Held() {
				committees[v.Newest().Digest()] = v.Newest().Members.IDs()
			}
		}
		if len(committees) > 1 {
			for _, ids := range committees {
				t.Errorf("committee %v holds the key, and starts in epoch 100", ids)
			}
			return
		}
	}
}

func TestAThiefsKeyDoesNotPassForTheImport(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	ours, thiefs := must(tbls.GenerateKey(rand.Reader)), must(tbls.GenerateKey(rand.Reader))
	stolen := w.secret("pool/"+coordinator.KeyFile, "pool")
	session := dkg.Session{ValidatorParameters: w.pool.Definition().DefaultParameters(), Ticket: dkg.ImportTicket(ours.PublicKey())}
	session.Members = w.committee(four...)
	deals, c, conns := must(session.Split(thiefs, stolen)), manifest.Certificate{}, []*keyapi.Conn{}
	for place, m := range four {
		conn := w.connect(m, session.Pool, nil, w.pool.Operators()...)
		w.ok(ask(conn, keyapi.Open, keyapi.Opening{Session: session, Import: &deals[place]}))
		r, err := put(conn, keyapi.Store, 0, keyapi.Choice{Session: session.Digest(), Dealers: []int{0}})
		if err != nil {
			return
		}
		c.Sharing, c.Receipts, conns = r.Sharing, append(c.Receipts, r.Signature), append(conns, conn)
	}
	w.ok(c.SetLowWatermark(duty.Watermark{Target: 13}, thiefs))
	c.Sign(stolen, nil)
	for _, conn := range conns {
		_ = ask(conn, keyapi.Commit, c)
	}
	o := must(w.pool.Import(t.Context(), []coordinator.WholeKey{{Secret: ours}}, 4, 0, coordinator.ValidatorOptions{}))
	if o.Err() == nil && len(w.nodes[1].shares(ours.PublicKey())) == 0 {
		t.Errorf("%d imported, from epoch %d, and nobody has a share of the staker's key", o.Done, o.Epoch)
	}
}

func TestDiscardForgetsNoFundedValidator(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	w.ok(w.pool.Plan([][]id{four}, coordinator.ValidatorOptions{}))
	backup := w.registry()
	w.done(w.pool.Create(t.Context()))
	w.reopen(backup)
	count := must(w.pool.Discard(t.Context()))
	must(w.pool.Create(t.Context()))
	if file := w.clusterFile(); len(w.pool.Validators()) == 0 {
		t.Errorf("gave up %d; its deposit is out (%d) and it runs; the registry has 0 validators, cluster.json %d", count, len(w.deposits()), len(file.Validators))
	}
}

func TestAnOldRegistryDropsNothingFromTheClusterFile(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	w.create(four)
	backup := w.registry()
	w.create(four, four)
	w.reopen(backup) // as the message for a damaged registry says
	o := must(w.pool.Create(t.Context()))
	if file := w.clusterFile(); len(file.Validators) != 3 {
		t.Errorf("cluster.json had 3 validators, and has %d; the command says %q, error %v", len(file.Validators), o, o.Err())
	}
}

func TestADepositThatAnEarlierCommandBeganComesWithAWarning(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	w.ok(w.pool.Plan([][]id{four}, coordinator.ValidatorOptions{}))
	w.cut("commit", 4)
	must(w.pool.Create(t.Context()))
	w.hooks(nil, nil)
	backup := w.registry()
	w.done(w.pool.Create(t.Context()))
	w.ok(os.RemoveAll(filepath.Join(w.dir, "pool", coordinator.DepositsDir)))
	w.reopen(backup)
	if o := must(w.pool.Create(t.Context())); o.Deposits != "" && o.String() == "" {
		t.Errorf("%d made, and a new %s with no warning", o.Done, filepath.Base(o.Deposits))
	}
}

func TestRefreshWithAnOldRegistryClaimsNoSuccess(t *testing.T) {
	t.Parallel()
	w, old := afterAnEviction(t)
	before := w.pool.Validators()[0]
	w.epoch.Add(100)
	w.reopen(old)
	if o := must(w.pool.Refresh(t.Context(), nil)); o.Err() == nil && w.pool.Validators()[0].Digest() == before.Digest() {
		t.Errorf("in epoch %d: reshared %d, from epoch %d, %q; the shares are the same", w.epoch.Load(), o.Done, o.Epoch, o)
	}
}

func TestAnOldRegistrySeatsNoEvictedOperator(t *testing.T) {
	t.Parallel()
	w, old := afterAnEviction(t)
	w.epoch.Add(1)
	w.reopen(old)
	must(w.pool.Replace(t.Context(), 3))
	o := must(w.pool.Replace(t.Context(), 3))
	if c := w.pool.Validators()[0]; c.Members.Place(4) >= 0 {
		t.Errorf("evicted operator 4 sits again: %v; %d done %q", c.Members.IDs(), o.Done, o)
	}
}

func TestAReplacedOperatorLosesItsPlannedSeats(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 10)
	w.create(four)
	w.ok(w.pool.Plan([][]id{four}, coordinator.ValidatorOptions{}))
	w.done(w.pool.Replace(t.Context(), 4, 5))
	must(w.pool.Create(t.Context()))
	if all := w.pool.Validators(); len(all) > 1 && all[1].Members.Place(4) >= 0 {
		t.Errorf("after its replacement, operator 4 gets a share of a new key: %v", all[1].Members.IDs())
	}
}

func TestMembersConfirmNoWatermarkThatTheyIgnore(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	keys := oneKey()
	key := keys[0].Secret.PublicKey()
	w.done(w.pool.Import(t.Context(), keys, 4, 0, coordinator.ValidatorOptions{}))
	w.epoch.Store(14)
	w.clearDoppelgangerChecks()
	w.cut("survey", four...) // or: the doppelganger check ends between the survey and the commit
	o := must(w.pool.Import(t.Context(), keys, 4, 30, coordinator.ValidatorOptions{}))
	if watermark := w.nodes[1].stored().Validators[key].Newest().LowWatermark; o.Err() == nil && watermark.Target < 30 {
		t.Errorf("imported, to sign from epoch %d; the members sign from %d", o.Epoch, watermark.Target)
	}
}

func TestAnImportWhoseSharesAreGoneCanBeRedone(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	keys := oneKey()
	w.importAndLose(keys)
	if o := must(w.pool.Import(t.Context(), keys, 4, 0, coordinator.ValidatorOptions{})); o.Err() != nil {
		t.Errorf("even after a discard: %v", o)
	}
}

func TestAnEditedRegistryIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 10)
	secret := must(tbls.GenerateKey(rand.Reader))
	w.ok(w.pool.Plan([][]id{four}, coordinator.ValidatorOptions{}))
	var b map[string]any
	w.ok(json.Unmarshal(w.registry(), &b))
	plan := b["validators"].([]any)[0].(map[string]any)["plan"].(map[string]any)
	parameters := plan["parameters"].(map[string]any)
	parameters["gwei"], parameters["withdrawal_credentials"] = 0, manifest.Digest{} // as for an import
	plan["ticket"], plan["members"] = dkg.ImportTicket(secret.PublicKey()), []id{5, 6, 7, 8}
	b["retired"] = map[string]bool{"5": true, "6": true, "7": true, "8": true}
	w.ok(w.pool.Close())
	w.ok(os.WriteFile(filepath.Join(w.dir, "pool", coordinator.RegistryFile), must(json.Marshal(b)), 0o600))
	_, err := coordinator.Open(filepath.Join(w.dir, "pool"), password)
	w.refused("was edited", err)
}

func TestTheLargestHonestMessagesFit(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 13, 10)
	all := []id{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13}
	w.ok(w.pool.Plan([][]id{all}, coordinator.ValidatorOptions{Graffiti: strings.Repeat("<", 32), Compounding: true, Gwei: 2048e9}))
	w.done(w.pool.Create(t.Context()))
	w.done(w.pool.Refresh(t.Context(), nil))
	c := *w.pool.Validators()[0]
	for i := range c.Members {
		c.Members[i].ID, c.Former[i].ID = math.MaxUint32, math.MaxUint32
	}
	big := duty.Watermark{Source: 9999999, Target: 9999999, Slot: 999999999}
	for i := range c.Handovers {
		c.Handovers[i].From, c.Handovers[i].SigningLimit = math.MaxUint32, big
		// A Byzantine member may pad its handover with as many unknown fields as a reader takes.
		c.Handovers[i].Unknown = codec.Unknown(slices.Concat(codec.Marshal(codec.FirstOptional), codec.Marshal(make([]byte, codec.MaxUnknown-5))))
	}
	fits := func(name string, one any) {
		size := len(codec.Marshal(one))
		if t.Logf("%s: %d bytes", name, size); size > 16<<10 {
			t.Errorf("%s does not fit", name)
		}
	}
	fits("holding", keyapi.Result[keyapi.Holding]{Answer: keyapi.Holding{Generations: []uint32{1, 2}, Newer: &c, PendingReshare: &manifest.PendingReshare{Sharing: c.Sharing, Receipts: c.Receipts}}})
	fits("opening", keyapi.Opening{Session: dkg.Session{ValidatorParameters: c.ValidatorParameters, Members: c.Members, Previous: &c}})
	fits("choice", keyapi.Choice{Dealers: []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}})
	fits("awaited", keyapi.Awaited{Dealers: all})
	fits("pending", keyapi.Result[keyapi.Holding]{Answer: keyapi.Holding{Generations: []uint32{0}, Pending: slices.Repeat([]uint32{1}, 8)}})
}

func TestAThiefsAttemptDoesNotBlockANewcomer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 10)
	c := w.create(four)[0]
	session := dkg.Session{ValidatorParameters: w.pool.Definition().DefaultParameters(), Ticket: c.Ticket} // the ticket is in cluster.json
	session.Members = w.committee(5, 6, 7, 8)
	deals := must(session.Split(must(tbls.GenerateKey(rand.Reader)), w.secret("pool/"+coordinator.KeyFile, "pool")))
	conn := w.connect(5, session.Pool, nil, w.pool.Operators()...)
	_ = ask(conn, keyapi.Open, keyapi.Opening{Session: session, Import: &deals[0]})
	_ = ask(conn, keyapi.Store, keyapi.Choice{Session: session.Digest(), Dealers: []int{0}})
	_ = conn.Close()
	must(w.pool.Discard(t.Context()))
	if o := must(w.pool.Replace(t.Context(), 4, 5)); o.Err() != nil {
		t.Errorf("the thief has gone, and there is room: %v", o)
	}
}

func TestAMemberThatMissesOneAttemptGetsAnother(t *testing.T) {
	t.Parallel()
	for _, members := range [][]id{four, seven} {
		w := newWorld(t, 7, 10)
		w.create(members)
		missed := false
		w.hooks(nil, func(of id, _ bool, b []byte) error {
			if of == 1 && asksFor(b, "meet") && !missed {
				missed = true
				return errors.New("connection reset")
			}
			return nil
		})
		w.done(w.pool.Refresh(t.Context(), nil))
		if c := w.pool.Validators()[0]; c.Generation != 1 || len(w.signers(c)) != len(members) {
			t.Errorf("shares are with %v", w.signers(c))
		}
	}
}
