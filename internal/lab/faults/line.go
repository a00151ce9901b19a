package faults

import (
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
)

// frameOverhead is what a waiting frame costs besides its bytes, so that tiny frames fill a line too.
const frameOverhead = 64

// line is one direction of a long link: frames leave it in order, each no sooner than it is due.
// Like a TCP window it holds many frames at once, but only so many bytes.
type line struct {
	*bundle // its mutex guards waiting and bytes
	window  int
	deliver func(frame []byte, due time.Time)
	room    chan struct{} // nudged whenever a frame has left

	waiting []delayed // the first stays until it has been delivered
	bytes   int
}

type delayed struct {
	frame []byte
	due   time.Time
}

// bundle is the lines of one direction. They share a goroutine and an alarm, and those that have frames due take turns.
type bundle struct {
	alarm  alarm
	closed <-chan struct{}

	mu      sync.Mutex
	turns   []turn    // of the lines that have frames, the next one last
	wakesAt time.Time // zero while the goroutine is awake
}

type turn struct {
	at   time.Time
	line *line
}

func newBundle(closed <-chan struct{}, alarm alarm) *bundle {
	b := &bundle{alarm: alarm, closed: closed}
	go b.run()
	return b
}

func (b *bundle) newLine(window int, deliver func([]byte, time.Time)) *line {
	return &line{bundle: b, window: window, deliver: deliver, room: make(chan struct{}, 1)}
}

// offer takes a frame, unless the line is full.
func (l *line) offer(frame []byte, delay time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bytes >= l.window {
		return false
	}
	l.bytes += len(frame) + frameOverhead
	due := time.Now().Add(delay)
	if n := len(l.waiting); n > 0 && due.Before(l.waiting[n-1].due) {
		due = l.waiting[n-1].due // it cannot overtake, and a tap records this time
	}
	l.waiting = append(l.waiting, delayed{frame, due})
	if len(l.waiting) == 1 {
		l.addTurn(turn{due, l})
	}
	return true
}

// push takes a frame, and waits for room if it must.
func (l *line) push(frame []byte, delay time.Duration) {
	for !l.offer(frame, delay) {
		select {
		case <-l.room:
		case <-l.closed:
			return
		}
	}
}

func (l *line) idle() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.waiting) == 0
}

// advance forgets the frame just delivered. The next one goes behind all that are due on other lines.
func (l *line) advance() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bytes -= len(l.waiting[0].frame) + frameOverhead
	l.waiting[0] = delayed{}
	wait.Signal(l.room)
	if len(l.waiting) == 1 {
		l.waiting = l.waiting[:0]
		return
	}
	l.waiting = l.waiting[1:]
	next := turn{l.waiting[0].due, l}
	if now := time.Now(); next.at.Before(now) {
		next.at = now
	}
	l.addTurn(next)
}

// addTurn needs b.mu held.
func (b *bundle) addTurn(t turn) {
	place, _ := slices.BinarySearchFunc(b.turns, t, func(other, t turn) int { return t.at.Compare(other.at) })
	b.turns = slices.Insert(b.turns, place, t)
	if t.at.Before(b.wakesAt) {
		b.wakesAt = t.at
		b.alarm.set(t.at)
	}
}

func (b *bundle) run() {
	for {
		select {
		case <-b.closed:
			return
		default:
		}
		if l, first := b.takeTurn(); l != nil {
			l.deliver(first.frame, first.due)
			l.advance()
		} else {
			b.alarm.await()
		}
	}
}

// takeTurn returns a line whose first frame is due. If there is none, it sets the alarm.
func (b *bundle) takeTurn() (_ *line, first delayed) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	if len(b.turns) == 0 {
		b.wakesAt = now.Add(never)
		return nil, first
	}
	next := b.turns[len(b.turns)-1]
	if next.at.After(now) {
		b.wakesAt = next.at
		b.alarm.set(next.at)
		return nil, first
	}
	b.turns, b.wakesAt = b.turns[:len(b.turns)-1], time.Time{}
	return next.line, next.line.waiting[0]
}
