package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

func TestEveryDutyCrossesTheGloasForkWithALiarAndRestarts(t *testing.T) {
	t.Parallel()
	expectEveryKindLanded(t, virtual.Run(t, virtual.Options{File: repository + "scenarios/gloas.yaml"}, nil).Report)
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
