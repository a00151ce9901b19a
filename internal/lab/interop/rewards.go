package interop

import (
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// leastRatio is the least that one client's mean reward may be of another's.
// It is under 1 because one late block costs the few validators of that slot, whoever runs them.
const leastRatio = 0.99

// importTolerance is how far the median delay of a node's imports may lie from its lag.
const importTolerance = 150 * time.Millisecond

func (e *earnings) judge() []finding {
	findings := []finding{e.imports()}
	for _, h := range []holding{ourHolding, alone, sharing, atHome} {
		paid := e.paid(h, func(duty.Slot) bool { return true })
		findings = append(findings, find("votes", paid.votes > 0, "%s: %v", h.name, paid))
	}
	return append(findings, e.rewards(), e.sharedNode(), e.proposals(ourHolding.has, 100))
}

// imports sees that the nodes really had the others' blocks late. Without that, the run would show nothing.
// A member hands its node a fellow's block, so only the fifth node must be as late as its gossip.
func (e *earnings) imports() finding {
	var medians []time.Duration
	asLateAsMeant := true
	for i, heads := range e.heads {
		var delays []time.Duration
		for slot, b := range e.blocks {
			if atHome.has(b.Proposer) && !heads[slot].IsZero() && !e.homeHeads[slot].IsZero() {
				delays = append(delays, heads[slot].Sub(e.homeHeads[slot]))
			}
		}
		if len(delays) == 0 {
			return find("imports", false, "node %d announced none of the home node's blocks", i+1)
		}
		slices.Sort(delays)
		median := delays[len(delays)/2]
		medians = append(medians, median.Round(10*time.Millisecond))
		meant := e.lags[i].least + e.lags[i].jitter/2
		tolerance := importTolerance + e.lags[i].jitter/4
		asLateAsMeant = asLateAsMeant && median <= meant+tolerance && (i < committeeSize || median >= meant-tolerance)
	}
	return find("imports", asLateAsMeant,
		"at the median, the members' nodes had a block %v after the home node, and the fifth node %v after it",
		medians[:committeeSize], medians[committeeSize])
}

// rewards compares us with the plain client whose node is as late as a member's, and is left in peace.
func (e *earnings) rewards() finding {
	always := func(duty.Slot) bool { return true }
	ratio, enough := e.paid(ourHolding, always).against(e.paid(alone, always))
	return find("rewards", enough, "a vote of ours earned %.4f of what one of the plain client's earned", ratio)
}

// sharedNode asks whether a member harms the other users of its node.
// It counts the slots in which both plain clients voted, so that a late block costs both or neither.
func (e *earnings) sharedNode() finding {
	hadVote := func(h holding, slot duty.Slot) bool {
		return slices.ContainsFunc(e.votes, func(v vote) bool { return v.slot == slot && h.has(v.Validator) })
	}
	var shared, unshared pay
	for slot := range e.slots {
		if hadVote(sharing, slot) && hadVote(alone, slot) {
			thisSlot := func(s duty.Slot) bool { return s == slot }
			shared.addMean(e.paid(sharing, thisSlot))
			unshared.addMean(e.paid(alone, thisSlot))
		}
	}
	ratio, enough := shared.against(unshared)
	return find("shared node", enough,
		"in %d slots, the plain client on a member's node earned %.4f of what the other earned", shared.votes, ratio)
}

// pay adds up some votes. The chain pays for a head or a target only if it is right, and was included in time.
type pay struct {
	votes, heads, targets int
	gwei                  float64
}

func (e *earnings) paid(h holding, counts func(duty.Slot) bool) (p pay) {
	for _, v := range e.votes {
		if !h.has(v.Validator) || !counts(v.slot) {
			continue
		}
		p.votes++
		p.gwei += float64(v.Head + v.Target + v.Source)
		if v.Head > 0 {
			p.heads++
		}
		if v.Target > 0 {
			p.targets++
		}
	}
	return p
}

func (p pay) mean() float64 { return p.gwei / float64(max(p.votes, 1)) }

// addMean counts the mean of some votes as one vote.
func (p *pay) addMean(some pay) {
	p.votes++
	p.gwei += some.mean()
}

// against compares two means. A plain client that earned nothing is no measure.
func (p pay) against(plain pay) (ratio float64, enough bool) {
	ratio = p.mean() / plain.mean()
	return ratio, plain.mean() > 0 && ratio >= leastRatio
}

func (p pay) String() string {
	return fmt.Sprintf("%d votes, %d paid for the head and %d for the target, %.0f Gwei a vote",
		p.votes, p.heads, p.targets, p.mean())
}
