package watch

import (
	"fmt"
	"strings"
	"testing"
)

func TestUnusedSharesAreNotCalledErased(t *testing.T) {
	facts := oneCommittee(4)
	if report := Judge(facts); !report.MembersInOrder() {
		t.Fatalf("a healthy committee has the findings %+v", report.Findings)
	}
	facts.Words[2].Condition.UnusedShares = 3
	if report := Judge(facts); report.MembersInOrder() || !strings.Contains(fmt.Sprint(report.Findings), "op2 holds shares that no switch") {
		t.Errorf("the findings are %+v", report.Findings)
	}
}
