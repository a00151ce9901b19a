package devnet

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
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
	host    *host
	id      uint32
	threads int
	before  usage // what it had used before the host lost power

	// Signals are sent on time. All else happens in order on this queue, which owns the next two fields.
	work     queue
	twins    map[int]*process // by their fault's place in the plan
	diskLost bool             // since it last ran

	mu        sync.Mutex
	current   *process // nil while it is down
	kills     int      // in force. Its first start ends one too
	pauses    int
	processes []*process
}

// process is one start of an operator, or of its twin.
type process struct {
	*machine.Process
	endedByUs atomic.Bool   // so its exit is no crash
	setUpCPU  time.Duration // what it used before the measured slots
}

// end signals the process. A scenario says when an operator goes, so SIGTERM does not let it wait for its moment.
func (p *process) end(signal syscall.Signal) {
	p.endedByUs.Store(true)
	if signal == syscall.SIGTERM {
		p.Terminate()
	} else {
		p.Signal(signal)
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
	victim := m.current
	m.current = nil
	m.kills++
	signal := syscall.SIGKILL
	if f.Graceful && m.pauses == 0 { // a paused process cannot shut down
		signal = syscall.SIGTERM
	}
	if victim != nil {
		victim.end(signal)
	}
	at := time.Now()
	return m.host.enqueue(&m.work, func() error {
		if victim != nil {
			<-victim.Exited()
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
	down := m.kills > 0
	m.mu.Unlock()
	if down {
		return nil
	}
	if err := os.RemoveAll(filepath.Join(m.dir(), operator.StatusFile)); err != nil {
		return err
	}
	started, err := m.spawn(m.dir(), fmt.Sprint(m.id), m.syncedCopy())
	if err != nil {
		return err
	}
	at := time.Now()
	m.mu.Lock()
	if down = m.kills > 0; !down {
		m.current = started
		if m.pauses > 0 {
			started.Signal(syscall.SIGSTOP)
		}
	}
	m.mu.Unlock()
	if down { // the next kill came while it was starting
		started.end(syscall.SIGKILL)
		<-started.Exited()
		return nil
	}
	m.diskLost = false
	go m.publishURL(started)
	return errors.Join(
		m.host.journal.write(entry{Started: &operatorStarted{m.id, at.UnixMilli()}}),
		faults.Swap(filepath.Join(m.dir(), pidFile), fmt.Appendln(nil, started.PID())),
	)
}

// publishURL says where the operator's status is, once it has chosen a port.
func (m *member) publishURL(p *process) {
	for {
		select {
		case <-p.Exited():
			return
		case <-time.After(pollInterval):
		}
		if client, err := monitor.Find(filepath.Join(m.dir(), operator.StatusFile)); err == nil {
			if err := faults.Swap(filepath.Join(m.dir(), urlFile), fmt.Appendln(nil, client.URL())); err != nil {
				say(m.host.Out, "Operator %d: %v", m.id, err)
			}
			return
		}
	}
}

// unpublish removes the files that lead to a live process.
func (m *member) unpublish() error {
	return errors.Join(os.RemoveAll(filepath.Join(m.dir(), pidFile)), os.RemoveAll(filepath.Join(m.dir(), urlFile)))
}

func (m *member) pause(f planned) (then func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.pauses++; m.current != nil {
		m.current.Signal(syscall.SIGSTOP)
	}
	at := time.Now()
	return m.host.enqueue(&m.work, func() error { return m.host.noteBegan(f, at) })
}

func (m *member) resume(f planned) (then func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	at := time.Now()
	if m.pauses--; m.pauses == 0 && m.current != nil {
		m.current.Signal(syscall.SIGCONT)
	}
	return m.host.enqueue(&m.work, func() error { return m.host.noteEnded(f, at) })
}

func (m *member) startTwin(f planned) error {
	dir := m.scratch("twin", f.place)
	if err := CopyForTwin(m.dir(), dir); err != nil {
		return err
	}
	at := time.Now()
	twin, err := m.spawn(dir, fmt.Sprintf("%d-twin", m.id), "")
	if err != nil {
		return err
	}
	m.twins[f.place] = twin
	return m.host.noteBegan(f, at)
}

func (m *member) stopTwin(f planned) error {
	twin := m.twins[f.place]
	if twin == nil {
		return nil // it could not start, which has ended the run
	}
	twin.Usage() // its peak of memory dies with it
	twin.end(syscall.SIGKILL)
	<-twin.Exited()
	return errors.Join(m.host.noteEnded(f, time.Now()), os.RemoveAll(m.scratch("twin", f.place)))
}

// spawn starts a process of the operator from dir. name is that of its log.
func (m *member) spawn(dir, name string, syncedCopy faults.SyncedCopy) (_ *process, err error) {
	cmd, err := m.command(dir, syncedCopy)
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
	p := &process{Process: child}
	m.mu.Lock()
	m.processes = append(m.processes, p)
	m.mu.Unlock()
	m.host.watchers.Go(func() { m.host.watchForCrash(p, name, logPath) })
	return p, nil
}

// command returns the real program for an operator that needs no seam, and ours for one that does.
func (m *member) command(dir string, syncedCopy faults.SyncedCopy) (*exec.Cmd, error) {
	h := m.host
	if !h.setup.needsSeams(m.id) {
		return exec.Command(h.Programs.Splitkey, "run", "--dir", dir), nil
	}
	briefing, err := json.Marshal(h.briefing(m.id, syncedCopy))
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(h.Programs.Devnet, "operator", "--dir", dir)
	cmd.Stdin = bytes.NewReader(briefing)
	return cmd, nil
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
