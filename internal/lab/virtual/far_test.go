package virtual_test

import (
	"os"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// This is scenarios/far.yaml with a quarter of its validators, so that most instances have one duty.
func TestFarCommitteesWithTwoLiarsAndSplitHeadsMissNoDuty(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile(repository + "scenarios/far.yaml")
	if err != nil {
		t.Fatal(err)
	}
	short := strings.Replace(string(text), "validators: 960", "validators: 240", 1)
	result := virtual.Run(t, virtual.Options{Scenario: short + "\nethereum_times: false\n"}, nil)
	if report := result.Report; report.Eligible < 480 || report.LandedEligible != report.Eligible {
		t.Error(result.Summary())
	}
}
