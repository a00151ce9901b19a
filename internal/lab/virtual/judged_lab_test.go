package virtual_test

import (
	"context"
	"errors"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// Operator 7 loses its new shares and operator 6 misses a question, so the pool deals generation 1 again.
func TestARunIsJudgedAfterAMemberHasLostItsNewShares(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario:  "{operators: 7, validators: 2, slots_per_epoch: 4, slots: 48, proposal_share: 1}",
		Committee: []uint32{1, 2, 3, 4},
		Allow:     []audit.Rule{audit.Liveness},
	}
	var dir string
	virtual.Run(t, options, func(n *virtual.Network) {
		dir = n.Dir
		n.RunTo(1)
		backup := n.Operator(7).BackUp()
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Move(ctx, n.Pool.Keys(), []cluster.OperatorID{3, 5, 6, 7})
		})
		n.Operator(7).Kill()
		n.Operator(7).RestoreAll(backup)
		n.Operator(7).Start()
		n.RunTo(16)
		missed := func(id cluster.OperatorID) error {
			if id == 6 {
				return errors.New("connection reset")
			}
			return nil
		}
		n.Pool.Do(virtual.Before(keyapi.Survey.Name, missed, refreshAll))
		n.ExpectAllLanded(40, 48)
	})
	successors, err := record.Successors.Load(dir)
	if err != nil || len(successors) != 4 || successors[1].Generation != 2 {
		t.Errorf("want generations 1 and 2 for each validator, got %+v, %v", successors, err)
	}
}

// Electra names no proposers ahead, so nobody can prepare for a first Gloas block that follows it. All else is owed.
func TestARunThatGoesFromElectraToGloasIsJudged(t *testing.T) {
	t.Parallel()
	const both = "{validators: 8, slots_per_epoch: 4, slots: 16, fulu_epoch: 2, gloas_epoch: 2, proposal_share: 1, " +
		"listed_builders: 2, builder_share: 0.5}"
	result := virtual.Run(t, virtual.Options{Scenario: both}, func(n *virtual.Network) { n.ExpectAllLanded(0, 16) })
	if f := result.Report.Gloas.Preferences; f.Owed != 8 || f.Eligible != 7 || f.LandedEligible != 7 {
		t.Errorf("want all preferences but the first to be eligible and to land, got %+v", f)
	}
}
