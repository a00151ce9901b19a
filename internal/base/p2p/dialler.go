package p2p

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
)

const (
	// An operator with so few peers dials each as soon as it lacks a link.
	fewPeers = 16
	// The handshakes with up to so many take too little to hold a duty up.
	manyPeers = 64

	// A dial is due between so many times Config.Timeout before its peer is needed: over a slot, so that the two can
	// catch up first. The draw spreads a slot's dials, and keeps the two ends from dialling at once.
	leastLead, mostLead = 8, 14
	// needsKept is for each peer. After those, a waiting frame says when it is needed.
	needsKept = 4

	// Dials begin in batches, a beat apart. The largest batch is more than a core can shake hands with.
	beat       = 10 * time.Millisecond
	firstBatch = 8
	mostBatch  = 32
	// A beat that ends this late shows that we wait for a processor.
	lateBeat = 5 * time.Millisecond
	// After such a beat we rest for restFactor times the wait, so that the handshakes under way can end.
	restFactor  = 2
	longestRest = 250 * time.Millisecond
)

// dialler decides when each dial of an operator begins. A peer says only that it lacks a link, and from when.
//
// Dials wait in the order of need. One is due shortly before a duty needs its peer, or once a frame waits.
// A due dial begins as soon as our processor has time. The others begin on credit, which pace gives out,
// and only between the rushes of duties.
// Handshakes that all begin together also end together, late or never, whether they share a processor or a pipe.
// journal/decisions/one-dialler.md has the reasons and the numbers.
type dialler struct {
	ctx     context.Context
	timeout time.Duration
	opened  time.Time
	changed chan struct{}
	rush    func() time.Duration // as in Config

	mu      sync.Mutex
	waiting []*ticket // in the order of compareTickets
	byPeer  map[ID]*ticket
	needs   map[ID][]need // the soonest first
	issued  uint64
	running bool
	pace    pace
}

// moment is a time, counted from the dialler's opening.
type moment = time.Duration

const never moment = math.MaxInt64

type need struct{ at, dueAt moment }

// ticket is one dial, from when it waits until it ends.
type ticket struct {
	peer     ID
	failures int  // of the peer's dials, in a row
	isRedial bool // it follows a silence, which more dials would make worse if it came from a crowd
	hurried  bool
	begin    func(*ticket) (begun bool) // must not block

	// The dialler's mutex guards the rest.
	dueAt   moment
	lastAt  moment // it may wait for a rush that ends before this
	number  uint64
	beganAt moment
	wasDue  bool // when it began
	paid    bool // it has cost credit
	ended   bool
}

func compareTickets(a, b *ticket) int {
	return cmp.Or(cmp.Compare(a.dueAt, b.dueAt), cmp.Compare(a.failures, b.failures), cmp.Compare(a.number, b.number))
}

func newDialler(ctx context.Context, timeout time.Duration) *dialler {
	return &dialler{
		ctx: ctx, timeout: timeout, opened: time.Now(), changed: make(chan struct{}, 1),
		byPeer: map[ID]*ticket{}, needs: map[ID][]need{}, pace: newPace(timeout),
	}
}

func (d *dialler) now() moment { return time.Since(d.opened) }

func (d *dialler) setPeers(peers map[ID]*peer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.pace.setPeers(len(peers), d.now())
	for id := range d.needs {
		if peers[id] == nil {
			delete(d.needs, id)
		}
	}
}

// add has a dial wait, in the place of any other of its peer.
func (d *dialler) add(t *ticket) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.issued++
	t.number = d.issued
	d.place(t)
	if !d.running {
		d.running = true
		go d.run()
	}
}

// place puts a ticket where it now belongs. It needs d.mu held.
func (d *dialler) place(t *ticket) {
	d.remove(d.byPeer[t.peer])
	switch needs := d.needsOf(t.peer); {
	case t.hurried || d.pace.peers <= fewPeers:
		t.dueAt, t.lastAt = 0, 0
	case len(needs) > 0:
		t.dueAt = slices.MinFunc(needs, func(a, b need) int { return cmp.Compare(a.dueAt, b.dueAt) }).dueAt
		t.lastAt = needs[0].at - leastLead*d.timeout
	default:
		t.dueAt, t.lastAt = never, never
	}
	at, _ := slices.BinarySearchFunc(d.waiting, t, compareTickets)
	d.waiting, d.byPeer[t.peer] = slices.Insert(d.waiting, at, t), t
	wait.Signal(d.changed)
}

// remove ignores a ticket that does not wait. It needs d.mu held.
func (d *dialler) remove(t *ticket) {
	if t != nil && d.byPeer[t.peer] == t {
		at, _ := slices.BinarySearchFunc(d.waiting, t, compareTickets)
		d.waiting = slices.Delete(d.waiting, at, at+1)
		delete(d.byPeer, t.peer)
	}
}

func (d *dialler) cancel(t *ticket) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.remove(t)
}

func (d *dialler) hurry(t *ticket) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !t.hurried && d.byPeer[t.peer] == t {
		t.hurried = true
		d.place(t)
	}
}

