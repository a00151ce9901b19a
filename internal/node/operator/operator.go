// Package operator is the one place that wires a clock, a disk, links and a beacon node to the engine.
package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/logbuffer"
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keymanager"
)

// Seams are where the lab can replace the clock, the disk, the links or the engine. A nil field means the real one.
type Seams struct {
	Now     func() time.Time // the wall clock
	FS      func(dir string) (disk.FS, error)
	Links   func(p2p.Config, p2p.Handler) (p2p.Links, error)
	Machine func(honest *engine.Engine, cfg engine.Config) engine.Machine
}

func (s *Seams) fillDefaults() {
	if s.Now == nil {
		s.Now = time.Now
	}
	if s.FS == nil {
		s.FS = disk.OS
	}
	if s.Links == nil {
		s.Links = p2p.Open
	}
	if s.Machine == nil {
		s.Machine = func(honest *engine.Engine, _ engine.Config) engine.Machine { return honest }
	}
}

// operator is what exists from the start. What needs the chain, and so a beacon node's answer, is in driver.
type operator struct {
	dir        string
	config     Config
	record     manifest.OperatorRecord
	shareDB    *sharedb.DB
	keyManager *keymanager.Manager
	peerList   peerList
	seams      Seams
	log        *slog.Logger
	logDropped func() uint64
	node       *beacon.Client
	store      *slashing.Store
	links      p2p.Links
	done       <-chan struct{}
	events     chan engine.Event
	limits     chan engine.SigningLimitSet
	limitsMu   sync.Mutex    // held from a SetSigningLimit to its answer
	reseat     chan struct{} // the share database has changed

	driver       atomic.Pointer[driver]          // nil until the engine runs, and its frames are dropped until then
	inService    atomic.Pointer[cluster.Cluster] // the seats last handed to the engine
	blockSenders atomic.Pointer[engine.ExpectBlocks]
	statusMu     sync.Mutex
	status       engine.State // as of the engine's last step
	complaints   throttle     // of beacon nodes
}

// Run runs the operator whose folder is dir, until ctx ends.
func Run(ctx context.Context, dir string, config Config, unlock Unlock, log *logbuffer.Log, seams Seams) (err error) {
	seams.fillDefaults()
	ctx, stop := context.WithCancel(ctx)
	var opened []io.Closer
	var background sync.WaitGroup
	defer func() {
		stop()
		background.Wait()
		for _, closer := range slices.Backward(opened) {
			err = errors.Join(err, closer.Close())
		}
	}()
	// Events are not buffered: each link then has one frame waiting at most, and they take turns.
	o := &operator{dir: dir, config: config, seams: seams, log: log.Logger, logDropped: log.Dropped, done: ctx.Done(), events: make(chan engine.Event), reseat: make(chan struct{}, 1), limits: make(chan engine.SigningLimitSet, 1)}

	if o.node, err = beacon.New(config.Beacon...); err != nil {
		return fmt.Errorf("%w; set beacon in %s, or give --beacon URL", err, ConfigFile)
	}
	lock, err := Lock(dir)
	if err != nil {
		return err
	}
	opened = append(opened, lock)
	if o.record, err = LoadRecord(dir); err != nil {
		return err
	}
	// A person may take any time over the password, so the fence is placed after that.
	password, err := unlock(o.config.PasswordPath(dir))
	if err != nil {
		return err
	}
	clock := recovery.NewClock(o.instant(), o.config.MaxClockSkew)
	folderOpen, chainFound := make(chan struct{}), make(chan error, 1)
	o.node.Require(o.record.Network)
	var chain *duty.Chain
	go func() {
		var err error
		chain, err = o.awaitChain(ctx, clock, folderOpen)
		chainFound <- err
	}()

	if err := o.openShareDB(password); err != nil {
		return err
	}
	collectOnlyWhenFull()
	for _, open := range []func() (io.Closer, error){o.openStore, o.openLinks, o.serveStatus} {
		closer, err := open()
		if err != nil {
			return err
		}
		opened = append(opened, closer)
	}
	close(folderOpen)
	background.Go(func() { o.keyManager.Run(ctx) })
	background.Go(func() { o.followShareDB(ctx) })
	log.Info("started", "operator", o.record.ID, "validators", o.shareDB.Contents().Count().Validators, "listen", o.config.Listen)

	if err := <-chainFound; err != nil {
		return err
	}
	if chain != nil {
		o.drive(ctx, chain, clock)
	}
	log.Info("stopped")
	return nil
}

func (o *operator) running() bool { return o.driver.Load() != nil }

func (o *operator) openStore() (io.Closer, error) {
	fs, err := o.seams.FS(filepath.Join(o.dir, DataDir))
	if err != nil {
		return nil, err
	}
	owner := slashing.Owner{Network: o.record.Network.GenesisValidatorsRoot, Identity: o.record.Identity}
	if o.store, err = slashing.Open(fs, owner); err != nil {
		return nil, err
	}
	if name := o.store.SetAside(); name != "" {
		o.log.Error("the slashing store is corrupt; it was set aside, and we catch up as from an empty one. Check the disk", "file", name)
	}
	return o.store, nil
}
