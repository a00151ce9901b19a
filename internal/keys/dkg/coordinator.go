package dkg

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Fault is what one operator did wrong in one item.
type Fault struct {
	Operator cluster.OperatorID
	Err      error
	// Evidence is what it signed, where that proves it a cheat. Otherwise it may only have been absent.
	Evidence *Evidence
}

// Evidence is what a dealer signed in an item: two dealings, or an answer to an appeal that is bad.
type Evidence struct {
	Session       Session        `codec:"1,session"`
	Sightings     []Sighting     `codec:"2,sightings"`
	Justification *Justification `codec:"3,justification"`
	Disclosed     []byte         `codec:"4,disclosed_key"` // opens the answer
	Unknown       codec.Unknown
}

// Coordinator is the pool's side of one item. It hears what the parties say, trusts none of it, and never sees a good share
// that an honest member was dealt. Nothing that the other parties say gets an honest one struck off.
type Coordinator struct {
	Session
	Name   manifest.Digest // the item's digest
	Faults []Fault

	dealers  []dealerState        // by place
	holding  []bool               // by member: it has, or still may get, a good deal from every dealer that counts
	sharings []*manifest.Sharing  // by member, once it has stored its share
	signed   []manifest.Signature // its receipt for that
}

type dealerState struct {
	dealing bool     // it counts so far
	seen    Sighting // the first that anyone showed us
}

// NewCoordinator opens a case in which every party counts.
func NewCoordinator(it Session) *Coordinator {
	n := len(it.Members)
	return &Coordinator{
		Session: it, Name: it.Digest(),
		dealers: slices.Repeat([]dealerState{{dealing: true}}, len(it.Dealers())),
		holding: slices.Repeat([]bool{true}, n), sharings: make([]*manifest.Sharing, n), signed: make([]manifest.Signature, n),
	}
}

// Excuse lets a member that has no share to deal still receive one.
func (c *Coordinator) Excuse(id cluster.OperatorID) {
	if place := c.Dealers().Place(id); place >= 0 {
		c.dealers[place].dealing = false
	}
}

// Strike takes an operator out of the case, as a dealer and as a member.
func (c *Coordinator) Strike(id cluster.OperatorID, why error) { c.convict(id, why, nil) }

func (c *Coordinator) convict(id cluster.OperatorID, why error, evidence *Evidence) {
	c.Excuse(id)
	if place := c.Members.Place(id); place >= 0 {
		c.holding[place] = false
	}
	if evidence != nil || !slices.ContainsFunc(c.Faults, func(f Fault) bool { return f.Operator == id }) {
		c.Faults = append(c.Faults, Fault{id, why, evidence})
	}
}

