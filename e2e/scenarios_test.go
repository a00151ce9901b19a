package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

const faults = "../scenarios/faults/"

// afterDKG are the scenarios whose operators make their own keys.
var afterDKG = []string{"tiny", "twin", "kill-power-loss", "two-of-seven-equivocate"}

// beyondTheAudit holds what a scenario must show besides exit 0.
var beyondTheAudit = map[string]func(*run, record.Report){
	"one-of-four-dead":         everyDutyLanded,
	"two-of-seven-dead":        everyDutyLanded,
	"one-of-four-equivocates":  everyDutyLanded,
	"two-of-seven-equivocate":  everyDutyLanded,
	"large-committees":         everyDutyLanded,
	"rolling-restart":          everyDutyLanded,
	"all-duties-across-a-fork": everyKindLanded,
	"all-duties-across-heze":   everyKindOfGloasLanded,
	"all-duties-crashes":       everyKindLanded,
	"all-duties-liars":         everyKindLanded,
	"too-many-dead": func(r *run, report record.Report) {
		for slot := range r.partialsFrom(3) {
			if slot >= 4 {
				r.Errorf("a partial was released in slot %d, with two of four members dead", slot)
			}
		}
		if report.Landed != report.Duties/2 {
			r.Errorf("%d of %d duties landed, want those of the first half", report.Landed, report.Duties)
		}
	},
	"empty-disk-300-seats": func(r *run, _ record.Report) {
		// It starts in slot 4, in the middle of the epoch that its fence covers.
		for partials, slot := r.partialsFrom(1), 6; slot < 10; slot++ {
			if partials[slot] == 0 {
				r.Errorf("the operator signed nothing in slot %d: %v", slot, partials)
			}
		}
	},
	"own-blocks": func(r *run, _ record.Report) {
		slots, err := record.Slots.Load(r.dir)
		r.must(err)
		if last := slots[3].Head; last == nil || slots[4].Head != nil || slots[7].Target != *last {
			r.Errorf("want slot 4 empty, and slot 3's block as its epoch's target: %+v", slots)
		}
	},
	"nat-relays-fail":    everyEligibleDutyLanded,
	"nat-members-return": everyEligibleDutyLanded,
	"move-together":      everyEligibleDutyLanded,
	"kill-intact":        storeWasInspected,
	"kill-power-loss":    storeWasInspected,
	"all-restart":        storeWasInspected,
	"kill-corrupt":       says(2, "set aside"),
	"full-disk":          says(1, "signing has stopped"),
	"clock-ahead":        says(1, "signing has stopped"),
	"clock-behind":       says(1, "signing has stopped"),
	"twin": func(r *run, report record.Report) {
		says(3, "HOLDS OUR IDENTITY")(r, report)
		says(1, "TWO PROCESSES")(r, report)
	},
}

func everyDutyLanded(r *run, report record.Report) {
	if report.Landed != report.Duties {
		r.Errorf("%d of %d duties landed\n%s", report.Landed, report.Duties, &r.output)
	}
}

func everyEligibleDutyLanded(r *run, report record.Report) {
	if report.LandedEligible != report.Eligible {
		r.Errorf("%d of %d eligible duties landed\n%s", report.LandedEligible, report.Eligible, &r.output)
	}
}

// everyKindLanded leaves out contributions, which a short run can lack by chance.
func everyKindLanded(r *run, report record.Report) {
	x := report.Extras
	if min(x.SyncMessages.LandedStressed, x.Aggregates.LandedStressed, x.Aggregates.Subscribed, x.SyncMessages.Subscribed, x.Registrations.LandedEligible, x.BlindedBlocks, x.Blobs) == 0 {
		r.Errorf("some kind of duty was not put to the test: %+v", x)
	}
}

func everyKindOfGloasLanded(r *run, report record.Report) {
	g := report.Gloas
	if min(g.Envelopes.Landed, g.PayloadAttestations.LandedEligible, g.Preferences.LandedEligible, g.BuilderBlocks) == 0 {
		r.Errorf("some kind of duty was not put to the test: %+v", g)
	}
}

