package virtual_test

import (
	"path"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// markScenario marks the scenarios that show a bug which is still open.
func markScenario(t *testing.T, name string) {
	t.Helper()
	const fewPossible = `only \d+ of \d+ possible duties landed`
	switch name {
	case "all-restart-at-the-edge", "clocks-put-right", "dead-member-and-restart-at-the-edge",
		"dead-member-returns-without-finality", "pause-without-finality", "silent-member-and-restart-without-finality",
		"away-two-slots", "restart-as-finality-stops":
		known.Bug(t, "M14", fewPossible)
	case "reshuffle-early":
		known.Bug(t, "M15", fewPossible)
	}
}

// Each of these fails the audit itself, which excuses recoveries and reshuffles.
func TestFoundScenariosPassTheAudit(t *testing.T) {
	t.Parallel()
	for _, name := range []string{
		"lagging-node-plans-alone", "leader-dies-after-go-ahead", "stalling-leaders-of-seven", "stalling-leaders-of-ten",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			markScenario(t, name)
			virtual.Run(t, virtual.Options{File: repository + "scenarios/found/" + name + ".yaml"}, nil)
		})
	}
}

// The audit excuses these misses. The brief's count of possible duties does not.
func TestFoundScenariosLandTheBriefsShare(t *testing.T) {
	t.Parallel()
	for _, file := range []string{
		"costs/away-two-slots", "costs/restart-as-finality-stops", "costs/cut-off-then-restart",
		"costs/empty-disk-before-the-edge",
	} {
		t.Run(path.Base(file), func(t *testing.T) {
			t.Parallel()
			markScenario(t, path.Base(file))
			report := virtual.Run(t, virtual.Options{File: repository + "scenarios/" + file + ".yaml"}, nil).Report
			if 100*report.LandedPossible < 99*report.Possible {
				t.Errorf("only %d of %d possible duties landed", report.LandedPossible, report.Possible)
			}
		})
	}
}
