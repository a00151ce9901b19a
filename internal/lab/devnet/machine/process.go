// Package machine is all that the devnet asks of the operating system: child processes
// that cannot outlive it, what they use, which cores they run on, ports and limits.
package machine

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// watchdog kills its whole process group once its input closes, as it does however the launcher ends.
// It ignores the hang-up that the kernel sends to an orphaned group with a paused member.
const watchdog = `trap '' HUP INT TERM; echo; read -r line; kill -s KILL 0`

// Group starts processes that die with this one, even if they are paused and it is killed.
// They are out of the terminal's reach, so Ctrl-C comes to this process alone.
type Group struct {
	leader   *exec.Cmd
	lifeline io.Closer

	mu    sync.Mutex
	live  map[*Process]struct{}
	cores cores
}

// NewGroup returns an empty group.
func NewGroup() (*Group, error) {
	leader := exec.Command("/bin/sh", "-c", watchdog)
	leader.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	lifeline, err := leader.StdinPipe()
	if err != nil {
		return nil, err
	}
	armed, err := leader.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err = leader.Start(); err == nil {
		_, err = armed.Read(make([]byte, 1))
	}
	if err != nil {
		return nil, fmt.Errorf("starting the watchdog: %w", err)
	}
	return &Group{leader: leader, lifeline: lifeline, live: map[*Process]struct{}{}, cores: newCores()}, nil
}

// Close kills every process of the group, and waits until they are gone.
func (g *Group) Close() {
	_ = g.lifeline.Close()
	_ = g.leader.Wait() // it kills itself with the rest
	for _, p := range g.processes() {
		p.Signal(syscall.SIGKILL)
		<-p.exited
	}
}

func (g *Group) processes() []*Process {
	g.mu.Lock()
	defer g.mu.Unlock()
	all := make([]*Process, 0, len(g.live))
	for p := range g.live {
		all = append(all, p)
	}
	return all
}

// Start runs a command in the group. It runs on the cores that are reserved for owner, if there are any.
func (g *Group) Start(cmd *exec.Cmd, owner Owner) (*Process, error) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: g.leader.Process.Pid}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &Process{cmd: cmd, owner: owner, exited: make(chan struct{})}
	g.mu.Lock()
	g.live[p] = struct{}{}
	var err error
	if g.cores.divided {
		err = confine(p.PID(), g.cores.of(owner))
	}
	g.mu.Unlock()
	go func() {
		p.wait()
		g.mu.Lock()
		delete(g.live, p)
		g.mu.Unlock()
		close(p.exited)
	}()
	return p, err
}

// Usage is what a process has used since it started.
type Usage struct {
	CPU     time.Duration
	PeakRSS int64 // bytes
}

// OwnCPU returns the processor time that this process has used.
func OwnCPU() time.Duration { return usageOf(os.Getpid()).CPU }

// Process is a child, alive or not.
type Process struct {
	cmd    *exec.Cmd
	owner  Owner
	exited chan struct{}
	child  atomic.Pointer[child] // the last that was adopted

	mu     sync.Mutex
	reaped bool
	usage  Usage
}

func (p *Process) wait() {
	_ = p.cmd.Wait() // State tells how it ended
	p.mu.Lock()
	defer p.mu.Unlock()
	p.reaped = true
	// The exit status has a peak of memory too, but Linux starts that at the launcher's own.
	if state := p.cmd.ProcessState; state != nil {
		p.usage.CPU = max(p.usage.CPU, state.UserTime()+state.SystemTime())
	}
}

// PID returns the process's id.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Signal signals the process, unless it has exited.
func (p *Process) Signal(s syscall.Signal) { _ = p.cmd.Process.Signal(s) }

// Terminate asks an operator's process to end cleanly and at once. After one signal it would wait for its moment.
// The second signal is of another kind, since the kernel may merge two of one kind.
func (p *Process) Terminate() {
	p.Signal(syscall.SIGTERM)
	p.Signal(syscall.SIGINT)
}

// Exited is closed once the process is gone.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// State says how a process that has exited ended.
func (p *Process) State() *os.ProcessState { return p.cmd.ProcessState }

// Usage asks the operating system what the process has used. Once it has exited,
// the peak of memory is the one that the last call saw.
func (p *Process) Usage() Usage {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.reaped {
		now := p.familyUsage()
		p.usage = Usage{CPU: max(p.usage.CPU, now.CPU), PeakRSS: max(p.usage.PeakRSS, now.PeakRSS)}
	}
	return p.usage
}
