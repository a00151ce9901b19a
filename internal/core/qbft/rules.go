package qbft

// settle applies the rules until none fires, and hands over what they sent.
// Each rule looks at the stored messages only, so the order of arrival does not matter.
func (i *Instance) settle() []Outgoing {
	for i.skipAhead() || i.propose() || i.prepare() || i.commit() || i.decide() || i.giveUpSplit() {
		continue
	}
	i.answerLaggards()
	sent := i.outbox
	i.outbox = nil
	return sent
}

// propose: the leader proposes its input in round 1 (Algorithm 1, line 11). In a later round it waits for
// reports that bind it to a value or leave it free (Algorithm 3, line 11). That can take more than a quorum of them.
func (i *Instance) propose() bool {
	c, l := &i.committee, i.log(i.round)
	if !c.Led(i.round) || c.Leader(i.round) != i.self || l.proposal != (Digest{}) {
		return false
	}
	m := Message{Type: Propose, Round: i.round, Reports: l.reports}
	if i.round == 1 || c.Free(l.reports) {
		m.Value = i.input
	}
	for _, r := range l.reports {
		if i.values[r.Digest] != nil && c.Bound(l.reports, r.Digest) {
			m.Value = i.values[r.Digest]
		}
	}
	if len(m.Value) == 0 {
		return false
	}
	i.send(Everyone, m)
	return true
}

// prepare: vote once a round, for the leader's first justified proposal, if its value is valid (Algorithm 2, line 1).
func (i *Instance) prepare() bool {
	l := i.log(i.round)
	if l.voted != (Digest{}) {
		return false
	}
	m := Message{Type: Prepare, Round: i.round, Digest: l.proposal}
	if !i.committee.Led(i.round) {
		m.Digest = i.ownChoice(l)
		m.Value = i.values[m.Digest]
	}
	if i.values[m.Digest] == nil {
		return false
	}
	l.voted = m.Digest
	i.send(Everyone, m)
	return true
}

// ownChoice is our vote in a round with no leader. What f+1 others chose comes before our input:
// an honest member stands behind it, and it is the likelier to win. Safety needs only that we vote once.
func (i *Instance) ownChoice(l *roundLog) Digest {
	if popular := l.prepares.leading(); popular.votes > i.committee.F() && i.values[popular.digest] != nil {
		return popular.digest
	}
	if len(i.input) == 0 {
		return Digest{}
	}
	digest := i.digestOf(i.input)
	i.learn(digest, i.input)
	return digest
}

// commit: a quorum of Prepares for a valid value makes it our prepared value (Algorithm 2, line 4).
func (i *Instance) commit() bool {
	l := i.log(i.round)
	if i.prepared == i.round || i.winner(&l.prepares, i.committee.Quorum()) == nil {
		return false
	}
	i.prepared, l.committed = i.round, l.prepares.leading().digest
	i.send(Everyone, Message{Type: Commit, Round: i.round, Digest: l.committed})
	return true
}

// decide: a quorum of Commits of any one round decides (Algorithm 2, line 8). So does the word of f+1
// members that have decided, since one is honest. Neither decides a value that is not valid for us.
func (i *Instance) decide() bool {
	if i.decision != nil {
		return false
	}
	i.decision = i.winner(&i.claims, i.committee.F()+1)
	for _, l := range i.rounds {
		if i.decision == nil {
			i.decision = i.winner(&l.commits, i.committee.Quorum())
		}
	}
	return i.decision != nil
}

// winner returns the valid value that has so many votes, if we know one.
func (i *Instance) winner(t *tally, votes int) []byte {
	if best := t.leading(); best.votes >= votes {
		return i.values[best.digest]
	}
	return nil
}

// giveUpSplit: a round with no leader is left as soon as no value can win it. Byzantine members alone cannot bring that about.
func (i *Instance) giveUpSplit() bool {
	if i.committee.Led(i.round) || i.decision != nil {
		return false
	}
	votes := &i.log(i.round).prepares
	if missing := len(i.committee.Keys) - votes.voters.size(); votes.leading().votes+missing >= i.committee.Quorum() {
		return false
	}
	i.enter(i.round + 1)
	return true
}

// skipAhead: follow f+1 members into a later round, since one of them is honest (Algorithm 3, line 5).
// A justified proposal shows a whole quorum there.
func (i *Instance) skipAhead() bool {
	target := i.reachedBy(i.committee.F() + 1)
	for r := max(target, i.round) + 1; int(r) <= len(i.rounds); r++ {
		if i.log(r).proposal != (Digest{}) {
			target = r
		}
	}
	if target <= i.round {
		return false
	}
	i.enter(target)
	return true
}

// answerLaggards: a member that asks for another round is told our decision (Algorithm 3, line 17), once for each round that it reaches.
// Rounds beyond our next count as one, or a Byzantine member could draw the value from us in each of them.
func (i *Instance) answerLaggards() {
	if i.decision == nil {
		return
	}
	for place, reached := range i.reached {
		reached = min(reached, i.round+1)
		if m := Member(place); m != i.self && reached > i.answered[m] {
			i.answered[m] = reached
			i.send(m, Message{Type: Decided, Round: i.round, Value: i.decision})
		}
	}
}

func (i *Instance) enter(r Round) {
	i.round = r
	i.announceRound()
}

// announceRound sends our RoundChange. Only the leader gets the report, and the value that we last prepared.
func (i *Instance) announceRound() {
	report := RoundChangeReport{Signer: i.self, Round: i.round, Prepared: i.prepared}
	for r := Round(1); r < i.round; r++ {
		report.Voted = append(report.Voted, i.log(r).voted)
	}
	if i.prepared != 0 {
		report.Digest = i.log(i.prepared).committed
	}
	for place := range i.committee.Keys {
		to, m := Member(place), Message{Type: RoundChange, Round: i.round}
		if to == i.committee.Leader(i.round) {
			m.Reports, m.Value = []RoundChangeReport{i.committee.Sign(i.key, report)}, i.values[report.Digest]
		}
		i.send(to, m)
	}
}
