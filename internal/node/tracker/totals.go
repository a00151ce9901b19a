package tracker

import (
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Bounds are the upper ends of a Histogram's buckets.
var Bounds = [...]time.Duration{
	5 * time.Millisecond, 25 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond,
	time.Second, 2 * time.Second, 4 * time.Second,
}

// Histogram counts times. The last bucket is for those beyond all Bounds.
type Histogram struct {
	Buckets [len(Bounds) + 1]int
	Sum     time.Duration
}

// Ending is a kind of duty with an outcome.
type Ending struct {
	Kind    duty.Kind
	Outcome Outcome
}

// Totals count from the start.
type Totals struct {
	Tally
	Endings  map[Ending]int
	Conducts map[Conduct]int        // of other members, in attestations, and their lies in any duty
	Phases   [len(Phases)]Histogram // of attestations
	OnChain  OnChain
	Sources  map[duty.PayloadSource]SourceTotal
}

// Done counts the duties in which we did our part.
func (t Tally) Done() int { return t.Submitted + t.Signed }

func (t *Tally) add(e *entry) {
	switch e.outcome() {
	case Submitted:
		t.Submitted++
	case Signed:
		t.Signed++
	case Missed:
		t.Missed++
		if t.Reasons == nil {
			t.Reasons = map[Reason]int{}
		}
		t.Reasons[e.reason]++
	}
}

// add returns when we were done with the entry, if it is an attestation that was not missed.
func (t *Totals) add(e *entry) (took time.Duration) {
	t.Tally.add(e)
	t.Endings[Ending{e.Duty.Kind, e.outcome()}]++
	if !e.attests() {
		return 0
	}
	for _, m := range e.Trace.Members {
		if c := e.conduct(m); m.ID != e.self && c != Lying { // Caught counts the lies
			t.Conducts[c]++
		}
	}
	took = e.eachPhase(func(i int, from, to time.Duration) {
		bucket, _ := slices.BinarySearch(Bounds[:], to-from)
		t.Phases[i].Buckets[bucket]++
		t.Phases[i].Sum += to - from
	})
	if e.missed() {
		return 0
	}
	return took
}

// Totals returns the counts so far.
func (t *Tracker) Totals() Totals {
	t.mu.Lock()
	defer t.mu.Unlock()
	totals := t.totals
	totals.Reasons = maps.Clone(totals.Reasons)
	totals.Endings = maps.Clone(totals.Endings)
	totals.Conducts = maps.Clone(totals.Conducts)
	totals.Sources = maps.Clone(totals.Sources)
	return totals
}
