package adversary

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/qbft"
)

// spamRounds asks for every round there is, and then tries one trick to make honest members decide different values.
// There is time for one trick only, since honest members ignore a peer that they have caught lying.
func (a *adversary) spamRounds(p *plot) {
	random := a.gangRandom(p.id, "trick")
	fake := forgery(random.IntN(int(forgeries)))
	first := qbft.Round(1) // the first round that the gang leads
	for !p.voters.Led(first) || slices.Contains(p.honest, p.voters.Leader(first)) {
		first++
	}
	trick := random.IntN(6)
	if claims := trick == 3 && first > 1; !claims && p.once(move{what: "spam"}) {
		a.askForRounds(roundSpam, p)
	}
	switch {
	case trick < 2:
		a.ambush(p, first, fake)
	case first == 1 || trick == 4 && !p.voters.Led(1):
		a.split(p)
	case trick >= 4:
		a.usurp(p)
	case !p.once(move{what: "forgery"}):
	case trick == 2:
		for k := range p.honest {
			a.say(roundSpam, p, p.honest[k:k+1], decision(p.own.variant(k)))
		}
	default:
		for r := qbft.Round(2); r <= qbft.MaxRound; r++ {
			a.say(roundSpam, p, p.everyone(), p.roundChange(r, p.own.variant(1)))
		}
	}
}

// askForRounds makes one honest member's timeout enough to drag the rest along, and completes every quorum for it.
func (a *adversary) askForRounds(l lies, p *plot) {
	for r := qbft.Round(2); r <= qbft.MaxRound; r++ {
		a.say(l, p, p.everyone(), p.roundChange(r, nil))
	}
}

// split gives each half of the honest members its own value in round 1. Both decide if a quorum is one too small.
func (a *adversary) split(p *plot) {
	if !p.voters.Led(1) {
		a.flatter(p)
		return
	}
	leads := p.voters.Leader(1) == p.self
	v := p.proposed(1)
	if leads {
		v = p.own
	}
	if v == nil || !p.once(move{what: "split"}) {
		return
	}
	half := len(p.honest) / 2
	for k, camp := range [][]qbft.Member{slices.Concat(p.honest[:half], p.accomplices), p.honest[half:]} {
		if leads {
			a.proposeEarly(p, 1, v.variant(k), noReports, camp)
		}
		a.back(roundSpam, p, camp, 1, v.variant(k))
	}
}

// flatter tells each member that the gang voted as it did, and has decided so.
func (a *adversary) flatter(p *plot) {
	for k, member := range p.honest {
		if v := p.choiceOf(member); v != nil && p.once(move{what: "flatter", round: qbft.Round(k)}) {
			a.back(roundSpam, p, p.honest[k:k+1], 1, v)
			a.say(roundSpam, p, p.honest[k:k+1], decision(v))
		}
	}
}

// usurp lets one member decide alone. When the gang next leads, it proposes another value on a
// quorum of genuine reports, though they leave it neither free nor bound to that value.
func (a *adversary) usurp(p *plot) {
	for _, o := range p.proposals {
		switch {
		case !p.once(move{what: "usurp", round: o.round}):
		case p.voters.Led(o.round) && !slices.Contains(p.honest, p.voters.Leader(o.round)):
			a.back(roundSpam, p, p.honest, o.round, o.value)
		default:
			a.say(roundSpam, p, p.enough(), p.vote(qbft.Prepare, o.round, o.value))
			a.say(roundSpam, p, p.honest[:1], p.vote(qbft.Commit, o.round, o.value))
		}
	}
	for r := qbft.Round(2); r <= qbft.MaxRound; r++ {
		if p.leads(r) && p.proposed(r) == nil && len(p.grounds(r, claim{})) >= p.voters.Quorum() {
			a.proposeEarly(p, r, p.own.variant(1), hearsay, p.everyone())
			a.usurp(p)
		}
	}
}

// ambush tries to have two values decided. In the first round that the gang leads, just enough members are made to commit.
// When the gang leads again, it proposes another value with no justification. If the other members accept that value,
// one member is sent the Commits that it lacked for the first value, just before it would hear of the second.
func (a *adversary) ambush(p *plot, first qbft.Round, fake forgery) {
	second := first + qbft.Round(len(p.committee.Members))
	leads, victim, rest := p.voters.Leader(first) == p.self, p.honest[:1], p.honest[1:]
	backed := func(t qbft.Type, r qbft.Round, v *value) bool { return p.backers(t, r, v) >= len(p.enough()) }
	if leads && p.proposed(first) == nil {
		a.proposeEarly(p, first, p.own, fake, slices.Concat(p.enough(), p.accomplices))
	}
	lure := p.proposed(first)
	if lure == nil {
		return
	}
	if p.once(move{what: "lure"}) {
		a.say(roundSpam, p, p.enough(), p.vote(qbft.Prepare, first, lure))
	}
	if leads && p.proposed(second) == nil && backed(qbft.Commit, first, lure) {
		a.proposeEarly(p, second, lure.variant(1), fake, slices.Concat(rest, p.accomplices))
	}
	other := p.proposed(second)
	if other == nil {
		return
	}
	if p.once(move{what: "turn"}) {
		a.back(roundSpam, p, rest, second, other)
	}
	if backed(qbft.Prepare, second, other) && p.once(move{what: "spring"}) {
		a.say(roundSpam, p, victim, p.vote(qbft.Commit, first, lure))
	}
}

// proposeEarly proposes without waiting for the round to come.
func (a *adversary) proposeEarly(p *plot, r qbft.Round, v *value, fake forgery, to []qbft.Member) {
	p.proposals = append(p.proposals, proposal{r, v})
	a.memory.seeBlock(v.whole)
	a.say(roundSpam, p, to, propose(r, v, fake.grounds(p, r, v)))
	a.sendBody(roundSpam, p, to, v.blockBody(), a.now, 0)
}

// back casts both votes for a value at once.
func (a *adversary) back(l lies, p *plot, to []qbft.Member, r qbft.Round, v *value) {
	a.say(l, p, to, p.vote(qbft.Prepare, r, v))
	a.say(l, p, to, p.vote(qbft.Commit, r, v))
}
