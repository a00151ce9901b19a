package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// A worker logs one of these lines as it begins a restart.
const (
	RestartLine   = "a restart was asked for"
	OvertakenLine = "a copy of this operator has used its TPM, so the worker starts anew"
	StuckLine     = "the TPM has failed, so the worker starts anew without the plans that it could not stamp"
)

// Restart implements monitor.Operator. It begins an ordinary stop, after which Run returns keeper.ErrRestart.
func (o *operator) Restart(ctx context.Context) error {
	if err := o.checkRestart(ctx); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	if !o.restarting.Swap(true) {
		o.log.Info(RestartLine)
		o.beginStop()
	}
	return nil
}

// restartIfUnstamped ends a worker that can write no more plans. An ordinary stop would wait for just those.
// A new one stages no plan while the TPM is away, and so can sign blocks, and under its fellows' plans.
func (o *operator) restartIfUnstamped(ctx context.Context) {
	looks := time.NewTicker(o.config.pace())
	defer looks.Stop()
	line := ""
	for wasStuck := false; line == ""; {
		select {
		case <-ctx.Done():
			return
		case <-o.stamps.Overtaken():
			line = OvertakenLine
		case <-looks.C:
			isStuck := o.stamps.IsStuck() && o.controls.Parent != nil
			if wasStuck && isStuck {
				line = StuckLine
			}
			wasStuck = isStuck
		}
	}
	o.restarting.Store(true)
	o.log.Info(line)
	o.platform.Post(o.platform.stop)
}

// checkRestart returns why the next worker would not start, or would not sign.
func (o *operator) checkRestart(ctx context.Context) error {
	if o.controls.Parent == nil {
		return errors.New("this operator runs with no keeper")
	}
	var inForce Config
	select {
	case inForce = <-o.inForce:
		defer func() { o.inForce <- inForce }()
	case <-ctx.Done():
		return ctx.Err()
	}
	config, err := LoadConfig(filepath.Join(o.dir, ConfigFile), o.controls.Overrides...)
	if err != nil {
		return err
	}
	next := &operator{dir: o.dir, config: config, seams: o.seams, log: o.log, shareDB: o.shareDB}
	if err := next.readSettings(); err != nil {
		return err
	}
	_, misfit := next.checkChain(!o.pinned.waiting())
	if err := cmp.Or(next.checkOwnRecord(), o.checkFiles(), misfit); err != nil {
		return err
	}
	if err := config.TryPorts(o.seams.Sockets, o.dir, inForce.Listen, inForce.StatusListen); err != nil {
		return err
	}
	var unfit error
	var successor sync.WaitGroup // it may try the nodes too, and the caller has no time for one trial after the other
	successor.Go(func() { unfit = o.controls.Parent.CheckSuccessor(ctx) })
	_, _, err = o.tryChangedNodes(ctx, config, inForce)
	successor.Wait()
	return cmp.Or(err, unfit)
}

var errLostDefinition = errors.New("the next worker would not sign for a pool whose definition is gone: take it again with `splitkey serve`")

// checkFiles fails if the vault, the slashing store or a pool's definition has since become one that a start refuses.
func (o *operator) checkFiles() error {
	if err := checkFolder(o.dir); err != nil {
		return err
	}
	if slices.ContainsFunc(o.lostDefinitions(), o.logs.HasFollowed) { // without the others we have started too
		return errLostDefinition
	}
	return o.shareDB.CheckFile()
}

// checkFolder is the part of checkFiles that needs no open vault.
func checkFolder(dir string) error {
	keys := filepath.Join(dir, sharedb.File)
	if _, err := os.Stat(keys); err != nil {
		return err
	}
	if disk.Exposed(keys) {
		return fmt.Errorf("%s: %w", keys, vault.ErrExposed)
	}
	_, noData := disk.ReadOnly(filepath.Join(dir, DataDir))
	if err := cmp.Or(noData, disk.CheckReplaceable(keys), disk.CheckReplaceable(filepath.Join(dir, DataDir, slashing.File))); err != nil {
		return err
	}
	if damage := DamagedPoolFiles(dir); len(damage) > 0 {
		return fmt.Errorf("the next worker would not serve each pool: %s", damage[0])
	}
	return nil
}

// checkChain holds the settings against the record's chain spec, as a start does once a node answers.
// hasSpec says whether the running worker has one. If neither has, there is no chain.
func (o *operator) checkChain(hasSpec bool) (*duty.Chain, error) {
	spec := o.record.ChainSpec()
	switch {
	case spec.IsZero() && hasSpec:
		return nil, fmt.Errorf("%s has lost its chain spec, so the next worker would not sign: %w", RecordFile, ErrNoChainSpec)
	case spec.IsZero():
		return nil, nil //nolint:nilnil // see above
	}
	chain := duty.NewChain(o.record.Network, spec)
	return chain, o.config.SetDeadlines(chain)
}
