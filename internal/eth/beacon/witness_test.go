package beacon

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// blockOfSlot9 is a node whose head, and whose finalised block, has a payload 1. Under Gloas, its bid builds on payload 2.
type blockOfSlot9 struct{ optimistic bool }

func (b blockOfSlot9) RoundTrip(r *http.Request) (*http.Response, error) {
	data := fmt.Sprintf(`{"root":"%v","header":{"message":{"slot":"9"}}}`, duty.Root{9})
	if strings.Contains(r.URL.Path, "/blinded_blocks/") {
		data = fmt.Sprintf(`{"message":{"slot":"9","body":{"execution_payload_header":{"block_hash":"%v"}}}}`, duty.Root{1})
	} else if strings.Contains(r.URL.Path, "/blocks/") {
		data = fmt.Sprintf(`{"message":{"slot":"9","body":{"signed_execution_payload_bid":{"message":`+
			`{"block_hash":"%v","parent_block_hash":"%v"}}}}}`, duty.Root{1}, duty.Root{2})
	}
	if strings.Contains(r.URL.Path, "/execution_payload_envelopes/") {
		data = fmt.Sprintf(`{"message":{"payload":{"block_hash":"%v"}}}`, duty.Root{1})
	}
	answer := httptest.NewRecorder()
	fmt.Fprintf(answer, `{"execution_optimistic":%v,"data":%s}`, b.optimistic, data)
	return answer.Result(), nil
}

func TestANodeVouchesOnlyForAPayloadThatItHasValidated(t *testing.T) {
	for fork, want := range map[string]struct {
		payload duty.Root
		final   duty.Slot
	}{duty.Fulu: {duty.Root{1}, 9}, duty.Gloas: {duty.Root{2}, 8}} {
		several(t, 1, func(r *rig) {
			ok(r.client.Chain(r.t.Context())).SetForks([]duty.Fork{{Name: fork}})
			past := r.client.Pasts()[0]
			past.node.http.Transport = blockOfSlot9{}
			payload, final := ok(past.ValidPayload(r.t.Context(), AtHead)), ok(past.FinalSlot(r.t.Context()))
			if payload.Slot != 9 || payload.Hash != want.payload || final != want.final {
				t.Errorf("under %s it vouches for %v, and slot %d is final", fork, payload, final)
			}
			past.node.http.Transport = blockOfSlot9{optimistic: true}
			if payload, err := past.ValidPayload(r.t.Context(), AtHead); err == nil {
				t.Errorf("under %s an optimistic node vouches for %v", fork, payload)
			}
		})
	}
}

func TestABidCountsOnlyOnceItsOwnPayloadIsValidated(t *testing.T) {
	several(t, 1, func(r *rig) {
		ok(r.client.Chain(r.t.Context())).SetForks([]duty.Fork{{Name: duty.Gloas}})
		past := r.client.Pasts()[0]
		past.node.http.Transport = blockOfSlot9{}
		head := ok(past.ValidPayload(r.t.Context(), AtHead))
		if past.HasValidated(r.t.Context(), head) {
			t.Error("an envelope counts that no head has had")
		}
		past.node.verified.note(verifiedBlock{9, head.Block, true})
		other := ValidPayload{Slot: 9, Block: head.Block, Bid: duty.Root{3}}
		if !past.HasValidated(r.t.Context(), head) || past.HasValidated(r.t.Context(), other) {
			t.Errorf("the envelope counts for another bid than %v, or not for that one", head.Bid)
		}
		if past.node.http.Transport = (blockOfSlot9{optimistic: true}); past.HasValidated(r.t.Context(), head) {
			t.Error("an optimistic node's envelope counts")
		}
	})
}

// Under Izar only its header shows that a block is optimistic.
func TestTheExcuseForOneBlocksPayloadCoversNoOtherHeader(t *testing.T) {
	several(t, 1, func(r *rig) {
		ok(r.client.Chain(r.t.Context())).SetForks([]duty.Fork{{Name: duty.Gloas}})
		n := r.client.Pasts()[0].node
		n.http.Transport = blockOfSlot9{optimistic: true}
		for verified, want := range map[duty.Root]bool{{9}: true, {8}: false} {
			n.verified = &verifiedBlocks{blocks: []verifiedBlock{{slot: 9, root: verified}}}
			if _, err := n.readHeader(r.t.Context(), headID); (err == nil) != want {
				t.Errorf("the node has verified block %v, and its optimistic header of block %v gives: %v", verified, duty.Root{9}, err)
			}
		}
	})
}
