package adversary

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/instance"
	leaders "github.com/splitkey/splitkey/internal/core/proposal"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// takePart follows the protocol as an honest member would, and lets each of the plot's lies alter ("bend") the messages.
func (a *adversary) takePart(p *plot) {
	early := p.id.Kind == duty.KindEarlyReveal
	if p.lies.has(stall) && (p.id.Kind.Agreed() || early) && p.once(move{what: "sign of life"}) {
		// A vote that can never count. It earns a leader its whole round, and makes the collectors wait.
		a.say(stall, p, p.honest, qbft.Message{Type: qbft.Commit, Round: qbft.MaxRound})
	}
	if p.lies.has(stall) && early {
		return // the last moment for this partial is in the next slot
	}
	if p.id.Kind.Agreed() {
		if p.bendingLies().has(takeFees) && p.once(move{what: "ask to lead"}) {
			a.askForRounds(takeFees, p)
		}
		a.misreportOffer(p)
		a.changeRounds(p)
		wanted := a.steal(p, p.misdirect(p.againstMarks()))
		a.lead(p, "lead", wanted, func(r qbft.Round, v *value, grounds []qbft.RoundChangeReport) {
			a.eachStory(p, v, func(told *value, to []qbft.Member) {
				a.memory.seeBlock(told.whole)
				a.bend(p, to, propose(r, told, grounds))
				a.bendBody(p, to, r, told)
			})
		})
	}
	for _, o := range p.proposals {
		if p.lies.has(badPartial) && p.once(move{"bad partials", 0, o.digest}) {
			a.sendBadPartials(p, o.message)
		}
		if o.round > 0 && !p.spurns(o.round) && p.once(move{what: "vote", round: o.round}) && !a.depose(p, o) {
			a.castVotes(p, o)
		}
		if o.message == p.decided && p.lies.has(bending) && p.once(move{what: "partials"}) {
			a.eachStory(p, o.value, func(told *value, to []qbft.Member) {
				a.bendPartials(p, to, p.redirect(told.message))
				if told.bytes != nil {
					a.bend(p, to, decision(told))
				}
			})
		}
	}
	if !p.lies.has(invalidValue | wrongTarget) { // those lies give an honest value no help
		a.splitMarks(p)
	}
}

// castVotes answers a round's first proposal. With no leader, that is the first honest member's choice.
func (a *adversary) castVotes(p *plot, o proposal) {
	cast := func(told *value, to []qbft.Member) {
		a.bendPrepare(p, to, p.vote(qbft.Prepare, o.round, told))
		a.bend(p, to, p.vote(qbft.Commit, o.round, told))
	}
	if p.voters.Led(o.round) || !p.lies.has(equivocate) || p.own == nil || p.own.digest == o.digest {
		a.eachStory(p, o.value, cast)
		return
	}
	// The heads are split, and a value that an honest member chose does more harm than a made-up one:
	// with the gang's votes it draws in whoever has yet to vote. Each half is drawn its own way.
	half := len(p.honest) / 2
	cast(o.value, p.honest[:half])
	cast(p.own, p.honest[half:])
}

// changeRounds follows the honest members into each round. An adversary that forges signatures
// asks for round 2 at once, so as to have a signed report to corrupt.
func (a *adversary) changeRounds(p *plot) {
	for r := qbft.Round(2); r <= qbft.MaxRound; r++ {
		due := !p.began[r].IsZero() || r == 2 && p.lies.has(badSignature) && len(p.proposals) > 0
		if due && p.once(move{what: "round change", round: r}) {
			a.bend(p, p.everyone(), p.roundChange(r, a.falseClaim(p)))
		}
	}
}

// falseClaim returns what to report as prepared, or nil. Such a claim makes the leader wait for every honest report.
func (a *adversary) falseClaim(p *plot) *value {
	switch {
	case p.own == nil:
		return nil
	case p.lies.has(invalidValue):
		return p.own.spoilt(a.gangRandom(p.id, "flaw").IntN(len(flaws)))
	case p.lies.has(equivocate | stall), p.lies.has(withhold) && p.honestMarks() > 0:
		return p.leastBacked()
	case p.bendingLies().has(wrongTarget):
		return p.misdirect(p.own)
	}
	return nil
}

// leastBacked returns the value that the fewest honest members voted for. One honest vote is enough to support the gang's claim.
func (p *plot) leastBacked() *value {
	if len(p.proposals) == 0 {
		return p.own.variant(1)
	}
	support := func(o proposal) int { return p.backers(qbft.Prepare, o.round, o.value) }
	return slices.MinFunc(p.proposals, func(a, b proposal) int { return support(a) - support(b) }).value
}

// lead calls propose, once for each purpose, for every round that is ours and can be justified.
func (a *adversary) lead(p *plot, purpose string, wanted *value, propose func(qbft.Round, *value, []qbft.RoundChangeReport)) {
	for r := qbft.Round(1); r <= qbft.MaxRound && wanted != nil; r++ {
		m := move{what: purpose, round: r}
		if !p.leads(r) || p.done[m] || r > 1 && p.began[r].IsZero() {
			continue
		}
		if v, grounds := p.justify(r, wanted); v != nil {
			p.done[m], p.proposals = true, append(p.proposals, proposal{r, v})
			a.memory.seeBlock(v.whole)
			propose(r, v, grounds)
		}
	}
}

func (p *plot) leads(r qbft.Round) bool { return p.voters.Led(r) && p.voters.Leader(r) == p.self }

