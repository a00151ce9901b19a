package dkg

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Fault is what one operator did wrong in one session.
type Fault struct {
	Operator cluster.OperatorID
	Err      error
	// Evidence is set if the operator's own signatures prove it Byzantine. Without evidence, the operator may only
	// have been absent.
	Evidence *Evidence
}

// Evidence is what a Byzantine dealer signed in a session: two different dealings, or a bad sealed deal.
type Evidence struct {
	Session   Session     `codec:"1,session"`       // where the fault was
	Sightings []Sighting  `codec:"2,sightings"`     // two different dealings
	Sealed    *SealedDeal `codec:"3,sealed_deal"`   // a bad one
	Disclosed []byte      `codec:"4,disclosed_key"` // decrypts the sealed deal
	Unknown   codec.Unknown
}

// Coordinator is the pool's side of one session. It checks all that the parties say, and excludes those at fault. It
// never sees a good share that was dealt to an honest member. Nothing that other parties say gets an honest party
// excluded.
type Coordinator struct {
	Session
	Name   manifest.Digest // the session's digest
	Faults []Fault

	dealers  []dealerState        // by place
	holding  []bool               // by place: the member has, or may still get, a good deal from every dealer that is not excluded
	sharings []*manifest.Sharing  // by place, once the member has stored its share
	signed   []manifest.Signature // by place: the receipt for that sharing
}

type dealerState struct {
	dealing bool     // the dealer is neither excluded nor excused
	passed  Sighting // the first that MayPass has seen
	seen    Sighting // the first of its dealings that we have checked
}

// NewCoordinator begins a session, with no party excluded.
func NewCoordinator(s Session) *Coordinator {
	n := len(s.Members)
	return &Coordinator{
		Session: s, Name: s.Digest(),
		dealers:  slices.Repeat([]dealerState{{dealing: true}}, len(s.Dealers())),
		holding:  slices.Repeat([]bool{true}, n),
		sharings: make([]*manifest.Sharing, n),
		signed:   make([]manifest.Signature, n),
	}
}

// ExcuseFromDealing takes an operator off the dealers, with no blame. A member that has no share to deal can still
// receive one.
func (c *Coordinator) ExcuseFromDealing(id cluster.OperatorID) {
	if place := c.Dealers().Place(id); place >= 0 {
		c.dealers[place].dealing = false
	}
}

// Exclude takes an operator out of the session, as a dealer and as a member, and records its fault.
func (c *Coordinator) Exclude(id cluster.OperatorID, why error) { c.excludeWithEvidence(id, why, nil) }

func (c *Coordinator) excludeWithEvidence(id cluster.OperatorID, why error, evidence *Evidence) {
	c.ExcuseFromDealing(id)
	if place := c.Members.Place(id); place >= 0 {
		c.holding[place] = false
	}
	if evidence != nil || !slices.ContainsFunc(c.Faults, func(f Fault) bool { return f.Operator == id }) {
		c.Faults = append(c.Faults, Fault{id, why, evidence})
	}
}

