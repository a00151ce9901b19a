package sharesync_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

func TestTheChainShowsAVoteInAMissedEpochOfTheOpening(t *testing.T) {
	for epoch, slot := range map[duty.Epoch]duty.Slot{5: 200, 6: 201} {
		r := underDoppelgangerCheck(t, "active_ongoing")
		r.restart()
		r.liveIn[epoch], r.slot = true, 200
		r.verdictIn(slot, detectedIn(epoch))
	}
}

func TestTheOpeningOfAQueuedValidatorBeginsWithItsDuties(t *testing.T) {
	for _, epoch := range []duty.Epoch{13, 14} {
		r := underDoppelgangerCheck(t, "pending_queued")
		r.restart()
		r.registry[key] = beacon.ValidatorState{Index: 77, Status: "active_ongoing", Activation: 12}
		if r.liveIn[epoch], r.slot = true, 200; epoch == 13 {
			seen := detectedIn(13)
			seen.OwnFrom = 14 // so no verdicts overrule it
			r.verdictIn(201, seen)
		} else {
			r.noVerdictUntil(260) // that vote may be our own committee's
		}
	}
}

func (r *rig) noVerdictUntil(slot duty.Slot) {
	r.Helper()
	r.poll(r.slot, slot)
	if check := r.validator().Current().Doppelganger; check.State != sharedb.DoppelgangerChecking {
		r.Errorf("in slot %d the doppelganger check is %+v", slot, check)
	}
}
