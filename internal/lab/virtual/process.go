package virtual

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/faults"
	"github.com/splitkey/splitkey/internal/lab/memnet"
	"github.com/splitkey/splitkey/internal/node/keeper"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// monotonic is the monotonic clock of every machine. They all booted a day before slot 0.
func monotonic() time.Duration { return time.Since(zero) + 24*time.Hour }

// wall is the true time. Like a real wall clock, it says nothing of the monotonic one.
func wall() time.Time { return time.Now().Round(0) }

// process is one call of operator.Run, with a host of its own on the network.
type process struct {
	host      *memnet.Host
	keeper    *parent // nil with Options.NoKeepers
	cancel    context.CancelFunc
	stopAsked chan struct{}
	askOnce   sync.Once
	clockSet  chan struct{}

	killed    atomic.Bool
	endedByUs atomic.Bool // so its exit is no crash

	exited chan struct{}
	err    error // of operator.Run; set before exited is closed
}

// spawn starts a process of the operator from dir. name is that of its log. With no keeper, it starts one too.
func (o *Operator) spawn(dir, name string, syncedCopy faults.SyncedCopy, spared *parent) *process {
	n := o.network
	ctx, cancel := context.WithCancel(n.ctx)
	p := &process{host: n.wires.Host(o.machine), cancel: cancel, exited: make(chan struct{})}
	p.stopAsked, p.clockSet = make(chan struct{}), make(chan struct{}, 1)
	if p.keeper = spared; spared == nil && !n.noKeepers {
		p.keeper = newParent(n.ctx, o.wallClock(n.stage.WallClock(o.ID)))
	}
	o.mu.Lock()
	o.processes = append(o.processes, p)
	o.mu.Unlock()
	go func() {
		defer close(p.exited)
		defer p.host.Close()
		p.err = o.run(ctx, p, dir, name, syncedCopy)
		if p.endedByUs.Load() || n.ctx.Err() != nil {
			return
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		n.crashes = append(n.crashes, fmt.Sprintf("operator %s stopped by itself: %v", name, p.err))
	}()
	return p
}

// run does what `splitkey run` does.
func (o *Operator) run(ctx context.Context, p *process, dir, name string, syncedCopy faults.SyncedCopy) (err error) {
	n := o.network
	config, err := operator.LoadConfig(filepath.Join(dir, operator.ConfigFile))
	if err != nil {
		return err
	}
	logFile, err := os.OpenFile(n.logPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, logFile.Close()) }()
	log := config.OpenLog(logFile)
	defer log.Close()

	base := operator.Seams{Sockets: p.host, Monotonic: p.monotonic, FS: p.openFolder, Now: wall, WatchClock: p.watchClock}
	seams, err := n.stage.Seams(o.ID, syncedCopy, base, log.Logger, func(err error) { n.T.Error(err) })
	if err != nil {
		return err
	}
	seams.Now = o.wallClock(seams.Now)
	if open := seams.TPM; open != nil {
		seams.TPM = func(contents *sharedb.Contents) keeper.TPM { return ownTPM{open(contents), p} }
	}
	if o.Seams != nil {
		o.Seams(&seams)
	}
	controls := operator.Controls{Stop: p.stopAsked}
	if p.keeper != nil {
		controls.Keeper = &p.keeper.link
	}
	return operator.Run(ctx, dir, config, unlock, log, controls, seams)
}

// wallClock adds what the script has done to the machine's clock to what the scenario does.
func (o *Operator) wallClock(planned func() time.Time) func() time.Time {
	return func() time.Time { return planned().Add(time.Duration(o.clockOffset.Load())) }
}

func unlock(path string) (vault.Password, error) {
	return vault.ReadPassword(path, "operator's password")
}

func (n *Network) logPath(name string) string { return filepath.Join(n.Dir, logsDir, name+".log") }

// monotonic also holds a paused process's loop, which reads this clock before each step.
func (p *process) monotonic() time.Duration {
	p.host.AwaitThaw()
	return monotonic()
}

// watchClock does what the kernel does for wallclock.Watch.
func (p *process) watchClock(ctx context.Context, set func()) error {
	for wait.ForSignal(ctx, p.clockSet) {
		set()
	}
	return nil
}

// kill ends the process and its keeper.
func (p *process) kill() {
	p.killWorker()
	p.endKeeper()
}

func (p *process) endKeeper() {
	if p.keeper != nil {
		p.keeper.end()
	}
}

// killWorker cuts the process off from the network and from its slashing store, and then ends it.
// So nothing that operator.Run does on its way out has any effect, as after SIGKILL.
func (p *process) killWorker() {
	p.endedByUs.Store(true)
	p.killed.Store(true)
	p.host.Close()
	p.cancel()
	<-p.exited
}

// askToStop begins an ordinary stop, as SIGTERM does.
func (p *process) askToStop() {
	p.endedByUs.Store(true)
	p.host.Thaw()
	p.askOnce.Do(func() { close(p.stopAsked) })
}

// stop ends the process cleanly and at once, as two signals do, and waits until it has ended.
func (p *process) stop() {
	p.endedByUs.Store(true)
	p.cancel()
	<-p.exited
	p.endKeeper()
}

// setPaused stops or continues the process and its keeper.
func (p *process) setPaused(worker, keeper bool) {
	if p.keeper != nil {
		p.keeper.paused.Store(keeper)
	}
	if worker {
		p.host.Freeze()
	} else {
		p.host.Thaw()
	}
}

var errKilled = errors.New("the process was killed")

func (p *process) openFolder(dir string) (disk.FS, error) {
	folder, err := disk.OS(dir)
	return dataFolder{folder, p}, err
}

// unlessKilled makes a change to the disk.
func (p *process) unlessKilled(change func() error) error {
	if p.killed.Load() {
		return errKilled
	}
	return change()
}

// dataFolder is a real folder that a killed process cannot change. It leaves out the real fsync, which would cost
// real time. A scenario's power cut does not need that: faults.SyncedCopy keeps its own account of what was synced.
type dataFolder struct {
	disk.FS
	process *process
}

func (d dataFolder) Create(name string) (disk.File, error) { return d.open(d.FS.Create, name) }
func (d dataFolder) Append(name string) (disk.File, error) { return d.open(d.FS.Append, name) }

func (d dataFolder) open(open func(string) (disk.File, error), name string) (disk.File, error) {
	if d.process.killed.Load() {
		return nil, errKilled
	}
	file, err := open(name)
	if err != nil {
		return nil, err
	}
	return dataFile{file, d.process}, nil
}

func (d dataFolder) Rename(from, to string) error {
	return d.process.unlessKilled(func() error { return d.FS.Rename(from, to) })
}

func (d dataFolder) Remove(name string) error {
	return d.process.unlessKilled(func() error { return d.FS.Remove(name) })
}

func (d dataFolder) SyncDir() error { return d.process.unlessKilled(func() error { return nil }) }

type dataFile struct {
	disk.File
	process *process
}

func (f dataFile) Write(b []byte) (int, error) {
	if f.process.killed.Load() {
		return 0, errKilled
	}
	return f.File.Write(b)
}

func (f dataFile) Sync() error { return f.process.unlessKilled(func() error { return nil }) }
