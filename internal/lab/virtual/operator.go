package virtual

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/faults"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/node/doctor"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// Operator is one operator's machine. What a script does to it goes into the record, as a scenario's event would.
// A script must not kill or pause an operator while an event of the scenario does.
type Operator struct {
	ID    uint32
	Dir   string  // its folder, on the real disk
	Nodes []*Node // the scenario's faults touch only the first
	// Seams, if set, may change the seams of each process that starts from now on.
	Seams func(*operator.Seams)

	network     *Network
	machine     netip.Addr
	moves       int
	behindNAT   bool
	clockOffset atomic.Int64

	// The faults that the script began and has not ended.
	down, paused, wrongClock *scenario.Fault

	mu        sync.Mutex
	current   *process   // nil while the operator is down
	spared    *parent    // the keeper, while only the worker is down
	processes []*process // all that were ever started, twins too
}

// Backup is a copy of an operator's slashing store and its vault.
type Backup struct {
	data  faults.Folder
	vault []byte
}

func newOperator(n *Network, id uint32) *Operator {
	return &Operator{ID: id, Dir: record.OperatorDir(n.Dir, id), network: n, machine: machineOf(id, 0)}
}

// AddNode starts one more beacon node for the operator. The operator uses it once its configuration names the node.
func (o *Operator) AddNode() *Node {
	var view uint32
	if len(o.Nodes) == 0 {
		view = o.ID
	}
	node := o.network.newNode(machineOf(o.ID, 1+len(o.Nodes)), view)
	o.Nodes = append(o.Nodes, node)
	return node
}

// AddLocalNode is AddNode for a node on the operator's own machine.
func (o *Operator) AddLocalNode() *Node {
	node := o.network.newNode(machineOf(o.ID, 0), 0)
	o.Nodes = append(o.Nodes, node)
	return node
}

// Configure edits the operator's configuration file.
func (o *Operator) Configure(edit func(*operator.Config)) {
	o.network.T.Helper()
	path := filepath.Join(o.Dir, operator.ConfigFile)
	config, err := operator.LoadConfig(path)
	o.network.must(err)
	edit(&config)
	o.network.must(config.Save(path))
}

// Start starts an operator that is down, or whose process has ended by itself.
func (o *Operator) Start() {
	o.network.T.Helper()
	if o.Running() {
		o.network.T.Fatalf("operator %d is running already", o.ID)
	}
	o.start()
	o.network.end(&o.down)
	synctest.Wait()
}

// Kill ends the operator at once, as SIGKILL does. Its disk stays intact.
func (o *Operator) Kill() { o.takeDown(scenario.Details{}) }

// KillWorker is Kill, but spares the keeper until the next Start.
func (o *Operator) KillWorker() { o.takeDown(scenario.Details{Only: scenario.OnlyWorker}) }

// Stop asks the operator to end, as SIGTERM does, and returns once it has. Time may pass meanwhile.
func (o *Operator) Stop() {
	if p := o.process(); p != nil {
		p.askToStop()
		<-p.exited
	}
	o.takeDown(scenario.Details{Graceful: true})
}

// AskToStop is the beginning of Stop. Call Stop later, so that the record has the absence.
func (o *Operator) AskToStop() {
	o.process().askToStop()
	synctest.Wait()
}

// Absence is when an operator's process exited, and when the next was started, in slots.
type Absence struct{ Exited, Started float64 }

// StopAndStart asks some operators to stop at the same moment, and starts each one some time after its own exit.
// It returns once all have been started.
func (n *Network) StopAndStart(down time.Duration, operators ...*Operator) []Absence {
	absences := make([]Absence, len(operators))
	var restarts sync.WaitGroup
	for i, o := range operators {
		restarts.Go(func() {
			o.Stop()
			absences[i].Exited = n.Now()
			time.Sleep(down)
			o.start()
			n.end(&o.down)
			absences[i].Started = n.Now()
		})
	}
	restarts.Wait()
	synctest.Wait()
	return absences
}

// Reload has the operator read its configuration file again, as `splitkey reload` does.
func (o *Operator) Reload() (monitor.Reloaded, error) { return o.Monitor().Reload(o.network.ctx) }

// Restart kills the operator, and starts it again after some time.
func (o *Operator) Restart(after time.Duration) {
	o.Kill()
	o.network.RunFor(after)
	o.Start()
}

