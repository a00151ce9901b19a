//go:build unported

package virtual_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// A second import succeeds. Three members then go back to disks from before it, while the fourth and the witnesses are
// away for longer than a doppelganger check. The witnesses come back first, and clear the members to plan.
func TestRestoredMembersEndNoCheckBeforeTheyHaveHeardTheWitnesses(t *testing.T) {
	t.Parallel()
	restoreAfterASecondImport(t, func(cluster.OperatorID) error { return nil })
}

// The witnesses have voted for the second import's entry, and have not heard that it was decided.
func TestRestoredMembersEndNoCheckWhileTheWitnessesHaveLockedAnImport(t *testing.T) {
	t.Parallel()
	restoreAfterASecondImport(t, func(to cluster.OperatorID) error {
		if to > 4 {
			return errors.New("the pool's link is down")
		}
		return nil
	})
}

func restoreAfterASecondImport(t *testing.T, beforeOffer func(cluster.OperatorID) error) {
	options := oneImport()
	options.Scenario = "{operators: 8, validators: 1, slots_per_epoch: 4, slots: 64, proposal_share: 0}"
	options.Committee = []uint32{1, 2, 3, 4}
	virtual.Run(t, options, func(n *virtual.Network) {
		nameWitnesses(n)
		n.RunTo(0.7)
		secret := keyOnTheChain(n)
		importWith := func(history duty.Watermark) virtual.Command {
			return func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
				members := planner.ValidatorOptions{Committee: []cluster.OperatorID{1, 2, 3, 4}}
				return p.Import(ctx, []coordinator.WholeKey{{Secret: secret, History: history}}, 4, 0, members)
			}
		}
		history := duty.Watermark{Source: n.Epoch() - 2, Target: n.Epoch() + 11}
		n.Pool.Do(importWith(duty.Watermark{}))
		n.RunTo(1.7)
		var backups []virtual.Backup
		var logs []string
		for i, o := range n.Operators(1, 2, 3) {
			backups, logs = append(backups, o.BackUp()), append(logs, n.T.TempDir())
			copyOver(n, logs[i], filepath.Join(o.Dir, operator.PoolsDir))
		}
		n.Pool.Do(virtual.Before(keyapi.Offer.Name, beforeOffer, importWith(history)))

		killAll(n, 1, 2, 3, 4, 5, 6, 7, 8)
		for i, o := range n.Operators(1, 2, 3) {
			o.RestoreAll(backups[i])
			copyOver(n, filepath.Join(o.Dir, operator.PoolsDir), logs[i])
			o.Start()
		}
		n.RunTo(20.7)
		startAll(n, 5, 6, 7, 8)
		n.RunTo(36.7)
		// The votes do not show this, since a member also keeps a proved history once its log has that.
		for _, o := range n.Operators(1, 2, 3) {
			v := o.Shares().Validators[secret.PublicKey()]
			if v.Doppelganger.State == sharedb.DoppelgangerPassed && !v.Newest().LowWatermark.Covers(history) {
				n.T.Errorf("operator %d has ended the check of the first import", o.ID)
			}
		}
		startAll(n, 4)

		n.RunTo(64)
		votes := votesOfTheImport(n)
		if len(votes) == 0 {
			n.T.Fatal("the key never signs")
		}
		if first := votes[0].Target.Epoch; first < history.Target {
			n.T.Errorf("the committee votes in epoch %d, and the history ends in %d", first, history.Target-1)
		}
	})
}
