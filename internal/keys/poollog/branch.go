package poollog

import (
	"errors"
	"fmt"
	"slices"
)

// No entry of a branch can be checked until the branch reaches back to our log, and a pool can make it as long as it
// likes. So we keep only its takeover and its earliest part. A copy that is merely behind follows that part, and then
// fetches the rest in the same way.
const (
	mostInBranch = 32 << 20 // bytes
	leastWeight  = 4 << 10  // what a small entry counts as
	// No digest covers the votes, so anybody could pad those.
	mostVotes    = 13
	roomForVotes = 4 << 10
)

// extendBranch puts the entry before the branch's first into it.
func (l *Log) extendBranch(entry *Decided) error {
	size := len(DecidedFormat.Encode(entry))
	if size > MaxEntry+roomForVotes || len(entry.Quorum.Votes) > mostVotes {
		return fmt.Errorf("%w: entry %d is too long", ErrForged, entry.Height)
	}
	weight := max(size, leastWeight)
	if l.branchWeight += weight; l.branchWeight > mostInBranch {
		l.restartBranch(l.branch[len(l.branch)-1])
		l.branchWeight, l.branchHasGap = weight, true
	}
	l.branch = slices.Insert(l.branch, 0, *entry)
	return l.followBranch()
}

func (l *Log) restartBranch(takeover Decided) {
	l.branch, l.branchWeight, l.branchHasGap = []Decided{takeover}, 0, false
}

// followPart is followBranch for a branch with a gap, which has reached back to our log.
func (l *Log) followPart() error {
	last := len(l.branch) - 1
	part := l.branch[:last]
	l.restartBranch(l.branch[last])
	for len(part) > 0 && l.Has(part[0].Height, part[0].Digest()) {
		part = part[1:] // our log has grown meanwhile
	}
	if len(part) == 0 {
		return nil
	}
	kept := part[0].Height - 1
	if kept == l.state.Height {
		return l.continueFrom(l.state.clone(), part)
	}
	// Only a later takeover drops entries, and it is saved with those that replace them.
	isLater := func(entry Decided) bool { return entry.Takeover() != nil && entry.Takeover().Number > l.state.Takeover }
	if !slices.ContainsFunc(part, isLater) {
		return errors.New("a takeover drops entries of our log, and too many entries lie before it: " +
			"stop this program, and move its copy of the pool's log aside, so that it fetches the log anew")
	}
	state, _, err := l.foldStored(*l.state.Definition, kept)
	if err != nil {
		return err
	}
	return l.continueFrom(state, part)
}
