package chainlog

import "testing"

func TestPledges(t *testing.T) {
	expectAll(t, allErase, map[pledges]string{
		{erasesUnreshared: true}:  unspoiled,
		{takesOneWord: true}:      unspoiled,
		{takesOnOldHead: true}:    unspoiled,
		{erasesBesideOne: true}:   unspoiled,
		{erasesUnanswered: true}:  unspoiled,
		{erasesBesideTaker: true}: unspoiled,
	})
}

func TestDiscards(t *testing.T) {
	expectAll(t, madeAfterADrop, map[discards]string{
		{discardStaysHome: true}: staysDiscarded,
		{discardUnread: true}:    staysDiscarded,
		{needsNoOrder: true}:     staysDiscarded,
		{barDiscards: true}:      staysOrdered,
		{memoCountsAgain: true}:  staysOrdered,
	})
}
