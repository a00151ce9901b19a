// Package operator is the one place that wires a clock, a disk, links and a beacon node to the engine.
package operator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/beacon"
	"github.com/splitkey/splitkey/internal/disk"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/engine"
	"github.com/splitkey/splitkey/internal/mesh"
	"github.com/splitkey/splitkey/internal/slashing"
	"github.com/splitkey/splitkey/internal/status"
)

// Seams are where the world enters. Each one left nil is the real thing.
type Seams struct {
	Now     func() time.Time // the wall clock
	FS      func(dir string) (disk.FS, error)
	Links   func(mesh.Config, mesh.Handler) (mesh.Links, error)
	Machine func(honest *engine.Engine, cfg engine.Config) engine.Machine
}

func (s *Seams) fill() {
	if s.Now == nil {
		s.Now = time.Now
	}
	if s.FS == nil {
		s.FS = disk.OS
	}
	if s.Links == nil {
		s.Links = mesh.Open
	}
	if s.Machine == nil {
		s.Machine = func(honest *engine.Engine, _ engine.Config) engine.Machine { return honest }
	}
}

type operator struct {
	config Config
	folder
	seams  Seams
	log    *slog.Logger
	node   *beacon.Client
	store  *slashing.Store
	links  mesh.Links
	done   <-chan struct{}
	events chan engine.Event

	running      atomic.Bool // until the engine runs, frames are dropped
	blockSenders atomic.Pointer[engine.ExpectBlocks]
	statusMu     sync.Mutex
	status       engine.Status
	complaints   throttle
}

// Run runs the operator whose folder is dir, until ctx ends. Beacon nodes given here replace the configured ones.
func Run(ctx context.Context, dir string, log *slog.Logger, seams Seams, beacons ...string) (err error) {
	collectOnlyWhenFull()
	seams.fill()
	ctx, stop := context.WithCancel(ctx)
	var opened []io.Closer
	defer func() {
		stop()
		for i := len(opened) - 1; i >= 0; i-- {
			err = errors.Join(err, opened[i].Close())
		}
	}()
	// Events are not buffered: each link then has one frame waiting at most, and they take turns.
	o := &operator{seams: seams, log: log, done: ctx.Done(), events: make(chan engine.Event)}

	if o.config, err = LoadConfig(filepath.Join(dir, ConfigFile)); err != nil {
		return err
	}
	if err := o.connect(beacons); err != nil {
		return err
	}
	lock, err := lockFolder(dir)
	if err != nil {
		return err
	}
	opened = append(opened, lock)
	startup, isOpen, found := engine.NewStartup(o.instant()), make(chan struct{}), make(chan error, 1)
	if o.folder, err = loadFolder(dir, o.config.ID); err != nil {
		return err
	}
	o.node.Require(o.cluster.Network)
	var chain *duty.Chain
	go func() {
		var err error
		chain, err = o.awaitChain(ctx, startup, isOpen)
		found <- err
	}()

	for _, open := range []func(dir string) (io.Closer, error){o.openStore, o.openLinks, o.serveStatus} {
		closer, err := open(dir)
		if err != nil {
			return err
		}
		opened = append(opened, closer)
	}
	close(isOpen)
	log.Info("started", "operator", o.config.ID, "validators", len(o.cluster.Validators()), "listen", o.config.Listen)

	if err := <-found; err != nil {
		return err
	}
	if chain != nil {
		o.drive(ctx, chain, startup)
	}
	log.Info("stopped")
	return nil
}

func lockFolder(dir string) (io.Closer, error) {
	run := filepath.Join(dir, RunDir)
	if err := os.MkdirAll(run, 0o700); err != nil {
		return nil, err
	}
	return disk.Lock(run)
}

func (o *operator) openStore(dir string) (io.Closer, error) {
	fs, err := o.seams.FS(filepath.Join(dir, DataDir))
	if err != nil {
		return nil, err
	}
	owner := slashing.Owner{Network: o.cluster.Network.GenesisValidatorsRoot, Identity: [32]byte(o.identity.Public().(ed25519.PublicKey))}
	if o.store, err = slashing.Open(fs, owner); err != nil {
		return nil, err
	}
	if name := o.store.SetAside(); name != "" {
		o.log.Error("the slashing store is corrupt; it was set aside, and we catch up as from an empty one. Check the disk", "file", name)
	}
	return o.store, nil
}

func (o *operator) serveStatus(dir string) (io.Closer, error) {
	return status.Serve(o.config.StatusListen, filepath.Join(dir, StatusFile), o)
}

// Report implements status.Operator.
func (o *operator) Report() status.Report {
	links := o.links.Status()
	o.statusMu.Lock()
	defer o.statusMu.Unlock()
	return status.Report{
		Operator:   o.config.ID,
		Validators: len(o.cluster.Validators()),
		Ready:      o.running.Load(),
		Links:      status.Links(links),
		Beacons:    o.node.Health(),
		SetAside:   o.store.SetAside(),
		Status:     o.status,
	}
}

// Vouch implements status.Operator.
func (o *operator) Vouch(context.Context) error {
	if !o.running.Load() {
		return errors.New("it has not reached its beacon node yet, so it has no fence to drop")
	}
	o.post(engine.Vouch{})
	return nil
}

// sleep reports whether it slept to the end.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
