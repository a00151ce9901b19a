package histories

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"

	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// In these histories copies of the pool import the same keys to different committees, and reorgs drop their records.

func runReorgHistory(t *testing.T, seed uint64) {
	d := dice{rand.New(rand.NewPCG(seed, 2))}
	ctx, stop := context.WithCancel(context.Background())
	w := newWorld(ctx, t, seed, d.split())

	// The second committee has as few of the first as can be.
	size, ids := w.sizes[0], some(d, len(w.operators), w.ids())
	keys := some(d, 1+d.IntN(len(w.wholeKeys)), w.wholeKeys)
	first, second := importTo(ids[:size], keys), importTo(ids[len(ids)-size:], keys)
	rivals := []task{first, second}
	for range 2 + d.IntN(2) {
		var running sync.WaitGroup
		for i, rival := range rivals {
			c, start := w.newCommand(w.copies[i], rival, d), time.Duration(i)*d.upTo(2*epochLength)
			w.reorgSoon(d.split())
			running.Go(func() {
				w.sleep(start)
				_ = c.run() // it may fail
			})
		}
		running.Wait()
		w.locked(func() { w.changeCopies(d.split()) })
		rivals = some(d, 2, []task{first, second, moveAll(ids[:size]), moveAll(ids[len(ids)-size:]), refresh, resume})
	}
	w.mend(d.split())

	stop()
	w.running.Wait()
	w.checkOneCommittee()
	w.report(t, seed)
}

func importTo(members []id, keys []coordinator.WholeKey) task {
	members = slices.Sorted(slices.Values(members))
	return task{name: fmt.Sprintf("import %d to %v", len(keys), members),
		do: func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Import(ctx, keys, len(members), 0, planner.ValidatorOptions{Committee: members})
		}}.aiming(aimOfImport(keys))
}
