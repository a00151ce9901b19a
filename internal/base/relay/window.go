package relay

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
)

// A relay may read more slowly than our pace: its budget for all keys may be short, or our uplink thin. Only its echoes
// tell. So we put a mark into the line now and then, and write only a window beyond the last mark that has come back.
// The window shrinks while marks come back late, and the waiting moves from the network into our lanes.
//
// A route can grow longer too. So a mark with no other ahead of it says anew how long the way takes. In the least window
// every mark goes alone.
const (
	markEvery   = 32 << 10 // of work
	markSize    = 16       // the work so far, and the line's age
	leastWindow = markEvery
	mostWindow  = 1 << 20
	// lateMark is how much longer than the quickest a mark may take.
	lateMark = 200 * time.Millisecond
	// lostMark is how long a full window holds up a write. A relay may drop an echo.
	lostMark = time.Second
)

// window is at the caller's end of a line.
type window struct {
	began  time.Time
	opened chan struct{}

	mu                      sync.Mutex
	written, marked, echoed int64
	alone                   int64 // the last mark that had no other ahead of it
	size                    int64 // zero until the first echo, since an earlier build's relay returns no marks
	quickest                time.Duration
}

func newWindow() *window { return &window{began: time.Now(), opened: make(chan struct{}, 1)} }

func (w *window) isFull() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.size > 0 && w.written-w.echoed >= w.size
}

// awaitRoom returns when we may write.
func (w *window) awaitRoom() {
	for w.isFull() {
		select {
		case <-w.opened:
		case <-time.After(lostMark):
			return
		}
	}
}

// noteWrite returns the mark that is to follow a write, or nil.
func (w *window) noteWrite(price int) []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	isFirst := w.written == 0
	w.written += int64(price)
	staysFull := w.size > 0 && w.marked-w.echoed >= w.size
	if !isFirst && !staysFull && w.written-w.marked < markEvery {
		return nil
	}
	if w.marked == w.echoed {
		w.alone = w.written
	}
	w.marked = w.written
	mark := binary.BigEndian.AppendUint64(nil, uint64(w.written))
	return encodeMessage(kindMark, binary.BigEndian.AppendUint64(mark, uint64(time.Since(w.began))))
}

// noteEcho takes the relay's word. A liar can only spoil its own line.
func (w *window) noteEcho(mark []byte) {
	if len(mark) != markSize {
		return
	}
	took := time.Since(w.began) - time.Duration(binary.BigEndian.Uint64(mark[8:]))
	w.mu.Lock()
	defer w.mu.Unlock()
	w.echoed = int64(binary.BigEndian.Uint64(mark))
	if w.size == 0 {
		w.size, w.quickest = mostWindow, took
	}
	w.quickest = min(w.quickest, took)
	if w.echoed == w.alone {
		w.quickest = max(w.quickest, took-lateMark/2) // a busy relay takes a while over one mark's work too
	}
	if took > w.quickest+lateMark {
		w.size = max(w.size-markEvery/2, leastWindow)
	} else {
		w.size = min(w.size+markEvery/2, mostWindow)
	}
	wait.Signal(w.opened)
}
