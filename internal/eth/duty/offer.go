package duty

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/attestantio/go-eth2-client/spec/gloas"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

// This file has what a member's own beacon node can tell it about another member's bid:
// what the bid is worth, and whether the chain will take it.

// builderReserve is the part of its balance that a builder cannot bid, in Gwei: MIN_DEPOSIT_AMOUNT.
const builderReserve = 1_000_000_000

// ErrUnchecked says that our node cannot tell whether the chain will take a bid.
var ErrUnchecked = errors.New("our beacon node cannot check the bid")

// StakedBuilder is an active builder, as the chain's state has it.
type StakedBuilder struct {
	Key         tbls.PublicKey
	BalanceGwei uint64
	OwedGwei    uint64 // for its earlier bids; 0 if the node has not said
}

// covers reports whether the builder's stake is enough for one more bid.
func (b StakedBuilder) covers(gwei uint64) bool {
	free := b.BalanceGwei - min(b.OwedGwei, b.BalanceGwei)
	return free >= builderReserve && gwei <= free-builderReserve
}

// StakedBuilders holds all active builders. It is nil if the node has not listed them.
type StakedBuilders map[gloas.BuilderIndex]StakedBuilder

// UnknownGwei stands for what a self-built payload pays, if its node has not said.
// It outbids every bid: that node has found its payload better than all the bids that it saw.
const UnknownGwei = math.MaxUint64

// Offer is what a block earns the pool.
type Offer struct {
	Gwei      uint64 // of a self-built block, only the node that built it knows this
	SelfBuilt bool
}

// Outbids reports whether an offer is better than a proposed block's, by more than a tolerance.
// Nobody can check what another member's own payload pays. So every builder's bid outbids a self-built block.
func (o Offer) Outbids(proposed Offer, tolerancePercent uint64) bool {
	if proposed.SelfBuilt {
		return !o.SelfBuilt
	}
	return proposed.Gwei < o.Gwei-o.Gwei/100*tolerancePercent
}

// Offer returns what the block that our own node has built earns.
func (b *BidBlock) Offer(trusted BuilderList) Offer {
	if b.SelfBuilt() {
		return Offer{Gwei: b.PayloadGwei, SelfBuilt: true}
	}
	return b.outline.Offer(b.Staked, trusted)
}

// Offer returns what the block earns. The chain enforces a bid's value, but not its execution payment.
// So that payment counts only if the policy names the builder's key.
func (o *BidOutline) Offer(staked StakedBuilders, trusted BuilderList) Offer {
	offer := Offer{Gwei: uint64(o.bid.Value), SelfBuilt: o.SelfBuilt()}
	builder, known := staked[o.bid.BuilderIndex]
	if known && slices.Contains(trusted.Keys(), builder.Key) {
		offer.Gwei = o.claimedGwei()
	}
	return offer
}

// CheckBid returns why the chain would refuse the block's bid, going by the block that our own node has built.
// It returns ErrUnchecked if it finds no flaw, but cannot rule one out.
func (o *BidOutline) CheckBid(c *Chain, own *BidBlock, trusted BuilderList) error {
	sameParent := o.bid.ParentBlockRoot == own.Bid().ParentBlockRoot
	switch {
	case o.signedBid == own.outline.signedBid:
		return nil // our node has chosen the same bid
	case sameParent && o.bid.PrevRandao != own.Bid().PrevRandao:
		return errors.New("the bid has another RANDAO mix than its parent")
	}
	if err := cmp.Or(o.CheckForm(c, own), o.checkBuilder(c, own.Staked, trusted)); err != nil {
		return err
	}
	if !sameParent || o.bid.ParentBlockHash != own.Bid().ParentBlockHash {
		return fmt.Errorf("%w: it builds on another block or payload", ErrUnchecked)
	}
	return nil
}

// CheckForm returns why the chain would refuse the bid whoever made it, self-built or not.
// own is the block of our own node, or nil. That node may know of a higher limit on blobs than we do.
func (o *BidOutline) CheckForm(c *Chain, own *BidBlock) error {
	limit := c.MaxBlobs(c.EpochOf(o.header.Slot))
	if own != nil {
		limit = max(limit, uint64(len(own.Bid().BlobKZGCommitments)))
	}
	if blobs := uint64(len(o.bid.BlobKZGCommitments)); blobs > limit {
		return fmt.Errorf("the bid has %d blobs, and the chain takes %d", blobs, limit)
	}
	if o.bid.BlockHash == o.bid.ParentBlockHash {
		return errors.New("the bid's payload has the hash of its parent")
	}
	return nil
}

// StraysFrom reports whether a builder's bid has a gas limit that is further from a target than our own block's, on the
// same payload. Gossip drops such a bid, but the chain takes it.
func (o *BidOutline) StraysFrom(target uint64, own *BidBlock) bool {
	if o.SelfBuilt() || o.bid.ParentBlockHash != own.Bid().ParentBlockHash {
		return false
	}
	distance := func(limit uint64) uint64 { return max(limit, target) - min(limit, target) }
	return distance(o.bid.GasLimit) > distance(own.Bid().GasLimit)
}

func (o *BidOutline) checkBuilder(c *Chain, staked StakedBuilders, trusted BuilderList) error {
	if o.SelfBuilt() {
		return nil
	}
	// A builder signs its bids in the domain of its envelopes.
	root := merkle(o.bidRoot, c.domain(KindEnvelope, c.EpochOf(o.header.Slot)))
	signedBy := o.bidVerifier(root)

	// No node can list the builders in the fork's first slot. We then take the word of a builder that the pool trusts.
	if staked == nil {
		if slices.ContainsFunc(trusted.Keys(), signedBy) {
			return nil
		}
		return fmt.Errorf("%w: it has not listed the builders", ErrUnchecked)
	}
	index := o.bid.BuilderIndex
	builder, active := staked[index]
	switch {
	case !active:
		return fmt.Errorf("the bid is of builder %d, which is not active", index)
	case !builder.covers(uint64(o.bid.Value)):
		return fmt.Errorf("builder %d cannot cover its bid of %d Gwei", index, o.bid.Value)
	case !signedBy(builder.Key):
		return fmt.Errorf("the bid is not signed by builder %d", index)
	}
	return nil
}
