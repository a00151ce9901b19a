package coordinator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/logcopy"
)

// Upgrade raises the log to this build's version, after the pool's delay. It refuses while an operator may be unable to read on.
func (p *Pool) Upgrade(ctx context.Context) error {
	c := p.newCommand(ctx)
	if err := c.read(); err != nil {
		return err
	}
	if c.State().Version < poolstate.Version {
		if err := c.checkAllUpgraded(); err != nil {
			return err
		}
	}
	return p.orderDelayed(ctx, func() (mandate.Order, error) { return mandate.Order{Version: new(uint32(poolstate.Version))}, nil })
}

// shutOutOldReaders ends an upgrade. v0.3.1 takes the log for whole until it meets a record that it cannot read.
func (c *command) shutOutOldReaders() error {
	if c.State().Version < poolstate.Version || c.State().HasShutOutOldReaders() {
		return nil
	}
	if err := c.sendMemos("first record of the new version", logcopy.Memo{}); err != nil {
		return err
	}
	return c.read()
}

// awaitShutOut waits until that record is final, and sends it again after a reorg.
func (c *command) awaitShutOut() (err error) {
	const mostSends = 3
	for sends := 0; sends < mostSends && c.State().Version >= poolstate.Version; sends++ {
		if err = c.shutOutOldReaders(); err == nil {
			err = c.awaitFinal((*poolstate.State).HasShutOutOldReaders)
		}
		if !errors.Is(err, errReorg) {
			break
		}
	}
	return err
}

func (c *command) checkAllUpgraded() error {
	c.rollCall()
	var names []string
	for _, id := range c.serving() {
		if !c.versions.IsUpgraded(id) {
			names = append(names, c.State().Operators[id].Name)
		}
	}
	if len(names) > 0 {
		return fmt.Errorf("%s run an earlier release or do not answer, so the log keeps its version. An earlier release could read it "+
			"no further: have them upgrade, or retire them with `splitkey pool replace`", strings.Join(names, ", "))
	}
	return c.checkNewcomersUpgraded(c.waitingForAdmission())
}

// checkNewcomersUpgraded fails if an operator that is to be admitted may be unable to read the log's latest version.
// One whose record is from an earlier release must say so itself.
func (c *command) checkNewcomersUpgraded(records []manifest.OperatorRecord) error {
	asked := manifest.Roster{}
	for _, record := range records {
		if !record.ReadsLatestFold() {
			asked[record.ID] = record
		}
	}
	conns := c.readerOf(asked).Connect(c.ctx, nil)
	defer conns.Close()
	ids := slices.Sorted(maps.Keys(asked))
	conns.RollCall(ids)
	if ids = slices.DeleteFunc(ids, conns.Versions().IsUpgraded); len(ids) > 0 {
		id := ids[0]
		why := "runs an earlier release"
		if err := conns.Results()[id]; err != nil {
			why = fmt.Sprintf("has a record from an earlier release, and does not answer (%v)", err)
		}
		return fmt.Errorf("%s %s. An earlier release cannot read version %d of the pool's log: have that operator upgrade, "+
			"serve the pool and run, and try again", asked[id].Name, why, poolstate.Version)
	}
	return nil
}
