package virtual_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// The members learn of the change only after they have signed an epoch's preferences for the old address.
func TestAPolicyThatIsFinalLateCostsNoBlock(t *testing.T) {
	t.Parallel()
	for name, builders := range map[string]string{"self-built": "0", "bids": "1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var dir string
			var settled duty.Slot
			after := duty.Address{0xfe, 0xe5}
			options := virtual.Options{
				Scenario: `{slots: 44, slots_per_epoch: 4, validators: 4, proposal_share: 1, block_kb: 4, gloas_epoch: 0,
preparation: true, builder_share: ` + builders + "}",
				Allow: append([]audit.Rule{audit.WrongBlock, audit.LostFees}, mayMissDuties...), // the audit knows the policy at once
			}
			result := virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(1)
				n.Ledger.StallFinality(true)
				from := n.Chain.EpochOf(n.Slot(24))
				together(func() {
					n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
						_, err := p.SetPolicy(ctx, from, func(policy *manifest.Policy) { policy.FeeRecipient = after })
						return nil, err
					})
				}, func() {
					n.RunTo(24.5)
					n.Ledger.StallFinality(false)
				})
				dir, settled = n.Dir, n.Slot(36)
			})
			if r := result.Report; r.LandedProposals < r.Proposals-1 { // the first slot of all has no preferences
				t.Errorf("%d of %d blocks landed", r.LandedProposals, r.Proposals)
			}
			paid := map[duty.Root]duty.Address{}
			for _, block := range must(record.Blocks.Load(dir)) {
				paid[block.Root] = block.FeeRecipient
			}
			for _, s := range must(record.Submissions.Load(dir)) {
				if header, isBlock := s.Message.(duty.Header); isBlock && header.Slot >= settled && paid[header.Root()] != after {
					t.Errorf("the block of slot %d pays %v", header.Slot, paid[header.Root()])
				}
			}
		})
	}
}

// The restarts fall after a slot's votes, and one after the other, so they cost nothing by themselves.
func TestTwoRestartsAfterALatePolicyCostNoBlock(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario: "{slots: 64, slots_per_epoch: 8, validators: 8, proposal_share: 1, block_kb: 4, gloas_epoch: 0, preparation: true}",
		Allow:    append([]audit.Rule{audit.WrongBlock, audit.LostFees}, mayMissDuties...),
	}
	result := virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		n.Ledger.StallFinality(true)
		from := n.Chain.EpochOf(n.Slot(40))
		together(func() {
			n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
				_, err := p.SetPolicy(ctx, from, func(policy *manifest.Policy) { policy.FeeRecipient = duty.Address{0xfe, 0xe5} })
				return nil, err
			})
		}, func() {
			n.RunTo(40.5)
			n.Ledger.StallFinality(false)
			for id := range uint32(2) {
				n.RunTo(42.6 + float64(id))
				n.Operator(id + 1).Restart(100 * time.Millisecond)
			}
		})
	})
	if r := result.Report; r.LandedProposals < r.Proposals-1 { // the first slot of all has no preferences
		t.Errorf("%d blocks were lost after two restarts", r.Proposals-1-r.LandedProposals)
	}
}

// The nodes lack the preferences, and their default is the former address. No preference for these slots has named that.
func TestRestartsAfterATimelyPolicyPayNoFormerRecipient(t *testing.T) {
	t.Parallel()
	for name, away := range map[string][2]float64{
		"in its first epoch": {24.6, 24.7}, "long after": {37.6, 37.7}, "away while it became final": {4.6, 37.7},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var dir string
			var first duty.Slot
			after := duty.Address{0xfe, 0xe5}
			options := virtual.Options{
				Scenario: "{slots: 52, slots_per_epoch: 4, validators: 4, proposal_share: 1, block_kb: 4, gloas_epoch: 0}",
				Allow:    append([]audit.Rule{audit.WrongBlock, audit.LostFees}, mayMissDuties...),
			}
			virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(1)
				dir, first = n.Dir, n.Slot(24)
				for _, o := range n.Operators() {
					o.Nodes[0].Use(virtual.On("/proposer_preferences", func(http.ResponseWriter, *http.Request, http.Handler) {}))
				}
				together(func() {
					n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
						_, err := p.SetPolicy(ctx, n.Chain.EpochOf(first), func(policy *manifest.Policy) { policy.FeeRecipient = after })
						return nil, err
					})
				}, func() {
					n.RunTo(away[0])
					for _, o := range n.Operators(1, 2, 3) {
						o.Kill()
					}
					n.RunTo(away[1])
					for _, o := range n.Operators(1, 2, 3) {
						o.Start()
					}
				})
			})
			paid := map[duty.Root]duty.Address{}
			for _, block := range must(record.Blocks.Load(dir)) {
				paid[block.Root] = block.FeeRecipient
			}
			landed := 0
			for _, s := range must(record.Submissions.Load(dir)) {
				header, isBlock := s.Message.(duty.Header)
				if isBlock && header.Slot < first {
					landed++
				} else if isBlock && paid[header.Root()] != after {
					t.Errorf("the block of slot %d pays %v", header.Slot, paid[header.Root()])
				}
			}
			if landed == 0 {
				t.Error("the nodes' default was never the pool's recipient")
			}
		})
	}
}

