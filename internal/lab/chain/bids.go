package chain

import (
	"math"
	"math/big"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/builders"
)

// This file says what the builders bid under Gloas, and which bid a beacon node takes.

// localShare is what a node's own payload is worth, as a share of a builder's best.
const localShare = 0.4

// Offer is one way in which a node can fill a block.
type Offer struct {
	Builder     builders.Builder
	SelfBuilt   bool
	Direct      bool   // the node asked the builder, and did not hear the bid by gossip
	Gwei        uint64 // a bid's value, or what the node's own payload pays
	PaymentGwei uint64 // a direct bid's execution payment
}

// Terms are the limits within which a node takes a bid.
type Terms struct {
	MinBidGwei     uint64
	MaxPaymentGwei uint64 // of an execution payment, no more than this counts
	BoostPercent   uint64 // weighs the bid against the node's own payload
}

// Market says which bids a node may consider for one block.
type Market struct {
	Gossip *Terms // nil if the network has no preferences of the proposer, and so passes on no bid
	Direct map[builders.Builder]Terms
}

// worth returns what a payload that one source gives this node pays now. The source is a builder, or else Count.
// A slot's worth is drawn evenly on a scale of logarithms, so that a few slots pay for many.
func (v View) worth(s duty.Slot, source builders.Builder) float64 {
	w := v.world
	least, most := w.plan.BidRangeGwei()
	atStart := float64(least) * math.Pow(float64(most)/float64(least), w.random("worth", uint64(s)).Float64())
	seconds := min(max(v.at-w.Start(s), 0), w.slot).Seconds()
	lower := w.random("bid", uint64(s), uint64(source), uint64(v.operator)).Float64() * w.plan.BidSpread
	return atStart * (1 + seconds*w.plan.BidRise) * (1 - lower)
}

// BestOffer returns the offer that the node takes for a slot's block. A bid must beat the node's own payload.
// A gossiped bid has no execution payment, as the specification demands.
func (v View) BestOffer(s duty.Slot, market Market) Offer {
	w := v.world
	best := Offer{SelfBuilt: true, Gwei: uint64(localShare * v.worth(s, builders.Count))}
	if !w.builderBidsMost(s) {
		return best
	}
	bestWeight := weigh(best.Gwei, 100)
	consider := func(offer Offer, terms Terms) {
		counted := offer.Gwei + min(offer.PaymentGwei, terms.MaxPaymentGwei)
		weight := weigh(counted, terms.BoostPercent)
		if counted >= terms.MinBidGwei && weight.Cmp(bestWeight) > 0 {
			best = offer
			bestWeight = weight
		}
	}
	for b := range builders.Thief {
		total := v.worth(s, b)
		enforced := uint64(total * (1 - w.plan.UnenforcedShare))
		if terms, asked := market.Direct[b]; asked {
			consider(Offer{Builder: b, Direct: true, Gwei: enforced, PaymentGwei: uint64(total) - enforced}, terms)
		}
		if market.Gossip != nil {
			consider(Offer{Builder: b, Gwei: enforced}, *market.Gossip)
		}
	}
	return best
}

// weigh multiplies without overflow, since a client may give the largest boost to mean "always the builder".
func weigh(gwei, percent uint64) *big.Int {
	return new(big.Int).Mul(new(big.Int).SetUint64(gwei), new(big.Int).SetUint64(percent))
}

// PoolsMarket returns the market of a proposer that does all that the scenario's policy asks.
// A pool that lists no builder wants no builder's block.
func (w *World) PoolsMarket() Market {
	if w.plan.BuildersListed() == 0 {
		return Market{}
	}
	terms := Terms{MinBidGwei: uint64(w.plan.MinBidGwei), MaxPaymentGwei: math.MaxUint64, BoostPercent: 100}
	market := Market{Gossip: &terms, Direct: map[builders.Builder]Terms{}}
	for b := range builders.Builder(w.plan.BuildersListed()) {
		market.Direct[b] = terms
	}
	return market
}
