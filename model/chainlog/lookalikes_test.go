package chainlog

import "testing"

func TestWhatNoRuleOfTheMigrationCanTellApart(t *testing.T) {
	expect(t, "images that nobody answers", lookalikes{observer: oldImage, readsTheLane: true}, canTell)
	expect(t, "images that somebody answers", lookalikes{observer: oldImage, othersAlwaysAnswer: true}, holds)
	expect(t, "members with no node", lookalikes{observer: blindMember}, canTell)
	expect(t, "members with a node", lookalikes{observer: blindMember, readsTheLane: true}, holds)
	expect(t, "one member's word", lookalikes{observer: migrator}, canTell)
	expect(t, "one member's word, if no log is lost", lookalikes{observer: migrator, logsAreKept: true}, holds)
}