func gloasDay(keys string) string {
	return "{slots_per_epoch: 8, validators: 8, ethereum_times: true, own_blocks: true, block_kb: 4, " + keys + "}"
}

// A node imports a block up to 1.5 s after it comes.
func TestNoEnvelopeOvertakesItsBlock(t *testing.T) {
	t.Parallel()
	var dir string
	scenario := gloasDay(`slots: 12, gloas_epoch: 0, proposal_share: 1, blobs: 2, import_spread_ms: 1500, dialects: [teku],
network: {rtt_ms: [[10, 40], [40, 10]], jitter_ms: 20}`)
	report := virtual.Run(t, virtual.Options{Scenario: scenario, Nodes: 2}, func(n *virtual.Network) {
		dir = n.Dir
		n.RunTo(0)
		before := n.Operator(1).Status().Total.Missed // as it started
		if n.RunTo(12); n.Operator(1).Status().Total.Missed > before {
			n.T.Error(n.Operator(1).Log())
		}
	}).Report
	early := slices.DeleteFunc(must(record.Envelopes.Load(dir)), func(e record.Envelope) bool { return e.Flaw == "" })
	if len(early) > 0 || report.Gloas.Envelopes.Landed != 12 {
		t.Errorf("%d envelopes came too soon, and %d of 12 payloads landed", len(early), report.Gloas.Envelopes.Landed)
	}
}

func TestAnEnvelopeThatANodeHasButNeverImportsIsAMiss(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario: gloasDay("slots: 2, gloas_epoch: 0, proposal_share: 1, blobs: 1"),
		Allow:    append([]audit.Rule{audit.UnrevealedPayload, audit.LostFees}, mayMissDuties...),
		Before: func(n *virtual.Network) {
			for _, o := range n.Operators() {
				o.Nodes[0].Use(answerWith("/beacon/execution_payload_envelopes", http.StatusBadRequest, "Already received execution payload envelope"))
			}
		},
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(2)
		if total := n.Operator(1).Status().Total; total.Missed != 2 {
			n.T.Errorf("%+v", total)
		}
	})
}

// The payloads come so that their execution spans the moment at which the votes are asked for. Some come with their blocks.
func TestANodeThatExecutesTheSlotsPayloadStopsNothing(t *testing.T) {
	t.Parallel()
	scenario := gloasDay(`slots: 10, gloas_epoch: 0, proposal_share: 0, sync_committee: 2, payload_committee: 1, block_ms: [1500, 2900],
import_spread_ms: 300, payload_ms: [1, 400], network: {rtt_ms: [[10, 90], [90, 10]]}, dialects: [grandine]`)
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		n.RunTo(1)
		early := len(n.Operator(1).Log())
		for slot := 1.0; slot < 9; slot += 0.05 {
			n.RunTo(slot)
			if status := n.Operator(1).Status(); !status.Ready {
				n.T.Fatalf("in slot %.2f: %q", slot, status.ConcernLines())
			}
		}
		if log := n.Operator(1).Log()[early:]; strings.Contains(log, "trouble with") {
			n.T.Error(log)
		}
		n.ExpectAllLanded(0, 10)
	})
}

func TestANodeWithNoHeadV2BeforeGloasIsNotPolled(t *testing.T) {
	t.Parallel()
	scenario := gloasDay(`slots: 12, gloas_epoch: 1, block_ms: [500, 1000], proposal_share: 0.25, payload_committee: 2, builder_share: 1,
withheld_share: 1, dialects: [nimbus]`)
	report := virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		n.RunTo(6.6)
		if concern, has := concernOf(n.Operator(1), "late_events"); has {
			n.T.Errorf("%+v", concern)
		}
	}).Report
	if votes := report.Gloas.PayloadAttestations; votes.Eligible == 0 || votes.LandedEligible < votes.Eligible {
		t.Errorf("%+v", votes)
	}
}

