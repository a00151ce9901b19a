package tracker

import (
	"testing"

	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Operator 4 lacks its share of validator 0, and is there on and off for validator 1.
func TestAMissingShareExplainsNoAbsenceFromAnotherValidator(t *testing.T) {
	tracker := New(1, chain)
	present, absent := engine.MemberTrace{Heard: ms, Partial: ms}, engine.MemberTrace{}
	expect := func(slot duty.Slot, validator duty.ValidatorIndex, fourth engine.MemberTrace, want bool) {
		t.Helper()
		attestation := signed(slot, fourth)
		attestation.Duty.Validator = validator
		if tracker.Settle([]engine.DutyTrace{attestation}); tracker.LongAbsent([32]byte{}, 4) != want {
			t.Errorf("slot %d: it is not so that LongAbsent is %v", slot, want)
		}
	}
	for epoch := range duty.Slot(4) {
		expect(64*epoch, 0, absent, epoch > 0)
		expect(64*epoch+1, 1, present, false)
		expect(64*epoch+32, 0, absent, false)
		expect(64*epoch+33, 1, absent, true)
	}
}

// The two share one validator, and others collect its next attestations. `status --can-stop` goes by this conduct.
func TestAPeerThatWasLateOnceIsPromptAgainWithinThreeEpochs(t *testing.T) {
	tracker := New(1, chain)
	stalled := signed(0, engine.MemberTrace{Heard: ms})
	stalled.Trace.Collecting = true
	if tracker.Settle([]engine.DutyTrace{stalled}); tracker.Peers(nil)[4].Conduct != Late {
		t.Fatal("a missing partial has gone unnoticed")
	}
	for epoch := range duty.Epoch(3) {
		tracker.Settle([]engine.DutyTrace{signed(chain.FirstSlot(epoch+1), engine.MemberTrace{Heard: ms})})
	}
	if conduct := tracker.Peers(nil)[4].Conduct; conduct != Present {
		t.Errorf("after three prompt votes it still counts as %s", conduct)
	}
}