// Dealing returns the dealers that count so far.
func (c *Coordinator) Dealing() (ids []cluster.OperatorID) {
	for place, m := range c.Dealers() {
		if c.dealers[place].dealing {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// Holding returns the members that count so far.
func (c *Coordinator) Holding() (ids []cluster.OperatorID) {
	for place, m := range c.Members {
		if c.holding[place] {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// Lost returns why the case can no longer succeed.
func (c *Coordinator) Lost() error {
	holders := len(c.Members)
	if c.Previous != nil {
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

// Hear takes a member's report, and returns its appeals against dealers that count.
func (c *Coordinator) Hear(from cluster.OperatorID, r DealReview) (complaints []Complaint) {
	if len(r.Sightings) != len(c.dealers) {
		c.Strike(from, errors.New("its report is malformed"))
		return nil
	}
	for place, dealer := range c.Dealers() {
		complaint := slices.IndexFunc(r.Complaints, func(a Complaint) bool { return a.Dealer == dealer.ID })
		switch seen := r.Sightings[place]; {
		case !c.dealers[place].dealing:
		case seen != Sighting{} && c.note(place, seen):
		case complaint >= 0 && dealer.ID != Staker && c.answerable(from, r.Complaints[complaint]):
			complaints = append(complaints, r.Complaints[complaint])
		default:
			c.Strike(from, fmt.Errorf("it shows neither a dealing of operator %d nor an appeal against it", dealer.ID))
			return nil
		}
	}
	return complaints
}

// note reports whether a sighting is genuine. Two that differ convict the dealer.
func (c *Coordinator) note(place int, seen Sighting) bool {
	dealer, first := c.Dealers()[place], &c.dealers[place].seen
	switch {
	case seen == *first && seen != Sighting{}:
	case !seen.signedBy(dealer, c.Name):
		return false
	case *first == Sighting{}:
		*first = seen
	case first.Dealing != seen.Dealing:
		c.convict(dealer.ID, errors.New("it signed two different dealings"), &Evidence{Session: c.Session, Sightings: []Sighting{*first, seen}})
	}
	return true
}

// answerable reports whether an honest dealer would answer an appeal, so that silence can be held against it.
func (c *Coordinator) answerable(from cluster.OperatorID, a Complaint) bool {
	_, err := a.seal(nil)
	return err == nil && a.Session == c.Name && a.From == from && c.Members[c.Members.Place(from)].Identity.Signed(a.statement(), a.Signature)
}

// HearJustification takes a dealer's answer to an appeal, and reports whether to pass it on.
func (c *Coordinator) HearJustification(a Complaint, s Justification) bool {
	place := c.Dealers().Place(a.Dealer)
	if s.Complaint.statement() != a.statement() || !c.Dealers()[place].Identity.Signed(s.statement(), s.Signature) {
		c.Strike(a.Dealer, errors.New("it did not sign its answer to an appeal"))
	} else if len(s.Box) != boxSize {
		c.convict(a.Dealer, errBadShare, &Evidence{Session: c.Session, Justification: &s})
	} else if err := c.checkDealing(c.Name, place, &s.Dealing); err != nil {
		c.convict(a.Dealer, err, &Evidence{Session: c.Session, Justification: &s})
	} else {
		c.note(place, s.Dealing.sighting())
	}
	return c.dealers[place].dealing
}

// HearDisclosure takes the key with which a member says that an answer, which HearAnswer passed, is bad.
func (c *Coordinator) HearDisclosure(s Justification, disclosed []byte) {
	key, err := kem.NewPrivateKey(disclosed)
	if err != nil || !bytes.Equal(key.PublicKey().Bytes(), s.Complaint.Key) || s.Dealing.share(c.Members.Place(s.Complaint.From), s.open(key)) != nil {
		c.Strike(s.Complaint.From, fmt.Errorf("it accused operator %d falsely", s.Complaint.Dealer))
		return
	}
	c.convict(s.Complaint.Dealer, errBadShare, &Evidence{Session: c.Session, Justification: &s, Disclosed: disclosed})
}

// Choose returns the places of the dealers whose deals make the shares. The case must not be lost.
func (c *Coordinator) Choose() (dealers []int) {
	for place, d := range c.dealers {
		if d.dealing && len(dealers) < c.needed() {
			dealers = append(dealers, place)
		}
	}
	return dealers
}

// HearReceipt takes a member's word that its share of a record is on disk.
func (c *Coordinator) HearReceipt(from cluster.OperatorID, r manifest.Sharing, receipt manifest.Signature) {
	place := c.Members.Place(from)
	if !c.Members[place].Identity.Signed(r.Digest(), receipt) {
		c.Strike(from, errors.New("it did not sign its record"))
		return
	}
	if !c.answers(&r) {
		c.Strike(from, errors.New("it signed a record of something else"))
		return
	}
	c.sharings[place], c.signed[place] = &r, receipt
}

// Close returns the record that enough members signed, and their receipts. Honest members all sign the same
// one, and a threshold has some of them in it, so the pool need not redo their arithmetic.
func (c *Coordinator) Close() (*manifest.Sharing, []manifest.Signature, error) {
	digests, votes := make([]manifest.Digest, len(c.sharings)), map[manifest.Digest]int{}
	for place, r := range c.sharings {
		if r != nil {
			digests[place] = r.Digest()
			votes[digests[place]]++
		}
	}
	agreed := slices.IndexFunc(digests, func(d manifest.Digest) bool { return votes[d] >= c.Members.Threshold() })
	if agreed < 0 {
		return nil, nil, errors.New("too few members signed the same record")
	}
	receipts := slices.Clone(c.signed)
	for place, r := range c.sharings {
		if r != nil && digests[place] != digests[agreed] {
			receipts[place] = manifest.Signature{}
			c.Strike(c.Members[place].ID, errors.New("it signed another record than the rest"))
		}
	}
	if c.Previous == nil && slices.Contains(receipts, manifest.Signature{}) {
		return nil, nil, errors.New("not every member has stored its share")
	}
	return c.sharings[agreed], receipts, nil
}
