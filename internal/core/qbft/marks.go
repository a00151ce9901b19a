package qbft

// This file has the decision on marks, which takes the place of the Commits where f+1 members have a value early.
//
// A member marks its first vote once it has a proof of the value: see Sighting. That takes only its f nearest peers,
// where a Commit waits for 2f. A quorum of marks decides.
//
// A mark is its sender's promise to vote for no other value until it knows that marks have decided nothing.
// A quorum of marks has f+1 honest ones, and no other value gets a quorum of Prepares without one of those members.
// So agreement rests on the markers alone. The other members may run a program that knows nothing of marks,
// and a mark may be taken off a vote on its way.
//
// A mark carries its proof, unless every member gets one anyway. So a member that its mark holds can always bring the
// others to its value. model/marks has the rules.

// Marker is what an instance's caller knows about marks. None of its answers bears on agreement.
type Marker interface {
	// Sight returns our sighting of a value that we have at first hand, if the value is one to mark.
	// Honest members must rarely sight two values: marks on both can stop the instance.
	Sight(d Digest, value []byte) (_ Sighting, made bool)
	// Genuine reports whether a sighting has its signer's signature.
	Genuine(d Digest, s Sighting) bool
	// Timely reports whether a mark that we sent now would reach every member before it votes for another value.
	Timely() bool
	// AwaitsReports reports whether we, as the leader, can wait longer. If so, Resume must end the wait.
	AwaitsReports() bool
	// LastChance reports whether too little time is left for a later leader to finish.
	LastChance() bool
}

// UseMarks has the instance mark its first vote as a Marker says. Call it before anything else.
// It is for a first round with no leader.
func (i *Instance) UseMarks(m Marker) { i.marker = m }

// castFirstVote sends our vote in a round with no leader: marked, or else with our sighting if we make one.
func (i *Instance) castFirstVote(vote Message) {
	vote.Sightings = i.ownSighting(vote.Digest)
	if !i.mark() {
		i.send(Everyone, vote)
	}
}

// mark: send our first vote with a mark, once its value has a proof. Behind f+1 marks an honest member is held already,
// so it no longer matters whether ours is timely. Against f+1 votes it would most likely decide nothing.
func (i *Instance) mark() bool {
	first, f := i.log(1), i.committee.F()
	d := first.voted
	if i.round > 1 || i.marks.voters.has(i.self) || i.proof(d) == nil || first.prepares.votersAgainst(d).size() > f {
		return false
	}
	if i.marks.votersFor(d).size() <= f && !i.marker.Timely() {
		return false
	}
	i.send(Everyone, i.markedVote())
	return true
}

func (i *Instance) markedVote() Message {
	d := i.log(1).voted
	return Message{Type: Prepare, Round: 1, Marked: true, Digest: d, Value: i.values[d].bytes, Sightings: i.proof(d)}
}

// countBareMarks: a bare mark is a plain vote until its value has a proof. Otherwise a Byzantine member could mark
// a value that no honest one has, and so cost each round its Seconds, or make the members waive.
func (i *Instance) countBareMarks() (counted bool) {
	for _, c := range i.bareMarks.counts {
		if fresh := c.voters &^ i.marks.voters; fresh != 0 && i.proof(c.digest) != nil {
			i.marks.addAll(fresh, c.digest)
			counted = true
		}
	}
	return counted
}

// sparesCommit reports whether our mark can stand in for our Commit, because every member seems about to mark too.
func (i *Instance) sparesCommit() bool {
	first := i.log(1)
	united := i.round == 1 && first.commits.voters == 0 && len(first.prepares.counts) == 1
	return united && i.marks.voters.has(i.self) && (i.decision != nil || i.marker.Timely())
}

// sparesSeconds reports whether we commit against a mark at once. Seconds help only later leaders, and cost a hop.
// Otherwise Byzantine members could mark, use up their own rounds, and so take from the last round a hop that it lacks.
func (i *Instance) sparesSeconds() bool { return i.marker != nil && i.marker.LastChance() }

// waive: once two values have marks, a member that has not decided promises never to decide on marks.
// The waivers of all members release every marker. Fewer would not do, since any one member may have decided.
func (i *Instance) waive() bool {
	if len(i.marks.counts) < 2 || i.decision != nil || i.waivers.has(i.self) {
		return false
	}
	i.send(Everyone, Message{Type: Waive, Round: 1})
	return true
}

// heldFrom reports whether our mark keeps us from voting for a value.
func (i *Instance) heldFrom(d Digest) bool {
	marked := i.log(1).voted
	if !i.marks.voters.has(i.self) || d == marked || i.waivers.size() == len(i.committee.Keys) {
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

// awaitsSeconds reports whether our Commit for a value that has a quorum of Prepares must wait, and seconds the value.
//
// A Commit binds later leaders. If Byzantine members had shown the quorum to us alone, a member that has marked
// another value could never follow those leaders. A quorum of Seconds has f+1 honest ones, which release that member.
func (i *Instance) awaitsSeconds(l *roundLog, d Digest) bool {
	if i.marks.votersAgainst(d) == 0 {
		return false
	}
	if !l.seconds.voters.has(i.self) {
		i.send(Everyone, Message{Type: Second, Round: i.round, Digest: d})
	}
	return (l.seconds.votersFor(d) | l.commits.votersFor(d)).size() < i.committee.Quorum()
}

// Seconded reports whether the present round takes us a step more, because of a mark.
func (i *Instance) Seconded() bool { return i.log(i.round).seconds.voters.has(i.self) }

// provenChoice returns the value with a proof that we should propose as the leader: a mark may hold members to it.
// Or it says to wait for the reports that would let us. With neither, marks have no say in the proposal.
func (i *Instance) provenChoice(l *roundLog) (value []byte, wait bool) {
	c := &i.committee
	if len(l.reports) < c.Quorum() {
		return nil, false
	}
	for _, s := range i.sighted {
		d := s.digest
		marked := i.marks.votersFor(d) != 0
		switch {
		case i.proof(d) == nil || i.valid(d) == nil || i.ruledOutForAll(d, l.reports):
		case !c.Free(l.reports) && !c.Bound(l.reports, d):
			wait = wait || marked
		case marked:
			return i.valid(d), false
		default:
			value = i.valid(d)
		}
	}
	if wait && i.marker.AwaitsReports() {
		return nil, true
	}
	return value, false
}
