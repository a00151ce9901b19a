package watch

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/splitkey/splitkey/internal/base/buildinfo"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/report"
)

type id = cluster.OperatorID

// oneCommittee returns the facts of one validator, whose members 1 to size are all ready.
func oneCommittee(size int) Facts {
	roster := &Roster{Names: map[id]string{}}
	facts := Facts{Roster: roster, Words: map[id]*Word{}, Registry: &Registry{Problem: "none"}, Earnings: new(Earnings)}
	var v report.ValidatorSummary
	for member := id(1); int(member) <= size; member++ {
		v.Members = append(v.Members, member)
		v.Seats = append(v.Seats, report.Seat{State: report.SeatSigning})
		roster.Names[member] = fmt.Sprint("op", member)
		roster.Operators = append(roster.Operators, manifest.OperatorRecord{ID: member})
		facts.Words[member] = &Word{Release: buildinfo.Version(), Condition: new(keyapi.Condition)}
	}
	roster.Validators = append(roster.Validators, v)
	return facts
}

// drawLiars gives the first f members any word at all, or none.
func drawLiars(t *rapid.T) (facts Facts, size, f int) {
	size = rapid.SampledFrom([]int{4, 7, 10}).Draw(t, "size")
	f = cluster.Tolerated(size)
	facts = oneCommittee(size)
	ids := rapid.SliceOf(rapid.Map(rapid.IntRange(0, size+1), func(n int) id { return id(n) }))
	names := rapid.SliceOf(rapid.SampledFrom([]string{"alone", "starting", "unknown_fork", "<b>\x1b"}))
	for liar := id(1); int(liar) <= f; liar++ {
		facts.Words[liar].Condition = &keyapi.Condition{
			Halts: names.Draw(t, "halts"), Problems: names.Draw(t, "problems"),
			Unlinked: ids.Draw(t, "unlinked"), Absent: ids.Draw(t, "absent"),
			Lying: ids.Draw(t, "lying"), Unjudged: ids.Draw(t, "unjudged"),
		}
		if rapid.IntRange(0, 4).Draw(t, "silent") == 0 {
			delete(facts.Words, liar)
		}
	}
	return facts, size, f
}

func TestLiarsCannotStopAValidatorOrBlameAnHonestMember(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		facts, _, f := drawLiars(t)
		report := Judge(facts)
		if err := report.Err(); err != nil {
			t.Fatal(err)
		}
		for _, finding := range report.Findings {
			for _, c := range finding.Cases {
				if int(c.Operator) > f || strings.Contains(c.Text, "<b>") {
					t.Fatalf("%s: %q", finding.Cause, c.Text)
				}
			}
		}
	})
}

func TestLiarsCannotHideThatHonestMembersFail(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		facts, size, f := drawLiars(t)
		for member := id(size - f); int(member) <= size; member++ {
			switch rapid.IntRange(0, 2).Draw(t, "failure") {
			case 0:
				delete(facts.Words, member)
			case 1:
				facts.Words[member].Condition.Halts = []string{"a halt of a later release"}
			case 2:
				facts.Words[member].Seats = map[manifest.Digest]report.Seat{{}: {State: report.SeatFenced}}
			}
		}
		if report := Judge(facts); report.Err() == nil {
			t.Fatalf("with f+1 honest members failing: %s", report.Headline)
		}
	})
}

func TestAMemberThatOneCallsALiarAndAnotherAbsentIsNotCountedOn(t *testing.T) {
	facts := oneCommittee(4)
	facts.Words[1].Condition = &keyapi.Condition{Unlinked: []id{3}, Lying: []id{4}}
	facts.Words[2].Condition = &keyapi.Condition{Unlinked: []id{3}, Absent: []id{4}}
	delete(facts.Words, 3)
	if got := Judge(facts).Validators[0]; got.Members[3].Trouble != "absent" || got.Signing != Unknown {
		t.Errorf("%+v", got)
	}
}

func TestMoreThanFMembersAreBelieved(t *testing.T) {
	for want, condition := range map[Cause]keyapi.Condition{
		"lying": {Lying: []id{7}}, "cut_off": {Unlinked: []id{7}}, "absent": {Absent: []id{7}},
	} {
		facts := oneCommittee(7)
		for accuser := range id(3) {
			facts.Words[accuser+1].Condition = &condition
		}
		if got := Judge(facts).Validators[0]; got.Members[6].Trouble != want || got.Signing != Safe {
			t.Errorf("want %s: %+v", want, got)
		}
	}
}

