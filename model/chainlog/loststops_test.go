package chainlog

import "testing"

func TestAMigrationWhoseLogLacksAStop(t *testing.T) {
	expectAll(t, idleKeySigns, map[lostStops]string{
		{assumesNoStop: true}:                   stopLasts,
		{takesOldDraft: true}:                   stopLasts,
		{answersOldPool: true}:                  stopLasts,
		{ignoresVotes: true}:                    notBesideLive,
		{draftUnwatched: true}:                  notBesideLive,
		{readsNoPast: true}:                     notAfterAnyVote,
		{passesUnread: true}:                    notAfterAnyVote,
		{readsNoPast: true, forgetsVotes: true}: notAfterAVote, // the note is for a guardian that accepts unread epochs
	})
}

func TestAnImportThatAMigrationHasLeftOut(t *testing.T) {
	expectAll(t, dealtAgain, map[leftOuts]string{
		{asksOnlyNoted: true}:   oneCommittee,
		{twoUnproved: true}:     oneCommittee,
		{anyReleaseStops: true}: oneCommittee,
	})
}
