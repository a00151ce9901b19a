package virtual_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/attestantio/go-eth2-client/spec/gloas"

	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

var feesLoad = flag.String("fees-load", "slots: 96",
	"keys that replace those of take-fees.yaml in TestNoLeaderTakesTheFees")

func TestNoLeaderTakesTheFees(t *testing.T) {
	t.Parallel()
	onBothKindsOfNode(t, "take-fees.yaml", *feesLoad, expectProposalsLanded)
}

func expectProposalsLanded(t *testing.T, report record.Report) {
	latency, _ := json.Marshal(report.ProposalLatency)
	t.Logf("%d of %d proposals landed; %s; latency %s",
		report.LandedProposals, report.Proposals, report.Gloas.Fees(), latency)
	if report.Proposals == 0 || 1000*report.LandedProposals < 995*report.Proposals {
		t.Error("fewer than 99.5% of the proposals landed")
	}
}

const (
	oneDead = `{gloas_epoch: 0, slots: 4, proposal_share: 1, build_ms: 300, builder_share: 1, bid_spread: 0.01,
network: {rtt_ms: [[10, 40], [40, 10]]}, events: [{at: 0, who: {ids: [2]}, do: kill}], %s}`
	// A bid reaches the least bid only with its builder's payment.
	trustedPayments = "bid_gwei: [100000000, 100000000], unenforced_share: 0.2, min_bid_gwei: 90000000"
	// Most winning bids are of a builder whose key the policy lacks.
	strangersBids = "listed_builders: 1"
)

func TestBidsLandThroughNodesThatCannotListTheBuilders(t *testing.T) {
	t.Parallel()
	noList := virtual.On("/head/builders", func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		http.NotFound(w, r)
	})
	for _, market := range []string{trustedPayments, strangersBids} {
		report := virtual.Run(t, virtual.Options{Scenario: fmt.Sprintf(oneDead, market)}, func(n *virtual.Network) {
			for _, o := range n.Operators() {
				o.Nodes[0].Use(noList)
			}
		}).Report
		if report.LandedProposals != report.Proposals || report.Gloas.BuilderBlocks == 0 {
			t.Errorf("%s: %d of %d blocks landed", market, report.LandedProposals, report.Proposals)
		}
	}
}

// editBlocks changes each builder's block that an operator's node gives out.
func editBlocks(o *virtual.Operator, edit func(*gloas.BeaconBlock)) {
	o.Nodes[0].Use(virtual.On("/v4/validator/blocks", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		answer := httptest.NewRecorder()
		next.ServeHTTP(answer, r)
		body := answer.Body.Bytes()
		var block gloas.BeaconBlock
		if block.UnmarshalSSZ(body) == nil {
			edit(&block)
			body, _ = block.MarshalSSZ()
		}
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		_, _ = w.Write(body)
	}))
}

// Each member is the first leader once in four slots. Operator 1 has forged bids in slots 1 to 4, and true ones after.
func TestALeaderWithAForgedBidIsPassedOverAfterwards(t *testing.T) {
	t.Parallel()
	const scenario = `{gloas_epoch: 0, slots: 9, proposal_share: 1, build_ms: 300, builder_share: 1, bid_spread: 0.01}`
	mark := [32]byte{1}
	var dir string
	report := virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		dir = n.Dir
		editBlocks(n.Operator(1), func(block *gloas.BeaconBlock) {
			switch slot := block.Slot % 32; {
			case slot > 4:
				block.Body.Graffiti = mark
			case slot > 0:
				block.Body.SignedExecutionPayloadBid.Signature[5]++
			}
		})
	}).Report
	blocks, err := record.Blocks.Load(dir)
	if err != nil || report.LandedProposals != report.Proposals {
		t.Fatalf("%d of %d blocks landed: %v", report.LandedProposals, report.Proposals, err)
	}
	for _, block := range blocks {
		if block.Graffiti == mark {
			t.Fatal("a later block of operator 1 was signed")
		}
	}
}
