package chainlog

import "testing"

func TestRivalImports(t *testing.T) {
	expect(t, "the rules", rivals{}, holds)
	expect(t, "a withdrawal", rivals{}, passesAfterWithdrawal)
	expect(t, "passesOnOldReading", rivals{passesOnOldReading: true}, yieldsToRival)
	expect(t, "unreadLogIsEmpty", rivals{unreadLogIsEmpty: true}, yieldsToRival)
	expect(t, "passesUnderMandate", rivals{passesUnderMandate: true}, yieldsToRival)
}

func TestAnImportFromBeforeClaims(t *testing.T) {
	expect(t, "the rules", imports{counts: 5, beforeClaims: true}, holds)
	expect(t, "another pool", imports{counts: 5, beforeClaims: true}, importedAgain)
	expect(t, "migrationClaimsNothing", imports{counts: 5, beforeClaims: true, migrationClaimsNothing: true}, oneCommittee)
	expect(t, "repeatClaimsNothing", imports{counts: 5, beforeClaims: true, repeatClaimsNothing: true}, oneCommittee)
}

func TestLateSightings(t *testing.T) {
	expect(t, "the rules", lateSightings{}, holds)
	expect(t, "members that come late", lateSightings{}, passesLate)
	expect(t, "skipsLaterEpochs", lateSightings{skipsLaterEpochs: true}, staysRefused)
	expect(t, "takesDenials", lateSightings{takesDenials: true}, staysRefused)
}

func TestSightings(t *testing.T) {
	expect(t, "the rules", sightings{}, holds)
	expect(t, "a liar", sightings{}, passesBesideALiar)
	expect(t, "ignoresSightings", sightings{ignoresSightings: true}, staysRefused)
}

func TestOpenings(t *testing.T) {
	expect(t, "the rules", openings{}, holds)
	expect(t, "a gap", openings{}, passesAfterAGap)
	expect(t, "skipsOpening", openings{skipsOpening: true}, faultsPassNothing)
	expect(t, "unreadIsQuiet", openings{unreadIsQuiet: true}, faultsPassNothing)
	expect(t, "opensAsPlanned", openings{opensAsPlanned: true}, faultsPassNothing)
}

func TestSuccessions(t *testing.T) {
	expect(t, "the rules", successions{}, holds)
	expect(t, "the next pool", successions{}, signsForTheNext)
	expect(t, "beforeStop", successions{beforeStop: true}, onePoolAtATime)
	expect(t, "forgetsStop", successions{forgetsStop: true}, onePoolAtATime)
}
