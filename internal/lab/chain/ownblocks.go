package chain

import (
	"math"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// never is the arrival of a block that has not come.
const never time.Duration = math.MaxInt64

// ownBlocks holds our validators' blocks that have landed, in a scenario with own_blocks.
type ownBlocks struct {
	mu     sync.RWMutex
	landed map[duty.Slot]landing
	next   chan struct{} // closed when the next block lands
}

type landing struct {
	root duty.Root
	at   time.Duration
}

// blockOf returns a slot's canonical block. Where the block is ours and has not landed, its arrival is never.
func (w *World) blockOf(s duty.Slot) landing {
	if _, ours := w.ownProposer(s); !ours {
		earliest, latest := w.plan.BlockMS[0], w.plan.BlockMS[1]
		return landing{w.root(canonical, uint64(s)), w.Start(s) + milliseconds(earliest+w.random("block time", uint64(s)).Int64N(latest-earliest+1))}
	}
	w.own.mu.RLock()
	defer w.own.mu.RUnlock()
	if block, landed := w.own.landed[s]; landed {
		return block
	}
	return landing{at: never}
}

// ownProposer returns the validator whose block is the only one that a slot can have, if there is such a validator.
func (w *World) ownProposer(s duty.Slot) (duty.ValidatorIndex, bool) {
	if !w.plan.OwnBlocks || !w.owes(s) {
		return 0, false
	}
	proposal, ours := w.proposal(s, w.Start(s))
	return proposal.Validator, ours
}

// Land takes in a whole and validly signed block. Under own_blocks, the first one that is owed and in time becomes the head.
// Land returns the block's arrival. It reads the clock under its lock, so that no View of a later moment can miss the block.
func (w *World) Land(block duty.Header, now func() time.Duration) time.Duration {
	proposer, ours := w.ownProposer(block.Slot)
	w.own.mu.Lock()
	defer w.own.mu.Unlock()
	at, start := now().Truncate(time.Millisecond), w.Start(block.Slot) // the record has whole milliseconds
	if _, taken := w.own.landed[block.Slot]; ours && proposer == block.Proposer && !taken && at <= start+w.deadline {
		w.own.landed[block.Slot] = landing{block.Root(), max(at, start)}
		close(w.own.next)
		w.own.next = make(chan struct{})
	}
	return at
}

// nextLanding returns a channel that is closed when the next of our blocks becomes the head.
func (w *World) nextLanding() <-chan struct{} {
	w.own.mu.RLock()
	defer w.own.mu.RUnlock()
	return w.own.next
}

// opensAt returns the moment at which a slot's attestations open: when its block arrives, and at half the deadline at the latest.
func (w *World) opensAt(s duty.Slot) time.Duration { return min(w.BlockAt(s), w.Start(s)+w.deadline/2) }

// Record returns what the run record says of a slot whose deadline has passed. Measured slot 0 began at zeroMS on the record's clock.
func (w *World) Record(s duty.Slot, zeroMS int64) record.Slot {
	epoch, opens := w.epochOf(s), w.opensAt(s)
	line := record.Slot{Slot: s, BlockAtMS: zeroMS + opens.Milliseconds(), Target: w.Head(w.firstSlotOf(epoch)), SourceEpoch: w.Source(epoch)}
	if block := w.blockOf(s); block.at <= opens {
		line.Head = &block.root
	}
	return line
}

// importBlock verifies a block at once, and not with the rest of its slot, because under own_blocks the nodes' head depends on it.
// It returns the moment at which the chain had the block.
func (s *server) importBlock(block submission) time.Duration {
	header, isBlock := block.message.(duty.Header)
	claim := ethspec.Claim{Key: s.registry.key(block.duty.Validator), Root: s.network.Slashable(block.message), Signature: block.signature}
	if !isBlock || block.block.Flaw != "" || !claim.True() {
		return s.now()
	}
	return s.world.Land(header, s.now)
}
