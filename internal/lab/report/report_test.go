package report

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

const firstSlot, slotMS = 100, 1000

func run(slots int) *audit.Result {
	return &audit.Result{Scenario: scenario.Default(), Cluster: &record.Cluster{FirstSlot: firstSlot, Slots: slots, SlotMS: slotMS}}
}

func fault(operator uint32, do scenario.Action, fromSlot, toSlot int) scenario.Fault {
	return scenario.Fault{Operator: operator, Do: do, FromMS: int64(firstSlot+fromSlot) * slotMS, ToMS: int64(firstSlot+toSlot) * slotMS}
}

func render(t *testing.T, result *audit.Result) string {
	t.Helper()
	dir := t.TempDir()
	if err := Save(dir, result); err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile(filepath.Join(dir, File))
	if err != nil {
		t.Fatal(err)
	}
	for _, wrong := range []string{"NaN", "Inf%", "ZgotmplZ", "<script"} {
		if strings.Contains(string(text), wrong) {
			t.Errorf("the report has %s", wrong)
		}
	}
	return string(text)
}

func TestEachRuleBreaksItsOwnPromise(t *testing.T) {
	for rule, want := range map[audit.Rule]int{
		audit.Slashable: 0, audit.DoublePartial: 1, audit.UnsafeRelease: 1, audit.UnsyncedRelease: 1, audit.Liveness: 2,
		audit.KeysAndRecord: 3, audit.WrongHead: 4, audit.Crash: 4, audit.WrongBlock: 4, audit.BlindSigning: 4,
		audit.WrongTarget: 4, audit.WrongSource: 4,
	} {
		result := run(4)
		result.Findings = []audit.Finding{{Rule: rule, Sentence: "<script>"}}
		for i, p := range promises(result) {
			if (len(p.Findings) > 0) != (i == want) {
				t.Errorf("%v: promise %d has the findings %q", rule, i+1, p.Findings)
			}
		}
		if text := render(t, result); !strings.Contains(text, "A promise broke") || strings.Count(text, ">Broken<") != 1 {
			t.Errorf("%v is not shown as one broken promise", rule)
		}
	}
}

func TestRightHeadsStandBesideAPlainClients(t *testing.T) {
	result := run(4)
	result.Report = record.Report{HeadVotes: 200, RightHead: 190, PlainRightHead: 179.75}
	if text := render(t, result); !strings.Contains(text, `<b>95%</b><span class="note">a plain client 90%`) {
		t.Error(text)
	}
}

func TestWithoutPartialsTheSecondPromiseIsNotJudged(t *testing.T) {
	result := run(4)
	result.Report.NoPartials = true
	if text := render(t, result); strings.Count(text, ">Not judged<") != 1 || strings.Count(text, ">Held<") != 4 {
		t.Error(text)
	}
}

func TestSlashingsBeyondThePromisesAreNotHidden(t *testing.T) {
	result := run(4)
	result.Report.SlashedOnChain = 23
	if !strings.Contains(render(t, result), "The chain slashed <b>23</b>") {
		t.Error("they are not mentioned")
	}
}

func TestFaultsAndMissesAreDrawnAtTheirTime(t *testing.T) {
	result := run(10)
	result.Faults = scenario.Faults{fault(7, scenario.Kill, 2, 5), fault(0, scenario.NoFinality, -3, 30)}
	late := &audit.Miss{Cause: audit.Late, Troubles: []string{"kill"}}
	down := &audit.Miss{Cause: audit.TooManyFaulty}
	result.Outcomes = []audit.Outcome{
		{Slot: firstSlot + 3, Miss: down}, {Slot: firstSlot + 3, Miss: down}, {Slot: firstSlot + 4, Eligible: true, Miss: late},
	}
	var got []box
	for _, l := range newCourse(result).Lanes {
		got = append(got, l.Boxes...)
	}
	want := []box{
		bar(4, 10, 100, 100, "bad", "Slot 4: 1 missed"), bar(3, 10, 100, 100, "warn", "Slot 3: 2 excused"),
		{20, 0, 30, 100, "fault", "kill: operators [7]"}, {0, 0, 100, 100, "fault", "no_finality: the whole chain"},
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if got := causes(result.Outcomes); !slices.Equal(got, []cause{{audit.Late, true, 1, "kill in 1"}, {audit.TooManyFaulty, false, 2, ""}}) {
		t.Errorf("got %v", got)
	}
}

func TestTheSlowestDutyIsOnTheCharts(t *testing.T) {
	result := run(1)
	for ms := range int64(13_000) {
		result.Outcomes = []audit.Outcome{{Slot: firstSlot, Eligible: true, LatencyMS: ms}}
		s, top := newSpread(result), newCourse(result).Bars[0]
		end, _ := axis(ms)
		b, at := s.Bars[0], 100*(float64(ms)+0.5)/end
		if margin := b.Width / 10; at < b.X-margin || at > b.X+b.Width+margin || top.Y < 0 {
			t.Fatalf("%d ms is drawn as %v and %v", ms, b, top)
		}
	}
}

func TestALongLargeRunMakesASmallReport(t *testing.T) {
	const slots, duties = 2001, 1_000_000
	result := run(slots)
	for i := range duties {
		o := audit.Outcome{Slot: duty.Slot(firstSlot + i*slots/duties), Eligible: i%7 > 0, Stressed: i%3 == 0, LatencyMS: int64(i % 4000)}
		if i%100 == 0 {
			o.Miss = &audit.Miss{Cause: audit.Late}
		}
		result.Outcomes = append(result.Outcomes, o)
	}
	for i := range 20_000 {
		from := i * i % slots
		result.Faults = append(result.Faults, fault(uint32(1+i%600), []scenario.Action{scenario.Kill, scenario.Pause, scenario.Slow}[i%3], from, from+2))
	}
	if text := render(t, result); len(text) > 300<<10 || !strings.Contains(text, "Slots 2000 to 2000") {
		t.Errorf("%d bytes, or the last slot is left out", len(text))
	}
}

func TestNoVerdictSaysThatThePromisesHeldUnder99PercentOfThePossibleDuties(t *testing.T) {
	for landed, held := range map[int]bool{82: false, 197: false, 198: true} {
		result := run(4)
		result.Report.Possible, result.Report.LandedPossible = 200, landed
		if !result.Held() {
			t.Fatal("the exit code follows the scenario format, and must stay 0")
		}
		for _, text := range []string{render(t, result), result.Summary()} {
			text = strings.ToLower(text)
			if strings.Contains(text, "the promises held") != held || strings.Contains(text, "the promise of 99% was missed") == held {
				t.Errorf("%d of 200 possible duties landed:\n%.2000s", landed, text)
			}
		}
	}
}

func TestAPromiseThatHeldDoesNotHideMissedPossibleDuties(t *testing.T) {
	result := run(4)
	r := &result.Report
	r.Possible = 164
	r.LandedPossible = 162
	r.Eligible = 150
	r.LandedEligible = 150
	for _, text := range []string{render(t, result), result.Summary()} {
		if !strings.Contains(text, "Under 99% of the possible") || !strings.Contains(text, "2 of those 2 misses are excused") {
			t.Errorf("98.78%% of the possible duties landed, and nothing says why the promise held:\n%.2000s", text)
		}
	}
}
