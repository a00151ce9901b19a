package histories

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// An honest member is back from an old disk. The product must keep it from signing, so the judge must not call it faulty.
func TestTheJudgeCallsNoHonestMemberFaultyForALostLimit(t *testing.T) {
	t.Parallel()
	var name sharedb.GenerationName
	w := &world{operators: []*operator{{}}}
	w.keys.forgot = map[sharedb.GenerationName][]id{name: {1}}
	if w.faultyMembers(manifest.Committee{{ID: 1}}, name) > 0 {
		t.Error("the judge calls the member faulty")
	}
}

// The judge once failed these two: see journal/bugs/J9.md.
func TestTheJudgeFollowsAFoundPlanAndAHandoverThatWasPassedOn(t *testing.T) {
	runSeed(t, 2_001_551)
	runSeed(t, 2_005_253)
}

// In each, members are cleared while nobody knows of a handover, and its entry turns up later: see journal/bugs/J14.md.
func TestSeedsThatSignedOnAfterALostWatermarkHadTurnedUp(t *testing.T) {
	for _, seed := range []uint64{2_010_097, 2_012_235, 2_013_021, 2_015_911, 2_017_671, 3_000_313} {
		runSeed(t, seed)
	}
}
