package engine

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// voteRules are those of an attestation or a sync message. wait.go says how long they wait for the slot's block.
type voteRules struct {
	agreedRules
	headVote *agreement.HeadVote // the consensus, once we have joined
	wait     time.Duration
	waitOver bool
}

// reschedule gives the task the wait of its own duties, unless the task has begun.
func (v *voteRules) reschedule() {
	if v.consensus != nil || v.waitOver {
		return
	}
	roster := v.slot.roster
	least := min(v.slot.cfg.AttestationWait, v.Chain.Hasten(roster.ownWait, v.ID.Slot))
	v.wait = max(least, v.Chain.Hasten(roster.waitFor(slices.Values(v.Duties)), v.ID.Slot))
	v.Pace.Ready = v.Pace.Opens.Add(v.wait)
}

// opened reports whether the task waits no longer for the slot's block.
func (v *voteRules) opened() bool {
	switch s := v.slot; {
	case v.wait == s.cfg.AttestationWait:
		v.waitOver = s.waitOver
	case !v.waitOver:
		v.waitOver = s.heads.Latest().Slot >= s.number || v.Awaited(s.waitEnds(v.wait))
	}
	return v.waitOver
}

// extraWait names the answer that the task goes by. If the block comes within every wait, all tasks share one.
func (v *voteRules) extraWait() time.Duration {
	extra := v.wait - v.slot.cfg.AttestationWait
	if v.slot.blockInTime {
		return min(extra, 0)
	}
	return extra
}

func (v *voteRules) settle() {
	if !v.hasQuery() {
		v.setQuery(tbls.Signature{}, duty.Root{})
	}
	opened := v.opened()
	if opened {
		v.Mark(&v.Trace.Opened)
	}
	view := v.fetch(v.extraWait(), opened).view
	if v.own == nil && v.ID.Kind == duty.KindAttestation {
		view.Own = v.slot.standingData // by which we judge the others' votes meanwhile
	}
	view = v.slot.heads.WithFullBlocks(view)
	if v.consensus == nil {
		if !v.mayJoin(view, opened) {
			return
		}
		v.headVote = agreement.NewHeadVote(v.join(view), agreement.Slotwide{
			Heads: v.slot.heads, Sightings: v.slot.sightings, Mailer: v.slot.mailer, Tardy: v.slot.tardy,
		})
		v.consensus = v.headVote
	}
	v.consensus.See(view)
	v.releaseHeld() // before our own vote, which follows f+1 members if we have heard them
	v.vote(opened)
}

// atRest is true of most frames: all but the one that lets the ballot decide. Under Izar any frame may bring a leaf.
func (v *voteRules) atRest() bool {
	onBallot := v.headVote != nil && v.headVote.AtRest()
	return onBallot && (v.Message == nil || v.signing.HasBegun()) && !v.Chain.RulesAt(v.ID.Slot).HashBased
}

func (v *voteRules) Concurs(id cluster.OperatorID) bool { return v.headVote.Concurs(id) }

// retire keeps the task's vote, decided or not, because the query of a sum names that vote.
func (v *voteRules) retire() {
	if v.ID.Kind == duty.KindAttestation && v.consensus != nil && v.consensus.Round() > 1 {
		v.Counters.RoundChanges++
	}
	if v.Message != nil {
		v.slot.voted[v.ID] = v.Message
	} else if v.own != nil {
		v.slot.voted[v.ID] = v.own.Message()
	}
}
