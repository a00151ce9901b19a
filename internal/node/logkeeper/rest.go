package logkeeper

import (
	"context"
	"time"
)

const (
	// restSlots is how old our head may grow while a lane is at rest, if there is no other node to turn to.
	restSlots = 16
	// leastFinalityLag is how many epochs the reach lies behind the present at best.
	leastFinalityLag = 2
)

// isAtRest reports whether a reading would show nothing but a later block of the same epoch: all records are final,
// finality can go no further in this epoch, and the node's latest block has no new record.
// To find that out takes one small request. A reading takes three, two of them for whole blocks.
func (p *pool) isAtRest(ctx context.Context) bool {
	r, nodes := p.published.Load(), p.keeper.Nodes()
	isWell := r.problem == nil && !r.head.state.Damaged() && r.unsaved == nil && len(nodes) > 0 && r.headNode == nodes[0]
	hasNewSpec := !p.hadSpec && !p.keeper.Spec().IsZero()
	if !isWell || hasNewSpec || !r.final.state.Opened || len(r.tail) > 0 || r.headBlock.Time == 0 {
		return false
	}
	oldest := time.Duration(restSlots)
	if len(nodes) > 1 {
		oldest = freshSlots // only a reading shows that a node has stalled
	}
	now := p.keeper.Now()
	if now.Sub(r.clock.Moment(r.headBlock.Time)) > oldest*p.slot() || now.Before(r.clock.Moment(r.headBlock.Time)) {
		return false
	}
	epoch := r.clock.Epoch(r.headBlock.Time)
	genesis := time.Unix(int64(r.final.state.Genesis()), 0)
	epochEnds := genesis.Add(time.Duration(r.clock.FirstSlot(epoch+1)) * p.slot())
	if reach, known := r.reach(); !known || reach+leastFinalityLag < epoch || !now.Before(epochEnds) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, p.patience())
	defer cancel()
	return p.isFollowed() && nodes[0].HasLatestTip(ctx, r.final.state.Lane.ID, r.head.list.Tip())
}
