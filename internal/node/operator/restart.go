package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// RestartLine is what a worker logs as it begins a restart.
const RestartLine = "a restart was asked for"

// Restart implements monitor.Operator. It begins an ordinary stop, after which Run returns keeper.ErrRestart.
func (o *operator) Restart(ctx context.Context) error {
	if err := o.checkRestart(ctx); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	if !o.restarting.Swap(true) {
		o.log.Info(RestartLine)
		o.platform.Post(func() { o.driver.Stop(o.platform.stop) })
	}
	return nil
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
	if err := cmp.Or(next.checkOwnRecord(), o.checkFiles(), o.checkDeadlines(config)); err != nil {
		return err
	}
	if err := config.TryPorts(o.seams.Sockets, inForce.Listen, inForce.StatusListen); err != nil {
		return err
	}
	if _, _, err := o.tryChangedNodes(ctx, config, inForce); err != nil {
		return err
	}
	return o.controls.Parent.CheckSuccessor(ctx)
}

// checkFiles fails if the vault, the slashing store or a pool's definition has since become one that a start refuses.
func (o *operator) checkFiles() error {
	if err := checkFolder(o.dir); err != nil {
		return err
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

func (o *operator) checkDeadlines(next Config) error {
	timing := o.specTiming.Load()
	if timing == nil {
		return nil // we sign nothing either
	}
	return next.SetDeadlines(timingOf(timing))
}

// timingOf copies what Config.SetDeadlines reads of a chain.
func timingOf(chain *duty.Chain) *duty.Chain {
	return &duty.Chain{SlotLength: chain.SlotLength, Deadline: chain.Deadline}
}
