package virtual_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	apigloas "github.com/attestantio/go-eth2-client/api/v1/gloas"
	"github.com/attestantio/go-eth2-client/spec/gloas"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/report"
)

var payloadSlots = flag.Int("payload-slots", 0,
	"run TestPayloadAttestationsLandWhereOwnViewsDiffer for so many slots, in all of its cases")

// latePayloads has the payloads come from 4 to 7.5 s into their slots. They are due at 6 s.
// Each node takes up to a second more to see one.
const latePayloads = `
validators: 32
gloas_epoch: 0
proposal_share: 0
payload_committee: 1
block_ms: [1333, 4000]
payload_ms: [3000, 4500]
payload_spread_ms: 1000
withheld_share: 0.03
empty_share: 0.03
network:
  rtt_ms: [[10, 90, 200], [90, 10, 160], [200, 160, 10]]
  jitter_ms: 5
operators: %[1]d
committee_sizes: {%[1]d: 1}
slots: %[2]d
events: %[3]s
`

func TestPayloadAttestationsLandWhereOwnViewsDiffer(t *testing.T) {
	t.Parallel()
	events := map[string]string{
		"calm":  "[]",
		"dead":  "[{at: 0, who: tolerated, do: kill}]",
		"liars": "[{at: 0, who: tolerated, do: lie, how: mixed}]",
	}
	run := func(size, slots int, faults string) {
		t.Run(fmt.Sprintf("%d/%s", size, faults), func(t *testing.T) {
			t.Parallel()
			scenario := fmt.Sprintf(latePayloads, size, slots, events[faults])
			report := virtual.Run(t, virtual.Options{Scenario: scenario}, nil).Report.Gloas
			votes := report.PayloadAttestations
			t.Logf("%d of %d landed, and %d would by own views", votes.LandedEligible, votes.Eligible, report.OwnViewLanded)
			if 100*votes.LandedEligible < 99*votes.Eligible {
				t.Error("under 99% landed")
			}
			if report.OwnViewLanded == votes.Eligible {
				t.Error("the members never differed")
			}
		})
	}
	if *payloadSlots == 0 {
		run(4, 32, "dead")
		return
	}
	for faults := range events {
		run(4, *payloadSlots, faults)
		run(7, *payloadSlots, faults)
	}
}

func TestAnExitOfFuluAndAnExitOfGloasBothHoldUnderGloas(t *testing.T) {
	tier.Quick(t)
	t.Parallel()
	const scenario = "{slots: 16, slots_per_epoch: 8, gloas_epoch: 1, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		var exits []deposits.Exit
		for i, slot := range []float64{4, 9} {
			n.RunTo(slot)
			keys := n.Pool.Keys()[i : i+1]
			n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
				signed, outcome, err := p.SignExits(ctx, keys)
				exits = append(exits, signed...)
				return outcome, err
			})
		}
		if len(exits) != 2 || exits[0].Message.Epoch == exits[1].Message.Epoch {
			n.T.Fatalf("the exits are %+v", exits)
		}
		for _, exit := range exits {
			n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
				node := p.Beacon.(*beacon.Client)
				err := node.SubmitExit(ctx, exit.Message.Epoch, exit.Message.Index, exit.Signature)
				return new(report.Outcome), err
			})
		}
	})
}

// expectVotesOnNimbus runs four slots whose blocks come at 1 s, and whose payloads come so many ms later.
func expectVotesOnNimbus(t *testing.T, payloadMS int, want map[string]int, habits ...virtual.Middleware) {
	t.Parallel()
	const scenario = `{validators: 32, operators: 4, committee_sizes: {4: 1}, slots: 4, gloas_epoch: 0, proposal_share: 0,
payload_committee: 1, ethereum_times: true, block_ms: [1000, 1000], payload_ms: [%[1]d, %[1]d], dialects: [nimbus]}`
	var sent func() map[string]int
	options := virtual.Options{Scenario: fmt.Sprintf(scenario, payloadMS), Before: func(n *virtual.Network) {
		sent = votesSent(n)
		for _, o := range n.Operators() {
			for _, habit := range habits {
				o.Nodes[0].Use(habit)
			}
		}
	}}
	if len(want) == 0 || want["present=true,blobs=false"] > 0 { // the audit does not know what the habits keep back
		options.Allow = mayMissDuties
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(4)
		if !maps.Equal(sent(), want) {
			n.T.Errorf("the votes are %v, want %v", sent(), want)
		}
	})
}

