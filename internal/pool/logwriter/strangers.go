package logwriter

import (
	"context"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// FetchFrom takes entries from operators that our copy need not know. That is the way back for a copy whose own
// operators have all left. It fails only if our copy cannot be saved.
func (w *Writer) FetchFrom(ctx context.Context, records []manifest.OperatorRecord) error {
	links := make([]*link, len(records))
	fanout.Over(len(records), len(records), func(i int) {
		links[i] = &link{writer: w, record: records[i]}
		_ = askStanding(ctx, links[i]) // a silent operator has no standing, and is asked for nothing
	})
	var unsaved error
	for _, l := range links {
		if unsaved == nil {
			unsaved = w.pullEntries(ctx, l, w.Log)
		}
		l.hangUp()
	}
	return unsaved
}
