//go:build unported

package virtual_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// thief has a copy of the pool's folder, and speaks to the operators with code of its own.
type thief struct {
	*logwriter.Writer
	n            *virtual.Network
	folder       *virtual.Pool
	guardian     ed25519.PrivateKey
	certificates []*manifest.Certificate
}

func steal(n *virtual.Network) *thief {
	th := &thief{n: n, folder: n.Pool.Copy()}
	th.folder.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		log := new(testpool.Disk).Open(p.Definition(), time.Now)
		th.Writer = &logwriter.Writer{Log: log, Dial: p.Dial, Timeout: time.Minute}
		dial := p.Dial
		hotKeys := make(chan ed25519.PrivateKey, 1)
		p.Dial = func(ctx context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (*keyapi.Conn, error) {
			select {
			case hotKeys <- key:
			default:
			}
			return dial(ctx, to, key)
		}
		err := p.ReadLog(ctx)
		th.Key = <-hotKeys
		th.certificates = p.Validators()
		return nil, err
	})
	password := strings.TrimSpace(string(testpool.Must(os.ReadFile(filepath.Join(th.folder.Dir, "password")))))
	guardianFile := filepath.Join(th.folder.Dir, "guardian.vault")
	th.guardian = testpool.Must(folder.LoadGuardianKey(guardianFile, vault.PasswordOf(password)))
	th.Sync(n.T.Context())
	th.Close()
	return th
}

// thiefAsks puts one question to an operator. A refusal is an error.
func thiefAsks[Q, A any](conn *keyapi.Conn, step keyapi.Step[Q, A], question Q) (A, error) {
	result, err := step.AskOne(conn, question, time.Minute)
	return result.Answer, errors.Join(err, result.Err())
}

func (th *thief) connect(id cluster.OperatorID) *keyapi.Conn {
	state := th.Log.State()
	conn := testpool.Must(th.Dial(th.n.T.Context(), state.Operators[id], th.Key))
	testpool.Must(thiefAsks(conn, keyapi.Greet, keyapi.Greeting{Version: keyapi.Version, Pool: state.Pool}))
	return conn
}

// madeUp returns the records of four operators of the thief's own.
func (th *thief) madeUp() (records []manifest.OperatorRecord) {
	for _, id := range testpool.IDs(61, 64) {
		record := testpool.Record(id)
		record.Network = th.Log.State().Definition.Network
		records = append(records, testpool.Must(record.Sign(testpool.Identity(id))))
	}
	return records
}

// harvest opens a resharing of each validator to the made-up operators, asks for their deals, and hangs up.
// It returns how many whole keys the thief then has.
func (th *thief) harvest() (wholeKeys int) {
	th.Sync(th.n.T.Context())
	th.Close()
	state := th.Log.State()
	var members manifest.Committee
	for _, record := range th.madeUp() {
		members = append(members, record.Member())
	}
	conns := map[cluster.OperatorID]*keyapi.Conn{}
	for _, id := range testpool.IDs(1, 4) {
		conns[id] = th.connect(id)
		defer func() { _ = conns[id].Close() }()
		_, _ = keyapi.Meet.Ask(conns[id], th.madeUp(), time.Minute)
	}
	for i, c := range th.certificates {
		session := dkg.Session{ValidatorParameters: c.ValidatorParameters, Ticket: c.Ticket, Previous: c}
		session.Members = members
		session.Attempt[0] = byte(i)
		session.Attempt[1] = byte(state.Height)
		if open := state.Validators[c.Ticket].Open; open != nil {
			session.Mandate = open.Mandate
		}
		watermark := testpool.Watermark(th.n.Epoch() + 1)
		watermark.Slot = th.n.Chain.FirstSlot(watermark.Target)
		for _, conn := range conns {
			_, _ = thiefAsks(conn, keyapi.Open, keyapi.Opening{Session: session, Watermark: watermark})
		}
		if key := combineDeals(session, conns); key != nil && key.PublicKey() == c.PublicKey {
			wholeKeys++
		}
	}
	return wholeKeys
}

// combineDeals plays three of a session's members, and returns the key that their shares make, or nil.
func combineDeals(session dkg.Session, dealers map[cluster.OperatorID]*keyapi.Conn) *tbls.SecretKey {
	var shares []*tbls.SecretKey
	for _, member := range session.Members[:3] {
		p := testpool.Must(dkg.NewParticipant(session, member.ID, testpool.Identity(member.ID), nil))
		for _, request := range testpool.Must(p.Requests()) {
			sealed, err := thiefAsks(dealers[request.Dealer], keyapi.Deal, request)
			if err == nil {
				_, _ = p.Unseal(sealed)
			}
		}
		_, share, err := p.Finish([]int{0, 1, 2})
		if err != nil {
			return nil
		}
		shares = append(shares, share)
	}
	return testpool.Must(tbls.CombineSecrets([]int{1, 2, 3}, shares))
}

// order signs an order with a key, and asks the witnesses for it. It passes over the writer's own checks.
func (th *thief) order(order poollog.Order, key ed25519.PrivateKey) error {
	ctx := th.n.T.Context()
	defer th.Close()
	th.Sync(ctx)
	change := poollog.Change{Mandate: testpool.Mandate(th.Log.State(), order, key)}
	conn := th.connect(th.Log.State().Witnesses[0].ID)
	defer func() { _ = conn.Close() }()
	standing, err := thiefAsks(conn, keyapi.Standing, keyapi.None{})
	if err != nil {
		return err
	}
	round := max(poollog.MomentOf(time.Now()), standing.Floor)
	proposal := poollog.Proposal{Round: round, Entry: testpool.Next(th.Log.State(), change)}
	if _, err := thiefAsks(conn, keyapi.PrepareEntry, proposal); err != nil {
		return err
	}
	defer th.Spread(ctx)
	return th.Append(ctx, func(*poollog.State) (*poollog.Change, error) { return &change, nil })
}