func (o *Operator) takeDown(how scenario.Details) {
	n := o.network
	n.T.Helper()
	if o.down != nil {
		n.T.Fatalf("operator %d is down already", o.ID)
	}
	how.Disk = scenario.DiskIntact
	o.halt(how)
	n.end(&o.paused)
	o.down = n.beginScripted(o.ID, scenario.Kill, how)
	n.must(o.recordStore())
}

// Pause stops the operator's loop and its traffic, as SIGSTOP does. Its clocks go on.
func (o *Operator) Pause() {
	o.process().setPaused(true, true)
	o.paused = o.network.beginScripted(o.ID, scenario.Pause, scenario.Details{})
}

// Resume ends a Pause.
func (o *Operator) Resume() {
	o.process().setPaused(false, false)
	o.network.end(&o.paused)
}

// SetClock puts the operator's wall clock off by an offset, also for its later processes. Zero puts it right.
func (o *Operator) SetClock(offset time.Duration) {
	o.clockOffset.Store(int64(offset))
	o.mu.Lock()
	for _, p := range o.processes {
		wait.Signal(p.clockSet)
	}
	o.mu.Unlock()
	o.network.end(&o.wrongClock)
	if offset != 0 {
		o.wrongClock = o.network.beginScripted(o.ID, scenario.Clock, scenario.Details{OffsetMS: offset.Milliseconds()})
	}
}

// CountAsFaulty tells the audit that the operator is faulty until end is called. It is for harm that the script does
// by middleware or by seams. The record shows it as beacon_down.
func (o *Operator) CountAsFaulty() (end func()) {
	f := o.network.beginScripted(o.ID, scenario.BeaconDown, scenario.Details{})
	return func() { o.network.end(&f) }
}

// BackUp copies the operator's slashing store and its vault. The operator may be running.
func (o *Operator) BackUp() Backup {
	o.network.T.Helper()
	data, err := faults.ReadFolder(o.dataDir())
	o.network.must(err)
	vault, err := os.ReadFile(filepath.Join(o.Dir, sharedb.File))
	o.network.must(err)
	return Backup{data: data, vault: vault}
}

// RestoreStore gives an operator that is down the slashing store of a backup.
func (o *Operator) RestoreStore(backup Backup) {
	o.network.T.Helper()
	o.replaceStore(backup.data, scenario.DiskStale)
}

// RestoreAll gives an operator that is down both the slashing store and the vault of a backup.
func (o *Operator) RestoreAll(backup Backup) {
	o.network.T.Helper()
	o.RestoreStore(backup)
	o.network.must(os.WriteFile(filepath.Join(o.Dir, sharedb.File), backup.vault, 0o600))
}

// EmptyStore leaves an operator that is down with its keys and its configuration only.
func (o *Operator) EmptyStore() {
	o.network.T.Helper()
	o.replaceStore(nil, scenario.DiskEmpty)
}

func (o *Operator) replaceStore(with faults.Folder, kind string) {
	o.network.T.Helper()
	if o.down == nil {
		o.network.T.Fatalf("operator %d must be killed or stopped before its disk is changed", o.ID)
	}
	o.network.must(o.writeStore(with))
	o.down.Disk = kind
}

