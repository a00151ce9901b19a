package operator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/beacon"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/engine"
)

// awaitChain waits until the beacon node has named its chain and the folder is open. It runs beside the opening,
// since the fence can be no earlier than the node's first answer allows. It returns no chain if ctx ends first.
func (o *operator) awaitChain(ctx context.Context, startup *engine.Startup, opened <-chan struct{}) (chain *duty.Chain) {
	const pause = 250 * time.Millisecond
	for isOpen := false; ; {
		if !startup.Heard() {
			var err error
			if chain, err = o.askChain(ctx, startup); err != nil && !errors.Is(err, beacon.ErrNoGenesis) && ctx.Err() == nil {
				o.Trouble(err)
			}
		}
		startup.Look(o.instant(), pause+o.config.Deadline, o.config.MaxClockSkew)
		if isOpen && len(o.links.Status().SelfTwinReporters) > 0 {
			startup.NoteTwin()
		}
		if isOpen && startup.Heard() {
			return chain
		}
		select {
		case <-opened:
			isOpen, opened = true, nil
		case <-time.After(pause):
		case <-ctx.Done():
			return nil
		}
	}
}

func (o *operator) askChain(ctx context.Context, startup *engine.Startup) (*duty.Chain, error) {
	ctx, cancel := context.WithTimeout(ctx, o.config.Deadline)
	defer cancel()
	chain, err := o.node.Chain(ctx)
	if err != nil {
		return nil, err
	}
	chain.Deadline = o.config.Deadline
	asked := o.instant()
	slot, err := o.node.CurrentSlot(ctx)
	if err == nil {
		startup.Hear(asked, slot)
	}
	return chain, err
}

func (o *operator) checkChain(c *duty.Chain) error {
	if want := o.cluster.Network; c.GenesisValidatorsRoot != want.GenesisValidatorsRoot || c.GenesisForkVersion != want.GenesisForkVersion {
		return fmt.Errorf("the beacon node is on network %v, genesis fork %v, but %s is for %v, genesis fork %v; point beacon at a node of that network",
			c.GenesisValidatorsRoot, c.GenesisForkVersion, ClusterFile, want.GenesisValidatorsRoot, want.GenesisForkVersion)
	}
	if c.Deadline > c.SlotLength {
		return fmt.Errorf("deadline is %v, but this chain's slots last only %v; lower it in %s", c.Deadline, c.SlotLength, ConfigFile)
	}
	return nil
}
