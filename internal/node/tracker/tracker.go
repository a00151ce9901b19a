package tracker

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// What a book remembers, however many seats there are.
const (
	keptSlots  = 64
	keptDuties = 4096 // of those slots
	keptMisses = 256  // of any age
)

// Tracker keeps an operator's outcomes. It has no goroutine or timer, and any goroutine may use it.
type Tracker struct {
	self  cluster.OperatorID
	chain *duty.Chain

	mu         sync.Mutex
	deliveries map[duty.Duty]delivery // of duties not yet settled
	slots      []Slot
	recent     []*entry
	misses     []*entry
	totals     Totals
	peers      peerRecords
}

// New returns an empty book.
func New(self cluster.OperatorID, chain *duty.Chain) *Tracker {
	return &Tracker{self: self, chain: chain, deliveries: map[duty.Duty]delivery{}, totals: Totals{Endings: map[Ending]int{}, Conducts: map[Conduct]int{}}}
}

// Delivered notes what the beacon node said to whole signatures.
func (b *Tracker) Delivered(done []duty.Signed, at time.Time, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, s := range done {
		d := delivery{err: err}
		if err == nil {
			d.accepted = max(1, at.Sub(b.chain.Start(s.Duty.Slot)))
		}
		b.deliveries[s.Duty] = d
	}
}

// Settle judges accounts, and returns how many are misses, with the last of those.
func (b *Tracker) Settle(traces []engine.DutyTrace) (missed int, example Duty) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var latest duty.Slot
	for _, a := range traces {
		latest = a.Duty.Slot
		start := b.chain.Start(latest)
		opens, due := b.chain.Window(a.Duty.Kind, latest)
		e := &entry{DutyTrace: a, delivery: b.deliveries[a.Duty], self: b.self, opens: opens.Sub(start), due: due.Sub(start)}
		e.reason, _ = e.explain()
		if e.missed() {
			missed++
			b.misses = append(b.misses, e)
		}
		b.recent = append(b.recent, e)
		took := b.totals.add(e)
		b.slot(latest).add(e, took)
		b.peers.add(e, b.chain.EpochOf(latest))
	}
	maps.DeleteFunc(b.deliveries, func(d duty.Duty, _ delivery) bool { return d.Slot < latest })
	b.slots, b.misses, b.recent = keepLast(b.slots, keptSlots), keepLast(b.misses, keptMisses), keepLast(b.recent, keptDuties)
	b.recent = slices.DeleteFunc(b.recent, func(e *entry) bool { return e.Duty.Slot < b.slots[0].Slot })
	if missed > 0 {
		example = b.misses[len(b.misses)-1].view()
	}
	return missed, example
}

// keepLast drops all but the last n, in place.
func keepLast[T any](list []T, n int) []T { return slices.Delete(list, 0, max(0, len(list)-n)) }

// slot returns the summary to add to. Those of later slots came from a clock that has since gone back.
func (b *Tracker) slot(s duty.Slot) *Slot {
	for len(b.slots) > 0 && b.slots[len(b.slots)-1].Slot > s {
		b.slots = b.slots[:len(b.slots)-1]
	}
	if len(b.slots) == 0 || b.slots[len(b.slots)-1].Slot < s {
		b.slots = append(b.slots, Slot{Slot: s})
	}
	return &b.slots[len(b.slots)-1]
}

func (s *Slot) add(e *entry, took time.Duration) {
	s.Tally.add(e)
	s.SlowestMS = max(s.SlowestMS, millis(took))
}

// Slots returns the latest slots that had a duty, oldest first.
func (b *Tracker) Slots() []Slot {
	b.mu.Lock()
	defer b.mu.Unlock()
	slots := slices.Clone(b.slots)
	for i := range slots {
		slots[i].Reasons = maps.Clone(slots[i].Reasons)
	}
	return slots
}

// remembered returns copies, so that the reader does its work without holding up the engine.
func (b *Tracker) remembered() (misses, recent []*entry) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.misses), slices.Clone(b.recent)
}

// Duties returns up to most of the remembered duties that are wanted: the misses first, and of each sort the newest first.
func (b *Tracker) Duties(most int, wanted func(duty.Duty, Outcome) bool) []Duty {
	misses, recent := b.remembered()
	found := []Duty{}
	done := slices.DeleteFunc(recent, (*entry).missed)
	for _, e := range slices.Backward(append(done, misses...)) {
		if len(found) < most && wanted(e.Duty, e.outcome()) {
			found = append(found, e.view())
		}
	}
	return found
}

// Latency returns how long each phase took in the remembered attestations.
func (b *Tracker) Latency() []Latency {
	var spans [len(Phases)][]time.Duration
	_, recent := b.remembered()
	for _, e := range recent {
		if e.attests() {
			e.eachPhase(func(i int, from, to time.Duration) { spans[i] = append(spans[i], to-from) })
		}
	}
	all := make([]Latency, len(Phases))
	for i, took := range spans {
		slices.Sort(took)
		all[i] = Latency{Phase: Phases[i], Count: len(took)}
		if len(took) > 0 {
			rank := func(percent int) float64 { return millis(took[(len(took)*percent+99)/100-1]) }
			all[i].P50MS, all[i].P99MS, all[i].MaxMS = rank(50), rank(99), rank(100)
		}
	}
	return all
}
