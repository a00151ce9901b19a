package startcheck

import (
	"sync/atomic"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

func TestAfterTheMigrationAnOldMembersPlanStandsForItsView(t *testing.T) {
	known.Bug(t, "M514", "the plans of the old release count for nothing")
	old := oldlog.New(oldlog.Definition(4))
	var view atomic.Pointer[logkeeper.View]
	view.Store(&logkeeper.View{State: old.Open(old.Opening()).State})
	run(t, old.Lane(), func(logs Logs) Logs { return migrated{logs, &view} }, func(w *world) {
		w.setVersion(4, firstVersion-1)
		if w.restart(); !w.lastView().OldRelease[4] {
			w.Error("the plans of the old release count for nothing")
		}
	})
}
