// Package heads remembers what an operator's beacon node has lately said of its chain: its heads, their payloads, and
// its last attestation data. Votes and blocks are judged by that.
package heads

import (
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// keptHeads is how many of the beacon node's heads are remembered. Healthy nodes are a block or two apart.
const keptHeads = 8

// Head is a block that the node has named as its head.
type Head struct {
	Slot duty.Slot
	Root duty.Root // zero if the node did not say
}

// Log is what our beacon node has lately said of its chain.
type Log struct {
	chain    *duty.Chain
	latest   Head
	named    []Head    // the latest that have a root, the oldest first
	payloads []payload // the node's latest word on each recent block's payload, the newest last
	lastData duty.Attestation
}

// NewLog returns the log of a node that has said nothing yet.
func NewLog(chain *duty.Chain) *Log { return &Log{chain: chain} }

// Latest returns the node's head.
func (log *Log) Latest() Head { return log.latest }

// Hear takes the node's new head.
func (log *Log) Hear(h Head) {
	log.latest = h
	log.add(h)
}

func (log *Log) add(h Head) {
	if h.Root == (duty.Root{}) || len(log.named) > 0 && log.named[len(log.named)-1] == h {
		return
	}
	log.named = append(log.named, h)
	log.named = slices.Delete(log.named, 0, max(0, len(log.named)-keptHeads))
}

// Before returns the node's last head of a slot before s, or zero.
func (log *Log) Before(s duty.Slot) Head {
	for _, h := range slices.Backward(log.named) {
		if h.Slot < s {
			return h
		}
	}
	return Head{}
}

func (log *Log) index(head duty.Root) int {
	return slices.IndexFunc(log.named, func(h Head) bool { return h.Root == head })
}

// HasHad reports whether a block has lately been the node's head.
func (log *Log) HasHad(head duty.Root) bool { return log.index(head) >= 0 }

// IsOlder reports whether a block has lately been the node's head, and is of an earlier slot than s.
func (log *Log) IsOlder(head duty.Root, s duty.Slot) bool {
	at := log.index(head)
	return at >= 0 && log.named[at].Slot < s
}

// OlderThan returns the node's heads of earlier slots than a block's, if it has had that block.
func (log *Log) OlderThan(head duty.Root) (older []duty.Root) {
	at := log.index(head)
	for _, h := range log.named {
		if at >= 0 && h.Slot < log.named[at].Slot {
			older = append(older, h.Root)
		}
	}
	return older
}

// Age orders the heads that a committee may name in slot s. The slot's own block has the age 0.
// A head that our node has not named is most likely that block, so it comes next.
func (log *Log) Age(head duty.Root, s duty.Slot) duty.Slot {
	i := log.index(head)
	switch {
	case i < 0:
		return 1
	case log.named[i].Slot >= s:
		return 0
	}
	return 1 + s - log.named[i].Slot
}

// HearData takes the node's attestation data, which is the Own of a view. In an epoch's first slot, it adds the heads
// before to that view. hadBlock says that the node had announced the slot's block when it was asked.
func (log *Log) HearData(view *duty.View, data duty.Attestation, hadBlock bool) {
	log.lastData = data
	if data.Slot == log.chain.FirstSlot(data.Target.Epoch) {
		parent := log.Before(data.Slot)
		view.Parent = parent.Root
		view.BeforeParent = log.Before(parent.Slot).Root
		stale := data.Head == view.Parent // as from a node that keeps its answer to another client
		view.LacksFirstBlock = (!hadBlock || stale) && data.Head == data.Target.Root
	} else if log.latest.Root == (duty.Root{}) {
		// A new stream of events names no root until its first block. That block may be the next epoch's first,
		// and we must then know the head before it.
		log.add(Head{Slot: min(log.latest.Slot, data.Slot), Root: data.Head})
	}
}

// CarryOver returns the attestation data that our node would give as a slot begins, or nil if we cannot tell.
// Within an epoch, a node whose head has not changed since the slot before gives the same source and target again.
func (log *Log) CarryOver(s duty.Slot) duty.Value {
	data := log.lastData
	headKnown := log.latest.Root != duty.Root{}
	if data.Slot+1 != s || data.Target.Epoch != log.chain.EpochOf(s) || !headKnown || data.Head != log.latest.Root {
		return nil
	}
	data.Slot = s
	return log.WithPayloadStatus(data)
}
