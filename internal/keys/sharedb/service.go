package sharedb

import (
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// ValidatorWithLimit returns the seat as a cluster lists it, with the bounds on what its share may sign.
func (s *CertifiedShare) ValidatorWithLimit(index duty.ValidatorIndex) cluster.Validator {
	generation := s.Validator(index)
	if s.SigningLimit != nil {
		generation.SigningLimit = *s.SigningLimit
		generation.SigningLimit.Target = max(generation.SigningLimit.Target, 1) // zero would stand for none
	}
	return generation
}

// InService returns the terms in which we sign, now or later, and our share in each. It leaves out validators
// that the chain does not know or that are watched, and also, with an error, any that are malformed.
func (c *Contents) InService() (*cluster.Cluster, map[cluster.GenerationID]*tbls.SecretKey, error) {
	operators := []cluster.Operator{c.Record.Operator()}
	for id, record := range c.Peers {
		if id != c.Record.ID {
			operators = append(operators, record.Operator())
		}
	}
	var strange error
	generations, shares := make([]cluster.Validator, 0, len(c.Validators)), make(map[cluster.GenerationID]*tbls.SecretKey, len(c.Validators))
	for _, v := range c.Validators {
		for i := range v.Generations {
			switch s := &v.Generations[i]; {
			case s.Share == nil || !v.Indexed || v.Doppelganger.State != DoppelgangerCleared:
			case !s.Members.Has(c.Record.ID) || slices.ContainsFunc(s.Members, c.stranger):
				strange = fmt.Errorf("validator %d: its members are not the operators whose cards we have", v.Index)
			default:
				generation := s.ValidatorWithLimit(v.Index)
				generations, shares[generation.GenerationID()] = append(generations, generation), s.Share
			}
		}
	}
	seats, err := cluster.Sift(c.Record.Network, operators, generations)
	return seats, shares, errors.Join(strange, err)
}

// stranger reports whether a member is neither us nor a peer whose card we have.
func (c *Contents) stranger(m manifest.Member) bool {
	return m != c.Record.Member() && (m.ID == c.Record.ID || m.Identity != c.Peers[m.ID].Identity)
}

// SharedSeats counts, for each operator, the shares of ours that it sits with, pending ones too.
func (c *Contents) SharedSeats() map[cluster.OperatorID]int {
	seats := map[cluster.OperatorID]int{}
	count := func(members manifest.Committee) {
		for _, m := range members {
			seats[m.ID]++
		}
	}
	for _, v := range c.Validators {
		for i := range v.Generations {
			if v.Generations[i].Share != nil {
				count(v.Generations[i].Members)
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
	Validators           int `json:"validators"`
	Undeposited          int `json:"validators_unknown_to_chain"`
	DoppelgangerChecking int `json:"validators_watched"`
	DoppelgangerDetected int `json:"validators_live_elsewhere"`
	HandingOver          int `json:"validators_handing_over"` // a share has a ceiling, and is not yet erased
}

// Count counts the validators.
func (c *Contents) Count() (n Count) {
	for _, v := range c.Validators {
		if !v.Held() {
			continue
		}
		n.Validators++
		switch {
		case v.Doppelganger.State == DoppelgangerDetected:
			n.DoppelgangerDetected++
		case v.Generations[0].SigningLimit != nil:
			n.HandingOver++
		case !v.Indexed:
			n.Undeposited++
		case v.Doppelganger.State == DoppelgangerChecking:
			n.DoppelgangerChecking++
		}
	}
	return n
}