func storeWasInspected(r *run, report record.Report) {
	if report.StorePartials == 0 {
		r.Error("no partial was held against a store")
	}
}

func says(operator uint32, text string) func(*run, record.Report) {
	return func(r *run, _ record.Report) {
		if log := r.log(operator); !strings.Contains(log, text) {
			r.Errorf("operator %d never said %q:\n%s", operator, text, log)
		}
	}
}

// floods have a test of their own, since each takes all the processor that it can get.
var floods = []string{faults + "none.yaml", faults + "lie-flood.yaml", faults + "lie-garbage.yaml"}

// mostOperatorsTwice is the size up to which a scenario runs once in each dialect. To run the larger ones twice
// would take too long on two cores, so each of those has nodes of both dialects in its one run.
const mostOperatorsTwice = 7

func TestScenarios(t *testing.T) {
	tier.Quick(t, "^tiny$", "^kill-power-loss$")
	t.Parallel()
	paths, err := filepath.Glob(faults + "*.yaml")
	if err != nil || len(paths) == 0 {
		t.Fatal("no scenarios", err)
	}
	for name := range beyondTheAudit {
		if _, err := os.Stat(faults + name + ".yaml"); err != nil {
			t.Error(err)
		}
	}
	for _, path := range append(paths, "../scenarios/tiny.yaml") {
		if slices.Contains(floods, path) {
			continue
		}
		s, err := scenario.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		name, keys := strings.TrimSuffix(filepath.Base(path), ".yaml"), "dealer"
		if slices.Contains(afterDKG, name) {
			keys = "dkg"
		}
		flags := []string{"--keys", keys}
		switch {
		case dependsOnTheDialect(s) && s.Operators <= mostOperatorsTwice:
			t.Run(name+"-zero", playScenario(path, beyondTheAudit[name], "--dialects", "zero"))
		case dependsOnTheDialect(s):
			flags = append(flags, "--dialects", "distance,zero")
		}
		t.Run(name, playScenario(path, beyondTheAudit[name], flags...))
	}
}

// playScenario returns a test that wants exit 0 of a scenario, and whatever more asks for, if that is not nil.
func playScenario(path string, more func(*run, record.Report), flags ...string) func(*testing.T) {
	return func(t *testing.T) {
		t.Parallel()
		if must(scenario.Load(path)).InNamespaces() {
			needNamespaces(t)
		}
		r := start(t, path, flags...)
		report := r.held()
		hadTeeth(r, path, report)
		if more != nil {
			more(r, report)
		}
	}
}

// dependsOnTheDialect reports whether a scenario sets a clock wrong or restarts an operator.
// Then an operator has to find out the time, and the dialects differ in what a beacon node tells of it.
func dependsOnTheDialect(s *scenario.Scenario) bool {
	return slices.ContainsFunc(s.Events, func(e scenario.Event) bool {
		return e.Do == scenario.Clock || e.Do == scenario.Kill && e.For != nil
	})
}

// hadTeeth fails a run whose Byzantine operators told no lie, or whose bait was never offered.
func hadTeeth(r *run, path string, report record.Report) {
	s, err := scenario.Load(path)
	r.must(err)
	for _, event := range s.Events {
		if event.Do == "lie" && report.LiesTold == 0 || event.Do == "bait" && report.BaitsServed == 0 {
			r.Errorf("the %s event did nothing", event.Do)
		}
	}
}

func TestFloodsDoNotDoubleMemory(t *testing.T) {
	tier.Alone(t)
	var runs []*run
	for _, path := range floods {
		runs = append(runs, start(t, path))
	}
	calm := runs[0].held().HonestRSSMBMax
	for i, r := range runs[1:] {
		report := r.held()
		hadTeeth(r, floods[i+1], report)
		t.Logf("%s: %.1f MiB after %d lies; calm %.1f MiB", filepath.Base(floods[i+1]), report.HonestRSSMBMax, report.LiesTold, calm)
		if report.HonestRSSMBMax >= 2*calm {
			t.Error("that is not under twice the calm figure")
		}
	}
}
