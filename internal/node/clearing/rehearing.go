package clearing

import (
	"context"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

// The hearing of a start may be epochs old when a doppelganger check ends. So the witnesses are heard again for that:
// see model/pool/quiet.pml.

// rehearing is one pool's. The Asker's lock guards it.
type rehearing struct {
	due     chan struct{}
	askedIn duty.Epoch
	wake    chan struct{}

	heard   hearing    // the last. Its start is zero if there was none
	heardIn duty.Epoch // what askedIn was when that began
}

func (r *rehearing) isDone(start uint64) bool {
	return start != 0 && r.heard.start == start && r.heardIn == r.askedIn
}

// rehearingOf is for a caller that holds the lock.
func (a *Asker) rehearingOf(pool manifest.Digest) *rehearing {
	if a.rehearings[pool] == nil {
		a.rehearings[pool] = &rehearing{due: make(chan struct{}, 1)}
	}
	return a.rehearings[pool]
}

// HeardIn reports whether our log of a pool has every import that was decided before the present epoch began.
// If the witnesses have not been heard in it, they are asked, and wake is signalled once enough have answered.
func (a *Asker) HeardIn(pool manifest.Digest, now duty.Epoch, wake chan struct{}) bool {
	a.mu.Lock()
	r := a.rehearingOf(pool)
	r.askedIn, r.wake = now, wake
	heard, isDone := r.heard, r.isDone(a.start)
	a.mu.Unlock()
	if !isDone {
		wait.Signal(r.due)
	}
	return isDone && a.logAfter(pool, heard) != nil
}

func (a *Asker) rehearWhenAsked(ctx context.Context, start uint64, pool manifest.Digest) {
	a.mu.Lock()
	r := a.rehearingOf(pool)
	a.mu.Unlock()
	for wait.ForSignal(ctx, r.due) {
		a.mu.Lock()
		epoch, isDone := r.askedIn, r.isDone(start)
		a.mu.Unlock()
		if isDone {
			continue
		}
		a.logs.HearWitnesses(ctx, pool, func(h logkeeper.Hearing) {
			if h.States == nil {
				return
			}
			heard := hearingOf(start, h.States)
			a.mu.Lock()
			defer a.mu.Unlock()
			r.heard, r.heardIn = heard, epoch
			wait.Signal(r.wake)
		})
	}
}
