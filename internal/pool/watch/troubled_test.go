package watch

import (
	"reflect"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/pool/report"
)

func TestAReportOfTheTroubledSaysAllElseThatAWholeOneDoes(t *testing.T) {
	for _, lacking := range [][]int{nil, {0, 1<<14 - 1, 1 << 14, 19_999}} {
		facts := oneCommittee(4)
		all := slices.Repeat(facts.Roster.Validators, 20_000)
		for i := range all {
			all[i].PublicKey = tbls.PublicKey{byte(i >> 8), byte(i)}
		}
		for _, i := range lacking {
			all[i].Seats = append([]report.Seat{{State: report.SeatShareless}}, all[i].Seats[1:]...)
		}
		facts.Roster.Validators = all
		whole := Judge(facts)
		facts.OnlyTroubled = true
		brief := Judge(facts)
		if len(whole.Validators) != len(all) || brief.MembersInOrder() != (lacking == nil) {
			t.Errorf("the whole report lists %d, and the members are in order: %v", len(whole.Validators), brief.MembersInOrder())
		}
		if whole.Validators = whole.Validators[:len(lacking)]; !reflect.DeepEqual(brief, whole) { // the worst come first
			t.Errorf("with %d troubled validators it lists %d, and says %+v", len(lacking), len(brief.Validators), brief.Overview)
		}
	}
}
