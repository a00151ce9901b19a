package keeper

import (
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/monotonic"
	"github.com/splitkey/splitkey/internal/core/recovery"
)

const (
	// Tick is how often the keeper's alarm rings, once it has begun to.
	Tick = 250 * time.Millisecond
	// The alarm begins to ring between leastGrace and mostGrace after the worker was due.
	// The span between them spares the worker most of the system calls that set it.
	leastGrace = 100 * time.Millisecond
	mostGrace  = 600 * time.Millisecond
	// largestStep is how far a healthy wall clock can move at once.
	largestStep = 2 * recovery.LargestSkew
)

// Clocks returns the monotonic clock that the workers use, and how far the wall clock has been set since a fixed moment.
type Clocks func() (mono, set time.Duration)

// systemClocks measures steps by Go's monotonic clock. A time service slews that together with the wall clock, so the
// two do not part however long the keeper sleeps.
func systemClocks() Clocks {
	began := time.Now()
	return func() (mono, set time.Duration) {
		now := time.Now()
		return monotonic.Now(), now.Round(0).Sub(began.Round(0)) - now.Sub(began)
	}
}

// Watch is how a keeper tells that its memory may have been rolled back. It is safe for concurrent use.
type Watch struct {
	page   *Page
	clocks Clocks

	mu        sync.Mutex
	mono, set time.Duration // at the last look
	era       uint64
}

// NewWatch returns the watch of a keeper that starts now.
func NewWatch(page *Page, clocks Clocks) *Watch {
	w := &Watch{page: page, clocks: clocks, era: noEra + 1}
	w.mono, w.set = clocks()
	return w
}

// Look reads the clocks, and returns the era in which a stamp counts. Call it whenever the alarm rings, and for each
// answer. A new era begins if the wall clock was set, or if neither process has looked for over a second when one was due to.
func (w *Watch) Look() (era uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	mono, set := w.clocks()
	unwatched := mono - max(w.mono, time.Duration(w.page.due.Load()))
	if unwatched > recovery.StallLimit || (set-w.set).Abs() > largestStep {
		w.era++
	}
	w.mono, w.set = mono, set
	return w.era
}

// TakeOver says that the worker has ended. From now on the alarm must ring at each Tick.
func (w *Watch) TakeOver() {
	w.Look()
	w.page.due.Store(0)
}
