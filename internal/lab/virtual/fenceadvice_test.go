package virtual_test

import (
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// Without finality, one member is dead and another is away over an epoch's edge. The dead one's return would not help.
func TestTheStatusSaysWhatEndsAFenceBesideADeadMember(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: noFinality}, func(n *virtual.Network) {
		n.RunTo(60)
		n.Operator(4).Kill()
		n.RunTo(63.9)
		n.Operator(1).Restart(30 * time.Second)
		n.RunTo(100)
		overview, err := n.Operator(1).Monitor().Overview(n.T.Context())
		if err != nil {
			n.T.Fatal(err)
		}
		var fix string
		for _, problem := range overview.Problems {
			if strings.Contains(problem.Text, "for an epoch plan") {
				fix = problem.Fix
			}
		}
		for _, want := range []string{"operator-4", "comes back with no plan either", "only finality or a vouch helps"} {
			if !strings.Contains(fix, want) {
				n.T.Errorf("want %q, got %q", want, fix)
			}
		}
		if err := vouch(n, 1); err != nil {
			n.T.Fatal(err)
		}
		n.ExpectAllLanded(102, 130)
	})
}
