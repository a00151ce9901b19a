package startcheck

import (
	"sync/atomic"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

func TestAfterTheMigrationAnOldMembersPlanStandsForItsView(t *testing.T) {
	old := oldlog.New(oldlog.Definition(4))
	var view atomic.Pointer[logkeeper.View]
	view.Store(&logkeeper.View{State: old.Open(old.Opening()).State})
	run(t, old.Lane(), func(logs Logs) Logs { return migrated{logs, &view} }, func(w *world) {
		w.setVersion(4, firstVersion-1)
		if w.restart(); !w.lastView().OldRelease[4] {
			w.Error("the plans of the old release count for nothing")
		}
		w.setVersion(4, 0)
		if w.restart(); w.lastView().OldRelease[4] {
			w.Error("a member with no link counts as one on the old release")
		}
	})
}