// eachStory says which members are told which value in place of v. The gang is told v itself, and derives the same values from v.
func (a *adversary) eachStory(p *plot, v *value, tell func(told *value, to []qbft.Member)) {
	if v = p.misdirect(v); !p.lies.has(equivocate | invalidValue) {
		tell(v, p.everyone())
		return
	}
	if len(p.accomplices) > 0 {
		tell(v, p.accomplices)
	}
	if p.lies.has(invalidValue) {
		v = v.spoilt(a.gangRandom(p.id, "flaw").IntN(len(flaws) + 2))
	}
	if !p.lies.has(equivocate) {
		tell(v, p.honest)
		return
	}
	for k := range p.honest {
		tell(a.story(p, v, k), p.honest[k:k+1])
	}
}

// bendingLies returns the lies that alter this plot's messages.
// Only an attestation has a target, and only some kinds say who gets the fees.
func (p *plot) bendingLies() lies {
	told := p.lies & bending &^ falseWords // which alters nothing in a duty
	if p.id.Kind != duty.KindAttestation {
		told &^= wrongTarget
	}
	if !concernsFees(p.id.Kind) {
		told &^= takeFees
	}
	return told
}

// madeUpTarget is the root of no block. The whole gang names the same one.
var madeUpTarget = duty.Root{0xba, 0xd0}

// misdirect returns what the lie wrong_target puts in place of v. Another target that some member has voted for does most harm,
// since the gang's votes add to that member's. Failing that, v keeps its head and gets a made-up target.
func (p *plot) misdirect(v *value) *value {
	if v == nil || !p.bendingLies().has(wrongTarget) {
		return v
	}
	for _, o := range slices.Concat([]proposal{{value: v}}, p.proposals) {
		if p.own != nil && o.target() != p.own.target() {
			return o.value
		}
	}
	vote, _ := v.message.(duty.Attestation)
	vote.Target.Root = madeUpTarget
	return valueOf(vote)
}

// bend sends a message. The lies decide who receives the message, when, and whether it is valid.
func (a *adversary) bend(p *plot, to []qbft.Member, m qbft.Message) {
	told := p.bendingLies()
	if p.lies.has(withhold) {
		// Just enough prepare, so that one decides alone, or one alone is prepared.
		favoured := p.enough()
		if m.Type == qbft.Commit || m.Type == qbft.Decided || m.Type == qbft.Prepare && a.gangRandom(p.id, "prepared alone").IntN(3) == 0 {
			favoured = favoured[:1]
		}
		to = p.among(to, favoured)
	}
	// Sometimes the proposal or the Prepare is left valid. The honest members then join in, and meet the bad proof later.
	if p.lies.has(badSignature) && m.Type >= qbft.Propose+qbft.Type(a.gangRandom(p.id, "sound until").IntN(3)) {
		m, told = p.withBadProof(m), told|badSignature
	}
	at := a.now
	if p.lies.has(stall) {
		at = a.stallUntil(p, m.Round)
	}
	a.sayAt(told, at, p, to, m)
}

// stallUntil returns the last moment at which a message still counts in a round.
func (a *adversary) stallUntil(p *plot, r qbft.Round) time.Time {
	began := p.began[r]
	if began.IsZero() {
		began = a.now
	}
	end := a.roundEnd(p, r, began)
	if !p.voters.Led(r) {
		end = end.Add(-a.quorumTrip(p) / 2) // a first vote that came too late would cost us our turn to lead
	}
	return a.lastMoment(p, end)
}

func (a *adversary) bendPartials(p *plot, to []qbft.Member, m duty.Message) {
	if p.lies.has(withhold) {
		to = p.among(to, p.collectors[:min(1, len(p.collectors))])
	}
	at := a.now
	if p.lies.has(stall) {
		at = a.lastMoment(p, a.due(p))
	}
	if m == nil || len(to) == 0 || slices.Equal(to, p.accomplices) {
		return
	}
	a.sendPartials(p.bendingLies(), at, p, to, m, a.ownPartials(p.validators(), m))
}

// among returns those of the addressees that are favoured or in the gang.
func (p *plot) among(to, favoured []qbft.Member) []qbft.Member {
	return slices.DeleteFunc(slices.Clone(to), func(m qbft.Member) bool {
		return !slices.Contains(favoured, m) && !slices.Contains(p.accomplices, m)
	})
}

func (a *adversary) roundEnd(p *plot, r qbft.Round, began time.Time) time.Time {
	pace := instance.PaceOf(a.Chain, a.AttestationWait, p.id)
	if !p.voters.Leaderless {
		return leaders.RoundEnd(pace, &p.voters, r, began, a.quorumTrip(p))
	}
	return agreement.RoundEnd(a.Chain, pace, &p.voters, r, began, a.quorumTrip(p))
}

func (a *adversary) due(p *plot) time.Time {
	return a.Chain.DueAt(duty.Duty{Kind: p.id.Kind, Slot: p.id.Slot})
}

// lastMoment returns when to send what must arrive by end. The members' timers
// differ, so the margin varies: at times a message is just in time for some members only.
func (a *adversary) lastMoment(p *plot, end time.Time) time.Time {
	margin := a.roundEnd(p, 2, end).Sub(end) / time.Duration(4<<a.gangRandom(p.id, "margin").IntN(4))
	due := a.due(p)
	return a.now.Add(max(0, min(end.Sub(a.now), due.Sub(a.now))-margin))
}
