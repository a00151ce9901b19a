package faults

import (
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
)

// frameOverhead is what a waiting frame costs besides its bytes, so that tiny frames fill a line too.
const frameOverhead = 64

// line is one direction of a long link: frames leave it in order, each no sooner than it is due.
// Like a TCP window it holds many frames at once, but only so many bytes.
type line struct {
	window  int
	deliver func(frame []byte, due time.Time)
	closed  <-chan struct{}
	room    chan struct{} // nudged whenever a frame has left

	mu      sync.Mutex
	waiting []delayed // the first stays until it has been delivered
	bytes   int
}

type delayed struct {
	frame []byte
	due   time.Time
}

func newLine(window int, closed <-chan struct{}, deliver func([]byte, time.Time)) *line {
	return &line{window: window, deliver: deliver, closed: closed, room: make(chan struct{}, 1)}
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
		go l.drain(l.waiting[0]) // most of an operator's links are idle, and cost no goroutine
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

func (l *line) drain(next delayed) {
	for more := true; more; next, more = l.advance() {
		time.Sleep(time.Until(next.due))
		select {
		case <-l.closed:
			return
		default:
			l.deliver(next.frame, next.due)
		}
	}
}

// advance forgets the frame just delivered, and returns the one after it.
func (l *line) advance() (next delayed, more bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bytes -= len(l.waiting[0].frame) + frameOverhead
	l.waiting[0] = delayed{}
	l.waiting = l.waiting[1:]
	wait.Signal(l.room)
	if len(l.waiting) == 0 {
		return delayed{}, false
	}
	return l.waiting[0], true
}
