package watch

import (
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

func TestOnlyADepositThatIsKnownToBeMissingIsAskedFor(t *testing.T) {
	for want, queue := range map[Status]DepositQueue{
		NotDeposited:  {Waiting: map[tbls.PublicKey]bool{{}: false}},
		DepositQueued: {Waiting: map[tbls.PublicKey]bool{{}: true}},
		StatusUnknown: {Problem: "status 500"},
	} {
		facts := oneCommittee(4)
		facts.Registry = &Registry{Accounts: map[tbls.PublicKey]*Account{{}: nil}, Deposits: queue}
		report, asked := Judge(facts), false
		for _, finding := range report.Findings {
			asked = asked || strings.HasPrefix(finding.Fix, "Send each deposit")
		}
		if got := report.Validators[0].Status; got != want || asked != (want == NotDeposited) {
			t.Errorf("the status is %s, want %s; a deposit is asked for: %v", got, want, asked)
		}
	}
}
