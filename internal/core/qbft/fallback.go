package qbft

// A Fallback may be a value that no honest member has offered. It is there for a first round in which no value had
// f+1 votes. A Byzantine leader must not get it decided where an honest leader would have found such a value.

// needsFallback reports whether we may vote for a Fallback on our own.
func (i *Instance) needsFallback() bool {
	f := i.committee.F()
	if i.winner(&i.log(i.round).reportedFirst, f+1) != nil {
		return false // the leader's own reports prove a value
	}
	// A leader can leave reports out. But if a Byzantine member leads round f+2 or a later one, an honest leader has
	// had its turn. Until then, the first votes that we lack could all be for the leading value.
	if int(i.round) > f+1 {
		return true
	}
	votes := &i.log(1).prepares
	unheard := len(i.committee.Keys) - votes.voters.size()
	return votes.leading().votes()+unheard <= f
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
