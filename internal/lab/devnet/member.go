package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/lab/faults"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
)

const (
	pidFile   = "pid"
	urlFile   = "url"
	stopGrace = 3 * time.Second
)

// member is one operator as its host sees it: a folder, and the processes that have run from it.
type member struct {
	host     *host
	id       uint32
	threads  int
	before   usage        // what it had used before the host lost power
	restarts atomic.Int64 // by `splitkey restart`

	// Signals are sent on time. All else happens in order on this queue, which owns the next two fields.
	work     queue
	twins    map[int]*process // by their fault's place in the plan
	diskLost bool             // since it last ran

	mu           sync.Mutex
	current      *process // nil while it is down
	spared       *process // its keeper, while only its worker is down
	starts       int
	kills        int // in force. Its first start ends one too
	pauses       int
	keeperPauses int // those of the pauses that hit the keeper too
	processes    []*process
}

// process is one keeper of an operator, or of its twin, with its workers.
type process struct {
	*machine.Process
	briefings io.WriteCloser // its input; nil for the real program
	endedByUs atomic.Bool    // so its exit is no crash
	setUpCPU  time.Duration  // what it used before the measured slots
}

// end signals the process. A scenario says when an operator goes, so SIGTERM does not let it wait for its moment.
func (p *process) end(signal syscall.Signal) {
	p.endedByUs.Store(true)
	if signal == syscall.SIGTERM {
		p.Terminate()
	} else {
		p.Signal(signal)
		p.SignalChild(signal)
	}
}

func (m *member) dir() string  { return record.OperatorDir(m.host.Data, m.id) }
func (m *member) data() string { return filepath.Join(m.dir(), operator.DataDir) }

// awake reports whether the operator is neither down nor paused.
func (m *member) awake() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.current != nil && m.pauses == 0
}

// kill signals the process now, and damages the disk once the process is gone.
func (m *member) kill(f planned) (then func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	victim, signalled := m.current, false
	m.current = nil
	m.kills++
	if f.Only == scenario.OnlyWorker {
		m.spared = cmp.Or(victim, m.spared)
		signalled = victim != nil && victim.SignalChild(syscall.SIGKILL)
	} else if victim, m.spared = cmp.Or(victim, m.spared), nil; victim != nil {
		signal := syscall.SIGKILL
		if f.Graceful && m.pauses == 0 { // a paused process cannot shut down
			signal = syscall.SIGTERM
		}
		victim.end(signal)
	}
	at := time.Now()
	return m.host.enqueue(&m.work, func() (err error) {
		switch {
		case victim == nil:
		case f.Only == scenario.OnlyWorker:
			err = m.awaitWorkersEnd(victim, signalled)
		default:
			<-victim.Exited()
			err = awaitFolder(context.Background(), m.dir())
		}
		if err != nil {
			return err
		}
		if f.resumed {
			return nil
		}
		if f.Graceful { // the process may sign until it exits
			at = time.Now()
		}
		return errors.Join(m.host.noteBegan(f, at), m.unpublish(), m.damage(f), m.move(f))
	})
}

// move gives an operator that is down a new address, if its kill says so. As a person would, move changes the
// operator's own record and settings. Nobody else is told.
func (m *member) move(f planned) error {
	if !f.Move {
		return nil
	}
	address, err := m.host.fabric.move(m.id)
	if err != nil {
		return err
	}
	path := filepath.Join(m.dir(), operator.ConfigFile)
	config, err := operator.LoadConfig(path)
	if err != nil {
		return err
	}
	config.Listen = sockets.ListenFor(address)
	if err := config.Save(path); err != nil {
		return err
	}
	cmd := exec.Command(m.host.Programs.Splitkey, "record", "--dir", m.dir(), "--address", address)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C is for the launcher alone
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("moving operator %d: %w: %s", m.id, err, output)
	}
	return nil
}

// restart is the step that ends a kill.
func (m *member) restart() (then func()) { return m.host.enqueue(&m.work, m.endKill) }

// endKill ends a kill, and starts the operator if it was the last in force.
func (m *member) endKill() error {
	m.mu.Lock()
	m.kills--
	down, started := m.kills > 0, m.spared
	m.mu.Unlock()
	if down {
		return nil
	}
	err := errors.Join(os.RemoveAll(filepath.Join(m.dir(), operator.StatusFile)), os.RemoveAll(workerPIDPath(m.dir())))
	wasSpared := started != nil
	if err == nil && !wasSpared {
		started, err = m.spawn(m.dir(), fmt.Sprint(m.id))
	}
	if err != nil {
		return err
	}
	at := time.Now()
	m.mu.Lock()
	if down = m.kills > 0; !down {
		m.current, m.spared = started, nil
		m.starts++
		go m.followWorker(started, m.starts, 0)
		if m.pauses > 0 {
			m.applyPauses()
		}
	}
	m.mu.Unlock()
	if down { // the next kill came while it was starting
		if !wasSpared {
			started.end(syscall.SIGKILL)
			<-started.Exited()
			return awaitFolder(context.Background(), m.dir())
		}
		return nil
	}
	m.diskLost = false
	return errors.Join(
		m.startWorker(started, m.syncedCopy()),
		m.host.journal.write(entry{Started: &operatorStarted{m.id, at.UnixMilli()}}),
	)
}

