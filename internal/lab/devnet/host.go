package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/lab/faults"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/node/operator"
)

const (
	heartbeat = 50 * time.Millisecond
	// installedFile names the run whose operators a data folder holds. It is written after them.
	installedFile = "run-id"
)

// HostConfig says which operators a machine runs, and where it keeps what.
type HostConfig struct {
	Dir       string // from Prepare
	Operators Range
	Data      string        // for the operators' folders: what a power cut may harm
	Record    string        // for the host's part of the record: what it must not
	Depot     string        // host:port, if a depot has the prepared folder and wants the record
	Timeout   time.Duration // how long to wait for slot 0 with nothing moving
	Programs  Programs
	Out       io.Writer

	whenAllUp      func(context.Context, *host) error // if set, it runs when all operators do, and before their links are counted
	whenChainKnown func() error                       // if set, it runs when the chain has fixed its genesis
}

// Programs are the paths of the two binaries.
type Programs struct{ Devnet, Splitkey string }

// Host runs a range of operators and their faults until the last slot is over. If it finds that
// it was cut off in the middle of this run, it records a power cut and carries on.
func Host(ctx context.Context, cfg HostConfig) error {
	if err := cfg.fetch(ctx); err != nil {
		return err
	}
	s, err := loadSetup(cfg.Dir)
	if err != nil {
		return err
	}
	if err := cfg.Operators.within(s.Plan); err != nil {
		return err
	}
	cache := newLogCache(s.Chain)
	if s.DKG {
		if s.Plan.HasIzar() {
			return errors.New("on several machines, a scenario with izar_epoch needs a dealer: prepare it with --keys dealer")
		}
		if cfg.Depot == "" {
			return errors.New("a DKG on several machines needs a depot: run `devnet depot`, and name it with --depot")
		}
		cfg.whenAllUp = func(ctx context.Context, _ *host) error {
			defer cache.end()
			return cfg.awaitKeys(ctx, s)
		}
	}
	if err := install(ctx, cfg, s); err != nil {
		return err
	}
	if s.sharesVerdicts() {
		serving, stop := context.WithCancel(ctx)
		defer stop()
		if err := cfg.serveLogCache(serving, cache); err != nil {
			return err
		}
	}
	group, err := machine.NewGroup()
	if err != nil {
		return err
	}
	defer group.Close()
	if err := runHost(ctx, cfg, s, group, new(plainFabric)); err != nil {
		return err
	}
	return cfg.handIn(ctx, s)
}

// install checks the machine and copies the operators' folders to the data folder, once.
func install(ctx context.Context, cfg HostConfig, s *setup) error {
	stamp := filepath.Join(cfg.Data, installedFile)
	switch id, err := os.ReadFile(stamp); {
	case err == nil && string(id) == s.ID.String():
		return nil
	case err == nil:
		return fmt.Errorf("%s holds the operators of another run: remove it, or choose another --data", cfg.Data)
	}
	if err := os.MkdirAll(cfg.Data, 0o700); err != nil {
		return err
	}
	if err := workloadOf(s.Plan).needs(cfg.Operators, s.NoPartials).Check(cfg.Data); err != nil {
		return err
	}
	err := inParallel(ctx, cfg.Operators, func(id uint32) error {
		return copyFolders(record.OperatorDir(cfg.Dir, id), record.OperatorDir(cfg.Data, id), ".", operator.PoolsDir, izarkey.Dir)
	})
	if err != nil {
		return err
	}
	return disk.Save(stamp, []byte(s.ID.String()))
}

// copyFolders is copyFolder for some folders within two others.
func copyFolders(from, to string, names ...string) error {
	for _, name := range names {
		if err := copyFolder(filepath.Join(from, name), filepath.Join(to, name)); err != nil {
			return err
		}
	}
	return nil
}

// copyFolder makes one folder hold, synced, the files that are directly in another.
func copyFolder(from, to string) error {
	image, err := faults.ReadFolder(from)
	if err != nil {
		return err
	}
	return image.Write(to)
}

// host is one machine's part of a run, while it lasts.
type host struct {
	HostConfig
	setup      *setup
	group      *machine.Group
	fabric     fabric
	journal    *journal
	past       *history // of this run, before a power cut
	members    map[uint32]*member
	zero       time.Time // when measured slot 0 begins; set before the timetable runs
	tpmSockets string    // the folder of swtpm's sockets, if it runs
	measuring  queue     // measuring
	pinning    queue
	watchers   sync.WaitGroup
	running    atomic.Bool // the set-up is over
	fail       context.CancelCauseFunc
}

func runHost(ctx context.Context, cfg HostConfig, s *setup, group *machine.Group, over fabric) (err error) {
	lock, err := disk.Lock(filepath.Join(cfg.Record, hostDir))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	h := &host{HostConfig: cfg, setup: s, group: group, fabric: over}
	if h.journal, h.past, err = openJournal(cfg.Record); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.journal.file.Close()) }()
	ctx, h.fail = context.WithCancelCause(ctx)
	defer h.fail(nil)
	if err := h.open(); err != nil || h.past.finished {
		return err
	}

	defer func() { err = errors.Join(err, os.RemoveAll(h.tpmSockets)) }()
	if err := h.startTPMs(ctx); err != nil {
		return err
	}

	var pulse sync.WaitGroup
	defer pulse.Wait()
	defer h.fail(nil)
	if err := h.notePowerCut(ctx); err != nil {
		return err
	}
	pulse.Go(func() { h.beat(ctx) })
	h.check(h.run(ctx))
	h.stop()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return errors.Join(h.journal.write(entry{Finished: true}), os.RemoveAll(h.path(scratchDir)))
}

