package packets

import (
	"bytes"
	"container/heap"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// uplinkQueue is the longest that a packet waits for its uplink. A packet that would wait longer is dropped.
const uplinkQueue = 100 * time.Millisecond

// sender decides the fate of the packets that one host sends.
type sender struct {
	*Host
	uplinkFree time.Time            // when the uplink will have sent all that it has taken
	lastDue    map[uint32]time.Time // by receiver
}

// send takes each packet off the host's device, and puts it on its way.
func (h *Host) send() {
	s := sender{Host: h, lastDue: map[uint32]time.Time{}}
	buffer := make([]byte, 1<<16) // room for a packet beyond the MTU, so that the counts would show one
	for {
		size, err := h.device.Read(buffer)
		if err != nil {
			return // closed
		}
		now := time.Now()
		p := packet(bytes.Clone(buffer[:size]))
		if !p.isIPv4() {
			continue
		}
		h.network.counts.noteSize(int64(size))
		to := h.network.hostAt(p.address(destination))
		if to == nil || h.nat != nil && !h.nat.translateOut(p, now) {
			continue
		}
		if due, arrives := s.schedule(to, size, now); arrives {
			to.inbox.add(p, due)
		}
	}
}

// schedule returns when a packet that is sent now reaches another host, if it does.
func (s *sender) schedule(to *Host, size int, now time.Time) (due time.Time, arrives bool) {
	if s.id == Pool || to.id == Pool {
		return now, true
	}
	conditions := s.network.conditions
	counts := &s.network.counts
	if s.timetable.CutOff(to.id, scenario.DirectionOut) || to.timetable.CutOff(s.id, scenario.DirectionIn) {
		counts.cutOff.Add(1)
		return due, false
	}

	left := now
	if conditions.UplinkMbit > 0 {
		if s.uplinkFree.Sub(now) > uplinkQueue {
			counts.overflowed.Add(1)
			return due, false
		}
		sending := time.Duration(float64(8*size) / conditions.UplinkMbit * float64(time.Microsecond))
		s.uplinkFree = later(s.uplinkFree, now).Add(sending)
		left = s.uplinkFree
	}

	if rand.Float64() < conditions.LossShare(s.id, to.id) {
		counts.lost.Add(1)
		return due, false
	}

	due = left.Add(conditions.DrawOneWay(s.id, to.id) + s.timetable.Delay(scenario.Slow))
	due = later(due, s.lastDue[to.id]) // a packet never overtakes another on the same path
	s.lastDue[to.id] = due
	return due, true
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// receive writes each packet of the host's inbox to the host's device, when the packet is due.
func (h *Host) receive() {
	timer := time.NewTimer(0)
	for {
		next, pause := h.inbox.take(time.Now())
		if next.packet != nil {
			h.deliver(next)
			continue
		}
		timer.Reset(pause)
		select {
		case <-timer.C:
		case <-h.inbox.changed:
		case <-h.network.closed:
			return
		}
	}
}

func (h *Host) deliver(t travelling) {
	counts := &h.network.counts
	now := time.Now()
	if h.nat != nil && !h.nat.translateIn(t.packet, now) {
		counts.unasked.Add(1)
		return
	}
	if _, err := h.device.Write(t.packet); err != nil {
		return // closed
	}
	counts.delivered.Add(1)
	if now.Sub(t.due) > LateAfter {
		counts.late.Add(1)
	}
}

// inbox holds the packets on their way to one host.
type inbox struct {
	changed chan struct{} // signalled when there is a new earliest packet

	mu      sync.Mutex
	waiting byDue
	added   uint64
}

type travelling struct {
	packet packet
	due    time.Time
	number uint64 // keeps the order of packets that are due at the same moment
}

func (in *inbox) add(p packet, due time.Time) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.added++
	heap.Push(&in.waiting, travelling{p, due, in.added})
	if in.waiting[0].number == in.added {
		wait.Signal(in.changed)
	}
}

// take returns the earliest packet if it is due. Otherwise take returns no packet, and how long to wait.
func (in *inbox) take(now time.Time) (travelling, time.Duration) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(in.waiting) == 0 {
		return travelling{}, time.Hour
	}
	if pause := in.waiting[0].due.Sub(now); pause > 0 {
		return travelling{}, pause
	}
	return heap.Pop(&in.waiting).(travelling), 0
}

// byDue is a heap with the earliest packet on top.
type byDue []travelling

func (b byDue) Len() int      { return len(b) }
func (b byDue) Swap(i, j int) { b[i], b[j] = b[j], b[i] }
func (b *byDue) Push(t any)   { *b = append(*b, t.(travelling)) }

func (b byDue) Less(i, j int) bool {
	if b[i].due.Equal(b[j].due) {
		return b[i].number < b[j].number
	}
	return b[i].due.Before(b[j].due)
}

func (b *byDue) Pop() any {
	last := len(*b) - 1
	t := (*b)[last]
	(*b)[last] = travelling{}
	*b = (*b)[:last]
	return t
}
