package proposal

import (
	"errors"

	"github.com/splitkey/splitkey/internal/core/heads"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file keeps a leader whose node lags, or is on a fork, from having a block signed that the chain would orphan.
//
// Such a block is hearsay, and never invalid: the members' nodes differ, and all must sign what is decided.
// So it takes the votes of f+1 members that see nothing wrong with its parent.

var errOtherParent = errors.New("the block's parent is not our node's head")

// parentBasis is all that a block's parent is judged by, beside our own block.
type parentBasis struct {
	head    heads.Head // our node's last head before the proposal's slot
	lenient bool       // f+1 leaders have failed, and a block that may be orphaned is better than none
}

func (m *Machine) parentBasis() parentBasis {
	return parentBasis{m.heads.Before(m.ID.Slot), int(m.Round()) > m.Voters.F()+1}
}

// doubtsParent reports whether a value is a block whose parent is not our node's head.
// A node may skip a late block on purpose, so the parent of our own block always passes.
func (m *Machine) doubtsParent(value duty.Value) bool {
	parent, isBlock := parentOf(value)
	if !isBlock {
		return false
	}
	basis := m.parentBasis()
	own, built := parentOf(m.View.Own)
	return !basis.lenient && basis.head != (heads.Head{}) && parent != basis.head.Root && (!built || parent != own)
}

// leaderLags reports whether the present proposal's parent is older than our node's head, or on another branch,
// and our own block shows that there is a better one.
// A parent that our node has not named may be newer than its head, if a slot lies between. We then stay for f+1 votes.
func (m *Machine) leaderLags() bool {
	if m.View.Own == nil || m.Consensus.Phase().Proposed || !m.doubtsParent(m.proposedOutline()) {
		return false
	}
	parent, _ := parentOf(m.proposedOutline())
	return m.heads.HasHad(parent) || m.parentBasis().head.Slot+1 == m.ID.Slot
}

// reviewParents has the blocks judged again, if the basis for their parents has changed.
func (m *Machine) reviewParents() {
	if basis := m.parentBasis(); basis != m.parentsJudgedBy {
		m.parentsJudgedBy = basis
		m.Rejudge()
	}
}

func parentOf(value duty.Value) (_ duty.Root, isBlock bool) {
	if value == nil {
		return duty.Root{}, false
	}
	header, isBlock := value.Message().(duty.Header)
	return header.ParentRoot, isBlock
}
