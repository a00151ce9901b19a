package virtual_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/builders"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// The operators start after the execution clients have gone, so they have never heard their nodes deny it.
func TestASpareServesAnOperatorThatStartsWithoutAnExecutionClient(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 24, slots_per_epoch: 4, validators: 8, proposal_share: 0, dialects: [lighthouse]}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Nodes: 2, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(2.9)
		for _, o := range n.Operators(1, 2) {
			o.Kill()
			stick(n, o.Nodes[0], n.Slot(2))
			sayExecutionOffline(o.Nodes[0])
			o.Start()
		}
		n.ExpectAllLanded(12, 23)
	})
}

// The operator's node is replaced by Prysm, which says el_offline while all is well.
func TestANewClientIsNotTakenForOneThatLostItsExecutionClient(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 8, slots_per_epoch: 4, validators: 4, proposal_share: 0, dialects: [lighthouse]}"
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		n.RunTo(2.9)
		node := n.Operator(1).Nodes[0]
		node.Stop()
		node.Use(answerWith("/node/version", http.StatusOK, `{"data":{"version":"Prysm/v7.5.0"}}`))
		sayExecutionOffline(node)
		node.Start()
		n.RunTo(6.5)
		if concern, has := concernOf(n.Operator(1), "node_unusable"); has {
			n.T.Error(concern.Text)
		}
	})
}

// hideHeze has a node answer as one that was never upgraded for Heze, which begins in a slot.
func hideHeze(n *virtual.Network, node *virtual.Node, slot int) {
	heze := n.Chain.ForkAt(n.Chain.EpochOf(n.Slot(slot))).Version.String()
	node.Use(virtual.Edit("/fork_schedule", func(answer virtual.Object) {
		answer["data"] = slices.DeleteFunc(answer["data"].([]any), func(fork any) bool {
			return fork.(virtual.Object)["current_version"] == heze
		})
	}))
	node.Use(virtual.Edit("/config/spec", func(answer virtual.Object) { delete(dataOf(answer), "HEZE_FORK_EPOCH") }))
}

// Two members' first nodes were never upgraded, and so take no block from Heze on. Their spares were.
func TestAnUpgradedSpareCarriesItsOperatorIntoHeze(t *testing.T) {
	t.Parallel()
	const scenario = `{slots: 24, slots_per_epoch: 4, validators: 8, gloas_epoch: 0, heze_epoch: 2, proposal_share: 0.3, block_kb: 4}`
	options := virtual.Options{Scenario: scenario, Nodes: 2, Allow: mayMissDuties, Before: func(n *virtual.Network) {
		for _, o := range n.Operators(1, 2) {
			hideHeze(n, o.Nodes[0], 8)
		}
	}}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(7.9)
		for _, o := range n.Operators(1, 2) {
			stick(n, o.Nodes[0], n.Slot(7))
		}
		n.ExpectAllLanded(0, 7)
		n.ExpectAllLanded(12, 23)
		if concern, _ := concernOf(n.Operator(1), "node_forks_differ"); concern.Node == "" ||
			!strings.HasSuffix(n.Operator(1).Nodes[0].URL, concern.Node) {
			n.T.Errorf("%q", n.Operator(1).Status().ConcernLines())
		}
	})
}

// Every fallback dates Heze, and claims a head under it. The chain stays at Gloas.
func TestASparesFalseDateForHezeCostsNothing(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 16, slots_per_epoch: 4, validators: 8, gloas_epoch: 0, proposal_share: 0.3, block_kb: 4}"
	options := virtual.Options{Scenario: scenario, Nodes: 2, Before: func(n *virtual.Network) {
		for _, o := range n.Operators() {
			o.Nodes[1].Use(virtual.Edit("/config/spec", func(answer virtual.Object) {
				dataOf(answer)["HEZE_FORK_VERSION"] = "0x99000000"
				dataOf(answer)["HEZE_FORK_EPOCH"] = fmt.Sprint(n.Chain.EpochOf(n.Slot(4)))
			}))
		}
	}}
	virtual.Run(t, options, func(n *virtual.Network) { n.ExpectAllLanded(0, 15) })
}

// Nimbus lists no debts. The fallback says that every builder owes its whole stake.
func TestASparesDebtsCostNoBlock(t *testing.T) {
	t.Parallel()
	var debts []string
	for builder := range builders.Count {
		debts = append(debts, fmt.Sprintf(`{"builder_index":"%d","amount":"%d"}`, builder, builders.BalanceGwei))
	}
	const scenario = "{slots: 6, gloas_epoch: 0, bid_spread: 0.01, dialects: [nimbus], " + everySlotHasABid + "}"
	options := virtual.Options{Scenario: scenario, Nodes: 2, Allow: mayMissDuties, Before: func(n *virtual.Network) {
		for _, o := range n.Operators() {
			o.Nodes[1].Use(answerWith("builder_pending_withdrawals", http.StatusOK, `{"data":[`+strings.Join(debts, ",")+"]}"))
		}
	}}
	if report := virtual.Run(t, options, nil).Report; report.LandedProposals != 6 {
		t.Errorf("%d of 6 blocks landed", report.LandedProposals)
	}
}