func TestAPoolThatNobodyShowsIsNotWell(t *testing.T) {
	facts := oneCommittee(4)
	facts.Roster.Validators = nil
	facts.Roster.Log = report.LogSummary{Unread: "the execution node does not answer"}
	if report := Judge(facts); report.Err() == nil || report.Verdict != VerdictUnknown {
		t.Error(report.Headline)
	}
}

func TestVotesAreReadFromRewards(t *testing.T) {
	paid := []beacon.Reward{
		{Index: 0, Source: 2, Target: 4, Head: 2}, {Index: 1, Source: 2, Target: 4}, {Index: 2, Source: -2, Target: 4},
		{Index: 3, Source: 2, Target: -4}, {Index: 4, Source: -2, Target: -4}, {Index: 99},
	}
	owing := []duty.ValidatorIndex{0, 1, 2, 3, 4}
	earnings, err := countVotes(9, owing, paid)
	if want := (Votes{Owed: 5, Included: 4, Target: 3, Head: 1, Gwei: 8}); err != nil || *earnings.Total != want {
		t.Errorf("%+v, %v", earnings.Total, err)
	}
	leaking := []beacon.Reward{{Index: 0}, {Index: 1, Source: -2, Target: -4, Inactivity: -1}}
	earnings, err = countVotes(9, owing[:2], leaking)
	if want := (Votes{Owed: 2, Included: 1, Target: 1, Gwei: -7, Leak: true}); err != nil || *earnings.Total != want {
		t.Errorf("in a leak: %+v, %v", earnings.Total, err)
	}
	if _, err := countVotes(9, owing, leaking); err == nil {
		t.Error("a validator that the node left out was counted")
	}
}

func TestTheHistoryOutlivesARestartAndIsNeverOverwrittenByMistake(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.json")
	history, err := OpenHistory(path, manifest.Digest{1})
	if err != nil {
		t.Fatal(err)
	}
	for epoch := range duty.Epoch(KeptEpochs + 5) {
		history.update(epoch, func(e *Epoch) { e.Votes = &Votes{Owed: int(epoch)} })
	}
	if err := history.save(); err != nil {
		t.Fatal(err)
	}
	if _, err := OpenHistory(path, manifest.Digest{2}); err == nil {
		t.Error("another pool took the history")
	}
	history, err = OpenHistory(path, manifest.Digest{1})
	if err != nil {
		t.Fatal(err)
	}
	if all := history.Last(2 * KeptEpochs); len(all) != KeptEpochs || all[0].Votes.Owed != 5 {
		t.Errorf("%d epochs, from %+v", len(all), all[0])
	}
}

func TestAKeyThatIsStillBeingMadeRaisesNoAlarm(t *testing.T) {
	for name, c := range map[string]struct {
		change func(Facts)
		alarms bool
	}{
		"it awaits finality":     {func(Facts) {}, false},
		"it is not looked up":    {func(f Facts) { clear(f.Registry.Accounts) }, false},
		"its deposit is written": {func(f Facts) { f.Roster.Validators[0].AwaitsDeposit = false }, true},
		"its deposit is queued":  {func(f Facts) { f.Registry.Deposits.Waiting = map[tbls.PublicKey]bool{{}: true} }, true},
		"the chain has it":       {func(f Facts) { f.Registry.Accounts[tbls.PublicKey{}] = new(Account) }, true},
		"the chain is unread":    {func(f Facts) { f.Registry.Problem = "no answer" }, true},
		"the queue is unread":    {func(f Facts) { f.Registry.Deposits.Problem = "no answer" }, true},
	} {
		facts := oneCommittee(4)
		facts.Registry = &Registry{Accounts: map[tbls.PublicKey]*Account{{}: nil}}
		v := &facts.Roster.Validators[0]
		v.AwaitsDeposit, v.Needs = true, report.NeedsDeposit
		for i := range v.Seats {
			v.Seats[i].State = report.SeatUncertified
		}
		c.change(facts)
		got := Judge(facts)
		if (got.Verdict == VerdictBad) != c.alarms || got.Signing[Safe] > 0 || !got.has(unfinished) && !c.alarms {
			t.Errorf("if %s, the verdict is %s: %s", name, got.Verdict, got.Headline)
		}
	}
}
