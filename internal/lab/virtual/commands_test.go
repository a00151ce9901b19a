package virtual_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// Each test of this file is a case in which ordinary commands once slashed a validator, lost its key or stopped it,
// with every operator honest.

func TestTwoCopiesThatImportAtOnceGiveEachKeyOneCommittee(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{operators: 12, validators: 32, slots_per_epoch: 4, slots: 24}"}
	virtual.Run(t, options, func(n *virtual.Network) {
		keys := make([]coordinator.WholeKey, 12)
		for i := range keys {
			keys[i].Secret, _ = tbls.GenerateKey(rand.Reader)
		}
		importAll := func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Import(ctx, keys, 4, 0, planner.ValidatorOptions{})
		}
		// Each copy has looked at the pool before the other's shares reach anybody.
		slow := virtual.Before(keyapi.Open.Name, pause(2*time.Second), importAll)
		second := n.Pool.Copy()
		together(func() { try(n, n.Pool, slow) }, func() { try(n, second, slow) })

		for _, key := range keys {
			holders := map[string]int{} // by committee
			for _, o := range n.Operators() {
				shares, known := o.Shares().Validators.Find(key.Secret.PublicKey())
				if known && shares.Held() {
					holders[fmt.Sprint(shares.Newest().Members.IDs())]++
				}
			}
			if len(holders) != 1 {
				n.T.Errorf("one key is held by the committees %v", holders)
			}
			for committee, count := range holders {
				if count != 4 {
					n.T.Errorf("%d members of %s hold the key", count, committee)
				}
			}
		}
	})
}

func TestTwoCopiesThatReplaceAtOnceStopNoValidator(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{operators: 6, slots_per_epoch: 4, slots: 56}", Committee: firstFour}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(2)
		// Operators 1 and 2 hear the first copy's request for a switch's proof first, and 3 and 4 the second copy's.
		lateTo := func(a, b cluster.OperatorID) func(cluster.OperatorID) error {
			return func(id cluster.OperatorID) error {
				time.Sleep(2 * time.Second)
				if id == a || id == b {
					time.Sleep(2 * time.Second)
				}
				return nil
			}
		}
		second := n.Pool.Copy()
		together(
			func() { try(n, n.Pool, virtual.Before(keyapi.ProveSwitch.Name, lateTo(3, 4), replaceFour(5))) },
			func() { try(n, second, virtual.Before(keyapi.ProveSwitch.Name, lateTo(1, 2), replaceFour(6))) },
		)
		runEpochs(n, 2)
		try(n, n.Pool, replaceFour(5))
		try(n, second, replaceFour(6))
		n.Operator(4).Kill()
		n.ExpectAllLanded(0, 56)
	})
}

// The first copy has asked the members what they hold before the second copy reshares the other validators.
func TestACommandDoesNotTakeAnotherCopysNewSharesForLost(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{operators: 6, validators: 12, slots_per_epoch: 4, slots: 24}"}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(2)
		others := slices.DeleteFunc(n.Pool.Keys(), func(key tbls.PublicKey) bool {
			_, seated := n.Operator(4).Shares().Validators.Find(key)
			return seated
		})
		replace := func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Replace(ctx, 4)
		}
		refresh := func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			time.Sleep(time.Second)
			return p.Refresh(ctx, others)
		}
		second := n.Pool.Copy()
		together(
			func() { try(n, n.Pool, virtual.Before(keyapi.Open.Name, pause(5*time.Second), replace)) },
			func() { try(n, second, refresh) },
		)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			err := p.ReadLog(ctx)
			for v := range p.State().Validators() {
				if v.Open != nil || len(v.Generations) != 2 {
					n.T.Errorf("a validator has %d generations, and the open move %v", len(v.Generations), v.Open)
				}
			}
			return nil, err
		})
	})
}

func TestTheStatusNamesARetiredOperatorThatKeepsItsSeat(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{operators: 5, slots_per_epoch: 4, slots: 24}", Committee: firstFour}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(2)
		try(n, n.Pool, virtual.Before(keyapi.Open.Name, hangUp, replaceFour(5)))
		if retired := summary(n).Validators[0].Retired; len(retired) > 0 {
			n.T.Errorf("the status names %v, though a mandate is open to move it", retired)
		}
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			_, err := p.Discard(ctx)
			return nil, err
		})
		if retired := summary(n).Validators[0].Retired; !slices.Equal(retired, []cluster.OperatorID{4}) {
			n.T.Errorf("the status names %v as retired, want operator 4", retired)
		}
	})
}

