package logkeeper

import (
	"errors"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// LaneEpoch returns the epoch of the head at which the last reading has found a pool's lane, unless that reading failed.
// Unlike HeadEpoch, it asks nothing of the old log.
func (k *Keeper) LaneEpoch(id manifest.Digest) (_ duty.Epoch, read bool) {
	return k.linkedReadingsOf(id).laneEpoch()
}

func (r *readings) laneEpoch() (_ duty.Epoch, read bool) {
	if r == nil || r.headNode == nil {
		return 0, false
	}
	if isUnexplained := errors.Is(r.problem, poolstate.ErrOldLog) && r.head.state.Unexplained(); r.problem != nil && !isUnexplained {
		return 0, false
	}
	return r.clock.Epoch(r.headBlock.Time), true
}
