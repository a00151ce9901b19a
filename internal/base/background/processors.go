package background

import (
	"runtime"
	"time"
)

// Processors lets background work compute on half of the machine. With one processor, that is half of the time.
type Processors struct {
	places chan struct{}

	// The holder of the only place has these, if there is just one processor.
	rests  bool
	since  time.Time
	worked time.Duration
}

// shortestRest keeps the timers few.
const shortestRest = 2 * time.Millisecond

// NewProcessors returns the bound for all of a process's background work.
func NewProcessors() *Processors {
	all := runtime.GOMAXPROCS(0)
	return &Processors{places: make(chan struct{}, max(1, all/2)), rests: all == 1}
}

// Share returns how many processors' time the work can have.
func (p *Processors) Share() float64 {
	if p.rests {
		return 0.5
	}
	return float64(cap(p.places))
}

// Acquire waits for a processor.
func (p *Processors) Acquire() {
	p.places <- struct{}{}
	if !p.rests {
		return
	}
	if p.worked >= shortestRest {
		time.Sleep(min(p.worked, time.Second))
		p.worked = 0
	}
	p.since = time.Now()
}

// Release gives it back.
func (p *Processors) Release() {
	if p.rests {
		p.worked += time.Since(p.since)
	}
	<-p.places
}
