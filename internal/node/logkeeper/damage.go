package logkeeper

import (
	"slices"

	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// Unreadable returns, in order, the names of the pools whose logs have failed to be read.
func (k *Keeper) Unreadable() (names []string) {
	for _, p := range k.pools() {
		if p.isDamaged.Load() {
			names = append(names, p.definition.Name)
		}
	}
	slices.Sort(names)
	return names
}

// HasGoneBack reports whether a state lacks entries that this process has had, since its files were changed under it.
// It never waits.
func (k *Keeper) HasGoneBack(log *poollog.State) bool {
	p := k.pools()[log.Pool]
	if p == nil {
		return false
	}
	s := p.summary.Load()
	return s != nil && s.lost.AheadOf(poollog.Head{Takeover: log.Takeover, Height: log.Height})
}
