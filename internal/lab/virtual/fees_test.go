package virtual_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	apigloas "github.com/attestantio/go-eth2-client/api/v1/gloas"
	"github.com/attestantio/go-eth2-client/spec/gloas"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/builders"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/tracker"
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

// onBlocks lets edit change the headers and the body of each block that a node gives out.
func onBlocks(edit func(header http.Header, body []byte) []byte) virtual.Middleware {
	return virtual.On("/validator/blocks", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		answer := httptest.NewRecorder()
		next.ServeHTTP(answer, r)
		body := edit(answer.Header(), answer.Body.Bytes())
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		_, _ = w.Write(body)
	})
}

// produceBlockV4 has no header Eth-Execution-Payload-Value in the Beacon API that we follow (7a58b5a, and pull
// request 630). The pool takes bids, but in these slots each honest node builds its own payload.
// Member 4 proposes a bid of 1 Gwei from a builder of its own. docs/architecture.md lets it keep 3%.
func TestNoLeaderTakesTheFeesOfNodesThatNameNoPayloadValue(t *testing.T) {
	const scenario = `{gloas_epoch: 0, slots: 16, proposal_share: 1, build_ms: 300, builder_share: 0.000001}`
	for _, named := range []bool{true, false} {
		t.Run(fmt.Sprint("named=", named), func(t *testing.T) {
			report := virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
				network := ethspec.Network{ValidatorsRoot: n.Chain.GenesisValidatorsRoot, SlotsPerEpoch: 32}
				for _, f := range n.Chain.Forks() {
					network.Forks = append(network.Forks, ethspec.Fork(f))
				}
				n.Operator(4).CountAsFaulty()
				n.Operator(4).Nodes[0].Use(onBlocks(func(header http.Header, body []byte) []byte {
					var contents apigloas.BlockContents
					if contents.UnmarshalSSZ(body) != nil {
						return body
					}
					bid := contents.Block.Body.SignedExecutionPayloadBid.Message
					bid.BuilderIndex, bid.Value = gloas.BuilderIndex(builders.Thief), 1
					contents.Block.Body.SignedExecutionPayloadBid = builders.Thief.Sign(network, bid)
					header.Set("Eth-Execution-Payload-Included", "false")
					body, _ = contents.Block.MarshalSSZ()
					return body
				}))
				for _, o := range n.Operators(1, 2, 3) {
					o.Nodes[0].Use(onBlocks(func(header http.Header, body []byte) []byte {
						if !named {
							header.Del("Eth-Execution-Payload-Value")
						}
						return body
					}))
				}
			}).Report
			if fees := report.Gloas; 100*fees.EarnedGwei < 97*fees.OfferedGwei {
				t.Error(fees.Fees())
			}
		})
	}
}

func TestPreferencesNameTheScheduledGasLimitWhateverANodeSays(t *testing.T) {
	t.Parallel()
	var told atomic.Int64
	options := virtual.Options{Scenario: `{validators: 8, operators: 4, committee_sizes: {4: 1}, slots: 16, slots_per_epoch: 8,
  gloas_epoch: 0, ethereum_times: true, own_blocks: true, proposal_share: 0.6, block_kb: 4}`}
	options.Before = func(n *virtual.Network) {
		n.Operators()[0].Nodes[0].Use(virtual.Edit("/config/spec", func(answer virtual.Object) {
			answer["data"].(virtual.Object)["GAS_LIMIT_SCHEDULE"] = []virtual.Object{{"EPOCH": "0", "GAS_LIMIT": "5000"}}
		}))
		for _, o := range n.Operators() {
			o.Nodes[0].Use(virtual.On("proposer_preferences", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
				body := new(bytes.Buffer)
				_, _ = body.ReadFrom(r.Body)
				var list []struct{ Message map[string]string }
				_ = json.Unmarshal(body.Bytes(), &list)
				for _, p := range list {
					told.Add(1)
					if target := p.Message["target_gas_limit"]; target != "200000000" {
						t.Errorf("the preferences ask for %s gas", target)
					}
				}
				r.Body = io.NopCloser(body)
				next.ServeHTTP(w, r)
			}))
		}
	}
	virtual.Run(t, options, nil)
	if told.Load() == 0 {
		t.Error("no node was told of preferences")
	}
}

// Each node says that its payload pays as many gwei as its operator's number, which shows whose word was recorded.
func TestEachProposalsSourceAndValueAreRecorded(t *testing.T) {
	t.Parallel()
	for settings, source := range map[string]duty.PayloadSource{
		"build_ms: 0":                      duty.SourceLocal,
		"builder_share: 1":                 duty.SourceBuilder,
		"gloas_epoch: 0":                   duty.SourceLocal,
		"gloas_epoch: 0, builder_share: 1": duty.SourceBid,
	} {
		t.Run(settings, func(t *testing.T) {
			t.Parallel()
			scenario := "{slots: 14, slots_per_epoch: 8, proposal_share: 1, own_blocks: true, " + settings + "}"
			var dir string
			values := map[uint64]bool{}
			virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
				dir = n.Dir
				for _, o := range n.Operators(1, 2, 3, 4) {
					o.Nodes[0].Use(onBlocks(func(header http.Header, body []byte) []byte {
						header.Set("Eth-Execution-Payload-Value", fmt.Sprint(o.ID, "000000000"))
						return body
					}))
				}
				n.RunTo(13.95)
				for _, o := range n.Operators(1, 2, 3, 4) {
					for _, gwei := range checkBlockSources(t, o, source) {
						values[gwei] = true
						if source != duty.SourceBid && gwei != uint64(o.ID) {
							t.Errorf("operator %d has the value %d", o.ID, gwei)
						}
					}
				}
			})
			if len(values) < 4 { // each member has led once
				t.Errorf("the only values are %v", values)
			}
			for _, block := range must(record.Blocks.Load(dir)) {
				if source == duty.SourceBid {
					delete(values, block.Bid.Gwei+block.Bid.PaymentGwei)
				}
			}
			if source == duty.SourceBid && len(values) > 0 {
				t.Errorf("the chain has no bids of %v", values)
			}
		})
	}
}

// checkBlockSources holds an operator's totals and metrics to its list, and returns the known values of included blocks.
func checkBlockSources(t *testing.T, o *virtual.Operator, source duty.PayloadSource) (values []uint64) {
	var want tracker.SourceTotal
	status := o.Status()
	for _, p := range status.LatestProposals {
		if p.Fate != tracker.FateIncluded || p.Source != source {
			continue
		}
		want.Blocks++
		if p.Gwei != nil {
			values = append(values, *p.Gwei)
			want.Valued++
			want.Gwei += *p.Gwei
		}
	}
	if got := status.BlockSources; got[source] != want || want.Blocks < 4 {
		t.Errorf("operator %d counts %+v, and lists %+v", o.ID, got, status.LatestProposals)
	}
	for _, text := range []string{
		fmt.Sprintf("splitkey_blocks_total{source=%q} %d\n", source, want.Blocks),
		fmt.Sprintf("splitkey_blocks_valued_total{source=%q} %d\n", source, want.Valued),
		fmt.Sprintf("splitkey_block_value_gwei_total{source=%q} %d\n", source, want.Gwei),
	} {
		if !strings.Contains(o.Metrics(), text) {
			t.Errorf("operator %d does not say: %s", o.ID, text)
		}
	}
	return values
}
