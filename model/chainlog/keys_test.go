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
