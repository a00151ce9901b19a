package logkeeper

import (
	"context"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// FirstUnjustified returns the number of a view's first record that nobody can have had as final by the end of the start
// epoch, or 0 if our nodes show none. It waits for them only if the view has records that are not final.
//
// A checkpoint is justified an epoch before it is final, and two thirds of the stake then follow only chains that show that.
// Both nodes must agree, since an execution node's finalised block can stand still by itself.
func (k *Keeper) FirstUnjustified(ctx context.Context, id manifest.Digest, start duty.Epoch, view anchor.Tip) uint64 {
	p, r := k.linkedPools()[id], k.linkedReadingsOf(id)
	if _, read := r.headEpoch(); !read || p == nil || k.Justified == nil || r.problem != nil {
		return 0
	}
	if r.final.list.Has(view) || !r.head.list.Has(view) {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, p.patience())
	defer cancel()
	if busy, _ := r.headNode.BusyLately(ctx, r.headBlock, r.clock, start); !busy { // a node that fails shows nothing
		return 0
	}
	justified, err := k.Justified(ctx, start)
	if err != nil || justified >= viewEnd(start) {
		return 0
	}
	mayBeFinal := max(r.final.list.Len(), r.head.list.Through(r.clock.BlockTime(r.clock.FirstSlot(justified))).Len())
	if uint64(mayBeFinal) >= view.Count {
		return 0
	}
	return uint64(mayBeFinal) + 1
}
