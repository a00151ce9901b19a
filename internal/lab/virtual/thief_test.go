package virtual_test

import (
	"context"
	"crypto/ed25519"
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
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// thief has a copy of the pool's folder, and speaks to the operators with code of its own.
type thief struct {
	*laneWriter
	folder       *virtual.Pool
	certificates []*manifest.Certificate
}

func steal(n *virtual.Network) *thief {
	th := &thief{folder: n.Pool.Copy()}
	th.folder.Do(func(ctx context.Context, p *coordinator.Pool) (_ *report.Outcome, err error) {
		th.laneWriter = newLaneWriter(n, p.Definition())
		th.HotKey = p.Caller().Key
		th.certificates, err = p.Validators()
		return nil, err
	})
	password := strings.TrimSpace(string(must(os.ReadFile(filepath.Join(th.folder.Dir, "password")))))
	guardianFile := filepath.Join(th.folder.Dir, "guardian.vault")
	th.Guardian = []ed25519.PrivateKey{must(folder.LoadGuardianKey(guardianFile, vault.PasswordOf(password)))}
	return th
}

// madeUp returns the records of four operators of the thief's own.
func (th *thief) madeUp() (records []manifest.OperatorRecord) {
	for _, id := range testpool.IDs(61, 64) {
		records = append(records, madeUp(th.n, id))
	}
	return records
}

// harvest opens a resharing of each validator to the made-up operators, asks for their deals, and hangs up.
// It returns how many whole keys the thief then has.
func (th *thief) harvest() (wholeKeys int) {
	th.read()
	var members manifest.Committee
	for _, record := range th.madeUp() {
		members = append(members, record.Member())
	}
	conns := map[cluster.OperatorID]*keyapi.Conn{}
	for _, id := range testpool.IDs(1, 4) {
		conns[id] = th.call(id)
		defer func() { _ = conns[id].Close() }()
		_, _ = keyapi.Meet.Ask(conns[id], th.madeUp(), time.Minute)
	}
	for _, c := range th.certificates {
		v := *th.State.Validator(c.ValidatorID)
		if v.Open == nil {
			v.Open = &poolstate.OpenMove{Kind: poolstate.Reshare, Members: c.Members.IDs()}
		}
		session := dkg.NewSession(th.State, &v, c, th.State.Expiry(time.Now()))
		session.Members = members
		for _, conn := range conns {
			_, _ = askOne(conn, keyapi.Open, keyapi.Opening{Session: session})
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
		p := must(dkg.NewParticipant(session, member.ID, testpool.Identity(member.ID), nil))
		for _, request := range must(p.Requests()) {
			sealed, err := askOne(dealers[request.Dealer], keyapi.Deal, request)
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
	return must(tbls.CombineSecrets([]int{1, 2, 3}, shares))
}

func (th *thief) toMadeUp() (order mandate.Order) {
	for _, c := range th.certificates {
		move := mandate.Move{ValidatorID: c.ValidatorID, Key: mandate.BLS(c.PublicKey), Generation: 1, Members: testpool.IDs(61, 64)}
		order.Reshare = append(order.Reshare, move)
	}
	return order
}

// confirm writes the second record of the last mandate, which may be void.
func (th *thief) confirm() {
	if th.read(); len(th.State.Waiting) > 0 {
		_ = th.send(poolstate.Entry{Confirm: new(th.State.LastMandate)})
	}
}

func expectInLogs(n *virtual.Network, line string, times int) {
	n.T.Helper()
	for _, o := range n.Operators(firstFour...) {
		if got := strings.Count(o.Log(), line); got < times {
			n.T.Errorf("operator %d has logged %q %d times, and not %d", o.ID, line, got, times)
		}
	}
}

func TestAThiefOfTheHotKeyGetsNothingAndANewKeyShutsItOut(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario:  "{operators: 5, validators: 8, slots_per_epoch: 4, slots: 64}",
		Committee: firstFour,
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		th := steal(n)
		if err := th.order(th.toMadeUp(), th.HotKey); err == nil || th.harvest() > 0 {
			n.T.Fatal("with no mandate, the thief has an entry or a key")
		}
		expectInLogs(n, "we refuse to take part in a pool's dealings", 1)
		key := th.certificates[0].PublicKey
		conn := th.call(1)
		th.Guardian = []ed25519.PrivateKey{th.HotKey}
		forged := th.Exit(th.State.Validator(th.certificates[0].ValidatorID).Named())
		_, shown := askOne(conn, keyapi.ShowExits, *forged)
		partial, _ := askOne(conn, keyapi.Exit, keyapi.ExitOrder{PublicKey: key, Epoch: n.Epoch()})
		if shown == nil || len(partial) > 0 {
			n.T.Error("a member takes the hot key's word for an exit")
		}

		// An open mandate does not let the thief choose the members. It can only carry the mandate out.
		try(n, n.Pool, virtual.Before(keyapi.Open.Name, hangUp, replaceFour(5)))
		if th.harvest() > 0 {
			n.T.Fatal("the thief has turned an open mandate to its own operators")
		}
		first := th.folder.DieAtSwitch(resume)

		conn = th.call(1)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			_, err := p.ReplaceHotKey(ctx, vault.Light)
			return nil, err
		})
		if _, err := askOne(conn, keyapi.Survey, key); err == nil {
			n.T.Error("the old hot key's connection is still served")
		}
		_ = conn.Close()
		n.ExpectAllLanded(0, 64)
		expectWatermark(n, n.Operator(5), 1, first)
		expectInLogs(n, "a resharing begins", len(th.certificates))
	})
}

func setDelay(n *virtual.Network, delay time.Duration) {
	n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		return nil, p.SetDelay(ctx, delay)
	})
}

func TestAThiefOfBothKeysGetsNoShareUntilItsOperatorsHaveWaitedInPlainSight(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario:  "{operators: 4, validators: 8, slots_per_epoch: 4, slots: 120}",
		Committee: firstFour,
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		const delay = 5 * time.Minute
		setDelay(n, delay)
		th := steal(n)
		getsNothing := func(when string) {
			n.T.Helper()
			th.confirm()
			if err := th.order(th.toMadeUp()); err == nil || th.harvest() > 0 {
				n.T.Fatalf("%s, the thief has a mandate in the log or a key", when)
			}
		}
		admit := func() {
			if err := th.order(mandate.Order{Admit: th.madeUp()}); err != nil {
				n.T.Fatal(err)
			}
		}
		getsNothing("at once")
		admit()
		n.RunFor(delay - time.Minute)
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
		n.RunFor(2 * time.Minute)
		th.confirm()
		runEpochs(n, 3)
		getsNothing("after the cancellation")

		// If nobody cancels, the attack works. So the test could have failed above.
		admit()
		n.RunFor(delay)
		th.confirm()
		runEpochs(n, 3) // an admission counts once it is final
		err := th.order(th.toMadeUp())
		if got := th.harvest(); err != nil || got != len(th.certificates) {
			n.T.Errorf("after the whole delay, the thief has %d keys (%v)", got, err)
		}
		expectInLogs(n, fmt.Sprintf("a mandate to reshare %d validators", len(th.certificates)), 1)
		expectInLogs(n, "a resharing begins", len(th.certificates))
	})
}
