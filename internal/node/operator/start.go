package operator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// awaitChain waits until a beacon node has named its chain and the folder is open. It returns no chain if ctx ends first.
// Nothing is signed meanwhile, so the start stays where the process began, however slow the disk or the node is.
// Only a jump of the clock, a stall or a twin moves it.
func (o *operator) awaitChain(ctx context.Context, clock *recovery.Clock, folderOpen <-chan struct{}) (chain *duty.Chain, err error) {
	const pause = 250 * time.Millisecond
	for isOpen := false; ; {
		if chain == nil {
			switch chain, err = o.askChain(ctx); {
			case errors.Is(err, beacon.ErrWrongNetwork):
				return nil, fmt.Errorf("%w; point beacon at a node of this operator's network", err)
			case err != nil && !errors.Is(err, beacon.ErrNoGenesis) && ctx.Err() == nil:
				o.Trouble(err)
			}
		}
		clock.Look(o.instant(), pause+o.config.pace())
		if isOpen && len(o.links.Stats().SelfTwinReporters) > 0 {
			clock.Restart()
		}
		if isOpen && chain != nil {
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

func (o *operator) askChain(ctx context.Context) (*duty.Chain, error) {
	ctx, cancel := context.WithTimeout(ctx, o.config.pace())
	defer cancel()
	return o.node.Chain(ctx)
}
