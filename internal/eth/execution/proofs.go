package execution

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/trie"
)

// This file reads our contracts without believing the execution node. A beacon node names a block's hash, the header leads from
// that to the state root, and a proof from there to a claim, or to a lane's word. The word covers each record and its time.

var (
	// ErrNoWitness means that no beacon node has said which execution blocks are the chain's.
	ErrNoWitness = errors.New("no beacon node vouches for an execution block")
	// ErrNoProof means that a node answers, and does not prove the state that a beacon node vouches for.
	ErrNoProof = errors.New("it does not prove the beacon node's state")

	errHeader = fmt.Errorf("%w: the block's header does not hash to the block's name", ErrNoProof)
)

// Testimony is a witness's word on one payload.
type Testimony struct {
	Witness beacon.Witness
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
func Hear(ctx context.Context, witnesses []beacon.Witness, needsFinal bool, patience time.Duration) (Testimony, duty.Slot, error) {
	hear := func(w beacon.Witness) (head beacon.ValidPayload, final duty.Slot, err error) {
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
	block, err := c.withHash(ctx, by.Hash)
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

// slotsPerProof keeps an answer well under maxAnswer, at some 7 kB for a slot of a large contract.
const slotsPerProof = 128

// prove returns the root of a contract's storage, and up to slotsPerProof of its slots. They are as true as the block's hash.
func (c *Client) prove(ctx context.Context, contract duty.Address, slots []duty.Root, at Block) (duty.Root, []duty.Root, error) {
	const method = "eth_getProof"
	if at.state == (duty.Root{}) {
		return duty.Root{}, nil, c.failed("eth_getBlockByNumber", errHeader)
	}
	var answer struct {
		AccountProof proof
		StorageProof [slotsPerProof]struct{ Proof proof }
	}
	err := c.call(ctx, &answer, method, contract, slots, map[string]any{"blockHash": at.Hash})
	if _, refused := errors.AsType[*Refusal](err); refused || errors.Is(err, errEmpty) {
		err = fmt.Errorf("%w: %w", err, ErrNoProof)
	}
	if err != nil {
		return duty.Root{}, nil, err
	}
	account, err := answer.AccountProof.nodes.Account(at.state, contract)
	if errors.Is(err, trie.ErrNoAccount) || err == nil && !account.HasCode { // anybody can send ether there
		return duty.Root{}, nil, c.failed(method, fmt.Errorf("%w at %v, as of block %d", ErrNotDeployed, contract, at.Number))
	}
	held := make([]duty.Root, len(slots))
	for i := 0; err == nil && i < len(slots); i++ {
		held[i], err = answer.StorageProof[i].Proof.nodes.Slot(account, slots[i])
	}
	if err != nil {
		return duty.Root{}, nil, c.failed(method, fmt.Errorf("%w: %w", ErrNoProof, err))
	}
	return account.Storage, held, nil
}

// ProveTip returns a lane's tip as of a block.
func (c *Client) ProveTip(ctx context.Context, lane anchor.Lane, at Block) (anchor.Tip, error) {
	slots := anchor.TipSlots(lane)
	_, held, err := c.prove(ctx, anchor.Anchor.Address, slots[:], at)
	if err != nil {
		return anchor.Tip{}, err
	}
	return anchor.StoredTip([len(slots)]duty.Root(held)), nil
}

// ProveClaimsRoot returns a digest of all claims as of a block.
func (c *Client) ProveClaimsRoot(ctx context.Context, at Block) (duty.Root, error) {
	root, _, err := c.prove(ctx, anchor.Claims.Address, []duty.Root{}, at)
	return root, err
}

// ProveClaims returns the claims of some claim keys as of a block.
func (c *Client) ProveClaims(ctx context.Context, keys []duty.Address, at Block) (claims []anchor.Claim, _ error) {
	for batch := range slices.Chunk(keys, slotsPerProof) {
		var slots []duty.Root
		for _, key := range batch {
			slots = append(slots, anchor.ClaimSlot(key))
		}
		_, held, err := c.prove(ctx, anchor.Claims.Address, slots, at)
		if err != nil {
			return nil, err
		}
		for _, value := range held {
			claims = append(claims, anchor.StoredClaim(value))
		}
	}
	return claims, nil
}

// ProveAncestor returns the block of a number to which a block's parents lead. They must be on the node's present chain.
func (c *Client) ProveAncestor(ctx context.Context, b Block, number uint64) (_ Block, err error) {
	for err == nil && b.Number > number {
		b, err = c.onChainAt(ctx, b.Number-1, b.Parent)
	}
	return b, err
}

// OnChain returns the block that has a hash, if it is on the node's present chain. Its fields are as true as that hash.
func (c *Client) OnChain(ctx context.Context, hash duty.Root) (Block, error) {
	b, err := c.withHash(ctx, hash)
	if err != nil {
		return Block{}, err
	}
	return c.onChainAt(ctx, b.Number, hash)
}

func (c *Client) onChainAt(ctx context.Context, number uint64, hash duty.Root) (Block, error) {
	b, err := c.BlockAt(ctx, number)
	if err == nil && (b.Hash != hash || b.state == duty.Root{}) {
		return Block{}, c.failed("eth_getBlockByNumber", fmt.Errorf("%w: its block %d is not the chain's", ErrNoProof, number))
	}
	return b, err
}

func (c *Client) withHash(ctx context.Context, hash duty.Root) (Block, error) {
	b, err := c.block(ctx, "eth_getBlockByHash", hash)
	if errors.Is(err, errEmpty) || err == nil && b.Hash != hash {
		err = c.failed("eth_getBlockByHash", fmt.Errorf("%w: it lacks block %v", ErrNoProof, hash))
	}
	return b, err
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
