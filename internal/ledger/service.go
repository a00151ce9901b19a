package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/duty"
)

// Term returns the seat as a cluster lists it, with the bounds on what its share may sign.
func (s *Seat) Term(index duty.ValidatorIndex) cluster.Validator {
	term := s.Validator(index)
	if s.Ceiling != nil {
		term.Ceiling = cluster.Floor(*s.Ceiling)
		term.Ceiling.Target = max(term.Ceiling.Target, 1) // zero would stand for none
	}
	return term
}

// InService returns the terms in which we sign, now or later, and our share in each. It leaves out validators
// that the chain does not know or that are watched, and also, with an error, any that are malformed.
func (c *Contents) InService() (*cluster.Cluster, map[cluster.TermID]*bls.SecretKey, error) {
	operators := []cluster.Operator{c.Card.Operator()}
	for id, card := range c.Peers {
		if id != c.Card.ID {
			operators = append(operators, card.Operator())
		}
	}
	var strange error
	terms, shares := make([]cluster.Validator, 0, len(c.Validators)), make(map[cluster.TermID]*bls.SecretKey, len(c.Validators))
	for _, v := range c.Validators {
		for i := range v.Seats {
			switch s := &v.Seats[i]; {
			case s.Share == nil || !v.Indexed || v.Watch.State != Clear:
			case !s.Members.Has(c.Card.ID) || slices.ContainsFunc(s.Members, c.stranger):
				strange = fmt.Errorf("validator %d: its members are not the operators whose cards we have", v.Index)
			default:
				term := s.Term(v.Index)
				terms, shares[term.TermID()] = append(terms, term), s.Share
			}
		}
	}
	seats, err := cluster.Sift(c.Card.Network, operators, terms)
	return seats, shares, errors.Join(strange, err)
}

// stranger reports whether a member is neither us nor a peer whose card we have.
func (c *Contents) stranger(m deed.Member) bool {
	return m != c.Card.Member() && (m.ID == c.Card.ID || m.Identity != c.Peers[m.ID].Identity)
}

// SharedSeats counts, for each operator, the shares of ours that it sits with, pending ones too.
func (c *Contents) SharedSeats() map[cluster.OperatorID]int {
	seats := map[cluster.OperatorID]int{}
	count := func(members deed.Committee) {
		for _, m := range members {
			seats[m.ID]++
		}
	}
	for _, v := range c.Validators {
		for i := range v.Seats {
			if v.Seats[i].Share != nil {
				count(v.Seats[i].Members)
			}
		}
	}
	for _, p := range c.Pending {
		count(p.Members)
	}
	return seats
}

// Count is how many validators we hold a share of, and how many of those do not sign as usual.
type Count struct {
	Validators    int `json:"validators"`
	Undeposited   int `json:"validators_unknown_to_chain"`
	Watched       int `json:"validators_watched"`
	LiveElsewhere int `json:"validators_live_elsewhere"`
	HandingOver   int `json:"validators_handing_over"` // a share has a ceiling, and is not yet erased
}

// Count counts the validators.
func (c *Contents) Count() (n Count) {
	for _, v := range c.Validators {
		if !v.Held() {
			continue
		}
		n.Validators++
		switch {
		case v.Watch.State == LiveElsewhere:
			n.LiveElsewhere++
		case v.Seats[0].Ceiling != nil:
			n.HandingOver++
		case !v.Indexed:
			n.Undeposited++
		case v.Watch.State == Watching:
			n.Watched++
		}
	}
	return n
}
