package sim

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/node/driver"
)

// This file makes a process a driver.Platform. The loop is the simulation's timers, and each piece of work beside it is a coroutine.

const (
	// shortestSleep keeps time moving under a machine that is always due.
	shortestSleep = time.Millisecond
	// threadDelay is how long work waits for a processor, and its result for the loop, at most. Now and then a fault strikes in between.
	threadDelay = time.Millisecond
)

// thread is work that runs beside the loop. Production code blocks in it by way of process.sleep.
type thread struct {
	yield func(time.Duration) bool
	stop  func()
	began time.Duration // on the monotonic clock
	limit time.Duration
}

func (p *process) Now() engine.Instant { return engine.Instant{Wall: p.wall(), Mono: p.mono()} }
func (p *process) Wall() time.Time     { return p.wall() }
func (p *process) Post(do func())      { p.whenAwake(do) }
func (p *process) Fail(err error)      { panic(err) }

// Cores varies with the operator, so that some have one combiner and some have several.
func (p *process) Cores() int { return 1 + int(p.id)%4 }

func (p *process) mono() time.Duration { return p.now - p.born }

// After, like a real timer, does not notice the wall clock being set.
func (p *process) After(d time.Duration, do func()) { p.after(d, func() { p.whenAwake(do) }) }

func (p *process) SetAlarm(d time.Duration, do func()) {
	d, p.onAlarm = max(d, shortestSleep), do
	if alarm := p.mono() + d; alarm != p.alarm {
		p.alarm = alarm
		p.After(d, func() {
			if p.alarm == alarm {
				p.alarm = 0
				p.onAlarm()
			}
		})
	}
}

func (p *process) Go(limit time.Duration, work func(context.Context), done func()) {
	t := &thread{began: p.mono(), limit: limit}
	var next func() (time.Duration, bool)
	next, t.stop = iter.Pull(func(yield func(time.Duration) bool) {
		t.yield = yield
		work(context.Background())
	})
	p.threads = append(p.threads, t)
	var resume func()
	resume = func() {
		p.running = t
		if length, sleeps := next(); sleeps {
			p.After(length, resume)
			return
		}
		p.threads = slices.DeleteFunc(p.threads, func(other *thread) bool { return other == t })
		if done != nil {
			p.After(p.upTo(threadDelay), done)
		}
	}
	p.After(p.upTo(threadDelay), resume)
}

// sleep blocks the running thread. It reports false if the process was killed, or the thread's time has run out.
func (p *process) sleep(d time.Duration) bool {
	if p.killed {
		return false
	}
	t := p.running
	if t.limit == driver.Forever {
		return t.yield(d)
	}
	left := t.began + t.limit - p.mono()
	return t.yield(min(d, left)) && d <= left
}

func (p *process) whenAwake(do func()) {
	switch {
	case p.killed:
	case p.frozen():
		p.backlog = append(p.backlog, do)
	default:
		do()
	}
}

func (p *process) frozen() bool { return p == p.suspended || p.under(scenario.Pause) }

// thaw lets a process that stood still catch up. Its goroutines wake in any order.
func (p *process) thaw() {
	if p != nil && !p.frozen() {
		for _, do := range shuffled(p.random, p.backlog) {
			p.After(0, do)
		}
		p.backlog = nil
	}
}

// A snapshot's monotonic clock stands still with it.
func (p *process) suspend() { p.suspendedAt = p.now }

func (p *process) resume() {
	if p.born += p.now - p.suspendedAt; p.called {
		p.called = false
		p.After(0, p.release)
	}
}

// kill lets unfinished work run out on a disk that nobody will read, since a coroutine cannot be killed.
func (p *process) kill() {
	if p == nil {
		return
	}
	if p.killed = true; p.writing {
		p.volume.Disk = p.volume.Clone()
	}
	for _, t := range p.threads {
		t.stop()
	}
}

// Soon need not wait, since an event takes no time here.
func (p *process) Soon(do func()) { do() }
