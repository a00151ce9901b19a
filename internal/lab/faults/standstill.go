package faults

import (
	"context"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
)

const (
	pulse        = 250 * time.Millisecond
	backlogLasts = time.Second // what came during a standstill is read within this time of its end
)

// Standstills notices when its own process stands still, so that the record does not blame a sender for that.
type Standstills struct {
	mu          sync.Mutex
	beat, ended time.Time
	lasted      time.Duration
}

// WatchStandstills watches until ctx ends.
func WatchStandstills(ctx context.Context) *Standstills {
	s := &Standstills{beat: time.Now()}
	go func() {
		for wait.Sleep(ctx, pulse) {
			s.Latest(time.Now())
		}
	}()
	return s
}

// Latest returns for how long the process has stood still at most, if that has only just ended, and else zero.
func (s *Standstills) Latest(now time.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.ended) > backlogLasts {
		s.lasted = 0
	}
	if gap := now.Sub(s.beat); gap > 2*pulse {
		s.ended, s.lasted = now, s.lasted+gap
	}
	if now.After(s.beat) {
		s.beat = now
	}
	return s.lasted
}