// path names a file in the record folder.
func (h *host) path(parts ...string) string { return filepath.Join(h.Record, filepath.Join(parts...)) }

// check ends the run on an error.
func (h *host) check(err error) {
	if err != nil {
		h.fail(err)
	}
}

func (h *host) identity() hostIdentity { return hostIdentity{Run: h.setup.ID, Operators: h.Operators} }

// open checks that the record folder is this host's, and makes its members, all of them down.
func (h *host) open() error {
	self := h.identity()
	if h.past.host == nil {
		if err := h.journal.write(entry{Host: &self}); err != nil {
			return err
		}
	} else if *h.past.host != self {
		return fmt.Errorf("%s is the record of another run or other operators: remove it, or choose another --record", h.Record)
	}
	before, err := usageFile.Load(h.Record)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	h.members = map[uint32]*member{}
	for id, threads := range workloadOf(h.setup.Plan).threads(h.Operators, runtime.NumCPU()) {
		h.members[id] = &member{host: h, id: id, threads: threads, before: before[id], kills: 1, twins: map[int]*process{}}
	}
	return errors.Join(os.MkdirAll(h.path(logsDir), 0o755), os.MkdirAll(h.path(scratchDir), 0o700))
}

// beat writes the time into the record folder at intervals, so that the next start can tell when the power was cut.
func (h *host) beat(ctx context.Context) {
	for ctx.Err() == nil {
		h.check(faults.Swap(h.path(heartbeatFile), strconv.AppendInt(nil, time.Now().UnixMilli(), 10)))
		time.Sleep(heartbeat)
	}
}

// notePowerCut records a kill of each operator if the host has run before, and looks at what is left of its store.
func (h *host) notePowerCut(ctx context.Context) error {
	text, err := os.ReadFile(h.path(heartbeatFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	lastMS, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil {
		return fmt.Errorf("%s is damaged, so the record folder did not survive the power cut: %w", h.path(heartbeatFile), err)
	}
	say(h.Out, "The power went %v ago. Carrying on", time.Since(time.UnixMilli(lastMS)).Round(time.Millisecond))
	return inParallel(ctx, h.Operators, func(id uint32) error {
		m := h.members[id]
		cut := scenario.Fault{Operator: id, Do: scenario.Kill, FromMS: lastMS, Unplanned: true}
		cut.Disk = scenario.DiskPowerLoss
		// A real power cut has already dropped what was not synced, and the synced copy may be out of date.
		return errors.Join(h.journal.write(entry{Began: &faultBegan{unplanned, cut}}), awaitFolder(ctx, m.dir()), m.syncedCopy().Forget(), m.recordStore())
	})
}

// run takes the operators from their start, or from where a power cut left them, to the end of the last slot.
func (h *host) run(ctx context.Context) error {
	var restarts []step
	if h.past.zeroMS != 0 {
		h.zero = time.UnixMilli(h.past.zeroMS)
		restarts = h.restartSteps()
	} else if err := h.setUp(ctx); err != nil {
		return err
	}
	h.running.Store(true)
	measured, endMeasured := context.WithCancel(ctx)
	h.watchers.Go(func() { h.watchForStalls(measured) })
	err := h.follow(ctx, append(h.timetable(), restarts...))
	if endMeasured(); err != nil {
		return err
	}
	h.measuring.wait() // so that the operators' answers do not count as their work
	return h.journal.write(entry{Counters: h.askCounters(ctx)})
}

// setUp starts the operators, and returns once the chain has fixed slot 0.
func (h *host) setUp(ctx context.Context) error {
	unit, err := timeUnit()
	if err != nil {
		return err
	}
	if err := h.journal.write(entry{UnitMS: 1000 * unit.Seconds()}); err != nil {
		return err
	}
	identities, err := h.readIdentities(ctx)
	if err != nil {
		return err
	}
	say(h.Out, "Starting %d operators", len(h.members))
	if err := inParallel(ctx, h.Operators, func(id uint32) error { return h.members[id].endKill() }); err != nil {
		return err
	}
	if err := h.runWhenAllUp(ctx); err != nil {
		return err
	}
	zero, err := h.awaitStart(ctx)
	if err != nil {
		return err
	}
	h.fabric.start(zero)
	if err := h.confirmChainSpec(ctx, identities); err != nil {
		return err
	}
	h.zero = zero
	return h.journal.write(entry{ZeroMS: zero.UnixMilli()})
}

// askCounters asks each operator that is running what it has counted, and waits little for it.
func (h *host) askCounters(ctx context.Context) map[uint32]counted {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var mu sync.Mutex
	counters := map[uint32]counted{}
	_ = inParallel(ctx, h.Operators, func(id uint32) error {
		if !h.members[id].awake() {
			return nil
		}
		if report, err := h.members[id].status(ctx); err == nil {
			mu.Lock()
			defer mu.Unlock()
			counters[id] = counted{report.Counters, report.Total.Reasons}
		}
		return nil
	})
	return counters
}

// stop ends every operator, once the work under way is done.
func (h *host) stop() {
	h.measuring.wait()
	h.pinning.wait()
	var members sync.WaitGroup
	for _, m := range h.members {
		members.Go(m.stop)
	}
	members.Wait()
	h.watchers.Wait()
}

// measure asks the system what the operators have used, and saves it against a power cut.
func (h *host) measure() error {
	table := usageTable{}
	for id, m := range h.members {
		table[id] = m.measure()
	}
	fresh := usageFile + ".new"
	if err := fresh.Save(h.Record, table); err != nil {
		return err
	}
	return os.Rename(h.path(string(fresh)), h.path(string(usageFile)))
}
