package poollog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// withPolicies has changes in drawn epochs, of the pool and of the validator with the blank ticket.
func withPolicies(epochs duty.Epoch) *State {
	v := &Validator{}
	s := &State{Policies: []PoolPolicy{{}}, Validators: map[manifest.Digest]*Validator{{}: v}}
	draw := rand.New(rand.NewPCG(1, 2))
	for epoch := duty.Epoch(1); epoch < epochs; epoch++ {
		if draw.IntN(3) == 0 {
			s.Policies = append(s.Policies, PoolPolicy{epoch, manifest.Policy{GasLimit: uint64(epoch)}})
		}
		if draw.IntN(3) == 0 {
			v.own = append(v.own, ownPolicyChange{epoch, manifest.OwnPolicy{FeeRecipient: duty.Address{1, byte(epoch)}}})
		}
	}
	return s
}

func TestThePoliciesAroundAnEpochAreThoseOfTheWholeList(t *testing.T) {
	s := withPolicies(60)
	all := s.PolicyChanges(manifest.Digest{})
	begun := 0
	for epoch := range duty.Epoch(62) {
		if begun < len(all) && all[begun].From == epoch {
			begun++
		}
		want := all[max(begun-3, 0):min(begun+3, len(all))]
		if got := s.PolicyChangesAround(manifest.Digest{}, epoch, 3); !slices.Equal(got, want) {
			t.Fatalf("around epoch %d: got %v, want %v", epoch, got, want)
		}
	}
}
