package agreement

import (
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file says when a ballot checks the signatures of its sightings. A quorum's need no check, which saves an eighth
// of a duty's work. So a near committee waits a grace for them, if they are likely to come. A far one would lose a hop.

// Tardy holds the members for whose sightings we have waited in vain, until they next sight in time. We may be one.
type Tardy map[cluster.OperatorID]bool

// awaitsSightings is asked while the ballot is provable.
func (v *HeadVote) awaitsSightings() bool {
	if v.provable.IsZero() {
		v.provable, v.waits = v.Now.Wall, v.expectsAQuorum()
	}
	if !v.waits {
		return false
	}
	grace := v.Chain.Span(duty.Grace)
	if !v.Awaited(instance.Earlier(v.provable.Add(grace), v.timelyUntil().Add(-grace))) {
		return true
	}
	for place, id := range v.Committee.Members {
		if !v.ballot.HasSighted(qbft.Member(place)) {
			v.Tardy[id] = true
		}
	}
	return false
}

func (v *HeadVote) expectsAQuorum() bool {
	expected := 0
	for place, id := range v.Committee.Members {
		if v.ballot.HasSighted(qbft.Member(place)) || !v.Tardy[id] {
			expected++
		}
	}
	return expected >= v.Committee.Threshold() && v.SeemsNear()
}

func (v *HeadVote) notePrompt(id cluster.OperatorID) {
	inTime := v.provable.IsZero() || !v.Reached(v.provable.Add(v.Chain.Span(duty.Grace)))
	if inTime && v.ballot.HasSighted(v.memberOf(id)) {
		delete(v.Tardy, id)
	}
}

func (v *HeadVote) prove() {
	for _, cheat := range v.ballot.Prove() {
		v.blame(v.Committee.Members[cheat])
	}
}
