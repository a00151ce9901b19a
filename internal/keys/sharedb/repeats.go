package sharedb

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// repeats lets validators share one copy of a list of members or of policies. No such list ever changes.
// That saves a large operator a tenth of its memory. It keeps those lists and the share keys in slabs, since the garbage
// collector pays for each object that it marks.
type repeats struct {
	committees distinct[manifest.Member]
	policies   distinct[duty.PolicyChange]
	shareKeys  slab[tbls.PublicKey]
}

func newRepeats() *repeats { return new(repeats) }

// share replaces each of a validator's lists by an equal one that came before. Nobody else may have the validator yet.
func (r *repeats) share(v *ValidatorShares) {
	v.Policies = r.policies.firstCopy(v.Policies)
	for i := range v.Generations {
		sharing := &v.Generations[i].Sharing
		sharing.Members = r.committees.firstCopy(sharing.Members)
		sharing.Former = r.committees.firstCopy(sharing.Former)
		sharing.Shares = r.shareKeys.copyOf(sharing.Shares)
	}
}

// distinct has one copy of each list that it has seen. Its zero value is empty.
type distinct[T comparable] struct {
	byHash map[uint64][]T
	slab[T]
}

var listSeed = maphash.MakeSeed()

func (d *distinct[T]) firstCopy(list []T) []T {
	if len(list) == 0 {
		return list
	}
	var sum uint64
	for _, item := range list {
		sum = bits.RotateLeft64(sum, 5) ^ maphash.Comparable(listSeed, item)
	}
	first := d.byHash[sum]
	if !slices.Equal(first, list) {
		if d.byHash == nil {
			d.byHash = map[uint64][]T{}
		}
		first = d.copyOf(list)
		d.byHash[sum] = first
	}
	return first
}

// slab puts short lists side by side. One that lives keeps its neighbours in memory, so none may hold a secret.
type slab[T any] struct {
	free []T
	used int
}

// copyOf returns a list with no room to spare, so an append makes a copy.
func (s *slab[T]) copyOf(list []T) []T {
	const mostItems = 1024
	n := len(list)
	if n == 0 {
		return list
	}
	if s.used += n; n > len(s.free) {
		s.free = make([]T, max(n, min(s.used/8, mostItems)))
	}
	kept := s.free[:n:n]
	s.free = s.free[copy(kept, list):]
	return kept
}
