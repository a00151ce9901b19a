package manifest

import (
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

// Member is an operator in a committee. Its id is unique only within its pool.
type Member struct {
	ID       cluster.OperatorID `codec:"1,id"`       // the operator's id, which is unique only within a pool
	Identity Key                `codec:"2,identity"` // the operator's Ed25519 key
}

// Committee lists members. The one at place k holds the share at x = k+1.
type Committee []Member

// F returns how many faulty members the committee tolerates.
func (c Committee) F() int { return cluster.Tolerated(len(c)) }

// Threshold returns how many shares make a signature.
func (c Committee) Threshold() int { return 2*c.F() + 1 }

// Place returns an operator's place, or -1.
func (c Committee) Place(id cluster.OperatorID) int {
	return slices.IndexFunc(c, func(m Member) bool { return m.ID == id })
}

// PlaceOf returns the place of the member with this identity, or -1.
func (c Committee) PlaceOf(identity Key) int {
	return slices.IndexFunc(c, func(m Member) bool { return m.Identity == identity })
}

// Has reports whether an operator is a member.
func (c Committee) Has(id cluster.OperatorID) bool { return c.Place(id) >= 0 }

// IDs returns the members' ids, in their order.
func (c Committee) IDs() []cluster.OperatorID {
	ids := make([]cluster.OperatorID, len(c))
	for i, m := range c {
		ids[i] = m.ID
	}
	return ids
}

// Check returns why these members cannot be a committee.
func (c Committee) Check() error {
	if err := cluster.CheckSize(len(c)); err != nil {
		return err
	}
	for i, m := range c {
		if m.ID == 0 {
			return errors.New("a member has no id")
		}
		same := func(other Member) bool { return other.ID == m.ID || other.Identity == m.Identity }
		if slices.ContainsFunc(c[:i], same) {
			return fmt.Errorf("operator %d has two seats", m.ID)
		}
	}
	return nil
}

// Equal reports whether two committees have the same members in the same places.
func (c Committee) Equal(other Committee) bool { return slices.Equal(c, other) }
