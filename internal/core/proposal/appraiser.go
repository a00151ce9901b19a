package proposal

import (
	"errors"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file defends the fees of a Gloas block, if the pool takes builders' bids.
//
// Each member tells the others what its own node was offered. A member has a leader's block at first hand only if
//
//   - at most f members' offers outbid the block;
//   - in the first round, its bid is as near to the pool's gas target as the member's own block, if that would pass;
//   - the leader has had time to pass for a far better bid, if any member reports one: see lonebids.go; and
//   - its own node shows that the chain will take the block's bid.
//
// So the block is about as good as the offer of the median honest member, whatever f liars report.
// Liars that report too much can only have the rounds go on until the member with the best offer leads.
//
// A poorer or an unchecked block is better than none. So the rules loosen once the committee is stuck, or late.
//
// Any other block is hearsay, and never invalid: members differ in what they have heard, and must all sign what is
// decided. The first honest member to vote for a block has had it at first hand.

const (
	// tolerancePercent is how much less than the offers a block may earn. Honest nodes see slightly different bids.
	tolerancePercent = 3
	// lateTolerancePercent holds once the time for further rounds runs short.
	lateTolerancePercent = 25
)

var (
	errOffersMissing = errors.New("too few members have told us their offers")
	errOffGasTarget  = errors.New("the bid's gas limit is further from the pool's target than our own block's")
)

// outbidError says that over f members' offers outbid a block.
type outbidError struct{ members int }

func (e outbidError) Error() string {
	return fmt.Sprintf("%d members were offered more than the block earns", e.members)
}

// appraiser judges what the blocks of one proposal earn.
type appraiser struct {
	*instance.Instance
	trusted duty.BuilderList
	minBid  uint64           // in Gwei
	offers  []*duty.Offer    // by the members' places
	flaws   map[string]error // what CheckBid has said of each outline, since a signature takes a millisecond
	known   knowledge

	gasTarget uint64

	lastOffer time.Time       // when the latest offer came
	putOffFor instance.Places // the members for whose lone bids we have refused a block
}

// knowledge is all that can change an appraisal.
type knowledge struct {
	own      *duty.BidBlock  // nil until our node has answered
	offers   int             // how many have come
	waitOver bool            // we wait for no more offers
	awaited  bool            // a member that is alive has yet to tell its offer
	heeded   instance.Places // the members for whose lone bids we would wait
	leader   int             // the present leader's place
	insisted bool            // it has had the time to pass, and has not
	retried  bool            // the first round has failed
	stuck    bool            // a quorum's worth of leaders have failed, or it is late. What we cannot check passes
	late     bool            // lateTolerancePercent holds
}

func newAppraiser(in *instance.Instance, trusted duty.BuilderList, minBid uint64) *appraiser {
	return &appraiser{
		Instance: in,
		trusted:  trusted,
		minBid:   minBid,
		offers:   make([]*duty.Offer, len(in.Committee.Members)),
		flaws:    map[string]error{},
	}
}

// hearOffer keeps a member's first offer.
func (p *appraiser) hearOffer(from cluster.OperatorID, offer duty.Offer) {
	if place := p.Committee.Position(from); p.offers[place] == nil {
		p.offers[place] = &offer
		p.known.offers++
	}
}

// keepOwn tells the other members our own node's offer, once.
func (p *appraiser) keepOwn(own *duty.BidBlock) {
	if p.known.own != nil {
		return
	}
	p.known.own = own
	offer := own.Offer(p.trusted)
	p.hearOffer(p.Self, offer)
	p.Broadcast(p.Committee.Members, &wire.Offer{Instance: p.ID, Offer: offer})
}

// objection returns why we do not have a block at first hand, and whether waiting could change that.
func (p *appraiser) objection(outline *duty.BidOutline) (why error, passing bool) {
	flaw := p.flawOf(outline)
	if p.findsFlaw(outline) {
		return flaw, false
	}
	if p.known.own == nil && !p.known.late {
		return flaw, true // without the builders' keys, we would count too little of the bid
	}
	proposed := p.offerOf(outline)
	better := p.betterOffers(proposed)
	missing := len(p.offers) - p.known.offers
	// Without a list of the builders, a bid has no flaw only if a trusted builder has signed it, or our node chose it.
	paymentMayCount := flaw == nil && p.known.own.Staked == nil
	switch f := p.Committee.F(); {
	case !paymentMayCount && !proposed.SelfBuilt && proposed.Gwei < p.minBid:
		return errors.New("the bid reaches the pool's least bid only with a payment that does not count"), false
	case better > f:
		return outbidError{better}, false
	case p.waitsForLoneBid(proposed):
		return errLoneBid, false
	case (better+missing > f || p.known.awaited) && !p.known.waitOver:
		return errOffersMissing, true
	case flaw != nil && !p.known.stuck:
		return flaw, false
	case p.insistsOnGasTarget() && outline.StraysFrom(p.gasTarget, p.known.own):
		return errOffGasTarget, false
	}
	return nil, false
}

// insistsOnGasTarget reports whether we can afford to. An honest node may take a bid that is off the target, and one step
// of the gas limit is not worth a block. So the objection costs the first round at most, and never bars the only good block.
func (p *appraiser) insistsOnGasTarget() bool {
	return !p.known.retried && !p.known.stuck && p.betterOffers(p.known.own.Offer(p.trusted)) <= p.Committee.F()
}

// findsFlaw reports whether our node shows that the chain would refuse a block's bid.
func (p *appraiser) findsFlaw(outline *duty.BidOutline) bool {
	flaw := p.flawOf(outline)
	return flaw != nil && !errors.Is(flaw, duty.ErrUnchecked)
}

func (p *appraiser) flawOf(outline *duty.BidOutline) error {
	own := p.known.own
	if own == nil {
		return fmt.Errorf("%w: it has not answered", duty.ErrUnchecked)
	}
	flaw, checked := p.flaws[string(outline.Bytes())]
	if !checked {
		flaw = outline.CheckBid(p.Chain, own, p.trusted)
		p.flaws[string(outline.Bytes())] = flaw
	}
	return flaw
}

func (p *appraiser) offerOf(outline *duty.BidOutline) duty.Offer {
	if p.known.own == nil {
		return outline.Offer(nil, p.trusted)
	}
	return outline.Offer(p.known.own.Staked, p.trusted)
}

// betterOffers counts the members whose offers outbid a block.
func (p *appraiser) betterOffers(proposed duty.Offer) int {
	var tolerance uint64 = tolerancePercent
	if p.known.late {
		tolerance = lateTolerancePercent
	}
	// If over f members report bids, no self-built block passes. Richer self-built blocks must not bar every bid too.
	onlyBids := p.known.stuck && p.countOffers(func(o duty.Offer) bool { return !o.SelfBuilt }) > p.Committee.F()
	return p.countOffers(func(o duty.Offer) bool {
		if onlyBids && o.SelfBuilt {
			return false
		}
		return o.Outbids(proposed, tolerance)
	})
}

func (p *appraiser) countOffers(counts func(duty.Offer) bool) (count int) {
	for _, offer := range p.offers {
		if offer != nil && counts(*offer) {
			count++
		}
	}
	return count
}

// offersDue returns by when every healthy member's offer should have come.
// Beside f dead members no liar gains by haste, so a slow member's offer is not worth the time of the round.
// Nor is it if the quorum is slow, which liars alone cannot bring about. The near members' offers are still awaited.
func (m *Machine) offersDue() time.Time {
	due := m.othersBuilt().Add(proposalAllowance(m.Pace, &m.Voters, 1, m.QuorumTrip(), 1))
	switch last := lastForOffers(m.Instance); {
	case m.Dead.Size() >= m.Voters.F():
		return instance.Earlier(due, last)
	case m.QuorumTrip() >= m.slowTrip():
		return instance.Earlier(due, instance.Later(last, m.othersBuilt().Add(proposalMargin(m.Pace))))
	}
	return due
}

// lastForOffers returns until when a wait for offers leaves a round its time, over links that are slow one way.
func lastForOffers(in *instance.Instance) time.Time {
	return in.Pace.Due.Add(-6*proposalHop(in.Pace, in.QuorumTrip()) - proposalMargin(in.Pace))
}

// lateFrom returns the moment from which too little time is left to insist on a good block.
func (m *Machine) lateFrom() time.Time {
	built := m.othersBuilt()
	return built.Add(m.Pace.Due.Sub(built) / 2)
}

// appraise brings the appraiser's knowledge up to date.
func (m *Machine) appraise() {
	p := m.appraiser
	if own, built := m.View.Own.(*duty.BidBlock); built {
		p.keepOwn(own)
	}
	if p.known.offers != m.judgedWith.offers {
		p.lastOffer = m.Now.Wall
	}
	m.followTurns()
	p.known.awaited = m.awaitsOffers() && !m.Awaited(lastForOffers(m.Instance))
	p.known.waitOver = p.known.waitOver || m.Awaited(m.offersDue())
	p.known.late = p.known.late || m.Awaited(m.lateFrom())
	p.known.retried = m.Round() > 1
	p.known.stuck = p.known.late || int(m.Round()) > m.Voters.Quorum()
}

// objection is the appraiser's, for any value. Where the pool takes no bids, only a flaw in the bid's form counts.
func (m *Machine) objection(value duty.Value) (why error, passing bool) {
	outline, hasBid := value.(*duty.BidOutline)
	if !hasBid {
		return nil, false
	}
	if m.appraiser == nil {
		return m.flawOfForm(outline), false
	}
	return m.appraiser.objection(outline)
}

func (m *Machine) flawOfForm(outline *duty.BidOutline) error {
	own, _ := m.View.Own.(*duty.BidBlock)
	return outline.CheckForm(m.Chain, own)
}
