package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/reconcile"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/accounts"
)

// The nodes drop each state once it is finalised, so nothing that a restart or a reorg loses can be read again later.
func TestReportsEqualTheChainsBooksThroughAReplacementAReorgAndRestarts(t *testing.T) {
	t.Parallel()
	const scenario = `validators: 6, operators: 5, slots: 144, slots_per_epoch: 8, own_blocks: true, proposal_share: 0.4,
  builder_share: 0.67, sync_committee: 4, empty_share: 0.1, block_ms: [500, 5000],
  events: [{at: 2, who: {ids: [4]}, do: kill}, {at: 70, for: 5, who: {ids: [1, 2]}, do: kill}]`
	for name, c := range map[string]struct {
		fork    string
		columns []accounts.Column
	}{
		"fulu": {"", []accounts.Column{accounts.BuilderValue}},
		"gloas": {
			", gloas_epoch: 0, withheld_share: 0.4, unenforced_share: 0.2, listed_builders: 2",
			[]accounts.Column{accounts.BidValue, accounts.PayloadsMissed},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, virtual.Options{Scenario: "{" + scenario + c.fork + "}", Committee: []uint32{1, 2, 3, 4}}, func(n *virtual.Network) {
				total := reconcileARoughRun(n)
				always := []accounts.Column{
					accounts.LocalValue, accounts.BlocksMissed, accounts.AttestationPenalty, accounts.SyncReward, accounts.SyncPenalty,
				}
				for _, column := range append(always, c.columns...) {
					if total[column] == 0 {
						n.T.Errorf("the run has nothing in column %d", column)
					}
				}
			})
		})
	}
}

func reconcileARoughRun(n *virtual.Network) (total accounts.Figures) {
	ctx, dir := n.T.Context(), n.T.TempDir()
	must(0, n.Lab.Prune(ctx, true))
	stop := serveAccounts(n, dir)
	defer func() { stop() }()
	restart := func(from, until float64) {
		n.RunTo(from)
		stop()
		n.RunTo(until)
		stop = serveAccounts(n, dir)
	}
	n.RunTo(4)
	n.Pool.Do(replaceFour(5))

	// The branch crosses the edge of an epoch, so two drafts are made of it. The service restarts with them.
	n.RunTo(76.9)
	must(0, n.Lab.Diverge(ctx, true))
	restart(83.3, 83.6)
	must(0, n.Lab.Diverge(ctx, false))
	n.Ledger.Reorg(3, false)
	restart(92.5, 100.5)

	n.RunTo(143)
	first, last := epochAt(n, 0), epochAt(n, 96)
	books := must(n.Lab.Books(ctx, first, last))
	for _, by := range accounts.Groupings {
		report := reportAccounts(n, dir, accounts.Query{By: by, From: &first, To: &last})
		if err := reconcile.Check(report, books); err != nil {
			n.T.Error(err)
		}
		if by == accounts.ByOperator && len(report.Rows) != 5 {
			n.T.Errorf("%d operators have a row, and the one that left must keep its own", len(report.Rows))
		}
		total = report.Total.Figures
	}
	return total
}
