package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// Just before each slot's block, the node's attestation data says whether its head has a payload.
func TestPastBlocksShowWhatTheNodeSaidOfEachPayload(t *testing.T) {
	t.Parallel()
	const scenario = "{validators: 1, slots: 16, gloas_epoch: 0, proposal_share: 0, withheld_share: 0.4, empty_share: 0.25}"
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		node, said := newIncomeReader(n).Node, map[duty.Root]bool{}
		chain := must(node.Chain(n.T.Context()))
		for slot := 2; slot < 13; slot++ {
			n.RunTo(float64(slot) - 0.01)
			d := duty.Duty{Kind: duty.KindAttestation, Slot: n.Slot(slot)}
			vote := must(node.Fetch(n.T.Context(), chain.NewQuery(d, duty.ProposerConfig{}, tbls.Signature{}, duty.Root{}))).(duty.Attestation)
			said[vote.Head] = vote.Index == 1
		}
		n.RunTo(15.9)
		seen := map[bool]bool{}
		for block, want := range said {
			seen[want] = true
			if got, err := node.BuildsOnPayload(n.T.Context(), block, n.Slot(15)); got != want || err != nil {
				n.T.Errorf("the chain builds on the payload of %.10s: %v, %v; want %v", block, got, err, want)
			}
		}
		if _, err := node.BuildsOnPayload(n.T.Context(), duty.Root{1}, n.Slot(15)); err == nil || len(seen) < 2 {
			n.T.Errorf("an unknown block gave the error %v, and the payloads were %v", err, seen)
		}
	})
}
