package qbft

import "bytes"

// This file has what a first round with no leader shows about the later rounds' leaders.
// None of it bears on safety: a member may enter any later round at any time.

// nextRound returns the next round whose leader is not absent. So a member that sends only garbage, or nothing,
// costs no round. Members may differ on who is absent. They then meet in the later round, as after any timeout.
func (i *Instance) nextRound() Round {
	r := i.round + 1
	for r < MaxRound && (i.Absent(i.committee.Leader(r)) || i.stillSilent().has(i.committee.Leader(r))) {
		if i.round == 1 && (i.slow &^ i.cheats).has(i.committee.Leader(r)) {
			break
		}
		r++
	}
	return r
}

// NoteSlow says that a member's first vote is not due yet. We do not wait for it, but we leave that member its turn.
func (i *Instance) NoteSlow(m Member) { i.slow.add(m) }

// NoteSilent says that a member has been silent since well before this instance. Unless its first vote comes after all,
// we wait neither for that vote nor for its round. The caller names at most f members.
func (i *Instance) NoteSilent(m Member) { i.silent.add(m) }

// stillSilent returns those of the silent members that have cast no first vote.
func (i *Instance) stillSilent() memberSet { return i.silent &^ i.log(1).prepares.voters }

// roundAfterSplit returns the first round whose leader is not silent. Any other member's first vote may be on its way.
func (i *Instance) roundAfterSplit() Round {
	r := i.round + 1
	for r < MaxRound && i.stillSilent().has(i.committee.Leader(r)) {
		r++
	}
	return r
}

// Absent reports whether a quorum has voted in a round with no leader, while a member has not voted or has cheated.
func (i *Instance) Absent(m Member) bool {
	return i.quorumHasVoted() && !i.firstVoters().has(m)
}

// Contested reports whether a quorum has voted in a round with no leader, and the votes differ.
// A value may have a quorum's votes even so. But Byzantine members may have shown their votes to us alone.
func (i *Instance) Contested() bool {
	return i.quorumHasVoted() && len(i.log(1).prepares.counts) > 1
}

// Settled reports whether we have decided, and our round timer can stop.
//
// After a contested first round, Byzantine members may have let us decide alone. The next leader then needs our report.
// If we only followed the others, that report would come a hop late in every round. So the timer runs on
//
//   - in the first round, until every member has committed or marked the decision; and
//   - in a round that we entered after deciding, until a quorum has decided. Then f+1 honest members tell the rest.
func (i *Instance) Settled() bool {
	switch {
	case i.decision == nil:
		return false
	case !i.Contested():
		return true
	case i.round == 1:
		done := i.log(1).commits.voters | i.marks.votersFor(DigestOf(i.decision))
		return done.size() == len(i.committee.Keys)
	}
	return i.round == i.decidedIn || i.claims.voters.size()+1 >= i.committee.Quorum()
}

func (i *Instance) quorumHasVoted() bool {
	return i.committee.Leaderless && i.firstVoters().size() >= i.committee.Quorum()
}

func (i *Instance) firstVoters() memberSet { return i.log(1).prepares.voters &^ i.cheats }

// Concurs reports whether a member has cast its first vote for our decision, and has not cheated.
func (i *Instance) Concurs(m Member) bool {
	for _, c := range i.log(1).prepares.counts {
		if c.voters.has(m) {
			return !i.cheats.has(m) && i.decision != nil && bytes.Equal(i.values[c.digest].bytes, i.decision)
		}
	}
	return false
}
