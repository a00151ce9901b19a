package chain

import (
	"sort"
	"sync"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
)

// Lookahead is how many epochs from now a validator can join or leave at the soonest.
// The duties of this epoch and the next are public already, and must not change.
const Lookahead = 2

// activeSet says in which epochs each validator is active. It is the only part of a World that changes.
type activeSet struct {
	founders int // the plan's validators, which are active from genesis

	mu      sync.RWMutex
	joined  []duty.Epoch // of the others, by index: it never falls
	exits   map[duty.ValidatorIndex]duty.Epoch
	crossed []duty.ValidatorIndex // those that Izar keeps; nil until its upgrade
}

func (r *activeSet) join(from duty.Epoch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n := len(r.joined); n > 0 {
		from = max(from, r.joined[n-1])
	}
	r.joined = append(r.joined, from)
}

// leave sets a validator's exit epoch, unless the validator has one already.
func (r *activeSet) leave(v duty.ValidatorIndex, from duty.Epoch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, leaving := r.exits[v]; !leaving {
		r.exits[v] = from
	}
}

// activated returns how many validators became active by an epoch. Validators become active in order of index.
func (r *activeSet) activated(e duty.Epoch) int {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.founders + sort.Search(len(r.joined), func(i int) bool { return r.joined[i] > e })
}

// activeEpochs returns the first epoch in which a known validator is active, and the first in which it no longer is.
func (r *activeSet) activeEpochs(v duty.ValidatorIndex) (activation, exit duty.Epoch) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if i := int(v) - r.founders; i >= 0 {
		activation = r.joined[i]
	}
	if exit, leaving := r.exits[v]; leaving {
		return activation, exit
	}
	return activation, ethspec.Never
}

func (r *activeSet) hasLeft(v duty.ValidatorIndex, e duty.Epoch) bool {
	_, exit := r.activeEpochs(v)
	return exit <= e
}

// leaveBy sets a validator's exit epoch, unless the validator has an earlier one.
func (r *activeSet) leaveBy(v duty.ValidatorIndex, e duty.Epoch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if exit, leaving := r.exits[v]; !leaving || exit > e {
		r.exits[v] = e
	}
}

func (r *activeSet) keepOnly(crossed []duty.ValidatorIndex) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.crossed = crossed
}

// byLot counts round the validators that Izar keeps or, before its upgrade, round all that an epoch has.
func (r *activeSet) byLot(lot int, e duty.Epoch) (_ duty.ValidatorIndex, found bool) {
	all := r.activated(e)
	r.mu.RLock()
	defer r.mu.RUnlock()
	if len(r.crossed) > 0 {
		return r.crossed[lot%len(r.crossed)], true
	}
	return duty.ValidatorIndex(lot % all), r.crossed == nil
}
