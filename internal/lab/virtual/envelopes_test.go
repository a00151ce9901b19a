package virtual_test

import (
	"bytes"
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

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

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
