package qbft

// A Fallback may be a value that no honest member has offered. It is there for a first round in which no value had
// f+1 votes. A Byzantine leader must not get it decided where an honest leader would have found such a value.

// needsFallback reports whether we may vote for a Fallback on our own.
func (i *Instance) needsFallback() bool {
	f := i.committee.F()
	if i.winner(&i.log(i.round).reportedFirst, f+1) != nil {
		return false // the leader's own reports prove a value
	}
	// A leader can leave reports out, so we also go by the first votes that we have heard ourselves.
	// But a Byzantine member may have shown each of us another one. So they hold us back only until f other leaders
	// have had their turns. If the present leader is Byzantine, one of those was honest.
	votes := &i.log(1).prepares
	if votes.leading().votes() > f {
		others := i.hadTurn &^ (1 << i.committee.Leader(i.round))
		return others.size() >= f
	}
	// The first votes that we lack could all be for the leading value.
	unheard := len(i.committee.Keys) - votes.voters.size()
	return votes.leading().votes()+unheard <= f || i.round > 2 && i.firstVotesOverdue
}

// NoteTurn notes whether the present leader has had its turn: it has proposed, in a round that began after we had
// heard f+1 first votes for one value. Call it once all messages at hand are in,
// since a member that joins late must first reach the others' round.
func (i *Instance) NoteTurn() {
	switch l := i.log(i.round); {
	case i.backedIn == 0 && i.log(1).prepares.leading().votes() > i.committee.F():
		i.backedIn = i.round
	case i.backedIn != 0 && i.round > i.backedIn && l.proposal != Digest{}:
		i.hadTurn.add(i.committee.Leader(i.round))
	}
}

// GiveUpFirstVotes says that the members whose first votes we lack have had their time, and may be dead.
func (i *Instance) GiveUpFirstVotes() []Outgoing {
	if i.firstVotesOverdue {
		return nil
	}
	i.firstVotesOverdue = true
	return i.settle()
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
