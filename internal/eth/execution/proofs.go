package execution

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/trie"
)

// This file reads a lane without believing the execution node. A beacon node names a block's hash, the header leads from
// that to the state root, and a proof from there to the lane's word. The word covers each record and its time.

var (
	// ErrNoWitness means that no beacon node has said which execution blocks are the chain's.
	ErrNoWitness = errors.New("no beacon node vouches for an execution block")
	// ErrNoProof means that a node answers, and does not prove the state that a beacon node vouches for.
	ErrNoProof = errors.New("it does not prove the beacon node's state")

	errHeader = fmt.Errorf("%w: the block's header does not hash to the block's name", ErrNoProof)
)

// Witness is one beacon node. beacon.Past fits.
type Witness interface {
	// FinalSlot returns the last slot up to which the chain's payloads are final.
	FinalSlot(context.Context) (duty.Slot, error)
	// ValidPayload returns the latest payload that the block of a slot, or of beacon.AtHead, shows to be valid and the chain's.
	ValidPayload(context.Context, duty.Slot) (beacon.ValidPayload, error)
	// HasValidated reports whether the payload that a block has bid for is known to be valid too.
	HasValidated(context.Context, beacon.ValidPayload) bool
}

// Witnesses returns a client's nodes, the best first.
func Witnesses(consensus *beacon.Client) (all []Witness) {
	for _, past := range consensus.Pasts() {
		all = append(all, past)
	}
	return all
}

// Testimony is a witness's word on one payload.
type Testimony struct {
	Witness Witness
	beacon.ValidPayload
}

// isBidValidated leaves half of ctx's time for the payload before, since a node may be slow to serve a whole envelope.
func (t Testimony) isBidValidated(ctx context.Context) bool {
	if deadline, isBounded := ctx.Deadline(); isBounded {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	return t.Witness.HasValidated(ctx, t.ValidPayload)
}

// Hear returns a witness's word on its head, and its final slot if that is needed. Both come from the first witness that
// gives them in time, and finality first. So the head descends from the finalised block, whatever branches the others are on.
func Hear(ctx context.Context, witnesses []Witness, needsFinal bool, patience time.Duration) (Testimony, duty.Slot, error) {
	hear := func(w Witness) (head beacon.ValidPayload, final duty.Slot, err error) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if needsFinal {
			if final, err = w.FinalSlot(ctx); err != nil {
				return head, 0, err
			}
		}
		head, err = w.ValidPayload(ctx, beacon.AtHead)
		return head, final, err
	}
	failure := ErrNoWitness
	for _, w := range witnesses {
		head, final, err := hear(w)
		if err == nil {
			return Testimony{w, head}, final, nil
		}
		failure = fmt.Errorf("%w: %w", failure, err)
	}
	return Testimony{}, 0, failure
}

// Vouched returns the latest block that a witness vouches for, given the node's head and the witness's word on its own.
// That is the head, unless one of the two is behind, or the beacon node has yet to validate the payload of its head's bid.
func (c *Client) Vouched(ctx context.Context, head Block, by Testimony, clock anchor.Clock) (_ Block, _ Testimony, err error) {
	// Only the head's: a later block may have left an earlier one's payload out, and finality never reaches the head's.
	if by.Bid == head.Hash && by.isBidValidated(ctx) {
		return head, by, nil
	}
	if slot := clock.Slot(head.ownTime); by.Hash != head.Hash && by.Slot > slot {
		if by.ValidPayload, err = by.Witness.ValidPayload(ctx, slot); err != nil {
			return Block{}, by, fmt.Errorf("execution node %s: %w: its head is of slot %d: %w", c.Name(), ErrNoProof, slot, err)
		}
	}
	if by.Hash == head.Hash {
		return head, by, nil
	}
	block, err := c.block(ctx, "eth_getBlockByHash", by.Hash)
	if errors.Is(err, errEmpty) || err == nil && block.Hash != by.Hash {
		err = c.failed("eth_getBlockByHash", fmt.Errorf("%w: it lacks block %v", ErrNoProof, by.Hash))
	}
	return block, by, err
}

// proof is a trie.Proof. It takes only as many nodes as a path can have, so that a long list costs no memory.
type proof struct{ nodes trie.Proof }

func (p *proof) UnmarshalJSON(text []byte) error {
	var nodes [trie.MostNodes]Data // JSON drops any further ones
	err := json.Unmarshal(text, &nodes)
	for _, node := range nodes {
		if len(node) > 0 {
			p.nodes = append(p.nodes, node)
		}
	}
	return err
}

// ProveTip returns a lane's tip as of a block. It is as true as the block's hash.
func (c *Client) ProveTip(ctx context.Context, lane anchor.Lane, at Block) (anchor.Tip, error) {
	const method = "eth_getProof"
	if at.state == (duty.Root{}) {
		return anchor.Tip{}, c.failed("eth_getBlockByNumber", errHeader)
	}
	slots := anchor.TipSlots(lane)
	var answer struct {
		AccountProof proof
		StorageProof [len(slots)]struct{ Proof proof }
	}
	err := c.call(ctx, &answer, method, anchor.Anchor.Address, slots, map[string]any{"blockHash": at.Hash})
	if _, refused := errors.AsType[*Refusal](err); refused || errors.Is(err, errEmpty) {
		err = fmt.Errorf("%w: %w", err, ErrNoProof)
	}
	if err != nil {
		return anchor.Tip{}, err
	}
	account, err := answer.AccountProof.nodes.Account(at.state, anchor.Anchor.Address)
	if errors.Is(err, trie.ErrNoAccount) || err == nil && !account.HasCode { // anybody can send ether there
		return anchor.Tip{}, c.failed(method, fmt.Errorf("%w at %v, as of block %d", ErrNotDeployed, anchor.Anchor.Address, at.Number))
	}
	var held [len(slots)]duty.Root
	for i := 0; err == nil && i < len(slots); i++ {
		held[i], err = answer.StorageProof[i].Proof.nodes.Slot(account, slots[i])
	}
	if err != nil {
		return anchor.Tip{}, c.failed(method, fmt.Errorf("%w: %w", ErrNoProof, err))
	}
	return anchor.StoredTip(held), nil
}

// checkPlace fails unless the chain of a vouched head has had at most a block's number of blocks by that block's slot.
func (c *Client) checkPlace(ctx context.Context, b Block, head Testimony, clock anchor.Clock) error {
	if head.Witness == nil {
		return ErrNoWitness
	}
	shown, err := head.Witness.ValidPayload(ctx, clock.Slot(b.Time))
	if err == nil && shown.Hash != b.Hash && b.Number > 0 { // under Gloas, a slot's block vouches for the payload before
		b, err = c.BlockAt(ctx, b.Number-1)
	}
	if err != nil {
		return err
	}
	if shown.Hash != b.Hash || b.state == (duty.Root{}) {
		return c.failed("eth_getBlockByNumber", fmt.Errorf("%w: its block %d is not the chain's", ErrNoProof, b.Number))
	}
	again, err := head.Witness.ValidPayload(ctx, head.Slot)
	if err == nil && again != head.ValidPayload {
		err = fmt.Errorf("beacon node: %w", ErrReorg)
	}
	return err
}
