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
	for epoch, verdict := range map[duty.Epoch]struct {
		slot duty.Slot
		sharedb.DoppelgangerCheck
	}{
		13: {201, detectedIn(13)},
		14: {220, sharedb.Passed}, // that vote may be our own committee's
	} {
		r := underDoppelgangerCheck(t, "pending_queued")
		r.restart()
		r.registry[key] = beacon.ValidatorState{Index: 77, Status: "active_ongoing", Activation: 12}
		r.liveIn[epoch], r.slot = true, 200
		r.verdictIn(verdict.slot, verdict.DoppelgangerCheck)
	}
}
