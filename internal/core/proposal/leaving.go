package proposal

import (
	"fmt"

	"github.com/splitkey/splitkey/internal/core/qbft"
)

// leaveReason is why we ask for the next round.
type leaveReason string

const (
	stay           leaveReason = ""
	timeIsUp       leaveReason = "its time was up"
	blockIsInvalid leaveReason = "its block was invalid"
	votesDivided   leaveReason = "its votes were divided"
	leaderDistrust leaveReason = "its leader had lied, or proposed a bad block"
	leaderLagging  leaveReason = "its leader's node lagged"
	leaderIsSlow   leaveReason = "its leader's link was slow"
	noQuorumLeft   leaveReason = "too few members remained in it"
	leaderHasNone  leaveReason = "its leader had no block"
	leaderGaveWay  leaveReason = "its leader gave way to a better bid"
	copiesTooSlow  leaveReason = "no leader's block body could have come in time"
)

// leaveReason returns why the present round is not worth its time, or stay.
func (m *Machine) leaveReason() leaveReason {
	switch phase, progress := m.Consensus.Phase(), m.Consensus.Progress(); {
	case !phase.Underway:
		return stay
	case progress.Hopeless:
		return blockIsInvalid
	case progress.Divided:
		return votesDivided
	case m.passesOver(phase.Round):
		return leaderDistrust
	case !phase.Proposed && m.parents.hasBetter(m.proposedOutline()), m.Lends && m.parents.isStale(m.proposedOutline()):
		return leaderLagging
	case !progress.Proposed && !progress.Backed && (progress.Resigned || m.Lends && m.leads()):
		return leaderHasNone
	case !progress.Proposed && !progress.Backed && m.hasSlowLeader():
		return leaderIsSlow
	case m.tooFewRemain():
		return noQuorumLeft
	case m.leaderPassed():
		return leaderGaveWay
	case m.turnIsVain():
		return copiesTooSlow
	}
	return stay
}

// departure is the last time that our own timer had us leave a round.
type departure struct {
	round  qbft.Round
	reason leaveReason
}

func (d departure) Error() string {
	return fmt.Sprintf("we left round %d, since %s", d.round, d.reason)
}

// Misfit implements agreement.Rules. If we have objected to no block, it says why we last left a round.
func (m *Machine) Misfit() error {
	if misfit := m.Agreement.Misfit(); misfit != nil || m.left.reason == stay {
		return misfit
	}
	return m.left
}
