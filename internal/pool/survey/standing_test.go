package survey

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/report"
)

func TestAStandingTakesTheWordOfOverFMembers(t *testing.T) {
	for state, want := range map[report.SeatState]Standing{
		report.SeatDoppelgangerDetected: Refused, report.SeatDoppelgangerChecking: Unseen, report.SeatDoppelgangerBlocked: Unseen,
		report.SeatSilent: Unseen, report.SeatShareless: Unseen, report.SeatUncertified: Unseen,
		report.SeatFenced: Signs, report.SeatStopping: Signs,
	} {
		sound, odd := report.Seat{State: report.SeatSigning}, report.Seat{State: state}
		one := EvidenceOf(new(poolstate.Validator), []report.Seat{odd, sound, sound, sound}).Standing(0, false)
		two := EvidenceOf(new(poolstate.Validator), []report.Seat{odd, odd, sound, sound}).Standing(0, false)
		if one != Signs || two != want {
			t.Errorf("%v: one such seat gives %v, and two give %v", state, one.Err(), two.Err())
		}
	}
}
