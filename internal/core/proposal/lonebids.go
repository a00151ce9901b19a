package proposal

import (
	"errors"
	"time"

	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file lets the best bid win where some members' nodes reach no builder.
//
// Such a node answers first, since it waits for no builder. So the members wait for the offers of all that are alive.
//
// Then f members or fewer may hold a bid that is far better than any other block: a lone bid. Nothing proves that
// offer, but its member can show the bid when it leads. So each leader with a poorer block passes, until that member has
// had its turn, or until it is late. A false offer costs rounds, and never the rules on a block. It is not believed again.
//
// A liar can report a lone bid to some members only. If each went by its own offers, no round would have a quorum or end.
// So the leader decides for all: the others hold their votes just long enough to see it pass, and then follow it.

// loneBidPercent is how much less than a lone bid a block must earn, for the bid to be worth several rounds.
const loneBidPercent = 25

var errLoneBid = errors.New("a member that has yet to lead was offered far more than the block earns")

// awaitsOffers reports whether a member that seems alive has yet to tell its offer.
// Once half of the time had gone before we asked our own node, no offer is worth that wait.
func (m *Machine) awaitsOffers() bool {
	if asked := m.timer.asked; m.Pace.Due.Sub(asked) <= asked.Sub(m.Pace.Opens) {
		return false
	}
	alive := m.heardInSlot() &^ m.timer.idle
	for place, offer := range m.appraiser.offers {
		if offer == nil && alive.Has(place) && !m.distrusts(m.Committee.Members[place]) {
			return true
		}
	}
	return false
}

// buildersAnswered returns by when the nodes that ask builders have answered, or should have. It is zero if none does.
// A builder has 500 ms, and the node gets a quarter of the proposal's time: 750 ms on Ethereum.
// It gets a round trip less, since a far committee needs that time to get past a faulty leader.
func (m *Machine) buildersAnswered() time.Time {
	if m.appraiser == nil {
		return time.Time{}
	}
	asked := m.timer.asked
	latest := asked.Add(m.Pace.Due.Sub(asked)/4 - m.FarTrip())
	if m.awaitsOffers() {
		return latest
	}
	return instance.Earlier(m.appraiser.lastOffer.Add(-m.FarTrip()/2), latest)
}

// followTurns notes who leads, and whose lone bids we would still wait for: theirs whose first turn is not over.
// All the rounds up to that turn must fit into a quarter of the time, or a faulty leader could then lose the block.
func (m *Machine) followTurns() {
	known := &m.appraiser.known
	known.leader, known.heeded = int(m.Voters.Leader(m.Round())), 0
	spare := m.Pace.Due.Sub(m.timer.asked) / 4
	lastRound := 0
	if trip := m.FarTrip(); trip > 0 && m.othersBuilt().Before(m.Pace.Due.Add(-2*spare)) {
		lastRound = min(len(m.Committee.Members), 1+int(spare/trip))
	}
	for round := m.Round(); int(round) <= lastRound; round++ {
		place := int(m.Voters.Leader(round))
		if member := m.Committee.Members[place]; !m.distrusts(member) && !m.stillHolds(m.history.boastedIn[member]) {
			known.heeded = known.heeded.With(place)
		}
	}
	due, proposed := m.passDue()
	known.insisted = proposed && !m.leads() && m.Reached(due)
}

// passDue returns by when the present leader has passed, if it has heard of a lone bid that we have heard of.
func (m *Machine) passDue() (_ time.Time, proposed bool) {
	timer := &m.timer
	proposed = timer.round == m.Round() && !timer.proposed.IsZero()
	return instance.Later(timer.proposed, m.appraiser.lastOffer).Add(m.FarTrip() + proposalMargin(m.Pace)), proposed
}

// leaderPassed reports whether the present leader has left its round by choice, and not for a timeout.
// Liars could end such a round anyway, since their round changes and the leader's make f+1.
func (m *Machine) leaderPassed() bool {
	progress := m.Consensus.Progress()
	if m.appraiser == nil || !progress.Resigned || progress.Prepared {
		return false
	}
	due, proposed := m.passDue()
	return proposed && !m.Reached(due)
}

// waitsForLoneBid reports whether we refuse a block for the sake of a member that has yet to show a far better bid.
func (p *appraiser) waitsForLoneBid(proposed duty.Offer) (waits bool) {
	// The block may be the only honest one that can pass. So we let it go only if a quorum's own would pass too.
	f := p.Committee.F()
	if p.known.late || p.known.insisted || p.countOffers(func(o duty.Offer) bool { return p.betterOffers(o) <= f }) <= 2*f {
		return false
	}
	for place, offer := range p.offers {
		if offer == nil || !p.known.heeded.Has(place) {
			continue
		}
		// We may count less of the leader's bid than it does, if our node has not listed the builders.
		ownBid := place == p.known.leader && !proposed.SelfBuilt && p.known.own.Staked == nil
		if !ownBid && p.dwarfs(*offer, proposed) {
			p.putOffFor = p.putOffFor.With(place)
			waits = true
		}
	}
	return waits
}

// dwarfs reports whether an offer is a builder's bid that is far better than a block.
// Nobody can check what a self-built block earns, so we go by the best that any member reports of its own.
func (p *appraiser) dwarfs(offer, block duty.Offer) bool {
	earns := block.Gwei
	for _, other := range p.offers {
		if block.SelfBuilt && other != nil && other.SelfBuilt {
			earns = max(earns, other.Gwei)
		}
	}
	return !offer.SelfBuilt && offer.Outbids(duty.Offer{Gwei: earns}, loneBidPercent)
}

// noteBoasts remembers each member for whose lone bid we put a block off, and whose turn then brought nothing like it.
func (p *appraiser) noteBoasts(decided duty.Offer, h *History) {
	for place, offer := range p.offers {
		hasLed := !p.known.heeded.Has(place) || place == p.known.leader
		if p.putOffFor.Has(place) && hasLed && p.dwarfs(*offer, decided) {
			h.boastedIn[p.Committee.Members[place]] = p.ID.Slot
		}
	}
}

// reviewBids learns from a decided block, once: whose offer was false, and whether our own node gets builders' bids.
func (m *Machine) reviewBids(value duty.Value) {
	h, own := m.history, m.View.Own
	if !m.View.Builder || own == nil || h.reviewedIn == m.ID.Slot {
		return
	}
	h.reviewedIn = m.ID.Slot
	var builders, poor bool // the decided block is a builder's, and ours was nothing like it
	switch decided := value.(type) {
	case duty.BlockOutline:
		_, ownIsBlinded := own.(*duty.BlindedBlock)
		builders, poor = decided.Blinded, !ownIsBlinded
	case *duty.BidOutline:
		p := m.appraiser
		if p == nil || p.known.own == nil {
			return
		}
		offer := p.offerOf(decided)
		p.noteBoasts(offer, h)
		builders, poor = !offer.SelfBuilt, offer.Outbids(duty.Offer{Gwei: p.known.own.Offer(p.trusted).Gwei}, loneBidPercent)
	}
	switch {
	case builders && poor:
		h.poorBlocks++
	case builders:
		h.poorBlocks = 0
	}
}
