package watch

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/report"
)

func TestNobodyIsToldToWaitForACheckThatNeedsAnotherImport(t *testing.T) {
	for needs, want := range map[string]string{"": "Wait", report.NeedsImport: "Run `splitkey pool import` again"} {
		facts := oneCommittee(4)
		v := &facts.Roster.Validators[0]
		v.Needs = needs
		for i := range v.Seats {
			v.Seats[i].State = report.SeatDoppelgangerChecking
		}
		if worst := Judge(facts).Findings[0]; !strings.HasPrefix(worst.Fix, want) {
			t.Errorf("a key that needs %q: %s: %s", needs, worst.Cause, worst.Fix)
		}
	}
}

func TestAKeyThatWaitsForALoggedHistoryIsNotCalledSafe(t *testing.T) {
	facts := oneCommittee(4)
	facts.Roster.Clock = &duty.Chain{Genesis: time.Unix(0, 0), SlotLength: time.Second, SlotsPerEpoch: 1}
	facts.Roster.Validators[0].HeldUntil = 50
	for epoch, want := range map[int64]Signing{49: Stopped, 50: Safe} {
		facts.Now = time.Unix(epoch, 0)
		report := Judge(facts)
		saysWhy := report.Findings[0].Cause == "held_by_history"
		if report.Signing[want] != 1 || saysWhy != (want == Stopped) {
			t.Errorf("in epoch %d the validators are %v, with %+v", epoch, report.Signing, report.Findings)
		}
	}
}

func TestAHaltedKeyIsNamedAndIsNotCalledSafe(t *testing.T) {
	facts := oneCommittee(4)
	v := &facts.Roster.Validators[0]
	v.Needs = report.NeedsExit
	report := Judge(facts)
	worst := report.Findings[0]
	if report.Signing[Stopped] != 1 || worst.Cause != "key_halted" || !strings.Contains(fmt.Sprint(worst), v.PublicKey.String()) {
		t.Errorf("the validators are %v, with %+v", report.Signing, report.Findings)
	}
}
