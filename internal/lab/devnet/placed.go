package devnet

import (
	"context"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

// In a scenario with joiners, the pool places the validators by the operators' labels, and the scenario gives only the
// committees' sizes. The joiners run from the start, and wait for somebody to add them to the pool.

// firstOperators returns the operators with which a run's pool begins.
func firstOperators(plan *scenario.Plan) []uint32 {
	return plan.OperatorIDs()[:plan.Operators-plan.Joiners]
}

// addLabels gives each record of a scenario with joiners its region, and one of 12 providers.
func addLabels(plan *scenario.Plan, keys *dealer.Keys, records map[cluster.OperatorID]manifest.OperatorRecord) error {
	if plan.Joiners == 0 {
		return nil
	}
	for id, record := range records {
		record.Labels = map[string]string{
			"region":   fmt.Sprint("r", plan.Network.Region(uint32(id))),
			"provider": fmt.Sprint("p", id*id%23), // the squares have 12 remainders, and one is half as common
		}
		signed, err := record.Sign(keys.Secrets[id].Identity)
		if err != nil {
			return err
		}
		records[id] = signed
	}
	return nil
}

// planValidators stores the pool's plan. With joiners it takes the steps of `splitkey pool plan`, and times them.
func planValidators(ctx context.Context, job Job, p *coordinator.Pool) error {
	if p.State().Count() > 0 {
		return nil // an earlier try has ordered them
	}
	if job.Plan.Joiners == 0 {
		return p.Plan(plannedCommittees(job.Plan), planner.ValidatorOptions{})
	}
	began := time.Now()
	var sizes []int
	for _, members := range job.Plan.Committees {
		sizes = append(sizes, len(members))
	}
	if err := p.ReadAndConfirm(ctx); err != nil {
		return err
	}
	committees, err := p.ChooseCommittees(ctx, sizes, nil)
	if err != nil {
		return err
	}
	if err := p.Plan(committees, planner.ValidatorOptions{}); err != nil {
		return err
	}
	worst := p.Assess().One
	say(job.Out, "The pool planned %d validators in %.1f s. The worst single failure is %v",
		len(sizes), time.Since(began).Seconds(), worst)
	return nil
}
