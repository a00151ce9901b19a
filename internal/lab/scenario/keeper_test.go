package scenario_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/scenario"
)

func planOfEight(keys string) (*scenario.Plan, error) {
	s, err := scenario.Parse([]byte("{validators: 4, operators: 8, " + keys + "}"))
	if err != nil {
		return nil, err
	}
	return s.Plan()
}

func TestTPMsAreDrawnAmongTheOperatorsThatStay(t *testing.T) {
	plan, err := planOfEight("tpm_share: 0.5, events: [{at: 1, who: {ids: [1, 3, 5, 7]}, do: kill, move: true}]")
	if err != nil || !slices.Equal(plan.TPMs, []uint32{2, 4, 6, 8}) {
		t.Errorf("got %+v, %v", plan, err)
	}
}

func TestMistakesAboutKeepersAndTPMsAreNamed(t *testing.T) {
	const all = "events: [{at: 1, who: all, "
	for keys, want := range map[string]string{
		"tpm_share: 1.5": "tpm_share is 1.5",
		"tpm_share: 1, " + all + "do: kill, move: true}]":  "an operator with a TPM cannot",
		all + "do: kill, only: worker, disk: power_loss}]": "only with `disk: intact`",
		all + "do: kill, only: worker, graceful: true}]":   "end the keeper too",
		all + "do: pause, only: keeper}]":                  `only is "keeper"`,
		all + "do: isolate, only: worker}]":                "does not go with",
	} {
		if _, err := planOfEight(keys); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", keys, err, want)
		}
	}
}
