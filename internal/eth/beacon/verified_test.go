package beacon

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// drawnPayload is an execution block. A node may hold one that it has not executed.
type drawnPayload struct {
	hash            duty.Root
	isHeld, isValid bool
}

type drawnBlock struct {
	slot         duty.Slot
	root         duty.Root
	parent       *drawnBlock
	builtOn, own *drawnPayload
}

func (b *drawnBlock) isVerified() bool { return b.builtOn.isValid }

// drawnNode is a node under Gloas that has a tree of blocks. It says what is optimistic as one client does.
type drawnNode struct {
	client           string
	blocks           []*drawnBlock
	head, final      *drawnBlock
	votesFor, backTo *drawnBlock // its head while it makes a vote, and afterwards
}

func (d *drawnNode) doubts(b *drawnBlock) bool {
	switch {
	case d.client == "grandine" && b.own.isHeld:
		return !b.own.isValid
	case d.client == "nimbus" && b == d.final:
		return !b.own.isHeld
	}
	return !b.isVerified()
}

func (d *drawnNode) find(id string) *drawnBlock {
	if named := map[string]*drawnBlock{headID: d.head, finalizedID: d.final}[id]; named != nil {
		return named
	}
	for b := d.head; b != nil; b = b.parent {
		if fmt.Sprint(b.slot) == id {
			return b
		}
	}
	if at := slices.IndexFunc(d.blocks, func(b *drawnBlock) bool { return b.root.String() == id }); at >= 0 {
		return d.blocks[at]
	}
	return nil
}

func (d *drawnNode) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, route, id := httptest.NewRecorder(), r.URL.Path, path.Base(strings.TrimSuffix(r.URL.Path, "/root"))
	send := func(isOptimistic bool, data any) {
		_, _ = answer.Write(encode(object{"execution_optimistic": isOptimistic, "data": data}))
	}
	switch b := d.find(id); {
	case id == "syncing":
		send(false, object{"head_slot": number(uint64(d.head.slot)), "sync_distance": "0", "is_optimistic": d.doubts(d.head)})
	case id == "attestation_data":
		send(false, duty.Attestation{Slot: d.votesFor.slot, Head: d.votesFor.root})
		d.head = d.backTo
	case b == nil, strings.Contains(route, "envelopes") && !b.own.isHeld:
		answer.WriteHeader(http.StatusNotFound)
	case strings.Contains(route, "envelopes"):
		isOptimistic := !b.own.isValid
		if d.client == "lighthouse" && !strings.HasPrefix(id, "0x") {
			isOptimistic = d.doubts(d.head)
		} else if d.client == "teku" {
			isOptimistic = d.doubts(d.head) || !b.isVerified()
		}
		send(isOptimistic, object{"message": object{"payload": object{"block_hash": b.own.hash}}})
	case strings.Contains(route, "/v2/beacon/blocks/"):
		bid := object{"message": object{"block_hash": b.own.hash, "parent_block_hash": b.builtOn.hash}}
		send(d.doubts(b), object{"message": object{"slot": number(uint64(b.slot)), "body": object{"signed_execution_payload_bid": bid}}})
	default:
		message := object{"slot": number(uint64(b.slot))}
		if b.parent != nil {
			message["parent_root"] = b.parent.root
		}
		send(d.doubts(b), object{"root": b.root, "header": object{"message": message}})
	}
	return answer.Result(), nil
}

// grow adds a block on either of its parent's payloads. Its own is withheld, held, or executed.
func (d *drawnNode) grow(random *rand.Rand, slot duty.Slot, parent *drawnBlock) *drawnBlock {
	name := byte(len(d.blocks) + 1)
	b := &drawnBlock{slot, duty.Root{name}, parent, parent.builtOn, &drawnPayload{hash: duty.Root{1: name}}}
	if parent.own.isHeld && random.IntN(4) > 0 {
		b.builtOn = parent.own
	}
	b.own.isHeld = random.IntN(3) > 0
	b.own.isValid = b.own.isHeld && b.isVerified() && random.IntN(2) > 0
	d.blocks = append(d.blocks, b)
	return b
}

