package virtual_test

import (
	"errors"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// The pool's machine is cut off for good once the new sharings are in the log, before any member has handed over.
// Two members then restart with their disks. No member is faulty afterwards, and every witness answers.
func TestTwoRestartsStopNoCommitteeWhoseResharingWasLeftOpen(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M45", `0 of the \d+ duties of slots 32 to`)
	virtual.Run(t, virtual.Options{Scenario: shortEpochs}, func(n *virtual.Network) {
		n.RunTo(10)
		dead := func(cluster.OperatorID) error { return errors.New("the pool's machine is gone") }
		if try(n, n.Pool, virtual.Before(keyapi.Handover.Name, dead, refreshAll)) {
			n.T.Fatal("the command was to fail")
		}
		killAll(n, 1, 2)
		startAll(n, 1, 2)
		n.ExpectAllLanded(32, 48)
	})
}
