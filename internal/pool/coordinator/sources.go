package coordinator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/calls"
)

// mostSources is how many operators are asked for a record that the execution node has let expire. Each that is dead
// costs a timeout.
const mostSources = 32

// sources returns some operators that may have the log's records: first the strangers, and then the latest to be admitted.
// Each is called when it is first asked, and its connection ends with ctx.
func (c *command) sources(ctx context.Context) (sources []lane.Source) {
	state, caller := c.State(), c.Caller()
	caller.Key = manifest.ReaderKey(state.Pool) // our copy may not know yet that the hot key has changed
	admitted := filter(c.Operators(), func(r manifest.OperatorRecord) bool { return state.Admitted(r.ID) })
	slices.SortStableFunc(admitted, func(a, b manifest.OperatorRecord) int { return state.Arrival(b.ID) - state.Arrival(a.ID) })
	records := slices.Concat(c.strangers, admitted)
	for _, record := range records[:min(len(records), mostSources)] {
		connect := sync.OnceValues(func() (*keyapi.Conn, error) {
			calling, cancel := context.WithTimeout(ctx, c.Timeout)
			defer cancel()
			conn, _, err := caller.Call(calling, record)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", record.Name, err)
			}
			context.AfterFunc(ctx, func() { _ = conn.Close() })
			return conn, nil
		})
		sources = append(sources, keyapi.LogSource(func(context.Context) (*keyapi.Conn, error) { return connect() }))
	}
	return sources
}

// compareReadings asks the serving operators how far they have read the log. It returns those that lack records which
// were final an epoch ago, and those that name other final records than ours.
func (c *command) compareReadings() (lagging, differing []cluster.OperatorID) {
	c.Progress("calling the operators", 0, len(c.State().Operators))
	var readings map[cluster.OperatorID]keyapi.Readings
	c.ask(func(conns *calls.Conns) { readings = calls.AskEach(conns, keyapi.ReadLog, c.serving(), keyapi.None{}) })
	final := c.FinalState()
	for _, id := range slices.Sorted(maps.Keys(readings)) {
		switch theirs := readings[id]; {
		case theirs.Final.Count < final.Records && theirs.Reach+1 < c.log.FinalEpoch():
			lagging = append(lagging, id)
		case theirs.Final.Count <= final.Records && !c.log.HasTip(theirs.Final):
			differing = append(differing, id)
		}
	}
	return lagging, differing
}
