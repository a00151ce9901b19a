package virtual_test

import (
	"context"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// `pool import` says so. The check needs a block of the first epoch, so a vote that is due as that begins comes too soon.
func TestAnImportedKeyFirstVotesInItsFirstEpochOrTheNext(t *testing.T) {
	t.Parallel()
	t.Run("it is active", func(t *testing.T) { checkFirstVotes(t, 12.7) })
	t.Run("it is still pending", func(t *testing.T) { checkFirstVotes(t, 0.8) })
}

func checkFirstVotes(t *testing.T, importAt float64) {
	t.Parallel()
	options := oneImport()
	options.Scenario = "{validators: 12, slots_per_epoch: 4, slots: 56, proposal_share: 0}" // for room
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(0.7)
		var keys []coordinator.WholeKey
		for range 12 {
			keys = append(keys, coordinator.WholeKey{Secret: keyOnTheChain(n)})
		}
		active := n.Epoch() + chain.Lookahead
		n.RunTo(importAt)
		var first duty.Epoch
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			outcome, err := p.Import(ctx, keys, 4, 0, planner.ValidatorOptions{})
			if err == nil {
				first = max(outcome.Epoch, active+sharedb.DoppelgangerEpochs)
			}
			return outcome, err
		})
		n.RunTo(44)
		began := map[duty.ValidatorIndex]duty.Attestation{}
		err := record.Submissions.Each(n.Dir, func(s record.Submission) {
			vote, isVote := s.Message.(duty.Attestation)
			if _, has := began[s.Validator]; isVote && s.Validator >= 12 && !has {
				began[s.Validator] = vote
			}
		})
		if err != nil || len(began) != len(keys) {
			n.T.Fatalf("%d of %d keys vote: %v", len(began), len(keys), err)
		}
		for v, vote := range began {
			n.T.Logf("validator %d first votes in slot %d, of epoch %d", v, vote.Slot, vote.Target.Epoch)
			if epoch := vote.Target.Epoch; epoch != first && epoch != first+1 {
				n.T.Errorf("validator %d begins in epoch %d, want %d or the next", v, epoch, first)
			}
		}
	})
}
