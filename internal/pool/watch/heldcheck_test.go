package watch

import (
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

func TestNobodyIsToldToWaitForACheckThatNeedsAnotherImport(t *testing.T) {
	for needs, want := range map[string]string{"": "Wait", coordinator.NeedsImport: "Run `splitkey pool import` again"} {
		facts := oneCommittee(4)
		v := &facts.Roster.Validators[0]
		v.Needs = needs
		for i := range v.Seats {
			v.Seats[i].State = coordinator.SeatDoppelgangerChecking
		}
		if worst := Judge(facts).Findings[0]; !strings.HasPrefix(worst.Fix, want) {
			t.Errorf("a key that needs %q: %s: %s", needs, worst.Cause, worst.Fix)
		}
	}
}
