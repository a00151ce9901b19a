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

// ValidatorWithLimit returns the generation as package cluster needs it, with its signing limit.
func (s *CertifiedShare) ValidatorWithLimit(index duty.ValidatorIndex) cluster.Validator {
	validator := s.Validator(index)
	if s.SigningLimit != nil {
		validator.SigningLimit = *s.SigningLimit
		validator.SigningLimit.Target = max(validator.SigningLimit.Target, 1) // zero would mean no limit
	}
	return validator
}

// InService returns the generations with which we sign, now or later, and our share of each. It leaves out validators
// that the chain does not know, or that the doppelganger check has not cleared. It also leaves out malformed ones, and
// returns an error for those beside the result.
func (c *Contents) InService() (*cluster.Cluster, map[cluster.GenerationID]*tbls.SecretKey, error) {
	operators := []cluster.Operator{c.Record.Operator()}
	for id, record := range c.Peers {
		if id != c.Record.ID {
			operators = append(operators, record.Operator())
		}
	}
	var mismatch error
	validators, shares := make([]cluster.Validator, 0, len(c.Validators)), make(map[cluster.GenerationID]*tbls.SecretKey, len(c.Validators))
	for _, v := range c.Validators {
		for i := range v.Generations {
			switch s := &v.Generations[i]; {
			case s.Share == nil || !v.Indexed || v.Doppelganger.State != DoppelgangerCleared:
			case !s.Members.Has(c.Record.ID) || slices.ContainsFunc(s.Members, c.lacksRecord):
				mismatch = fmt.Errorf("validator %d: its members are not the operators whose records we have", v.Index)
			default:
				validator := s.ValidatorWithLimit(v.Index)
				validators, shares[validator.GenerationID()] = append(validators, validator), s.Share
			}
		}
	}
	served, err := cluster.Sift(c.Record.Network, operators, validators)
	return served, shares, errors.Join(mismatch, err)
}

// lacksRecord reports whether a member is neither us nor a peer whose record we have.
func (c *Contents) lacksRecord(m manifest.Member) bool {
	return m != c.Record.Member() && (m.ID == c.Record.ID || m.Identity != c.Peers[m.ID].Identity)
}

// SharedSeats counts, for each operator, how many of our shares and pending shares have that operator in their committee.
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
	DoppelgangerChecking int `json:"validators_doppelganger_checking"`
	DoppelgangerDetected int `json:"validators_doppelganger_detected"`
	HandingOver          int `json:"validators_handing_over"` // a share has a signing limit, and is not yet erased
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