func (d *drawnNode) event() head {
	h := head{Slot: d.head.slot, Block: d.head.root, Optimistic: d.doubts(d.head), payload: payloadEmpty}
	if d.head.own.isHeld && (d.client == "grandine" || d.head.own.isValid) {
		h.payload = payloadFull
	}
	return h
}

// Payloads are withheld, slow or never executed. In a rough history a slot may have two blocks, and events are lost.
func TestOnlyWhatANodeHasValidatedCountsAndAllOfThatDoes(t *testing.T) {
	for _, client := range []string{"lighthouse", "teku", "nimbus", "grandine"} {
		for seed := range uint64(100) {
			t.Run(fmt.Sprint(client, seed), func(t *testing.T) { several(t, 1, func(r *rig) { playDrawnNode(r, client, seed) }) })
		}
	}
}

func playDrawnNode(r *rig, client string, seed uint64) {
	ctx, random, isRough := r.t.Context(), rand.New(rand.NewPCG(seed, 0)), seed%2 == 1
	forks := []duty.Fork{{Name: duty.Gloas}}
	ok(r.client.Chain(ctx)).SetForks(forks)
	n := r.client.nodes()[0]
	n.update(func(h *health) { h.forks = forks })
	first := &drawnPayload{duty.Root{2: 1}, true, true}
	d := &drawnNode{client: client, head: &drawnBlock{root: duty.Root{2: 2}, builtOn: first, own: first}}
	d.final, n.http.Transport = d.head, d
	announce := func() {
		if !isRough || random.IntN(3) > 0 {
			n.noteHead(ctx, d.event())
		}
	}
	announce()
	for slot := duty.Slot(1); slot < 8; slot++ {
		r.at(float64(slot)+0.2, func() {})
		parent := d.head
		d.head = d.grow(random, slot, parent)
		announce()
		if d.votesFor, d.backTo = d.head, d.head; isRough && random.IntN(2) > 0 {
			d.votesFor = d.grow(random, slot, d.blocks[random.IntN(len(d.blocks))].parent)
		}
		// A vote says nothing of its head, so a rival can be told only beside a block that the node has announced.
		if _, isAnnounced := n.verified.withRoot(d.head.root); !isAnnounced {
			d.votesFor = d.head
		}
		if slot > 2 && d.head.isVerified() && parent.parent.isVerified() {
			d.final = parent.parent
		}
		check := func(what string, counts, isTrue bool) {
			if counts && !isTrue || !counts && isTrue && !isRough {
				r.t.Fatalf("%s, seed %d, slot %d: %s counts: %v; it is validated: %v", client, seed, slot, what, counts, isTrue)
			}
		}
		check("the sync status", n.checkSync(ctx) == nil, d.head.isVerified())
		_, err := r.client.Fetch(ctx, duty.Query{Kind: duty.KindAttestation, Slot: slot})
		check("the vote", err == nil, d.votesFor.isVerified())
		if isRough && random.IntN(2) > 0 {
			d.head = d.votesFor
			check("the sync status of the rival", n.checkSync(ctx) == nil, d.head.isVerified())
		}
		_, err = r.client.Fetch(ctx, duty.Query{Kind: duty.KindSyncMessage, Slot: slot})
		check("the head's root", err == nil, d.head.isVerified())

		past := r.client.Pasts()[0]
		vouched, err := past.ValidPayload(ctx, AtHead)
		check("the payload before", err == nil, d.head.isVerified())
		if err == nil {
			check("the head's payload", past.HasValidated(ctx, vouched), d.head.own.isValid)
			_, err = past.FinalSlot(ctx)
			check("the finalised block", err == nil, true)
		}
		// The node finishes an execution, as a rule.
		if own := d.head.own; own.isHeld && !own.isValid && d.head.isVerified() && random.IntN(5) > 0 {
			own.isValid = true
			announce()
		}
	}
}
