package virtual_test

import (
	"os"
	"path/filepath"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

func TestEveryDutyCrossesTheGloasForkWithALiarAndRestarts(t *testing.T) {
	t.Parallel()
	onBothKindsOfNode(t, "gloas.yaml", "", expectEveryKindLanded)
}

// onBothKindsOfNode runs a scenario, with some keys replaced, on the clients' dialects and on the lab's own.
// Only the lab's keep a slot's first payload vote, and refuse fee recipients under Gloas.
func onBothKindsOfNode(t *testing.T, file, replaced string, expect func(*testing.T, record.Report)) {
	for name, dialects := range map[string]string{"clients": "{}", "lab": "dialects: [distance, zero, caching]"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var keys map[string]any
			for _, text := range []string{string(must(os.ReadFile(repository + "scenarios/" + file))), "{" + replaced + "}", dialects} {
				must(0, yaml.Unmarshal([]byte(text), &keys))
			}
			path := filepath.Join(t.TempDir(), file)
			must(0, os.WriteFile(path, must(yaml.Marshal(keys)), 0o600))
			expect(t, virtual.Run(t, virtual.Options{File: path}, nil).Report)
		})
	}
}

// expectEveryKindLanded lets no duty be missed, and no kind be absent. The audit lets a group of under 100 miss one.
func expectEveryKindLanded(t *testing.T, report record.Report) {
	t.Helper()
	gloas := report.Gloas
	for kind, group := range map[string]record.Group{
		"attestations and proposals": {Eligible: report.Eligible, LandedEligible: report.LandedEligible},
		"sync messages":              report.Extras.SyncMessages,
		"aggregates":                 report.Extras.Aggregates,
		"payload attestations":       gloas.PayloadAttestations,
		"proposer preferences":       gloas.Preferences,
		"builder auths":              gloas.BuilderAuths,
		"envelopes":                  gloas.Envelopes,
	} {
		if group.Eligible == 0 || group.LandedEligible < group.Eligible {
			t.Errorf("%d of %d eligible %s landed", group.LandedEligible, group.Eligible, kind)
		}
	}
	// Who contributes depends on the keys, so now and then nobody does.
	if sums := report.Extras.Contributions; sums.LandedEligible < sums.Eligible {
		t.Errorf("%d of %d eligible contributions landed", sums.LandedEligible, sums.Eligible)
	}
	if report.LiesTold == 0 || gloas.BuilderBlocks == 0 || gloas.StatusVotes == 0 {
		t.Errorf("the run tests too little: %d lies, and %+v", report.LiesTold, gloas)
	}
}
