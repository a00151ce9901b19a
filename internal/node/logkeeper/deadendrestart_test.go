package logkeeper

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestTheDeadEndOutlastsARestartWithNoExecutionNode(t *testing.T) {
	runMigrating(t, func(w migrating) {
		w.open()
		k, image := w.upgrade(w.old.Entries, 5), w.start(1, "")
		isShown := func() bool {
			w.pass(testpool.Epoch)
			conn := testpool.Must(image.Call(w.Context(), w.State.Pool, testpool.Record(5)))
			defer func() { _ = conn.Close() }()
			standing, err := keyapi.Standing.AskOne(conn, keyapi.None{}, CallTime)
			return err == nil && standing.Answer.Head.AheadOf(w.old.State.Head())
		}
		deadEnd := poollog.DeadEnd(w.State.Pool, members)
		deadEnd.Quorum = oldlog.Votes(poollog.Endorse, 0, deadEnd.Entry, 1, 2, 3)
		deadEnd.Mandate.Sign(testpool.GuardianKey)
		w.writeEpilogue(poollog.Epilogue{DeadEnd: deadEnd})
		w.finalise()
		if k = w.restart(k); !isShown() {
			w.Fatal("even with its node, a restart loses the dead end")
		}
		w.ledger.SetFault(5, ledger.Fault{Down: true})
		if w.restart(k); !isShown() {
			w.Error("after a restart with no node, it shows no dead end")
		}
	})
}