func (th *thief) toMadeUp() (order poollog.Order) {
	for _, c := range th.certificates {
		move := poollog.Move{Ticket: c.Ticket, PublicKey: c.PublicKey, Generation: 1, Members: testpool.IDs(61, 64)}
		order.Reshare = append(order.Reshare, move)
	}
	return order
}

func (th *thief) confirm() {
	defer th.Close()
	_ = th.ConfirmRipe(th.n.T.Context())
	th.Spread(th.n.T.Context())
}

func expectInLogs(n *virtual.Network, line string, times int) {
	n.T.Helper()
	for _, o := range n.Operators(firstFour...) {
		if got := strings.Count(o.Log(), line); got < times {
			n.T.Errorf("operator %d has logged %q %d times, and not %d", o.ID, line, got, times)
		}
	}
}

func TestAThiefOfTheHotKeyGetsNothingAndANewKeyMendsWhatItLeaves(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario:  "{operators: 5, validators: 8, slots_per_epoch: 8, slots: 48}",
		Committee: firstFour,
		Allow:     mayMissDuties,
		Before:    passNothingOn,
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		th := steal(n)
		if err := th.order(th.toMadeUp(), th.Key); err == nil || th.harvest() > 0 {
			n.T.Fatal("with no mandate, the thief has an entry or a key")
		}
		expectInLogs(n, "we refuse to take part in a pool's dealings", 1)
		key := th.certificates[0].PublicKey
		conn := th.connect(1)
		forged := testpool.Mandate(th.Log.State(), poollog.Order{Exit: []tbls.PublicKey{key}}, th.Key)
		_, shown := thiefAsks(conn, keyapi.ShowExits, *forged)
		partial, _ := thiefAsks(conn, keyapi.Exit, keyapi.ExitOrder{PublicKey: key, Epoch: n.Epoch()})
		if shown == nil || len(partial) > 0 {
			n.T.Error("a member takes the hot key's word for an exit")
		}

		// An open mandate does not let the thief choose the members. It can only carry the mandate out halfway.
		try(n, n.Pool, virtual.Before(keyapi.Open.Name, hangUp, replaceFour(5)))
		if th.harvest() > 0 {
			n.T.Fatal("the thief has turned an open mandate to its own operators")
		}
		try(n, th.folder, virtual.Before(keyapi.Commit.Name, hangUp, resume))
		n.RunTo(24)
		n.ExpectNoneLanded(16, 23)
		if signing := canSign(n); signing > 0 {
			n.T.Errorf("the status says that %d validators can sign, and all have stopped at their limits", signing)
		}

		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			_, err := p.ReplaceHotKey(ctx, vault.Light)
			return nil, err
		})
		if _, err := thiefAsks(conn, keyapi.Survey, key); err == nil {
			n.T.Error("the old hot key's connection is still served")
		}
		_ = conn.Close()
		n.Pool.Do(resume)
		if n.Now() > 31 {
			n.T.Errorf("the mending took until slot %.1f", n.Now())
		}
		n.ExpectAllLanded(32, 48)
		expectInLogs(n, "a resharing begins", len(th.certificates))
	})
}

func setDelay(n *virtual.Network, delay time.Duration) {
	n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		return nil, p.SetDelay(ctx, delay)
	})
}

func resume(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
	return p.Resume(ctx)
}

func TestAThiefOfBothKeysGetsNoShareUntilItsOperatorsHaveWaitedInPlainSight(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario:  "{operators: 4, validators: 8, slots_per_epoch: 8, slots: 40}",
		Committee: firstFour,
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		const delay = 3 * time.Minute
		setDelay(n, delay)
		th := steal(n)
		getsNothing := func(when string) {
			n.T.Helper()
			th.confirm()
			if err := th.order(th.toMadeUp(), th.guardian); err == nil || th.harvest() > 0 {
				n.T.Fatalf("%s, the thief has a mandate in the log or a key", when)
			}
		}
		admit := func() {
			if err := th.order(poollog.Order{Admit: th.madeUp()}, th.guardian); err != nil {
				n.T.Fatal(err)
			}
		}
		getsNothing("at once")
		admit()
		n.RunFor(delay - 30*time.Second)
		getsNothing("just before the delay ends")
		waiting := summary(n).Log.Waiting
		if len(waiting) != 1 || waiting[0].Order != "admit op61, op62, op63, op64" {
			n.T.Fatalf("the pool's status shows %+v", waiting)
		}
		expectInLogs(n, "a mandate to admit op61", 1)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			_, err := p.Cancel(ctx, nil)
			return nil, err
		})
		n.RunFor(time.Minute)
		getsNothing("after the cancellation")

		// If nobody cancels, the attack works. So the test could have failed above.
		admit()
		n.RunFor(delay)
		th.confirm()
		err := th.order(th.toMadeUp(), th.guardian)
		if got := th.harvest(); err != nil || got != len(th.certificates) {
			n.T.Errorf("after the whole delay, the thief has %d keys (%v)", got, err)
		}
		expectInLogs(n, fmt.Sprintf("a mandate to reshare %d validators", len(th.certificates)), 1)
		expectInLogs(n, "a resharing begins", len(th.certificates))
	})
}