// Running reports whether the operator has a process that has not ended.
func (o *Operator) Running() bool {
	p := o.process()
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// Err returns why the operator's process ended by itself, or nil. The audit counts such an end as audit.Crash.
func (o *Operator) Err() error {
	if p := o.process(); p != nil && !o.Running() {
		return p.err
	}
	return nil
}

// Monitor returns a client of the operator's status service, which `splitkey status` and `splitkey vouch` use.
func (o *Operator) Monitor() *monitor.Client {
	o.network.T.Helper()
	client, err := monitor.FindOver(o.network.outside, filepath.Join(o.Dir, operator.StatusFile))
	o.network.must(err)
	return client
}

// Status asks the operator how it is doing.
func (o *Operator) Status() monitor.Status {
	o.network.T.Helper()
	status, err := o.Monitor().Status(o.network.ctx)
	o.network.must(err)
	return status
}

// Overview asks for all that the operator's page shows. It fails if the operator is down, or takes longer than patience.
func (o *Operator) Overview(patience time.Duration) (monitor.Overview, error) {
	ctx, cancel := context.WithTimeout(o.network.ctx, patience)
	defer cancel()
	client, err := monitor.FindOver(o.network.outside, filepath.Join(o.Dir, operator.StatusFile))
	if err != nil {
		return monitor.Overview{}, err
	}
	return client.Overview(ctx)
}

// Metrics returns what Prometheus would read from the operator.
func (o *Operator) Metrics() string {
	o.network.T.Helper()
	_, text := o.Get("/metrics")
	return text
}

// Get asks the operator's status service for a path.
func (o *Operator) Get(path string) (code int, body string) {
	o.network.T.Helper()
	client := http.Client{Transport: sockets.Transport(o.network.outside)}
	defer client.CloseIdleConnections()
	response, err := client.Get(o.Monitor().URL() + path)
	o.network.must(err)
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(response.Body)
	o.network.must(err)
	return response.StatusCode, string(text)
}

// Doctor runs `splitkey doctor --quick` on the operator's machine, but with a true clock. Time may pass meanwhile.
func (o *Operator) Doctor() []doctor.Finding { return o.examine(true, "") }

// Rehearse is Doctor without --quick, and with some builders to try.
func (o *Operator) Rehearse(builders duty.BuilderList) []doctor.Finding {
	return o.examine(false, builders)
}

func (o *Operator) examine(quick bool, builders duty.BuilderList) []doctor.Finding {
	host := o.network.wires.Host(o.machine)
	defer host.Close()
	config, err := operator.LoadConfig(filepath.Join(o.Dir, operator.ConfigFile))
	patient := doctor.Patient{Dir: o.Dir, Config: config, ConfigError: err, Unlock: unlock, Sockets: host, Quick: quick, Builders: builders}
	return patient.Examine(o.network.ctx)
}

// Shares returns what the operator's vault holds now.
func (o *Operator) Shares() *sharedb.Contents {
	o.network.T.Helper()
	contents, err := o.network.stage.Shares(o.ID)
	o.network.must(err)
	return contents
}

// Log returns what all of the operator's processes have logged, twins apart.
func (o *Operator) Log() string {
	text, _ := os.ReadFile(o.network.logPath(fmt.Sprint(o.ID))) // there is none before the first start
	return string(text)
}

func (o *Operator) dataDir() string { return filepath.Join(o.Dir, operator.DataDir) }

// scratch names a folder of the operator's that is no part of the record.
func (o *Operator) scratch(purpose string) string {
	return filepath.Join(o.network.Dir, "scratch", fmt.Sprintf("%d-%s", o.ID, purpose))
}

func (o *Operator) syncedCopy() faults.SyncedCopy { return faults.SyncedCopy(o.scratch("synced")) }

func (o *Operator) process() *process {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.current
}

func (o *Operator) setProcess(p *process) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.current = p
}

// swapSpared replaces the keeper that has no worker, and returns the one before. Either may be nil.
func (o *Operator) swapSpared(k *parent) *parent {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.spared, k = k, o.spared
	return k
}

func (o *Operator) start() {
	o.setProcess(o.spawn(o.Dir, fmt.Sprint(o.ID), o.syncedCopy(), o.swapSpared(nil)))
}

// halt ends the operator's processes, as a kill with these details does.
func (o *Operator) halt(how scenario.Details) {
	switch p := o.process(); {
	case p == nil && how.Only == "":
		if k := o.swapSpared(nil); k != nil {
			k.end()
		}
	case p == nil:
	case how.Only == scenario.OnlyWorker && p.keeper != nil:
		p.killWorker()
		p.keeper.takeOver()
		o.swapSpared(p.keeper)
	case how.Graceful:
		p.host.Thaw()
		p.stop()
	default:
		p.kill()
	}
	o.setProcess(nil)
}

func (o *Operator) killAll() {
	o.mu.Lock()
	processes := slices.Clone(o.processes)
	o.mu.Unlock()
	for _, p := range processes {
		p.kill()
	}
}

// recordStore records what the store holds while the operator is down, since the start rules would hide a missing fsync.
func (o *Operator) recordStore() error {
	look, err := o.network.stage.LookAtStore(o.ID)
	if err != nil {
		return err
	}
	o.network.mu.Lock()
	defer o.network.mu.Unlock()
	o.network.stores = append(o.network.stores, look)
	return nil
}

func (o *Operator) writeStore(with faults.Folder) error {
	if err := o.syncedCopy().Forget(); err != nil {
		return err
	}
	return with.Write(o.dataDir())
}
