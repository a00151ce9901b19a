package proposal

import (
	"math"
	"testing"

	"github.com/attestantio/go-eth2-client/spec/gloas"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestOnlyOffersOfOverFMembersBarABlock(t *testing.T) {
	bid := func(gwei uint64) duty.Offer { return duty.Offer{Gwei: gwei} }
	self := func(gwei uint64) duty.Offer { return duty.Offer{Gwei: gwei, SelfBuilt: true} }
	stuck := knowledge{stuck: true}
	late := knowledge{stuck: true, late: true}

	// The last offer of each case is the liar's.
	for name, c := range map[string]struct {
		offers   []duty.Offer
		known    knowledge
		proposed duty.Offer
		barred   bool
	}{
		"a poor bid":           {[]duty.Offer{bid(100), bid(100), bid(90), bid(0)}, stuck, bid(96), true},
		"a bid in tolerance":   {[]duty.Offer{bid(100), bid(100), bid(90), bid(0)}, knowledge{}, bid(97), false},
		"a poor bid, late":     {[]duty.Offer{bid(100), bid(100), bid(90), bid(0)}, late, bid(75), false},
		"a wretched bid, late": {[]duty.Offer{bid(100), bid(100), bid(90), bid(0)}, late, bid(74), true},
		"the best honest bid":  {[]duty.Offer{bid(100), bid(80), bid(60), bid(math.MaxUint64)}, stuck, bid(100), false},
		"self-built, in place of bids": {
			[]duty.Offer{bid(100), bid(100), self(40), self(0)}, late, self(0), true},
		"self-built, with no honest bid": {
			[]duty.Offer{self(40), self(40), self(40), bid(100)}, knowledge{}, self(0), false},
		"the liar's bid, against self-built blocks": {
			[]duty.Offer{self(40), self(40), self(40), bid(1)}, late, bid(1), true},
		"the only honest bid, at first": {
			[]duty.Offer{self(40), self(40), bid(20), bid(100)}, knowledge{}, bid(20), true},
		"the only honest bid, once nothing else can pass": {
			[]duty.Offer{self(40), self(40), bid(20), bid(100)}, stuck, bid(20), false},
	} {
		committee := &cluster.Committee{Members: []cluster.OperatorID{1, 2, 3, 4}}
		p := newAppraiser(&instance.Instance{Committee: committee}, "", 0)
		p.known = c.known
		for place, offer := range c.offers {
			p.hearOffer(committee.Members[place], offer)
			p.hearOffer(committee.Members[place], bid(0)) // only a member's first offer counts
		}
		if barred := p.betterOffers(c.proposed) > committee.F(); barred != c.barred {
			t.Errorf("%s: barred is %v", name, barred)
		}
	}
}

// The liar's own builder promises a payment that nobody enforces, and our node cannot say whose bid that is.
func TestAStrangersPaymentNeverReachesTheLeastBid(t *testing.T) {
	chain := &duty.Chain{SlotsPerEpoch: 8}
	chain.SetForks([]duty.Fork{{Name: duty.Gloas}})
	committee := &cluster.Committee{Members: []cluster.OperatorID{1, 2, 3, 4}}
	outline := blockWith(t, gloas.ExecutionPayloadBid{Value: 40, ExecutionPayment: 60}).Outline().(*duty.BidOutline)

	for name, own := range map[string]*duty.BidBlock{
		"lists no builders": blockWith(t, gloas.ExecutionPayloadBid{BuilderIndex: duty.SelfBuild}),
		"has not answered":  nil,
	} {
		p := newAppraiser(&instance.Instance{Stepper: &instance.Stepper{Chain: chain}, Committee: committee}, "", 100)
		p.known = knowledge{own: own, waitOver: true, stuck: true, late: true}
		for _, member := range committee.Members {
			p.hearOffer(member, duty.Offer{Gwei: 40, SelfBuilt: true})
		}
		if why, _ := p.objection(outline); why == nil {
			t.Errorf("a member whose node %s takes the bid", name)
		}
	}
}

func TestAMemberObjectsToABidThatOverFOffersOutbid(t *testing.T) {
	chain := &duty.Chain{SlotsPerEpoch: 8}
	chain.SetForks([]duty.Fork{{Name: duty.Gloas}})
	committee := &cluster.Committee{Members: []cluster.OperatorID{1, 2, 3, 4}}
	outline := blockWith(t, gloas.ExecutionPayloadBid{Value: 40}).Outline().(*duty.BidOutline)

	for secondOffer, objects := range map[uint64]bool{40: false, 100: true} {
		p := newAppraiser(&instance.Instance{Stepper: &instance.Stepper{Chain: chain}, Committee: committee}, "", 0)
		p.known = knowledge{waitOver: true, stuck: true, late: true}
		for place, gwei := range []uint64{100, secondOffer, 40, 40} {
			p.hearOffer(committee.Members[place], duty.Offer{Gwei: gwei})
		}
		if why, _ := p.objection(outline); (why != nil) != objects {
			t.Errorf("with a second offer of %d, the objection is %v", secondOffer, why)
		}
	}
}

func blockWith(t *testing.T, bid gloas.ExecutionPayloadBid) *duty.BidBlock {
	body := &gloas.BeaconBlockBody{SignedExecutionPayloadBid: &gloas.SignedExecutionPayloadBid{Message: &bid}}
	block, err := duty.NewBidBlock(&gloas.BeaconBlock{Body: body})
	if err != nil {
		t.Fatal(err)
	}
	return block
}
