package proposal

import (
	"errors"

	"github.com/splitkey/splitkey/internal/core/heads"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file keeps a leader whose node lags, or is on a fork, from having a block signed that the chain would orphan.
// model/blocks checks the rule.
//
// Such a block is never invalid: the members' nodes differ, and all must sign what is decided.

var (
	errOtherParent = errors.New("the block's parent is not our node's head")
	errStaleParent = errors.New("the block skips one that our node has imported")
)

// lineage is how a block's parent stands to our node's chain.
type lineage uint8

const (
	// current is our node's head, or the parent of our own block. A node may skip a late block on purpose.
	current lineage = iota
	// unknown is a parent that our node has not named. A slot lies between, so it may be newer than our head.
	unknown
	// rival is on another branch, or older than all the heads that we remember.
	rival
	// stale was our node's head, and that has a head of a later slot now.
	// Slots are ordered, so no two members can each find the other's parent stale.
	stale
)

// parents judges the parents of one proposal's blocks.
type parents struct {
	log   *heads.Log
	slot  duty.Slot
	basis parentBasis
	// votedInVain says that a block has failed although we voted for it. Others may know its parent to be stale.
	votedInVain bool
}

// parentBasis is all that a verdict on a parent goes by.
type parentBasis struct {
	head  heads.Head // our node's last head before the proposal's slot
	own   duty.Root  // the parent of our own block
	built bool       // we have that block
	// A block that may be orphaned is better than none. So each doubt lapses, but for a stale parent.
	passes lineage
}

// review brings the basis up to date, and reports whether it has changed.
func (p *parents) review(own duty.Value, round qbft.Round, voters *qbft.Committee, late bool) (changed bool) {
	basis := parentBasis{head: p.log.Before(p.slot)}
	basis.own, basis.built = parentOf(own)
	switch {
	case late || int(round) > len(voters.Keys):
		basis.passes = rival
	case p.votedInVain || int(round) > voters.F()+1:
		basis.passes = unknown
	}
	changed, p.basis = basis != p.basis, basis
	return changed
}

func (p *parents) lineageOf(value duty.Value) lineage {
	head := p.basis.head
	switch parent, isBlock := parentOf(value); {
	case !isBlock, head == heads.Head{}, parent == head.Root, p.basis.built && parent == p.basis.own:
		return current
	case p.log.IsOlder(parent, head.Slot):
		return stale
	case p.log.HasHad(parent), head.Slot+1 == p.slot:
		return rival
	}
	return unknown
}

// doubts reports whether we will not be the first to vote for a block, for its parent's sake.
func (p *parents) doubts(value duty.Value) bool { return p.lineageOf(value) > p.basis.passes }

// hasBetter reports whether we doubt a block, and our own shows that there is a better parent.
func (p *parents) hasBetter(value duty.Value) bool {
	return p.basis.built && p.lineageOf(value) > max(unknown, p.basis.passes)
}

// isStale reports whether we never vote for a block, for its parent's sake.
func (p *parents) isStale(value duty.Value) bool { return p.lineageOf(value) == stale }

// mayLack reports whether a block's parent may be one that our node has yet to import.
// We can then check little of that block, and f+1 members that can may be about to vote for it.
func (p *parents) mayLack(value duty.Value) bool {
	parent, _ := parentOf(value)
	return parent != p.basis.own && p.lineageOf(value) <= unknown
}

func parentOf(value duty.Value) (_ duty.Root, isBlock bool) {
	if value == nil {
		return duty.Root{}, false
	}
	header, isBlock := value.Message().(duty.Header)
	return header.ParentRoot, isBlock
}