func TestAReplacementBesideADeadMemberAndAWrongClockStopsNoValidator(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{operators: 5, slots_per_epoch: 4, slots: 88}", Committee: firstFour}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(2)
		n.Operator(4).Kill()
		n.Operator(3).SetClock(24 * time.Hour)
		n.RunTo(3)
		try(n, n.Pool, replaceFour(5))
		n.RunTo(max(n.Now()+1, 6))
		n.Operator(3).SetClock(0)
		n.RunTo(47.9)
		n.ExpectAllLanded(24, 47) // with no command in between

		n.Pool.Do(replaceFour(5))
		n.RunTo(71.9)
		n.Operator(1).Kill() // from here on, every signature needs the newcomer
		n.ExpectAllLanded(48, 88)
	})
}

func TestAReplacementBesideADeadAndAFencedMemberStopsNothingMore(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario: `
operators: 5
slots_per_epoch: 8
slots: 168
proposal_share: 0.5
events:
  - {at: 1, for: 90, do: no_finality}`,
		Committee: firstFour,
		Allow:     mayMissDuties,
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(30)
		n.Operator(4).Kill()
		n.Operator(3).Restart(3 * n.Chain.SlotLength) // over an epoch's edge, and too few others are left to free it
		n.RunTo(42)
		var first sync.WaitGroup // it may wait for finality, so it runs in a copy of the folder
		var succeeded atomic.Bool
		second := n.Pool.Copy()
		first.Go(func() { succeeded.Store(try(n, second, replaceFour(5))) })

		n.RunTo(72)
		stats, err := n.Lab.Stats(n.T.Context())
		if err != nil {
			n.T.Fatal(err)
		}
		var owed, landed int
		for _, slot := range stats.Slots[48:71] {
			owed += slot.Proposals.Owed
			landed += slot.Proposals.Landed
		}
		if owed == 0 || landed < owed {
			n.T.Errorf("%d of %d blocks landed after the command had failed", landed, owed)
		}
		if attesting := canSign(n); attesting > 0 {
			n.T.Errorf("the status says that %d validators can sign, and none attests", attesting)
		}

		expectLimits(n, 0, 1, 2, 3)
		vouchForAll(n)
		n.ExpectAllLanded(80, 88)
		if expectLimits(n, 0, 1, 2, 3); succeeded.Load() {
			n.T.Error("a member has handed over with no finality")
		}
		n.RunTo(112) // a switch needs finality
		first.Wait()
		n.Pool.Do(replaceFour(5))
		n.RunTo(159.9)
		n.Operator(1).Kill() // from here on, every signature needs the newcomer
		n.ExpectAllLanded(88, 168)
	})
}

// A pool's whole life, with no log but the chain's. Every former member comes back from a backup at the end.
func TestAPoolCreatesImportsRestartsReplacesAndStopsByTheChain(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario: "{validators: 4, operators: 5, slots_per_epoch: 4, slots: 120, proposal_share: 0}", Committee: []uint32{1, 2, 3, 4},
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		created, began := []duty.ValidatorIndex{0, 1, 2, 3}, n.Epoch()+1
		n.RunTo(0.7)
		secrets, keys := importNew(n, 1)
		imported, index := keys[0], duty.ValidatorIndex(4)
		runEpochs(n, 5)
		expectVotes(n, true, began, n.Epoch(), created...)
		expectVotes(n, true, n.Epoch()-1, n.Epoch(), index)

		// With no plan on any disk, only the views of the chain can clear them.
		for _, o := range n.Operators() {
			o.Kill()
			o.EmptyStore()
		}
		for _, o := range n.Operators() {
			o.Start()
		}
		runEpochs(n, 1)
		restarted := n.Epoch()
		backups := map[*virtual.Operator]virtual.Backup{}
		for _, o := range n.Operators() {
			backups[o] = o.BackUp()
		}

		n.Operator(4).Kill()
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) { return p.Replace(ctx, 4) })
		runEpochs(n, 2)
		n.Operator(1).Kill() // from here on, every signature needs the newcomer
		runEpochs(n, 2)
		n.Operator(1).Start()

		var history duty.Watermark
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			histories, outcome, err := p.Stop(ctx, []*tbls.SecretKey{secrets[0]})
			history = histories[imported]
			return outcome, err
		})
		runEpochs(n, 3)
		for _, o := range n.Operators(1, 2, 3, 5) {
			if holds(o, imported) {
				n.T.Errorf("operator %d has not erased its share of the stopped key", o.ID)
			}
		}
		expectVotes(n, true, restarted, n.Epoch(), created...)
		expectVotes(n, true, restarted, history.Target, index)

		restored := n.Epoch()
		for _, o := range n.Operators(1, 2, 3, 5) {
			o.Kill()
		}
		for _, o := range n.Operators(1, 2, 3, 4) {
			o.RestoreAll(backups[o])
			o.Start()
			o.CountAsFaulty() // it has lost its new shares
		}
		runEpochs(n, 4)
		expectVotes(n, false, restored+1, n.Epoch(), created...)
		expectVotes(n, false, history.Target, n.Epoch(), index)
	})
}
