package watch

import (
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/pool/report"
)

func TestAnUnclearedMemberIsToldFromAFencedOne(t *testing.T) {
	facts := oneCommittee(4)
	seats := facts.Roster.Validators[0].Seats
	seats[0] = report.Seat{State: report.SeatFenced}
	seats[1] = report.Seat{State: report.SeatFenced, Uncleared: true}
	if got := Judge(facts).Validators[0].Members; got[0].Trouble != "fenced" || got[1].Trouble != "uncleared" {
		t.Errorf("%+v", got)
	}
}

func TestAValidatorThatIsNotOnTheChainNeedsNoIndex(t *testing.T) {
	facts := oneCommittee(4)
	for i := range facts.Roster.Validators[0].Seats {
		facts.Roster.Validators[0].Seats[i].Unindexed = true
	}
	if got := Judge(facts).Validators[0]; got.Signing != Safe {
		t.Errorf("%+v", got)
	}
}

func TestAMemberOnAnEarlierReleaseIsToldFromASilentOne(t *testing.T) {
	facts := oneCommittee(4)
	delete(facts.Words, 1)
	delete(facts.Words, 2)
	facts.Roster.Log.Outdated = []id{2}
	facts.Roster.Validators[0].Seats[2] = report.Seat{State: report.SeatFenced, Uncarried: true}
	got := Judge(facts).Validators[0].Members
	if got[0].Trouble != "silent" || got[1].Trouble != "too_old" || got[2].Trouble != "awaits_migration" {
		t.Errorf("%+v", got)
	}
}

// Members that have yet to pass an import excuse it only until its duties begin.
func TestAnImportThatIsNotCheckedIsAnAlarmOnceItIsActive(t *testing.T) {
	for blocked := range 5 {
		for _, account := range []*Account{nil, {Status: "active_ongoing"}} {
			facts := oneCommittee(4)
			facts.Registry = &Registry{Accounts: map[tbls.PublicKey]*Account{{}: account}}
			for i := range 4 {
				facts.Roster.Validators[0].Seats[i].State = report.SeatDoppelgangerChecking
				if i < blocked {
					facts.Roster.Validators[0].Seats[i].State = report.SeatDoppelgangerBlocked
				}
			}
			want := VerdictLook
			if account != nil || blocked == 4 {
				want = VerdictBad
			}
			if got := Judge(facts); got.Verdict != want || got.has(checkBlocked) != (blocked > 0) {
				t.Errorf("%d members cannot check, with the account %v: %s, want %s: %+v", blocked, account, got.Verdict, want, got.Findings)
			}
		}
	}
}
