package qbft

// A Fallback may be a value that no honest member has offered. It is there for a first round in which no value had
// f+1 votes. A Byzantine leader must not get one decided that every honest member has left behind.
//
// So the rule asks for votes that have come, and draws nothing from those that have not. It needs no timer, a late
// member cannot pass for dead, and no lie can hold the fallback up. model/fallback.pml has the rule.

// needsFallback reports whether we may vote for a Fallback on our own: f+1 members are no further than it,
// so an honest member is.
func (i *Instance) needsFallback(value []byte) bool {
	f := i.committee.F()
	reported := &i.log(i.round).reportedFirst
	if i.reportsProveAValue() {
		return false
	}
	return i.behind(value, reported, &i.log(1).prepares).size() > f
}

// reportsProveAValue reports whether the present leader's own reports show f+1 first votes for one value.
func (i *Instance) reportsProveAValue() bool {
	return i.winner(&i.log(i.round).reportedFirst, i.committee.F()+1) != nil
}

// advisers returns the members that have entered this round ready to vote for a value as the fallback.
// Their advice stands for those votes. So a member that is behind the fallback need not wait a hop to follow them.
func (i *Instance) advisers(d Digest) memberSet {
	if i.reportsProveAValue() {
		return 0
	}
	return i.log(i.round).advice.votersFor(d)
}

// advice returns the oldest value that we would vote for as the fallback, going by the first votes, or zero.
// The leader's node may be too far behind to tell which of the others' values is the older.
func (i *Instance) advice() (oldest Digest) {
	first := i.log(1)
	least := len(i.committee.Keys) + 1
	for _, c := range first.prepares.counts {
		value := i.values[c.digest]
		if value.verdict != Fallback && c.digest != first.voted {
			continue
		}
		if members := i.behind(value.bytes, &first.prepares).size(); members > i.committee.F() && members < least {
			oldest, least = c.digest, members
		}
	}
	return oldest
}

// behind returns the members that some first votes show to be no further than a Fallback.
func (i *Instance) behind(value []byte, firstVotes ...*tally) (members memberSet) {
	for _, d := range i.judge.Behind(value) {
		for _, votes := range firstVotes {
			members |= votes.votersFor(d)
		}
	}
	return members
}

// needlessFallback reports whether a value is a Fallback that we may not vote for. An honest leader proposes one if
// its node is so far behind that it cannot tell which of the others' values is the older.
func (i *Instance) needlessFallback(d Digest, advisers memberSet) bool {
	return i.values[d].verdict == Fallback && !i.mayVoteFor(d, advisers)
}

// firstVotesOf counts the first round's votes, as reports show them.
func firstVotesOf(reports []RoundChangeReport) (votes tally) {
	for _, r := range reports {
		if len(r.Voted) > 0 && r.Voted[0] != (Digest{}) {
			votes.add(r.Signer, r.Voted[0])
		}
	}
	return votes
}
