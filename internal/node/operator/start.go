package operator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// awaitChain waits until a beacon node has named its chain and the folder is open. It runs beside the opening,
// since the fence can be no earlier than the node's first answer allows. It returns no chain if ctx ends first.
func (o *operator) awaitChain(ctx context.Context, startup *engine.Startup, folderOpen <-chan struct{}) (chain *duty.Chain, err error) {
	const pause = 250 * time.Millisecond
	for isOpen := false; ; {
		if !startup.Heard() {
			switch chain, err = o.askChain(ctx, startup); {
			case errors.Is(err, beacon.ErrWrongNetwork):
				return nil, fmt.Errorf("%w; point beacon at a node of this operator's network", err)
			case err != nil && !errors.Is(err, beacon.ErrNoGenesis) && ctx.Err() == nil:
				o.Trouble(err)
			}
		}
		startup.Look(o.instant(), pause+o.config.pace(), o.config.MaxClockSkew)
		if isOpen && len(o.links.Stats().SelfTwinReporters) > 0 {
			startup.NoteTwin()
		}
		if isOpen && startup.Heard() {
			return chain, o.config.SetDeadlines(chain)
		}
		select {
		case <-folderOpen:
			isOpen, folderOpen = true, nil
		case <-time.After(pause):
		case <-ctx.Done():
			return nil, nil
		}
	}
}

func (o *operator) askChain(ctx context.Context, startup *engine.Startup) (*duty.Chain, error) {
	ctx, cancel := context.WithTimeout(ctx, o.config.pace())
	defer cancel()
	chain, err := o.node.Chain(ctx)
	if err != nil {
		return nil, err
	}
	asked := o.instant()
	slots, err := o.node.CurrentSlot(ctx)
	if err != nil {
		return nil, err
	}
	if slots.Earliest != slots.Latest { // the first answer both places the fence and says what has begun
		return nil, clocksDiffer(slots)
	}
	startup.Hear(asked, slots.Latest)
	return chain, nil
}

func clocksDiffer(s beacon.Slots) error {
	return fmt.Errorf("the nodes' clocks differ: one is in slot %d and another in %d. While that lasts nothing is signed; set them, or remove the wrong node", s.Earliest, s.Latest)
}
