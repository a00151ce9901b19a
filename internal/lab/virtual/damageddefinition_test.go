package virtual_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

func TestADamagedDefinitionHidesNoOtherPoolsKey(t *testing.T) {
	t.Parallel()
	options := twoCommittees()
	options.Scenario = "{operators: 8, validators: 4, slots_per_epoch: 4, slots: 24, proposal_share: 0}"
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(0.7)
		secret, other := keyOnTheChain(n), serveSecondPool(n)
		other.ok(other.logSwitch(other.deal(secret, 5, 6, 7, 8)))
		for _, o := range n.Operators()[:4] {
			must(0, os.Truncate(secondPoolsFile(o), 100))
		}
		n.RunFor(2 * time.Second)
		if outcome, err := n.Pool.Try(importToFour(secret)); err != nil || !strings.Contains(outcome.String(), "second.json cannot be read") {
			n.T.Errorf("the import says: %v %v", outcome, err)
		}
	})
}
