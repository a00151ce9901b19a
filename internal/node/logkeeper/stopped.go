package logkeeper

import (
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// An operator that has stopped serving a pool still does duties with its shares. Its own start check and its peers'
// need its view for those, so it reads that pool's log for as long as it has a secret of it. That log also backs the
// certificates by which it leaves, and so erases those secrets. Nothing else acts on it, but for its opening.

// WithStopped is a Keeper whose Pools and Head also have the stopped pools.
type WithStopped struct{ *Keeper }

// Pools returns the ids of the pools that we serve, or still do duties for.
func (k WithStopped) Pools() []manifest.Digest { return slices.Collect(maps.Keys(k.linkedPools())) }

// Head is Keeper.Head for any of those pools.
func (k WithStopped) Head(id manifest.Digest) *poolstate.State {
	if r := k.linkedReadingsOf(id); r != nil {
		return r.head.state
	}
	return nil
}

// FinalEvenIfStopped is Final for any of those pools.
func (k *Keeper) FinalEvenIfStopped(id manifest.Digest) *poolstate.State {
	if published := k.linkedReadingsOf(id); published != nil {
		return published.final.state
	}
	return nil
}

// FinalOfAny is FinalEvenIfStopped, but gives the pool's files a moment to load.
func (k *Keeper) FinalOfAny(id manifest.Digest) *poolstate.State {
	if p := k.linkedPools()[id]; p != nil {
		if r := p.brief(); r != nil {
			return r.final.state
		}
	}
	return nil
}

func (k *Keeper) linkedReadingsOf(id manifest.Digest) *readings {
	if p := k.linkedPools()[id]; p != nil {
		return p.published.Load()
	}
	return nil
}

func (p *pool) isFollowed() bool {
	k := p.keeper
	return k.pools()[p.id] != nil || k.linkedPools()[p.id] != nil && k.HasShareOf != nil && k.HasShareOf(p.id)
}
