package chainlog

import "testing"

func TestAMigrationWhoseLogLacksAStop(t *testing.T) {
	expectAll(t, idleKeySigns, map[lostStops]string{
		{assumesNoStop: true}:  stopLasts,
		{takesOldDraft: true}:  stopLasts,
		{answersOldPool: true}: stopLasts,
		{ignoresVotes: true}:   notBesideLive,
		{draftUnwatched: true}: notBesideLive,
		{forgetsVotes: true}:   notAfterAVote,
	})
}

func TestAnImportThatAMigrationHasLeftOut(t *testing.T) {
	expectAll(t, dealtAgain, map[leftOuts]string{
		{asksOnlyNoted: true}:   oneCommittee,
		{twoUnproved: true}:     oneCommittee,
		{anyReleaseStops: true}: oneCommittee,
	})
}