// All nodes are down from the middle of one slot to the middle of the next, which costs the block in between.
func TestARestartedNodeGetsThePreferencesAgain(t *testing.T) {
	t.Parallel()
	for _, client := range []string{"prysm", "teku"} {
		t.Run(client, func(t *testing.T) {
			t.Parallel()
			scenario := `{slots: 24, validators: 8, ethereum_times: true, own_blocks: true, block_kb: 4, gloas_epoch: 0, proposal_share: 1,
preparation: true, dialects: [` + client + `], events: [{at: 11.6, for: 0.5, who: {ids: [1, 2, 3, 4]}, do: beacon_down}]}`
			options := virtual.Options{Scenario: scenario, Allow: append([]audit.Rule{audit.LostFees}, mayMissDuties...)}
			if r := virtual.Run(t, options, nil).Report; r.LandedProposals < r.Proposals-2 { // the first slot has no preferences
				t.Errorf("%d of %d blocks landed", r.LandedProposals, r.Proposals)
			}
		})
	}
}

// setPolicyAtOnce returns the first measured slot of the new policy.
func setPolicyAtOnce(n *virtual.Network, change func(*manifest.Policy)) (first float64) {
	n.RunTo(1)
	n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		from, err := p.SetPolicy(ctx, 0, change)
		first = float64(n.Chain.FirstSlot(from) - n.Slot(0))
		return nil, err
	})
	return first
}

func TestASparesBlockIsTakenWhileThereIsTime(t *testing.T) {
	t.Parallel()
	for _, fork := range []string{"", "gloas_epoch: 0,"} {
		for _, delay := range []time.Duration{time.Second, 1500 * time.Millisecond} {
			t.Run(fmt.Sprint(fork, delay), func(t *testing.T) {
				t.Parallel()
				scenario := "{" + fork + `slots: 32, slots_per_epoch: 4, validators: 4, ethereum_times: true, own_blocks: true, block_kb: 4,
proposal_share: 1, build_ms: 200, network: {rtt_ms: [[10, 60], [60, 10]]}}`
				options := virtual.Options{Scenario: scenario, Nodes: 2, Allow: mayMissDuties}
				report := virtual.Run(t, options, func(n *virtual.Network) {
					n.RunTo(max(n.Now(), setPolicyAtOnce(n, func(policy *manifest.Policy) { policy.BlockDelay = delay })))
					for _, o := range n.Operators() {
						o.Nodes[0].Use(virtual.On("/validator/blocks/", func(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
							bodyOf(r)
							<-r.Context().Done()
						}))
					}
				}).Report
				if report.LandedProposals < report.Proposals {
					t.Errorf("%d of %d blocks landed", report.LandedProposals, report.Proposals)
				}
			})
		}
	}
}

func TestAKeyThatNoBuilderHasBarsNoBid(t *testing.T) {
	t.Parallel()
	relay := must(tbls.GenerateKey(strings.NewReader(strings.Repeat("relay", 99)))).PublicKey()
	options := virtual.Options{
		Scenario: "{slots: 32, gloas_epoch: 0, " + everySlotHasABid + "}",
		Allow:    append([]audit.Rule{audit.LostFees}, mayMissDuties...), // the audit expects the scenario's builders
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		const url = "https://builder-0.devnet.invalid"
		n.RunTo(max(n.Now(), setPolicyAtOnce(n, func(policy *manifest.Policy) {
			policy.Builders = duty.BuilderList(strings.Replace(url, "//", fmt.Sprint("//", relay, "@"), 1))
		})) + 1.5)
		var asked atomic.Int64
		n.Operator(1).Nodes[0].Use(virtual.On("/validator/blocks/", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if body := string(bodyOf(r)); !strings.Contains(body, url) || strings.Contains(body, relay.String()) ||
				!strings.Contains(body, `"max_execution_payment":"0"`) {
				n.T.Errorf("the node was asked with %s", body)
			}
			asked.Add(1)
			next.ServeHTTP(w, r)
		}))
		if n.RunTo(32); asked.Load() == 0 {
			n.T.Error("no block was asked for")
		}
	})
}

