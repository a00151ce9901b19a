package sharedb

import (
	"hash/maphash"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// repeats lets validators share one copy of a list of members or of policies. No such list ever changes.
// That saves a large operator a tenth of its memory.
type repeats struct {
	seed       maphash.Seed
	committees map[uint64][]manifest.Member
	policies   map[uint64][]duty.PolicyChange
}

func newRepeats() repeats {
	return repeats{maphash.MakeSeed(), map[uint64][]manifest.Member{}, map[uint64][]duty.PolicyChange{}}
}

// share replaces each of a validator's lists by an equal one that came before. Nobody else may have the validator yet.
func (r repeats) share(v *ValidatorShares) {
	v.Policies = firstCopy(r.seed, r.policies, v.Policies)
	for i := range v.Generations {
		sharing := &v.Generations[i].Sharing
		sharing.Members = firstCopy(r.seed, r.committees, sharing.Members)
		sharing.Former = firstCopy(r.seed, r.committees, sharing.Former)
	}
}

func firstCopy[T comparable](seed maphash.Seed, seen map[uint64][]T, list []T) []T {
	if len(list) == 0 {
		return list
	}
	var hash maphash.Hash
	hash.SetSeed(seed)
	for _, item := range list {
		maphash.WriteComparable(&hash, item)
	}
	sum := hash.Sum64()
	if !slices.Equal(seen[sum], list) {
		seen[sum] = slices.Clip(list) // so an append makes a copy
	}
	return seen[sum]
}
