package virtual_test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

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