// publishURL says where the operator's status is, if it has chosen a port.
func (m *member) publishURL() (chosen bool) {
	client, err := monitor.Find(filepath.Join(m.dir(), operator.StatusFile))
	if err != nil {
		return false
	}
	if err := faults.Swap(filepath.Join(m.dir(), urlFile), fmt.Appendln(nil, client.URL())); err != nil {
		say(m.host.Out, "Operator %d: %v", m.id, err)
	}
	return true
}

// unpublish removes the files that lead to a live process.
func (m *member) unpublish() (err error) {
	for _, name := range []string{pidFile, keeperPIDFile, urlFile} {
		err = errors.Join(err, os.RemoveAll(filepath.Join(m.dir(), name)))
	}
	return err
}

// countPause adds a pause to those in force, or with -1 takes it away. The caller holds the member's lock.
func (m *member) countPause(f planned, change int) {
	m.pauses += change
	if f.Only != scenario.OnlyWorker {
		m.keeperPauses += change
	}
	m.applyPauses()
}

func (m *member) pause(f planned) (then func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.countPause(f, 1)
	at := time.Now()
	return m.host.enqueue(&m.work, func() error { return m.host.noteBegan(f, at) })
}

func (m *member) resume(f planned) (then func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	at := time.Now()
	m.countPause(f, -1)
	return m.host.enqueue(&m.work, func() error { return m.host.noteEnded(f, at) })
}

func (m *member) startTwin(f planned) error {
	dir := m.scratch("twin", f.place)
	if err := CopyForTwin(m.dir(), dir); err != nil {
		return err
	}
	at := time.Now()
	twin, err := m.spawn(dir, fmt.Sprintf("%d-twin", m.id))
	if err != nil {
		return err
	}
	m.twins[f.place] = twin
	return errors.Join(m.startWorker(twin, ""), m.host.noteBegan(f, at))
}

func (m *member) stopTwin(f planned) error {
	twin := m.twins[f.place]
	if twin == nil {
		return nil // it could not start, which has ended the run
	}
	if pid := workerIn(m.scratch("twin", f.place)); pid != 0 {
		m.host.check(m.host.group.Adopt(twin.Process, pid))
	}
	twin.Usage() // its peak of memory dies with it
	twin.end(syscall.SIGKILL)
	<-twin.Exited()
	err := awaitFolder(context.Background(), m.scratch("twin", f.place))
	return errors.Join(err, m.host.noteEnded(f, time.Now()), os.RemoveAll(m.scratch("twin", f.place)))
}

// spawn starts a keeper of the operator from dir. name is that of its log. Call startWorker next.
func (m *member) spawn(dir, name string) (_ *process, err error) {
	cmd, briefings, err := m.command(dir)
	if err != nil {
		return nil, err
	}
	logPath := m.host.path(logsDir, name+".log")
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	cmd.Stdout, cmd.Stderr = log, log
	cmd.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(m.threads))
	owner := machine.Owner(m.id)
	if dir != m.dir() {
		owner = machine.Nobody // a twin is another process, and has no right to pinned cores
	}
	var child *machine.Process
	err = m.host.fabric.enter(m.id, func() (err error) {
		child, err = m.host.group.Start(cmd, owner)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("starting operator %s: %w", name, err)
	}
	p := &process{Process: child, briefings: briefings}
	m.mu.Lock()
	m.processes = append(m.processes, p)
	m.mu.Unlock()
	m.host.watchers.Go(func() { m.host.watchForCrash(p, name, logPath) })
	return p, nil
}

// command returns the real program for an operator that needs no seam, and ours for one that does.
func (m *member) command(dir string) (_ *exec.Cmd, briefings io.WriteCloser, err error) {
	h := m.host
	if !h.setup.needsSeams(m.id) {
		return exec.Command(h.Programs.Splitkey, "run", "--dir", dir), nil, nil
	}
	cmd := exec.Command(h.Programs.Devnet, "operator", "--dir", dir)
	briefings, err = cmd.StdinPipe()
	return cmd, briefings, err
}

// stop ends all of the operator's processes. A process that is not paused is first asked to shut down.
func (m *member) stop() {
	m.work.wait()
	m.mu.Lock()
	processes, paused := slices.Clone(m.processes), m.pauses > 0
	m.mu.Unlock()
	for _, p := range processes {
		if paused {
			p.end(syscall.SIGKILL)
		}
		p.end(syscall.SIGTERM)
	}
	for _, p := range processes {
		insist := time.AfterFunc(stopGrace, func() { p.Signal(syscall.SIGKILL) })
		<-p.Exited()
		insist.Stop()
	}
	m.host.check(m.unpublish())
}

// resetCPU leaves out of the measure all that was used until now.
func (m *member) resetCPU() {
	for _, p := range m.allProcesses() {
		used := p.Usage().CPU
		m.mu.Lock()
		p.setUpCPU = used
		m.mu.Unlock()
	}
}

// measure returns what all of the operator's processes have used.
func (m *member) measure() usage {
	total := m.before
	for _, p := range m.allProcesses() {
		used := p.Usage()
		m.mu.Lock()
		total.CPUSeconds += (used.CPU - p.setUpCPU).Seconds()
		m.mu.Unlock()
		total.PeakRSS = max(total.PeakRSS, used.PeakRSS)
	}
	return total
}

// allProcesses returns a copy of the list, so that measuring needs no lock. Sending a signal must never wait for that lock.
func (m *member) allProcesses() []*process {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.processes)
}
