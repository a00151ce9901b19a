package e2e

import (
	"fmt"
	"regexp"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// Two of five operators die, in virtual time. The browser then gets what the pool's watcher has made of that.
func TestPoolPageCountsAnOutageAsTheChainDoes(t *testing.T) {
	t.Parallel()
	b, s := newBrowser(t), showPool(t)
	var voters, landed, owed int
	options := virtual.Options{
		Scenario: "{operators: 5, validators: 10, slots_per_epoch: 4, slots: 36, proposal_share: 0.5, block_kb: 4}",
		Allow:    []audit.Rule{audit.Liveness},
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		watcher, stop := n.Pool.Watch()
		defer stop()
		n.RunTo(7.9)
		n.Operator(4).Kill()
		n.Operator(5).Kill()
		n.RunTo(26)
		report, history := watcher.Report(), watcher.History.Last(5)
		history = slices.DeleteFunc(history, func(e watch.Epoch) bool { return e.Epoch == report.Clock.Epoch }) // its later slots are not due yet
		s.set(report, history)
		n.RunTo(36) // the chain books an epoch two later
		for _, e := range history {
			for _, v := range must(n.Lab.Books(n.T.Context(), e.Epoch, e.Epoch)).Validators {
				if e.Blocks != nil {
					landed, owed = landed+v.Proposals.Landed, owed+v.Proposals.Owed
				}
				if e.Epoch == *report.VotesEpoch {
					voters += v.Attestations.Landed
				}
			}
		}
	})
	if voters == 0 || voters == 10 || landed == 0 || landed == owed {
		t.Fatalf("the outage is not partial: %d vote, and %d of %d blocks have landed", voters, landed, owed)
	}
	b.open(s.URL)
	b.see("#figures", fmt.Sprintf("Can sign %d of 10; %d stopped", voters, 10-voters), fmt.Sprint("One failure from stopping ", voters),
		fmt.Sprintf("%d of %d blocks", landed, owed))
	b.see("#findings", "operator-4", "operator-5")
	if blamed := b.eval(`document.querySelector("#findings").textContent`); regexp.MustCompile(`operator-[123]`).MatchString(blamed) {
		t.Errorf("the page blames a healthy operator: %s", blamed)
	}
}
