package chain

import (
	"math"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// This file says when each slot's block comes, and which blocks make the canonical chain.

// never is the arrival of a block that has not come.
const never time.Duration = math.MaxInt64

// block is a slot's own block, orphaned or not.
type block struct {
	slot duty.Slot
	root duty.Root
	came time.Duration // never if the slot is empty, or the block is ours and has not landed
}

// drawEmptySlots draws the measured slots in which another's block never comes.
// It draws their number first, so that even a short run has its share.
func (w *World) drawEmptySlots() map[duty.Slot]bool {
	if w.plan.EmptyShare == 0 {
		return nil
	}
	var candidates []duty.Slot
	for s := w.first; w.measured(s); s++ {
		if !w.isOurs(s) {
			candidates = append(candidates, s)
		}
	}
	random := w.random("empty slots")
	count := int(w.plan.EmptyShare*float64(len(candidates)) + random.Float64()) // rounds up or down, without bias
	empty := map[duty.Slot]bool{}
	for _, i := range random.Perm(len(candidates))[:min(count, len(candidates))] {
		empty[candidates[i]] = true
	}
	return empty
}

// isOurs reports whether a slot can have no block but one of our validators'.
func (w *World) isOurs(s duty.Slot) bool {
	_, ours := w.ownProposer(s)
	return ours
}

func (w *World) blockOf(s duty.Slot) block {
	if w.isOurs(s) {
		return w.own.get(s)
	}
	if w.empty[s] {
		return block{slot: s, came: never}
	}
	t := w.plan.TimesOf(w.number(s))
	after := milliseconds(t.EarliestBlock + w.random("block time", uint64(s)).Int64N(t.LatestBlock-t.EarliestBlock+1))
	if !w.measured(s) {
		after = min(after, w.lateAfter(s))
	}
	return block{slot: s, root: w.root(canonical, uint64(s)), came: w.Start(s) + after}
}

// lateAfter returns how far into its slot a block can come and not be late.
// Under a fifth of the network can have voted for a later one. Only with Ethereum's times is any block late.
func (w *World) lateAfter(s duty.Slot) time.Duration {
	if !w.plan.EthereumTimes {
		return w.slot
	}
	wait := milliseconds(w.plan.TimesOf(w.number(s)).Wait)
	return (wait - milliseconds(w.plan.ImportSpreadMS)/5).Truncate(time.Millisecond)
}

// orphaned reports whether the next slot's block builds on this block's parent.
// It does if this block is late, that one comes and is not late, and neither is ours.
func (w *World) orphaned(b block) bool {
	if b.came == never || b.came <= w.Start(b.slot)+w.lateAfter(b.slot) || w.isOurs(b.slot) || w.isOurs(b.slot+1) {
		return false
	}
	return w.BlockAt(b.slot+1) <= w.Start(b.slot+1)+w.lateAfter(b.slot+1)
}

// canonicalAt returns the latest canonical block of a slot or before it.
func (w *World) canonicalAt(s duty.Slot) block {
	for ; ; s-- {
		if b := w.blockOf(s); b.came != never && !w.orphaned(b) {
			return b
		}
	}
}

// BlockAt returns the moment at which a slot's block comes, orphaned or not.
// For an empty slot, or a block of ours that has not landed, that is the largest Duration.
func (w *World) BlockAt(s duty.Slot) time.Duration { return w.blockOf(s).came }

// Head returns the root of a slot's canonical head. In an empty or orphaned slot, that is the block before.
func (w *World) Head(s duty.Slot) duty.Root { return w.canonicalAt(s).root }

// opensAt returns the moment at which a slot's attestations open: when its block comes, or when the wait ends.
func (w *World) opensAt(s duty.Slot) time.Duration { return min(w.BlockAt(s), w.timesOf(s).waitEnd) }

// Record returns what the run record says of a slot whose deadline has passed.
// Measured slot 0 began at zeroMS on the record's clock.
func (w *World) Record(s duty.Slot, zeroMS int64) record.Slot {
	epoch := w.epochOf(s)
	opens := w.opensAt(s)
	line := record.Slot{
		Slot:        s,
		BlockAtMS:   zeroMS + opens.Milliseconds(),
		Parent:      w.Head(s - 1),
		Target:      w.Head(w.firstSlotOf(epoch)),
		SourceEpoch: w.Source(epoch),
	}
	b := w.blockOf(s)
	if b.came != never {
		line.Block = &b.root
		line.CameMS = new(zeroMS + b.came.Milliseconds())
	}
	if !w.isOurs(s) || b.came <= opens {
		line.Head = new(w.Head(s))
	}
	return line
}
