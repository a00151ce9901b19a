package qbft_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/splitkey/splitkey/internal/core/qbft"
)

// attack is f colluding members who also control the network and the timers.
type attack struct {
	*network
	random *rapid.T
}

func TestAgreementValidityAndTerminationWithByzantineMembers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newCast(t, rapid.SampledFrom([]int{4, 4, 4, 7}).Draw(t, "n"))
		members := rapid.Permutation(firstMembers(len(c.Keys))).Draw(t, "members")
		c.FirstLeader = rapid.SampledFrom(members).Draw(t, "first leader")
		c.Leaderless = rapid.Bool().Draw(t, "leaderless")
		inputs := rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b"}), len(members), len(members)).Draw(t, "inputs")
		a := attack{newNetwork(c, members[:c.F()], inputs...), t}
		for r := qbft.Round(1); r <= 4; r++ {
			a.playRound(r)
		}

		// Now the network heals, and the Byzantine members fall silent.
		a.drain()
		for range c.F() + 2 {
			a.timeOut()
		}
		a.decides(a.onlyDecidable())
	})
}

// playRound goes through a round's steps in order, which gets much further than blind shuffling.
func (a attack) playRound(r qbft.Round) {
	for _, step := range []qbft.Type{qbft.RoundChange, qbft.Propose, qbft.Prepare, qbft.Second, qbft.Commit, qbft.Decided} {
		hurry := step < qbft.Commit || step == qbft.RoundChange || step == qbft.Second // early decisions would end the game
		for _, victim := range a.honest {
			for _, byzantine := range a.faulty {
				if m, ok := a.lie(step, r, byzantine, victim); ok && a.chance(hurry) {
					sent, _ := victim.Receive(byzantine, a.addressed(victim.self, m).Message) // being caught is the Byzantine member's own risk
					victim.said = append(victim.said, sent...)
				}
			}
			a.deliver(victim, func(m letter) bool { return m.Type == step && a.chance(hurry) })
		}
	}
	for _, victim := range a.honest {
		if a.chance(true) {
			victim.timesOut()
		}
	}
}

// chance is true three times in four if likely, else once.
func (a attack) chance(likely bool) bool {
	return likely != (rapid.Bool().Draw(a.random, "coin") && rapid.Bool().Draw(a.random, "second coin"))
}

// lie makes the best message that it can for a step, whether or not that is good enough.
func (a attack) lie(step qbft.Type, r qbft.Round, byzantine qbft.Member, victim *actor) (m letter, ok bool) {
	value := rapid.SampledFrom(vocabulary).Draw(a.random, "value")
	switch step {
	case qbft.Propose:
		return a.falseProposal(r, value), a.Led(r) && byzantine == a.Leader(r)
	case qbft.RoundChange:
		return a.falseReport(byzantine, r, a.earlierRound(r), value), r > 1
	case qbft.Decided:
		return a.decided(value, byzantine)[0], a.chance(false)
	}
	// A vote does most where it tells the victim what it wants to hear.
	for _, own := range a.seen(qbft.Prepare, r) {
		if own.from == victim.self && a.chance(true) {
			value = word(own.Digest)
		}
	}
	m = a.vote(step, byzantine, r, value)
	if step == qbft.Prepare && !a.Led(r) && victim.marks {
		m = a.falseMark(m)
	}
	return m, true
}

func (a attack) earlierRound(r qbft.Round) qbft.Round {
	return qbft.Round(rapid.IntRange(0, int(r)-1).Draw(a.random, "prepared"))
}

func (a attack) falseReport(byzantine qbft.Member, r, prepared qbft.Round, value string) letter {
	voted := slices.Repeat([]string{value}, int(r))
	if prepared == 0 {
		return a.unprepared(byzantine, r, voted...)
	}
	return a.claim(byzantine, r, prepared, value, voted...)
}

// falseProposal tries each claim that the Byzantine members could make, and takes one that the victim would let pass, if any.
func (a attack) falseProposal(r qbft.Round, value string) (m letter) {
	if r == 1 {
		return a.firstProposal(value)
	}
	for prepared := range r {
		own := each(a.faulty, func(byzantine qbft.Member) letter { return a.falseReport(byzantine, r, prepared, value) })
		m = a.proposal(r, value, append(own, a.reports(r)...)...)
		if a.Free(m.Reports) || a.Bound(m.Reports, digest(value)) {
			break
		}
	}
	return m
}

// onlyDecidable returns the one value for which the Byzantine members could give anyone a quorum of Commits.
func (a attack) onlyDecidable() string {
	decidable := a.decidable()
	decision := string(a.honest[0].Decision())
	if len(decidable) != 1 || !decidable[decision] || decidable[invalid] {
		a.t.Fatalf("decided %q, and could have decided %v", decision, decidable)
	}
	return decision
}

// decidable returns the values for which the Byzantine members could give anyone a quorum of Commits, or of marks.
func (a attack) decidable() map[string]bool {
	decidable, marks := map[string]bool{}, map[qbft.Digest][]qbft.Member{}
	for _, m := range a.seen(qbft.Prepare, 1) {
		if m.Marked && !slices.Contains(marks[m.Digest], m.from) {
			marks[m.Digest] = append(marks[m.Digest], m.from)
		}
		if len(marks[m.Digest]) > a.F() {
			decidable[word(m.Digest)] = true
		}
	}
	for r := qbft.Round(1); r <= qbft.MaxRound; r++ {
		a.checkOneVoteEach(r)
		commits := a.seen(qbft.Commit, r)
		for _, m := range commits {
			if value := word(m.Digest); value != word(commits[0].Digest) {
				a.t.Fatalf("round %d has Commits for two values", r)
			} else if len(commits) > a.F() {
				decidable[value] = true
			}
		}
	}
	return decidable
}

func (a attack) checkOneVoteEach(r qbft.Round) {
	for _, step := range []qbft.Type{qbft.Propose, qbft.Prepare, qbft.Commit, qbft.RoundChange} {
		said := map[qbft.Member]string{}
		for _, m := range a.seen(step, r) {
			if step == qbft.RoundChange && len(m.Reports) == 0 {
				continue
			}
			m.Marked = false // a mark repeats its vote
			if earlier, ok := said[m.from]; ok && earlier != line(m.Message) {
				a.t.Fatalf("member %d contradicted its %s with %s", m.from, earlier, line(m.Message))
			}
			said[m.from] = line(m.Message)
		}
	}
}
