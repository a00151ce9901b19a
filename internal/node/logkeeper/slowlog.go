package logkeeper

import (
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// A pool chooses how long its log takes to read. So whatever serves all pools, such as a start, waits only for a moment,
// and then goes on as if that log could not be read. The reading goes on, and its end counts as a change.

const readingPatience = 2 * time.Second

// reading is the reading of a log in the background.
type reading struct {
	mu      sync.Mutex
	done    chan struct{} // nil unless one is under way
	overdue chan struct{}
}

// readSoon has the log read, and waits until that ends or is overdue.
func (p *pool) readSoon() {
	r := &p.reading
	r.mu.Lock()
	if r.done == nil {
		r.done, r.overdue = make(chan struct{}), make(chan struct{})
		go p.readInBackground(r.done, r.overdue)
	}
	done, overdue := r.done, r.overdue
	r.mu.Unlock()
	select {
	case <-done:
	case <-overdue:
	}
}

func (p *pool) readInBackground(done, overdue chan struct{}) {
	patience := time.AfterFunc(readingPatience, func() {
		close(overdue)
		p.keeper.Log.Warn("a pool's log takes long to read, so we go on without it until then", "pool", p.definition.Name)
	})
	err := p.with(func(*poollog.Log) error { return nil })
	p.reading.mu.Lock()
	p.reading.done = nil
	p.reading.mu.Unlock()
	close(done)
	if wasOverdue := !patience.Stop(); wasOverdue && err == nil {
		p.keeper.announceChange()
	}
}

// StateSoon is State for a caller that must not wait for one pool. It returns nil while the log is slow to read, and
// Changed is signalled once that has ended.
func (k *Keeper) StateSoon(id manifest.Digest) *poollog.State {
	p := k.pools()[id]
	if p == nil {
		return nil
	}
	if p.state.Load() == nil {
		p.readSoon()
	}
	return p.stateInMemory()
}

// StateInMemory is StateSoon for a caller that holds a lock. It never waits.
func (k *Keeper) StateInMemory(id manifest.Digest) *poollog.State {
	if p := k.pools()[id]; p != nil {
		return p.stateInMemory()
	}
	return nil
}

// stateInMemory counts as a use, so the state stays for a while.
func (p *pool) stateInMemory() *poollog.State {
	p.lookedAt.Store(new(time.Now()))
	return p.state.Load()
}

func (p *pool) wasLookedAt() bool {
	at := p.lookedAt.Load()
	return at != nil && time.Since(*at) < idleLife
}
