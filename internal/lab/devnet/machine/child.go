package machine

import (
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// child is a process that one of ours has started, as a keeper starts its worker.
type child struct {
	*os.Process
	cpu, peakRSS atomic.Int64 // as last seen
	earlier      *child
}

// Adopt says that a process has started a child, in the place of any earlier one.
// The child then shares its parent's cores, and what it uses counts as its parent's.
func (g *Group) Adopt(p *Process, pid int) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	earlier := p.child.Load()
	if earlier != nil && earlier.Pid == pid {
		return nil
	}
	found, err := os.FindProcess(pid)
	if err != nil {
		return err
	}
	p.child.Store(&child{Process: found, earlier: earlier})
	if g.cores.divided {
		return confine(pid, g.cores.of(p.owner))
	}
	return nil
}

// HasChild reports whether the last child that was adopted is still there.
func (p *Process) HasChild() bool { return p.SignalChild(0) }

// SignalChild signals the last child that was adopted, and reports whether that was still there.
func (p *Process) SignalChild(s syscall.Signal) bool {
	c := p.child.Load()
	if c == nil {
		return false
	}
	if s == syscall.SIGKILL && p.HasChild() {
		c.note(Usage{CPU: cpuOf(c.Pid)}) // we will get no exit status that has it
	}
	return c.Signal(s) == nil
}

func (c *child) note(used Usage) {
	c.cpu.Store(max(c.cpu.Load(), int64(used.CPU)))
	c.peakRSS.Store(max(c.peakRSS.Load(), used.PeakRSS))
}

// familyUsage returns what a living process and all its children have used.
// A parent shares its program's pages with its child, so only its private memory is added to the child's.
func (p *Process) familyUsage() Usage {
	last := p.child.Load()
	if last == nil {
		return usageOf(p.PID())
	}
	if p.HasChild() {
		last.note(usageOf(last.Pid))
	}
	used := Usage{CPU: cpuOf(p.PID()), PeakRSS: last.peakRSS.Load() + privateMemory(p.PID())}
	for c := last; c != nil; c = c.earlier {
		used.CPU += time.Duration(c.cpu.Load())
	}
	return used
}