// needsOf forgets the needs whose duties have begun to send. It needs d.mu held.
func (d *dialler) needsOf(peer ID) []need {
	needs, past := d.needs[peer], d.now()-2*d.timeout
	for len(needs) > 0 && needs[0].at < past {
		needs = slices.Delete(needs, 0, 1)
		d.needs[peer] = needs
	}
	return needs
}

// dueBetween returns when a duty makes a peer's dial due, but no time outside these two.
func (d *dialler) dueBetween(peer ID, earliest, latest time.Time) time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	at := latest.Sub(d.opened)
	for _, n := range d.needsOf(peer) {
		at = min(at, n.dueAt)
	}
	return d.opened.Add(max(at, earliest.Sub(d.opened)))
}

func (n *network) Need(peer ID, at time.Time) {
	if n.peers()[peer] != nil {
		n.dialler.need(peer, at.Sub(n.dialler.opened))
	}
}

func (d *dialler) need(peer ID, at moment) {
	d.mu.Lock()
	defer d.mu.Unlock()
	needs, now := d.needsOf(peer), d.now()
	place, known := slices.BinarySearchFunc(needs, at, func(n need, at moment) int {
		return cmp.Compare((n.at-at)/d.timeout, 0) // two duties of one slot are one need
	})
	if known || place == needsKept {
		return
	}
	// With less time than the lead, as after a start, the nearest slot's dials still go first.
	left := max(at-now, 0)
	soonest := now + max(left/3-d.timeout, 0)
	dueAt := max(at-between(leastLead*d.timeout, mostLead*d.timeout), between(soonest, soonest+left/3))
	d.needs[peer] = slices.Insert(needs[:min(len(needs), needsKept-1)], place, need{at, dueAt})
	if t := d.byPeer[peer]; t != nil && (dueAt < t.dueAt || place == 0) {
		d.place(t)
	}
}

func between(least, most time.Duration) time.Duration { return least + rand.N(most-least+1) }

// run begins dials for as long as any wait.
func (d *dialler) run() {
	for size := firstBatch; ; {
		batch, pause := d.take(size)
		switch {
		case len(batch) > 0:
			for _, t := range batch {
				if !t.begin(t) {
					d.end(t, costNothing)
				}
			}
			size = d.keepBeat(size)
		case pause == never:
			return
		default:
			wait.ForSignalWithin(d.ctx, d.changed, pause)
		}
	}
}

// keepBeat waits after a batch, and returns the size of the next. That goes by our own wait for a processor, and not by
// the peers' answers. So peers that are dead, distant or stalling hold up no first dial that is due.
func (d *dialler) keepBeat(size int) int {
	due := time.Now().Add(beat)
	wait.Sleep(d.ctx, beat)
	runtime.Gosched() // a timer goes ahead of the goroutines that wait
	late := time.Since(due)
	if late <= lateBeat {
		return min(size+1+size/4, mostBatch)
	}
	d.mu.Lock()
	d.pace.noteLateness(d.now(), late)
	d.mu.Unlock()
	wait.Sleep(d.ctx, min(restFactor*late, longestRest))
	return max(1, size/2)
}

// take returns up to so many dials that may begin. With none, it says when to ask again, or never if run must end.
func (d *dialler) take(size int) (batch []*ticket, pause time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.waiting) == 0 || d.ctx.Err() != nil {
		d.running = false
		return nil, never
	}
	now := d.now()
	if d.pace.accrue(now); d.rush != nil && d.pace.peers > manyPeers {
		d.pace.noteRush(now, d.rush())
	}
	due := d.countDue(now)
	// Long-dead peers must hold up no other.
	candidates := slices.SortedStableFunc(slices.Values(d.waiting[:due]), func(a, b *ticket) int { return a.failures - b.failures })
	pause = never
	if due < len(d.waiting) {
		pause = d.waiting[due].dueAt - now
	}
	for _, list := range [][]*ticket{candidates, d.waiting[due:]} {
		for i := 0; i < len(list) && len(batch) < size; i++ {
			if d.pace.admit(list[i], now) {
				batch = append(batch, list[i])
			}
		}
	}
	for _, t := range batch {
		d.remove(t)
	}
	pause = min(pause, d.pace.untilRoom(now))
	return batch, pause
}

// countDue needs d.mu held.
func (d *dialler) countDue(now moment) int {
	due, _ := slices.BinarySearchFunc(d.waiting, now, func(t *ticket, now moment) int { return cmp.Or(cmp.Compare(t.dueAt, now), -1) })
	return due
}

// end takes what has come of a dial. Only the first call for a ticket counts.
func (d *dialler) end(t *ticket, how outcome) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !t.ended {
		t.ended = true
		d.pace.settle(t, how, d.now())
		wait.Signal(d.changed)
	}
}

func (n *network) Busy() bool {
	d := n.dialler
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.now() < d.pace.busyUntil
}

func (n *network) WaitingDials() (due, untried int) {
	d := n.dialler
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.now()
	for _, t := range d.waiting {
		if !t.isRedial && t.dueAt <= now && !d.pace.awaitsRush(t, now) {
			due++
		}
		if t.failures == 0 {
			untried++
		}
	}
	return due, untried
}
