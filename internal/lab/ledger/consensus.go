package ledger

import (
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Faultless is the node of no operator. Its head decides which blocks there are.
const Faultless = 0

// Consensus is the beacon chain that drives a ledger. It answers for the present moment.
type Consensus interface {
	// Head returns the slot of a node's latest block.
	Head(node uint32) duty.Slot
	// Block reports whether a slot up to the head has a block, and whether the next block will pass that one over.
	Block(s duty.Slot) (came, orphaned bool)
	// Final returns the last slot that a node with this head has finalised.
	Final(head duty.Slot) duty.Slot
	// Fork returns the last slot that a node shares with the true chain, if it follows another branch.
	Fork(node uint32) (after duty.Slot, forked bool)
}

// Steady returns a consensus layer for tests that have no simulated beacon chain. Each slot has its block as it
// begins, and each epoch finalises the first slot of the second epoch before it.
func Steady(spec duty.ChainSpec) Consensus { return steady{duty.NewChain(duty.Network{}, spec)} }

type steady struct{ chain *duty.Chain }

func (s steady) Head(uint32) duty.Slot {
	slot, _ := s.chain.SlotAt(time.Now())
	return slot
}

func (s steady) Final(head duty.Slot) duty.Slot {
	return s.chain.FirstSlot(max(s.chain.EpochOf(head), 2) - 2)
}

func (steady) Block(duty.Slot) (came, orphaned bool) { return true, false }

func (steady) Fork(uint32) (duty.Slot, bool) { return 0, false }
