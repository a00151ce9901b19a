package forwarder

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
)

// A forwarder may read more slowly than our pace: its budget for all keys may be short, or our uplink thin. Only its echoes
// tell. So we put a mark into the line now and then, and write only a window beyond the last mark that has come back.
// The window shrinks while marks come back late, and the waiting moves from the network into our lanes.
//
// A route can grow longer too. So a mark with no other ahead of it says anew how long the way takes. In the least window
// every mark goes alone.
//
// A forwarder has a window too, since the caller's downlink may be thin. All of the caller's lines share that, and a whole
// window on each would hold a vote up for long. So this one begins small after each pause, and doubles in a round trip.
const (
	markEvery   = 32 << 10 // of work
	markSize    = 16       // the work so far, and the line's age
	leastWindow = markEvery
	mostWindow  = 1 << 20
	// A forwarder's window is at most firstWindow once nothing has filled it for so long.
	firstWindow = 2 * markEvery
	pauseTime   = time.Second
	// lateMark is how much longer than the quickest a mark may take.
	lateMark = 200 * time.Millisecond
	// lostMark is how long a full window holds up a write. A forwarder may drop an echo.
	lostMark = time.Second
)

// window bounds what one end of a line has under way.
type window struct {
	began       time.Time
	opened      chan struct{}
	atForwarder bool
	hurried     atomic.Bool // the line has an urgent message

	mu                      sync.Mutex
	written, marked, echoed int64
	alone                   int64 // the last mark that had no other ahead of it
	size                    int64
	quickest                time.Duration
	room                    int64 // at the caller's end: the most that the forwarder allows
	answered                bool  // at the forwarder's end: the caller has said that it echoes marks
	wroteAt, filledAt       time.Time
}

func newWindow() *window {
	return &window{began: time.Now(), opened: make(chan struct{}, 1), size: mostWindow, room: mostWindow}
}

func (w *window) isAnswered() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.answered
}

// noteRoom takes the forwarder's word. A liar can only spoil its own line.
func (w *window) noteRoom(body []byte) {
	if len(body) == roomSize {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.room = max(int64(binary.BigEndian.Uint32(body)), leastWindow)
		wait.Signal(w.opened)
	}
}

// isBeyond reports whether the window ends at so much work, or before. It needs w.mu held.
func (w *window) isBeyond(work int64) bool { return work-w.echoed >= min(w.size, w.room) }

// fullFor returns for how long we must not write, unless an echo comes.
func (w *window) fullFor() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.isBeyond(w.written) {
		return 0
	}
	w.filledAt = time.Now()
	return lostMark - time.Since(w.wroteAt)
}

// awaitRoom returns when we may write, or when there is something urgent to write.
func (w *window) awaitRoom() {
	for left := w.fullFor(); left > 0 && !w.hurried.Load(); left = w.fullFor() {
		select {
		case <-w.opened:
		case <-time.After(left):
		}
	}
}

// noteWrite returns the mark that is to follow a write, or nil.
func (w *window) noteWrite(price int) []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	kind := kindMark
	if w.atForwarder {
		if !w.answered {
			return nil
		}
		if kind = kindForwarderMark; time.Since(w.filledAt) > pauseTime {
			w.size = min(w.size, firstWindow)
		}
	}
	isFirst := w.written == 0
	w.wroteAt = time.Now()
	w.written += int64(price)
	staysFull := w.isBeyond(w.marked)
	if !isFirst && !staysFull && w.written-w.marked < markEvery {
		return nil
	}
	if w.marked == w.echoed {
		w.alone = w.written
	}
	w.marked = w.written
	mark := binary.BigEndian.AppendUint64(nil, uint64(w.written))
	return encodeMessage(kind, binary.BigEndian.AppendUint64(mark, uint64(time.Since(w.began))))
}

// noteEcho takes the other end's word. A liar can only spoil its own line.
func (w *window) noteEcho(mark []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.atForwarder && !w.answered {
		w.answered, w.size = true, firstWindow
	}
	if len(mark) != markSize {
		return
	}
	took := time.Since(w.began) - time.Duration(binary.BigEndian.Uint64(mark[8:]))
	if w.echoed == 0 {
		w.quickest = took
	}
	w.echoed = int64(binary.BigEndian.Uint64(mark))
	w.quickest = min(w.quickest, took)
	if w.echoed == w.alone {
		w.quickest = max(w.quickest, took-lateMark/2) // a busy forwarder takes a while over one mark's work too
	}
	switch {
	case took > w.quickest+lateMark:
		w.size = max(w.size-markEvery/2, leastWindow)
	case w.atForwarder:
		w.size = min(w.size+markEvery, mostWindow)
	default:
		w.size = min(w.size+markEvery/2, mostWindow)
	}
	wait.Signal(w.opened)
}
