package monitor

import (
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/p2p"
)

// This file compares our release and settings with the peers'.

func upgradeDue(r *review) []Concern {
	const fix = "Upgrade to their release. A release links to the one before it, but not to any earlier one."
	later := r.peersWhere(func(p Peer) bool { return p.Version > p2p.Version })
	return when(len(later) > 0, fix, "a later version of the links is spoken by %s", r.nameAll(later))
}

func timingDiffers(r *review) []Concern {
	const fix = "Compare `deadline` and `attestation_wait` with those peers, or remove both from every config.yaml. " +
		"`splitkey status --json` has each peer's values."
	differing := r.peersWhere(func(p Peer) bool { return p.Profile != nil && !p.Profile.SameTiming(r.Profile) })
	return when(len(differing) > 0, fix, "our duties are timed otherwise than those of %s", r.nameAll(differing))
}

func (r *review) peersWhere(holds func(Peer) bool) (ids []p2p.ID) {
	for _, p := range r.peers {
		if holds(p) {
			ids = append(ids, p2p.ID(p.ID))
		}
	}
	return ids
}

// describeReleases says which release we run, and how many peers run each other one.
func (r *review) describeReleases() string {
	others := map[string]int{}
	for _, p := range r.peers {
		if p.Profile != nil && p.Profile.Release != r.Profile.Release {
			others[p.Profile.Release]++
		}
	}
	parts := []string{r.Profile.Release + " here"}
	for _, release := range slices.Sorted(maps.Keys(others)) {
		parts = append(parts, fmt.Sprintf("%s at %s", release, counted(others[release], "peer", "peers")))
	}
	return firstFew(parts)
}
