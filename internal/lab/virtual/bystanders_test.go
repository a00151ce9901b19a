//go:build unported

package virtual_test

import (
	"context"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// besideABystander has operators 1 to 4 as the witnesses, and as the members of all keys. Operator 5 is neither.
func besideABystander(t *testing.T, test func(n *virtual.Network, secret *tbls.SecretKey, importWith func(duty.Watermark))) {
	options := virtual.Options{
		Scenario:  "{operators: 5, validators: 1, slots_per_epoch: 4, slots: 56, proposal_share: 0}",
		Committee: []uint32{1, 2, 3, 4},
		Allow:     mayMissDuties,
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		members := []cluster.OperatorID{1, 2, 3, 4}
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return nil, p.SetWitnesses(ctx, members)
		})
		n.RunTo(0.7)
		secret := keyOnTheChain(n)
		test(n, secret, func(history duty.Watermark) {
			n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
				keys := []coordinator.WholeKey{{Secret: secret, History: history}}
				return p.Import(ctx, keys, 4, 0, planner.ValidatorOptions{Committee: members})
			})
		})
	})
}

// Every member and every witness is back from before a stop.
func TestABystanderKeepsRestoredWitnessesFromSigningAfterAStop(t *testing.T) {
	t.Parallel()
	besideABystander(t, func(n *virtual.Network, secret *tbls.SecretKey, importWith func(duty.Watermark)) {
		importWith(duty.Watermark{})
		n.RunTo(28.7)
		restore := takeImages(n, 1, 2, 3, 4)
		var history duty.Watermark
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			histories, outcome, err := p.Stop(ctx, []*tbls.SecretKey{secret})
			history = histories[secret.PublicKey()]
			return outcome, err
		})
		n.RunTo(40)
		killAll(n, 1, 2, 3, 4)
		restore()
		startAll(n, 1, 2, 3, 4)
		n.RunTo(56)
		votes := votesOfTheImport(n)
		if last := votes[len(votes)-1].Target.Epoch; last >= history.Target {
			n.T.Errorf("the pool has promised to sign nothing from epoch %d on, and has voted in epoch %d", history.Target, last)
		}
	})
}

// If the bystander is away at their start, they sign. They stop once it is back.
func TestRestoredWitnessesFetchWhatABystanderHasOnceItIsBack(t *testing.T) {
	t.Parallel()
	besideABystander(t, func(n *virtual.Network, secret *tbls.SecretKey, importWith func(duty.Watermark)) {
		importWith(duty.Watermark{})
		n.RunTo(28.7)
		restore := takeImages(n, 1, 2, 3, 4)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			_, outcome, err := p.Stop(ctx, []*tbls.SecretKey{secret})
			return outcome, err
		})
		n.RunTo(34)
		killAll(n, 1, 2, 3, 4, 5)
		restore()
		startAll(n, 1, 2, 3, 4)
		n.RunTo(41)
		startAll(n, 5)
		n.RunTo(45)
		last := n.Epoch()
		n.RunTo(56)
		votes := votesOfTheImport(n)
		if voted := votes[len(votes)-1].Target.Epoch; voted > last {
			n.T.Errorf("they have voted in epoch %d, and the bystander was back before epoch %d", voted, last)
		}
	})
}

func TestABystanderKeepsRestoredWitnessesToASecondImportsHistory(t *testing.T) {
	t.Parallel()
	besideABystander(t, func(n *virtual.Network, _ *tbls.SecretKey, importWith func(duty.Watermark)) {
		history := duty.Watermark{Source: n.Epoch() - 2, Target: n.Epoch() + 11}
		importWith(duty.Watermark{})
		n.RunTo(1.7)
		restore := takeImages(n, 1, 2, 3)
		importWith(history)
		killAll(n, 1, 2, 3, 4)
		restore()
		startAll(n, 1, 2, 3)
		n.RunTo(36.7)
		if votes := votesOfTheImport(n); len(votes) > 0 && votes[0].Target.Epoch < history.Target {
			n.T.Errorf("the committee votes in epoch %d, and the history ends in %d", votes[0].Target.Epoch, history.Target-1)
		}
	})
}

// The old logs name none of the new members as an operator. Those have an epoch in which to call the former ones.
func TestNewMembersTellRestoredWitnessesThatCannotAskThem(t *testing.T) {
	t.Parallel()
	options := apart("")
	options.Scenario = "{operators: 8, slots_per_epoch: 8, slots: 40, proposal_share: 0}"
	virtual.Run(t, options, func(n *virtual.Network) {
		successors := []cluster.OperatorID{5, 6, 7, 8}
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return nil, p.SetWitnesses(ctx, []cluster.OperatorID{1, 2, 3, 4})
		})
		for _, id := range successors {
			n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
				return p.Replace(ctx, id) // it has no seat, so it is only retired
			})
		}
		n.RunTo(2)
		restore := takeImages(n, 1, 2, 3, 4)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return nil, p.Add(ctx, p.Operators()[4:]...)
		})
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Move(ctx, n.Pool.Keys(), successors)
		})
		n.RunTo(24.2)
		killAll(n, 1, 2, 3, 4)
		restore()
		startAll(n, 1, 2, 3, 4)
	})
}

// Each looks at its log at another moment of the slot, while the others still have their plans.
func TestRestoredWitnessesThatLearnOfAStopInTurnDoNotClearEachOther(t *testing.T) {
	t.Parallel()
	besideABystander(t, func(n *virtual.Network, secret *tbls.SecretKey, importWith func(duty.Watermark)) {
		importWith(duty.Watermark{})
		n.RunTo(28.7)
		restore := takeImages(n, 1, 2, 3, 4)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			_, outcome, err := p.Stop(ctx, []*tbls.SecretKey{secret})
			return outcome, err
		})
		n.RunTo(34)
		killAll(n, 1, 2, 3, 4, 5)
		restore()
		startAll(n, 1, 2, 3, 4)
		for id := uint32(1); id <= 4; id++ {
			n.RunTo(35 + 0.2*float64(id))
			killAll(n, id)
			startAll(n, id)
		}
		n.RunTo(41)
		startAll(n, 5)
		n.RunTo(45)
		last := n.Epoch()
		n.RunTo(56)
		votes := votesOfTheImport(n)
		if voted := votes[len(votes)-1].Target.Epoch; voted > last {
			n.T.Errorf("they have voted in epoch %d, and the bystander was back before epoch %d", voted, last)
		}
	})
}