// Each payload comes at 7 s, a second late. Nimbus calls it present from then on.
func TestACommitteeOnNimbusVotesALatePayloadAbsent(t *testing.T) {
	expectVotesOnNimbus(t, 6000, map[string]int{"present=false,blobs=true": 4})
}

// Each envelope comes at 2 s, and its blobs at 7 s. Nimbus calls the payload absent until then.
func TestACommitteeOnNimbusVotesATimelyPayloadWithLateBlobsPresent(t *testing.T) {
	expectVotesOnNimbus(t, 1000, map[string]int{"present=true,blobs=true": 4}, importsAfter(time.Second))
}

func TestACommitteeOnNimbusVotesATimelyPayloadWithNoBlobsPresent(t *testing.T) {
	expectVotesOnNimbus(t, 1000, map[string]int{"present=true,blobs=false": 4}, importsAfter(time.Minute))
}

// importsAfter has the nodes deny a payload and its blobs for a time after the first question about them.
func importsAfter(delay time.Duration) virtual.Middleware {
	var asked sync.Map
	return virtual.Edit("payload_attestation_data", func(answer virtual.Object) {
		first, _ := asked.LoadOrStore(dataOf(answer)["slot"], time.Now())
		imported := time.Since(first.(time.Time)) >= delay
		dataOf(answer)["payload_present"], dataOf(answer)["blob_data_available"] = imported, imported
	})
}

func TestACommitteeOnNimbusThatCannotTimeAPayloadCastsNoVote(t *testing.T) {
	expectVotesOnNimbus(t, 6000, nil, virtual.On("/events", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		r.URL.RawQuery = "topics=head_v2"
		next.ServeHTTP(w, r)
	}))
}

var envelopeLoad = flag.String("envelope-load", "slots: 16, blobs: 6",
	"more keys for the scenario of TestAnEnvelopeOutlivesTheMemberThatBuiltIt")

const selfBuilding = `{gloas_epoch: 0, own_blocks: true, proposal_share: 0.5, block_kb: 64, build_ms: 300,
network: {rtt_ms: [[10, 90, 200], [90, 10, 160], [200, 160, 10]]}, %s}`

// whenOwnBlockIsSigned calls signed as an operator publishes a block that its own node has built.
// The node gets the block once signed has returned.
func whenOwnBlockIsSigned(o *virtual.Operator, signed func()) {
	var built sync.Map // by the blocks' roots
	o.Nodes[0].Use(virtual.On("/v4/validator/blocks", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		answer := httptest.NewRecorder()
		next.ServeHTTP(answer, r)
		var contents apigloas.BlockContents
		if contents.UnmarshalSSZ(answer.Body.Bytes()) == nil {
			root, _ := contents.Block.HashTreeRoot()
			built.Store(root, true)
		}
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		_, _ = answer.Body.WriteTo(w)
	}))
	o.Nodes[0].Use(virtual.On("/v2/beacon/blocks", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		var block gloas.SignedBeaconBlock
		if block.UnmarshalSSZ(body) == nil {
			root, _ := block.Message.HashTreeRoot()
			if _, own := built.LoadAndDelete(root); own {
				signed()
			}
		}
		next.ServeHTTP(w, r)
	}))
}

