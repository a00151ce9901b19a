package slashing_test

import (
	"math"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/core/slashing"
)

func TestTheVerdictNamesOneReason(t *testing.T) {
	type evidence = slashing.Evidence
	viewed := func(e *evidence) { e.HasView, e.Agreed = true, 2 }
	ended := func(e *evidence) { e.HasView, e.Ended, e.EndsIn = true, true, 6 }
	kept := func(e *evidence) { e.HasPlan, e.PlannedIn, e.PassedIn, e.Revoked = true, 9, 7, 5 }
	planned := func(e *evidence) { e.PeersPlanned = true }
	type changes = []func(*evidence)
	for i, c := range []struct {
		changes changes
		want    string
	}{
		{nil, "awaits its own view of the log"},
		{changes{viewed}, "passed by the views"},
		{changes{viewed, func(e *evidence) { e.Agreed = 1 }}, "awaits 1 of 2 views"},
		{changes{viewed, func(e *evidence) { e.Agreed, e.Members = 1, 7 }}, "awaits 3 of 4 views"},
		{changes{viewed, func(e *evidence) { e.Agreed, e.Members = 0, 1 }}, "awaits 1 of 1 views"},
		{changes{viewed, ended}, "ended by a switch that is due"},
		{changes{ended, planned}, "passed by the peers' plans"},
		{changes{kept}, "passed by the keeper"},
		{changes{kept, func(e *evidence) { e.Revoked = 9 }}, "awaits its own view of the log"},
		{changes{kept, ended}, "ended by a switch that is due"},
		{changes{kept, ended, func(e *evidence) { e.EndsIn = 7 }}, "passed by the keeper"},
		{changes{kept, ended, func(e *evidence) { e.PassedIn = 4 }}, "passed by the keeper"},
		{changes{viewed, kept, planned, func(e *evidence) { e.HasPool = false }}, "has no pool"},
	} {
		e := evidence{HasPool: true, Members: 4, Revoked: math.MaxUint64}
		for _, change := range c.changes {
			change(&e)
		}
		if got := e.Verdict(); got.String() != c.want || got.Passed() != strings.HasPrefix(c.want, "passed") {
			t.Errorf("case %d, %+v: %v, and it has passed: %v; want %s", i, e, got, got.Passed(), c.want)
		}
	}
	if (evidence{}).Verdict().Passed() || (slashing.Verdict{}).Passed() {
		t.Error("a zero value passes")
	}
}
