package slashing

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// lowestSources is a map from each generation to its lowest source. It keeps a key's first generation at the place that
// the key has for good in the store's table, and so takes 24 bytes a seat where Go's map takes 170.
type lowestSources struct {
	store   *Store
	byPlace []placedSource
	others  map[cluster.GenerationID]LowestSource // whose key's place has another generation
}

type placedSource struct {
	source, setIn duty.Epoch
	generation    uint32
	byPlan, taken bool
}

func (l *lowestSources) get(id cluster.GenerationID) (_ LowestSource, known bool) {
	place, found := l.store.place(id.PublicKey)
	if !found || place >= len(l.byPlace) || !l.byPlace[place].taken {
		return LowestSource{}, false
	}
	if p := l.byPlace[place]; p.generation == id.Generation {
		return LowestSource{Source: p.source, SetIn: p.setIn, ByPlan: p.byPlan}, true
	}
	lowest, known := l.others[id]
	return lowest, known
}

func (l *lowestSources) set(id cluster.GenerationID, lowest LowestSource) {
	place := l.store.givePlace(id.PublicKey)
	if lacking := place + 1 - len(l.byPlace); lacking > 0 {
		l.byPlace = append(l.byPlace, make([]placedSource, lacking)...)
	}
	if p := &l.byPlace[place]; p.taken && p.generation != id.Generation {
		l.others[id] = lowest
	} else {
		*p = placedSource{lowest.Source, lowest.SetIn, id.Generation, lowest.ByPlan, true}
	}
}

// forget drops every generation of some keys.
func (l *lowestSources) forget(keys cluster.Keys) {
	for key := range keys {
		if place, found := l.store.place(key); found && place < len(l.byPlace) {
			l.byPlace[place] = placedSource{}
		}
	}
	cluster.DeleteGenerations(l.others, keys)
}

func (l *lowestSources) clear() {
	clear(l.byPlace)
	clear(l.others)
}

func (l *lowestSources) reserve(validators int) {
	l.byPlace = slices.Grow(l.byPlace, max(0, validators-len(l.byPlace)))
}