// The nodes' execution clients stop between a block and its payload. Only that slot's votes rest on nothing unverified.
func TestANodeWhosePayloadsStayUnverifiedStopsItsOperator(t *testing.T) {
	t.Parallel()
	scenario := gloasDay(`slots: 10, gloas_epoch: 0, proposal_share: 0, block_ms: [500, 500], payload_ms: [1000, 1000], dialects: [grandine],
events: [{at: 2.08, for: 5, who: all, do: optimistic}]`)
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		n.RunTo(3.5)
		if n.Operator(1).Status().Ready {
			n.T.Error("the operator is ready")
		}
		n.ExpectNoneLanded(3, 7)
		n.ExpectAllLanded(8, 10)
	})
}

// The node says in its sync status that it is optimistic, before its stream has named the block.
func TestAnExecutingNodeWhoseEventsAreSlowStopsNothing(t *testing.T) {
	t.Parallel()
	scenario := gloasDay(`slots: 8, gloas_epoch: 0, proposal_share: 0, block_ms: [2500, 2900], import_spread_ms: 50, payload_ms: [1, 1],
dialects: [grandine]`)
	options := virtual.Options{Scenario: scenario, Before: func(n *virtual.Network) {
		for _, o := range n.Operators() {
			o.Nodes[0].Use(virtual.On("/events", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
				next.ServeHTTP(slowHeads{w}, r)
			}))
		}
	}}
	virtual.Run(t, options, func(n *virtual.Network) {
		for slot := 1.0; slot < 6; slot += 0.02 {
			n.RunTo(slot)
			if status := n.Operator(1).Status(); !status.Ready {
				n.T.Fatalf("in slot %.2f: %q", slot, status.ConcernLines())
			}
		}
	})
}

// slowHeads holds each event of a head back for 1.5 s.
type slowHeads struct{ http.ResponseWriter }

func (w slowHeads) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w slowHeads) Write(event []byte) (int, error) {
	if strings.HasPrefix(string(event), "event: head_v2") {
		time.Sleep(1500 * time.Millisecond)
	}
	return w.ResponseWriter.Write(event)
}

// Two members are cut off in each slot in which the preferences of slot 15 are due, and are back before its block.
// Lighthouse builds for the pool without them, which shows that the committee can sign that block.
func TestABlockLandsAfterAnOutageThatCostItsPreferences(t *testing.T) {
	t.Parallel()
	for _, client := range []string{"lighthouse", "prysm"} {
		t.Run(client, func(t *testing.T) {
			t.Parallel()
			scenario := `{slots: 16, slots_per_epoch: 4, validators: 8, ethereum_times: true, own_blocks: true, block_kb: 4, gloas_epoch: 0,
proposal_share: 1, preparation: true, dialects: [` + client + `], events: [
{at: 10.9, for: 1, who: {ids: [1, 2]}, do: isolate}, {at: 13.9, for: 1, who: {ids: [1, 2]}, do: isolate}]}`
			options := virtual.Options{Scenario: scenario, Allow: append([]audit.Rule{audit.LostFees}, mayMissDuties...)}
			if r := virtual.Run(t, options, nil).Report; r.LandedProposals < r.Proposals-2 { // each cut costs its own slot's block
				t.Errorf("%d of %d blocks landed", r.LandedProposals, r.Proposals)
			}
		})
	}
}

// As above. Under Izar each try takes a leaf, so there is none in between.
func TestUnderIzarABlockLandsAfterAnOutageThatCostItsPreferences(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M3108", "13 of 16 blocks landed")
	scenario := `{slots: 16, slots_per_epoch: 4, validators: 8, ethereum_times: true, own_blocks: true, block_kb: 4, gloas_epoch: 0,
heze_epoch: 0, izar_epoch: 0, proposal_share: 1, preparation: true, dialects: [prysm], events: [
{at: 10.9, for: 1, who: {ids: [1, 2]}, do: isolate}, {at: 13.9, for: 1, who: {ids: [1, 2]}, do: isolate}]}`
	options := virtual.Options{Scenario: scenario, Allow: append([]audit.Rule{audit.LostFees}, mayMissDuties...)}
	if r := virtual.Run(t, options, nil).Report; r.LandedProposals < r.Proposals-2 {
		t.Errorf("%d of %d blocks landed", r.LandedProposals, r.Proposals)
	}
}