func TestAnEnvelopeOutlivesTheMemberThatBuiltIt(t *testing.T) {
	t.Parallel()
	kills := 0
	options := virtual.Options{Scenario: fmt.Sprintf(selfBuilding, *envelopeLoad)}
	result := virtual.Run(t, options, func(n *virtual.Network) {
		doomed := make(chan *virtual.Operator)
		dead := make(chan struct{})
		for _, o := range n.Operators() {
			whenOwnBlockIsSigned(o, func() {
				doomed <- o
				<-dead
			})
		}
		for slot := range n.Plan.Slots {
			n.RunTo(float64(slot))
			select {
			case builder := <-doomed:
				builder.Kill()
				dead <- struct{}{}
				kills++
				n.RunTo(float64(slot) + 0.6)
				builder.Start()
			case <-time.After(n.Chain.SlotLength / 2):
			}
		}
	})
	envelopes := result.Report.Gloas.Envelopes
	t.Logf("%d builders were killed; %d of %d blocks landed, and %d of %d envelopes",
		kills, result.Report.LandedProposals, result.Report.Proposals, envelopes.Landed, envelopes.Owed)
	if kills == 0 || kills != result.Report.Proposals || envelopes.Landed != kills {
		t.Error("not every proposal had its builder killed and its envelope revealed")
	}
}

func TestGloasBlocksLandThroughNodesThatSpeakOnlyJSON(t *testing.T) {
	t.Parallel()
	onlyJSON := virtual.On("", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Header.Get("Content-Type") == "application/octet-stream" {
			w.WriteHeader(http.StatusUnsupportedMediaType)
			return
		}
		if strings.Contains(r.URL.Path, "/validator/blocks") {
			r.Header.Set("Accept", "application/json")
		}
		next.ServeHTTP(w, r)
	})
	for _, builderShare := range []int{0, 1} {
		load := fmt.Sprintf("slots: 6, blobs: 1, builder_share: %d", builderShare)
		report := virtual.Run(t, virtual.Options{Scenario: fmt.Sprintf(selfBuilding, load)}, func(n *virtual.Network) {
			for _, o := range n.Operators() {
				o.Nodes[0].Use(onlyJSON)
			}
		}).Report
		wanted := []int{report.Gloas.Envelopes.Landed, report.Gloas.BuilderBlocks}[builderShare]
		if report.LandedProposals != report.Proposals || wanted == 0 {
			t.Errorf("%d of %d blocks landed: %+v", report.LandedProposals, report.Proposals, report.Gloas)
		}
	}
}

// The reorg comes after the last preferences were signed, and leaves the proposal with the same validator.
// A node that lacks the new preferences builds a block that pays its own operator.
func TestAReshuffleJustBeforeAGloasProposalDoesNotLoseIt(t *testing.T) {
	t.Parallel()
	const scenario = `{slots: 5, slots_per_epoch: 8, validators: 1, proposal_share: 1, gloas_epoch: 0, preparation: true,
events: [{at: %v, do: reshuffle}]}`
	for _, at := range []float64{3.87, 3.97} {
		virtual.Run(t, virtual.Options{Scenario: fmt.Sprintf(scenario, at)}, func(n *virtual.Network) {
			n.ExpectAllLanded(4, 5)
		})
	}
}

// One member's blocks have a false state root, which only a node can tell, and only once the block is signed.
func TestALeaderWhoseBlockWasRefusedIsPassedOver(t *testing.T) {
	t.Parallel()
	const stateRootAt = 60 // in the SSZ of a block's contents
	falseRoot := bytes.Repeat([]byte{0xbd}, 32)
	options := virtual.Options{Scenario: "{slots: 12, validators: 1, proposal_share: 1}", Allow: mayMissDuties}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.Operator(1).Nodes[0].Use(virtual.On("/validator/blocks/", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			built := httptest.NewRecorder()
			next.ServeHTTP(built, r)
			copy(built.Body.Bytes()[stateRootAt:], falseRoot)
			maps.Copy(w.Header(), built.Header())
			_, _ = w.Write(built.Body.Bytes())
		}))
		for _, o := range n.Operators() {
			o.Nodes[0].Use(virtual.On("/v2/beacon/blocks", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
				block := must(io.ReadAll(r.Body))
				if bytes.Contains(block, falseRoot) {
					http.Error(w, `{"code": 400, "message": "the state root is false"}`, http.StatusBadRequest)
					return
				}
				r.Body = io.NopCloser(bytes.NewReader(block))
				next.ServeHTTP(w, r)
			}))
		}
		if duties := n.Landed(0, 12); duties.Owed-duties.Landed > 1 {
			n.T.Errorf("%d blocks were lost to one leader", duties.Owed-duties.Landed)
		}
	})
}
