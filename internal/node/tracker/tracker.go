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

// What a Tracker remembers, however many seats there are.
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
	proposals  []*Proposal
	totals     Totals
	peers      peerHistory
	disputes   setbacks
	droughts   setbacks
	rebuffs    setbacks
	unlinked   []cluster.OperatorID
	pending    pending
	lists      proposerLists
}

// New returns an empty Tracker.
func New(self cluster.OperatorID, chain *duty.Chain) *Tracker {
	return &Tracker{
		self:       self,
		chain:      chain,
		deliveries: map[duty.Duty]delivery{},
		peers:      newPeerHistory(chain),
		disputes:   setbacks{},
		droughts:   setbacks{},
		rebuffs:    setbacks{},
		totals:     Totals{Endings: map[Ending]int{}, Conducts: map[Conduct]int{}, Sources: map[duty.PayloadSource]SourceTotal{}},
		pending:    pending{votes: map[duty.Attestation]int{}},
	}
}

// Delivered notes what the beacon node said to whole signatures.
func (t *Tracker) Delivered(done []duty.Signed, at time.Time, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, s := range done {
		if t.deliveries[s.Duty].accepted != 0 {
			continue // a batch is tried again whole, and the node may refuse what it has already
		}
		d := delivery{err: err}
		if err == nil {
			d.accepted = max(1, at.Sub(t.chain.Start(s.Duty.Slot)))
		}
		t.deliveries[s.Duty] = d
	}
}

// Abandoned notes why a signature is submitted no more, unless a beacon node has answered for it.
func (t *Tracker) Abandoned(d duty.Duty, why error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, tried := t.deliveries[d]; !tried {
		t.deliveries[d] = delivery{err: why}
	}
}

// Settle judges duty traces, and returns how many are misses, with the last of those.
func (t *Tracker) Settle(traces []engine.DutyTrace) (missed int, example Duty) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var latest duty.Slot
	for _, a := range traces {
		latest = a.Duty.Slot
		start := t.chain.Start(latest)
		opens, due := t.chain.Window(a.Duty.Kind, latest)
		e := &entry{
			DutyTrace: a, delivery: t.deliveries[a.Duty], self: t.self, opens: opens.Sub(start), due: due.Sub(start),
		}
		if !a.Done {
			e.forkErr = t.chain.CheckFork(t.chain.EpochOf(latest))
		}
		e.reason, _ = e.explain()
		if e.missed() {
			missed++
			t.misses = append(t.misses, e)
		}
		t.recent = append(t.recent, e)
		took := t.totals.add(e)
		t.slot(latest).add(e, took)
		if a.Released != 0 {
			t.slot(latest).Released++
		}
		if e.reason == DiskSlow || a.Done && a.Unsynced && a.Trace.Decided <= e.cutoff() {
			t.slot(latest).Unsynced++
		}
		t.peers.add(e, t.chain.EpochOf(latest))
		t.noteSetbacks(e)
		if a.Duty.Kind == duty.KindProposal {
			t.noteProposal(a.Duty, a.Trace.Earnings)
		}
	}
	t.giveUpBefore(latest - min(latest, keptSlots))
	maps.DeleteFunc(t.deliveries, func(d duty.Duty, _ delivery) bool { return d.Slot < latest })
	t.slots = keepLast(t.slots, keptSlots)
	t.misses = keepLast(t.misses, keptMisses)
	t.recent = keepLast(t.recent, keptDuties)
	t.recent = slices.DeleteFunc(t.recent, func(e *entry) bool { return e.Duty.Slot < t.slots[0].Slot })
	if missed > 0 {
		example = t.misses[len(t.misses)-1].view()
	}
	return missed, example
}

// keepLast drops all but the last n, in place.
func keepLast[T any](list []T, n int) []T { return slices.Delete(list, 0, max(0, len(list)-n)) }

// slot returns the summary to add to. Those of later slots came from a clock that has since gone back.
func (t *Tracker) slot(s duty.Slot) *Slot {
	for len(t.slots) > 0 && t.slots[len(t.slots)-1].Slot > s {
		t.slots = t.slots[:len(t.slots)-1]
	}
	if len(t.slots) == 0 || t.slots[len(t.slots)-1].Slot < s {
		t.slots = append(t.slots, Slot{Slot: s})
	}
	return &t.slots[len(t.slots)-1]
}

func (s *Slot) add(e *entry, took time.Duration) {
	s.Tally.add(e)
	s.SlowestMS = max(s.SlowestMS, millis(took))
}

// Slots returns the latest slots that had a duty, oldest first.
func (t *Tracker) Slots() []Slot {
	t.mu.Lock()
	defer t.mu.Unlock()
	slots := slices.Clone(t.slots)
	for i := range slots {
		slots[i].Reasons = maps.Clone(slots[i].Reasons)
	}
	return slots
}

// remembered returns copies, so that the reader does its work without holding up the engine.
func (t *Tracker) remembered() (misses, recent []*entry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.misses), slices.Clone(t.recent)
}

// Duties returns up to most of the remembered duties that are wanted: the misses first, and of each sort the newest first.
func (t *Tracker) Duties(most int, wanted func(duty.Duty, Outcome) bool) []Duty {
	misses, recent := t.remembered()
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
func (t *Tracker) Latency() []Latency {
	var spans [len(Phases)][]time.Duration
	_, recent := t.remembered()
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
