package qbft

// This file has the decision in two steps: a quorum of marked first votes decides, with no Commit.
//
// A mark is its sender's promise to vote for no other value until it knows that marks have decided nothing.
// A quorum of marks has f+1 honest ones, and no other value gets a quorum of Prepares without one of those members.
// So agreement rests on the markers alone. The other members may run a program that knows nothing of marks,
// and a mark may be taken off a vote on its way. model/marks has the rules.

// Marker is what an instance's caller knows about marks. None of its answers bears on agreement.
type Marker interface {
	// ExpectsMarks reports whether honest members are likely to mark in this instance.
	ExpectsMarks() bool
	// Marks reports whether we mark our first vote for a value. joins says that another member has marked it.
	// A mark on a value that too few members come to have can stop the instance.
	Marks(value []byte, joins bool) bool
	// Markable reports whether an honest member may have marked a value.
	Markable(value []byte) bool
	// AwaitsReports reports whether we, as the leader, can wait longer. If so, Resume must end the wait.
	AwaitsReports() bool
}

// UseMarks has the instance mark its first vote as a Marker says. Call it before anything else.
// It is for a first round with no leader.
func (i *Instance) UseMarks(m Marker) { i.marker = m }

// marksVote reports whether we mark our first vote. Behind f+1 marks an honest member is held already.
func (i *Instance) marksVote(d Digest) bool {
	if i.marker == nil || i.committee.Led(i.round) {
		return false
	}
	others := i.marks.votersFor(d).size()
	return others > i.committee.F() || i.marker.Marks(i.valid(d), others > 0)
}

// heldFrom reports whether our mark keeps us from voting for a value.
func (i *Instance) heldFrom(d Digest) bool {
	marked := i.log(1).voted
	if !i.marks.voters.has(i.self) || d == marked {
		return false
	}
	against := i.log(1).prepares.votersAgainst(marked) | i.log(i.round).reportedFirst.votersAgainst(marked)
	return !i.ruledOut(marked, against)
}

// ruledOut reports whether marks can never decide a value. against holds members whose first votes are for others.
//
//   - A quorum of those has f+1 honest members, which leaves too few to mark the value.
//   - Of f+1 members that have seen a quorum of Prepares for another value, one is honest. So there was such a quorum.
func (i *Instance) ruledOut(d Digest, against memberSet) bool {
	sawOther := i.sawQuorumAgainst(d)
	return against.size() >= i.committee.Quorum() || sawOther.size() > i.committee.F()
}

// ruledOutForAll reports whether every member will find a value ruled out, once it has our reports.
// Seconds do not travel with a proposal, and f of them may have come to us alone.
func (i *Instance) ruledOutForAll(d Digest, reports []RoundChangeReport) bool {
	reported := firstVotesOf(reports)
	return max(reported.votersAgainst(d).size(), i.sawQuorumAgainst(d).size()) >= i.committee.Quorum()
}

// sawQuorumAgainst returns the members that claim to have seen a quorum of Prepares for another value.
func (i *Instance) sawQuorumAgainst(d Digest) (members memberSet) {
	for _, l := range i.rounds {
		members |= l.seconds.votersAgainst(d) | l.commits.votersAgainst(d)
	}
	return members
}

// HeedsMarks reports whether we spend time on members that a mark may hold.
// Where no honest member is likely to mark, the marks of Byzantine members so cost nothing.
func (i *Instance) HeedsMarks() bool {
	return i.marks.voters != 0 && i.marker != nil &&
		(i.marks.voters.size() > i.committee.F() || i.marker.ExpectsMarks())
}

// awaitsSeconds reports whether our Commit for a value that has a quorum of Prepares must wait, and seconds the value.
//
// A Commit binds later leaders. If Byzantine members had shown the quorum to us alone, a member that has marked
// another value could never follow those leaders. A quorum of Seconds has f+1 honest ones, which release that member.
func (i *Instance) awaitsSeconds(l *roundLog, d Digest) bool {
	if i.marks.votersAgainst(d) == 0 || !i.HeedsMarks() {
		return false
	}
	if !l.seconds.voters.has(i.self) {
		i.send(Everyone, Message{Type: Second, Round: i.round, Digest: d})
	}
	return (l.seconds.votersFor(d) | l.commits.votersFor(d)).size() < i.committee.Quorum()
}

// Seconded reports whether the present round takes us a step more, because of a mark.
func (i *Instance) Seconded() bool { return i.log(i.round).seconds.voters.has(i.self) }

// markedChoice returns the marked value that we should propose as the leader, because the reports do not release
// its markers. Or it says to wait for reports. With neither, marks have no say in the proposal.
func (i *Instance) markedChoice(l *roundLog) (value []byte, wait bool) {
	c := &i.committee
	if !i.HeedsMarks() || len(l.reports) < c.Quorum() {
		return nil, false
	}
	for _, marked := range i.marks.counts {
		d := marked.digest
		if i.valid(d) == nil || i.ruledOutForAll(d, l.reports) || !i.marker.Markable(i.valid(d)) {
			continue
		}
		wait = true
		switch {
		case !c.Free(l.reports) && !c.Bound(l.reports, d):
		case reportedVoters(l.reports, d).size() > c.F():
			return i.valid(d), false
		case i.values[d].verdict == FirstHand: // one member's mark proves nothing
			value = i.valid(d)
		}
	}
	if wait && i.marker.AwaitsReports() {
		return nil, true
	}
	return value, false
}
