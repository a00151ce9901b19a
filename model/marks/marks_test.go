package marks_test

import (
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

var deep = flag.Bool("deep", false, "also search three rounds, and seven members")

func TestTheRulesHold(t *testing.T) {
	tier.Also(t, "deep-marks", "-deep")
	worlds := []world{{f: 1, rounds: 2}, {f: 1, rounds: 2, oneBlock: true, waives: true}}
	if *deep {
		worlds = append(worlds, world{f: 1, rounds: 3, oneBlock: true}, world{f: 2, rounds: 1}, world{f: 1, rounds: 2, waives: true})
	}
	for _, w := range worlds {
		for _, w.mixed = range []bool{false, true} {
			t.Run(fmt.Sprintf("%d members, %d rounds, waivers %v, mixed %v", 3*w.f+1, w.rounds, w.waives, w.mixed), func(t *testing.T) {
				states, broken, at := w.search()
				if broken != "" {
					t.Fatalf("%q breaks in %+v", broken, at)
				}
				t.Logf("%d states", states)
			})
		}
	}
}

func TestEachControlBreaksAPropertyAndHasAPlantedBug(t *testing.T) {
	for _, c := range []struct {
		controls
		breaks, mutant string
	}{
		{controls{fewerMarks: true}, "agreement", "marks-too-few-decide"},
		{controls{noPromise: true}, "agreement", "marks-promise-nothing"},
		{controls{fewerAgainst: true}, "agreement", "marks-too-few-votes-release"},
		{controls{fewerSeen: true}, "agreement", "marks-liars-release"},
		{controls{restartVotes: true}, "agreement", "marks-forgotten-by-a-restart"},
		{controls{fewerSightings: true}, "validated", "marks-prove-a-head"},
		{controls{marksAny: true}, "lands", "marks-on-older-heads"},
		{controls{noSeconds: true}, "lands", "marks-need-no-seconds"},
		{controls{fewerSeconds: true}, "lands", "marks-too-few-seconds"},
		{controls{neverSeen: true}, "lands", "marks-outlast-seconds"},
		{controls{noProof: true}, "lands", "marks-proof-ignored"},
		{controls{fewerWaivers: true}, "agreement", "marks-too-few-waivers"},
		{controls{deciderWaives: true}, "agreement", "marks-waived-after-deciding"},
		{controls{waiverDecides: true}, "agreement", "marks-decide-after-waiving"},
		{controls{leaderIgnoresMarks: true}, "lands", "marks-ignored-by-the-leader"},
		{controls{leaderTrustsSeconds: true}, "lands", "marks-leader-trusts-seconds"},
	} {
		t.Run(c.mutant, func(t *testing.T) {
			t.Parallel()
			w := world{f: 1, rounds: 2, oneBlock: true, mixed: c.breaks != "lands", controls: c.controls}
			w.waives = c.fewerWaivers || c.deciderWaives || c.waiverDecides
			if _, broken, _ := w.search(); broken != c.breaks {
				t.Errorf("it breaks %q, want %q", broken, c.breaks)
			}
			if _, err := os.Stat("../../mutants/" + c.mutant + ".mutant"); err != nil {
				t.Error(err)
			}
		})
	}
}