// Dealing returns the dealers that are still in the session.
func (c *Coordinator) Dealing() (ids []cluster.OperatorID) {
	for place, m := range c.Dealers() {
		if c.dealers[place].dealing {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// Holding returns the members that are still in the session.
func (c *Coordinator) Holding() (ids []cluster.OperatorID) {
	for place, m := range c.Members {
		if c.holding[place] {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// Err returns why the session can no longer succeed, or nil. A new key needs every member and every dealer.
// A resharing needs a threshold of each, and an import a threshold of members.
func (c *Coordinator) Err() error {
	holders := len(c.Members)
	if !c.MakesKey() {
		holders = c.Members.Threshold()
	}
	if have := len(c.Holding()); have < holders {
		return fmt.Errorf("it takes %d of the %d members, and %d are left", holders, len(c.Members), have)
	}
	if have := len(c.Dealing()); have < c.needed() {
		return fmt.Errorf("it takes %d of the %d that deal, and %d are left", c.needed(), len(c.dealers), have)
	}
	return nil
}

// HearRequests checks a member's requests for its deals, and returns them. The member must have one for each other
// operator that may deal, in the dealers' order, or the member is excluded.
func (c *Coordinator) HearRequests(from cluster.OperatorID, requests []DealRequest) []DealRequest {
	return c.takeRequests(from, requests, c.isAnswerable)
}

// PassRequests is HearRequests for requests that go to their dealers unchecked. A dealer checks its own, and only one
// that CheckRequest has passed may be held against it.
func (c *Coordinator) PassRequests(from cluster.OperatorID, requests []DealRequest) []DealRequest {
	return c.takeRequests(from, requests, func(r DealRequest) bool { return r.Session == c.Name && len(r.Key) == keySize })
}

// CheckRequest reports whether an honest dealer would answer a request. If not, the member is excluded.
func (c *Coordinator) CheckRequest(request DealRequest) bool {
	if c.isAnswerable(request) {
		return true
	}
	c.Exclude(request.From, errBadRequests)
	return false
}

var errBadRequests = errors.New("its requests for deals are malformed")

func (c *Coordinator) isAnswerable(r DealRequest) bool {
	return r.hasUsableKey() && r.signedIn(c.Name, c.Members)
}

func (c *Coordinator) takeRequests(from cluster.OperatorID, requests []DealRequest, isSound func(DealRequest) bool) []DealRequest {
	if !c.Members.Has(from) {
		return nil
	}
	needsNoRequest := func(id cluster.OperatorID) bool { return id == from || id == PoolDealer }
	dealers := slices.DeleteFunc(c.Dealers().IDs(), needsNoRequest)
	answerable := func(request DealRequest, dealer cluster.OperatorID) bool {
		// A dealer may be blamed for not answering only if an honest dealer would have answered.
		isForDealer := request.From == from && request.Dealer == dealer
		return isForDealer && isSound(request)
	}
	if !slices.EqualFunc(requests, dealers, answerable) {
		c.Exclude(from, errBadRequests)
		return nil
	}
	return requests
}

// MayPass reports whether a deal may go to its member unchecked: it answers the request, and has the same dealing as the
// dealer's others. The member checks all else. Once anything is amiss, each deal that has passed must go through HearSealed.
func (c *Coordinator) MayPass(request DealRequest, sealed *SealedDeal) bool {
	first := &c.dealers[c.Dealers().Place(request.Dealer)].passed
	seen := sealed.Dealing.sighting()
	*first = cmp.Or(*first, seen)
	return seen == *first && len(sealed.Box) == boxSize && reflect.DeepEqual(sealed.Request, request)
}

// HearSealed checks a dealer's answer to a request, and reports whether to pass the deal on to the member.
func (c *Coordinator) HearSealed(request DealRequest, sealed SealedDeal) bool {
	place := c.Dealers().Place(request.Dealer)
	dealer := c.Dealers()[place]
	evidence := &Evidence{Session: c.Session, Sealed: &sealed}
	first := &c.dealers[place].seen
	seen := sealed.Dealing.sighting()
	switch {
	case sealed.Request.statement() != request.statement(),
		!dealer.Identity.Signed(sealed.statement(), sealed.Signature):
		c.Exclude(dealer.ID, errors.New("it did not sign its deal"))
	case len(sealed.Box) != boxSize:
		c.excludeWithEvidence(dealer.ID, errBadShare, evidence)
	case seen != *first:
		c.hearDealing(place, &sealed.Dealing, evidence)
	}
	return c.dealers[place].dealing
}

// hearDealing checks a dealing that is new to us. A dealer that has signed two different dealings is excluded.
func (c *Coordinator) hearDealing(place int, dealing *Dealing, evidence *Evidence) {
	dealer := c.Dealers()[place].ID
	if _, err := c.checkDealing(c.Name, place, dealing); err != nil {
		c.excludeWithEvidence(dealer, err, evidence)
		return
	}
	first := &c.dealers[place].seen
	seen := dealing.sighting()
	if *first == (Sighting{}) {
		*first = seen
	} else if first.Dealing != seen.Dealing {
		both := &Evidence{Session: c.Session, Sightings: []Sighting{*first, seen}}
		c.excludeWithEvidence(dealer, errors.New("it signed two different dealings"), both)
	}
}

// HearDisclosure judges a member's claim that a deal, which HearSealed accepted, holds a bad share. It decrypts the
// share with the disclosed key, and excludes either the dealer or the member.
func (c *Coordinator) HearDisclosure(sealed SealedDeal, disclosed []byte) {
	request := sealed.Request
	key, err := kem.NewPrivateKey(disclosed)
	isTheKey := err == nil && bytes.Equal(key.PublicKey().Bytes(), request.Key)
	if !isTheKey || sealed.Dealing.share(c.Members.Place(request.From), sealed.decrypt(key)) != nil {
		c.Exclude(request.From, fmt.Errorf("it accused operator %d falsely", request.Dealer))
		return
	}
	evidence := &Evidence{Session: c.Session, Sealed: &sealed, Disclosed: disclosed}
	c.excludeWithEvidence(request.Dealer, errBadShare, evidence)
}

// Choose returns the places of the dealers whose deals make the shares. Err must be nil.
func (c *Coordinator) Choose() (dealers []int) {
	for place, d := range c.dealers {
		if d.dealing && len(dealers) < c.needed() {
			dealers = append(dealers, place)
		}
	}
	return dealers
}

// HearReceipt checks and keeps a member's receipt, which says that its share of a sharing is on disk.
func (c *Coordinator) HearReceipt(from cluster.OperatorID, sharing manifest.Sharing, receipt manifest.Signature) {
	place := c.Members.Place(from)
	if !c.Members[place].Identity.Signed(sharing.Digest(), receipt) {
		c.Exclude(from, errors.New("it did not sign its receipt"))
		return
	}
	if !c.canProduce(&sharing) {
		c.Exclude(from, errors.New("it signed a sharing that this session cannot produce"))
		return
	}
	c.sharings[place], c.signed[place] = &sharing, receipt
}

// Close returns the sharing that enough members signed, and their receipts. The pool need not redo their arithmetic:
// honest members all sign the same sharing, and any threshold includes an honest member.
func (c *Coordinator) Close() (*manifest.Sharing, []manifest.Signature, error) {
	digests, votes := make([]manifest.Digest, len(c.sharings)), map[manifest.Digest]int{}
	for place, sharing := range c.sharings {
		if sharing != nil {
			digests[place] = sharing.Digest()
			votes[digests[place]]++
		}
	}
	agreed := slices.IndexFunc(digests, func(d manifest.Digest) bool { return votes[d] >= c.Members.Threshold() })
	if agreed < 0 {
		return nil, nil, errors.New("too few members signed the same sharing")
	}
	receipts := slices.Clone(c.signed)
	for place, sharing := range c.sharings {
		if sharing != nil && digests[place] != digests[agreed] {
			receipts[place] = manifest.Signature{}
			c.Exclude(c.Members[place].ID, errors.New("it signed another sharing than the rest"))
		}
	}
	if c.MakesKey() && slices.Contains(receipts, manifest.Signature{}) {
		return nil, nil, errors.New("not every member has stored its share")
	}
	return c.sharings[agreed], receipts, nil
}
