package virtual_test

import (
	"errors"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/keeper"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// A worker finds a copy's write as it plans an epoch, just when an ordinary stop would wait for those plans.
func TestAnOvertakenWorkerEndsAtOnceAndTheNextSigns(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario: "{slots: 40, slots_per_epoch: 8, proposal_share: 0, events: [{at: 0, for: 24, do: no_finality}]}",
		TPMs:     true, Allow: []audit.Rule{audit.Crash}, // no keeper restarts a worker in virtual time
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		o, cells := n.Operator(1), make(chan keeper.TPM, 2)
		o.Seams = func(s *operator.Seams) {
			open := s.TPM
			s.TPM = func(c *sharedb.Contents) keeper.TPM {
				cells <- open(c)
				return open(c)
			}
		}
		n.RunTo(0.8)
		o.Restart(0)
		n.RunTo(14.5)
		if err := (<-cells).Put(41, []byte("a claim")); err != nil {
			n.T.Fatal(err)
		}
		if n.RunTo(17); !errors.Is(o.Err(), keeper.ErrRestart) {
			n.T.Fatalf("a slot into the epoch, the worker has not asked for a restart: %v", o.Err())
		}
		o.KillWorker()
		o.Start()
		n.RunTo(31.9)
		n.Operator(2).Kill()
		n.ExpectAllLanded(32, 40)
	})
}
