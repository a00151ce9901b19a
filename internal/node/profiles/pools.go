package profiles

import (
	"bytes"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// An operator that is restored from before one of its pools has no trace of that pool. Only its peers can tell it.

// mostPools is how many pools a profile names. An earlier release keeps only 512 bytes of the fields that it does not know.
const mostPools = 8

func sortPools(pools []manifest.Digest) []manifest.Digest {
	return slices.Compact(slices.SortedFunc(slices.Values(pools), func(a, b manifest.Digest) int { return bytes.Compare(a[:], b[:]) }))
}

// SetPools takes the pools in which we share a seat with each peer, and tells each peer for which that is news.
func (e *Exchange) SetPools(shared map[cluster.OperatorID][]manifest.Digest) {
	for peer, pools := range shared {
		shared[peer] = sortPools(pools)
	}
	e.mu.Lock()
	before := e.pools
	e.pools, e.ownPools = shared, sortPools(slices.Concat(slices.Collect(maps.Values(shared))...))
	e.mu.Unlock()
	e.tellAgain(func(peer cluster.OperatorID) bool { return !slices.Equal(before[peer], shared[peer]) })
}

// UnknownPools returns the pools that we neither serve nor have a share of, each with the peers that say they share seats
// with us there. Any of those may be lying.
func (e *Exchange) UnknownPools(served []manifest.Digest) (witnesses map[manifest.Digest][]cluster.OperatorID) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for peer, profile := range e.peers {
		for _, pool := range profile.Pools {
			if e.pools == nil || slices.Contains(served, pool) || slices.Contains(e.ownPools, pool) {
				continue
			}
			if witnesses == nil {
				witnesses = map[manifest.Digest][]cluster.OperatorID{}
			}
			witnesses[pool] = cluster.Union(witnesses[pool], []cluster.OperatorID{peer})
		}
	}
	return witnesses
}
