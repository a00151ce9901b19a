package virtual_test

import (
	"context"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

func TestTheHistoryCountsAStoppingValidatorUntilItsStop(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{validators: 1, slots_per_epoch: 4, slots: 96, proposal_share: 0}", Allow: mayMissDuties}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(0.7)
		secrets, _ := importNew(n, 1)
		watcher, stop := n.Pool.Watch()
		defer stop()
		n.RunTo(40.7)
		first := n.Epoch()
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			_, outcome, err := p.Stop(ctx, secrets)
			return outcome, err
		})
		n.RunTo(95)
		end, counted := watcher.Report().Departed[0].StopsAt, 0
		for _, e := range watcher.History.Last(100) {
			if e.Epoch < first || e.Votes == nil {
				continue
			}
			want := 2
			if counted++; e.Epoch >= end {
				want = 1
			}
			if e.Votes.Owed != want || e.Votes.Included != want {
				n.T.Errorf("epoch %d has %+v, and the stop is for epoch %d", e.Epoch, *e.Votes, end)
			}
		}
		if counted <= int(end-first) {
			n.T.Errorf("only %d epochs from %d on are counted", counted, first)
		}
	})
}
