package virtual_test

import (
	"net/http"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/reconcile"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/accounts"
)

func TestAContractsPaymentIsDraftedBeforeItsStateIsDropped(t *testing.T) {
	t.Parallel()
	const scenario = `validators: 4, slots: 32, slots_per_epoch: 4, own_blocks: true, proposal_share: 1, builder_share: 0.7`
	for _, fork := range []string{"", ", gloas_epoch: 0, unenforced_share: 0.5, listed_builders: 2"} {
		virtual.Run(t, virtual.Options{Scenario: "{" + scenario + fork + "}"}, func(n *virtual.Network) {
			dir, query := n.T.TempDir(), epochQuery(accounts.ByValidator, epochAt(n, 8), epochAt(n, 12))
			n.Pool.Node.Use(showStrangerInPayments("from", "to"))
			stop := serveAccounts(n, dir)
			n.RunTo(18)
			stop()
			n.Pool.Node.Use(editCall("eth_getBalance", func(answer virtual.Object) {
				answer["result"], answer["error"] = nil, virtual.Object{"code": -32000, "message": "missing trie node"}
			}))
			n.RunTo(30.8)
			r := reportAccounts(n, dir, query)
			if err := reconcile.Check(r, must(n.Lab.Books(n.T.Context(), r.From, r.To))); err != nil || r.Unpaid != nil {
				n.T.Errorf("with drafts%s, %v are unpaid: %v", fork, r.Unpaid, err)
			}
			if r := reportAccounts(n, n.T.TempDir(), query); len(r.Gaps) == 0 || r.Gaps[0].Reason != accounts.Pruned {
				n.T.Errorf("with no draft%s, the gaps are %v", fork, r.Gaps)
			}
		})
	}
}

func TestEqualWithheldBidsAreNamedIfNoNodeTellsWhichWasPaid(t *testing.T) {
	t.Parallel()
	scenario := `{validators: 4, slots: 72, slots_per_epoch: 4, own_blocks: true, proposal_share: 1, builder_share: 1, gloas_epoch: 0,
  bid_gwei: [5000000, 5000000], withheld_share: 0.5, listed_builders: 1}`
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		n.RunTo(70.8)
		n.Pool.Node.Use(virtual.On("/builder_pending_payments", func(w http.ResponseWriter, r *http.Request, _ http.Handler) { http.NotFound(w, r) }))
		r := reportAccounts(n, n.T.TempDir(), epochQuery(accounts.ByValidator, epochAt(n, 0), epochAt(n, 48)))
		if r.Err() != nil || len(r.Unpaid) == 0 {
			n.T.Fatalf("no block is named: %v", r.Err())
		}
		books := must(n.Lab.Books(n.T.Context(), r.From, r.To))
		for _, named := range r.Unpaid {
			if books.Proposals[named.Slot-n.Slot(0)].Wei.SetInt64(0); named.UnprovenGwei == 0 {
				n.T.Errorf("%+v names no amount", named)
			}
		}
		if err := reconcile.Check(r, books); err != nil {
			n.T.Error(err)
		}
	})
}
