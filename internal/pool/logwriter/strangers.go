package logwriter

import (
	"cmp"
	"context"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// FetchFrom takes entries from operators that our copy need not know. That is the way back for a copy whose own
// operators have all left. It fails only if our copy cannot be saved.
func (w *Writer) FetchFrom(ctx context.Context, records []manifest.OperatorRecord) error {
	pool := w.Log.State().Pool
	unsaved := make([]error, len(records))
	fanout.Over(len(records), len(records), func(i int) {
		l := &link{writer: w, pool: pool, record: records[i], budget: w.newBudget()}
		defer l.hangUp()
		if askStanding(ctx, l) == nil {
			unsaved[i] = w.pullEntries(ctx, l, w.Log)
		}
	})
	return cmp.Or(unsaved...)
}
