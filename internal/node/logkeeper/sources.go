package logkeeper

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// operatorsAsked is how many operators one reading may call. The next reading draws others.
const operatorsAsked = 3

// drawOperators returns a few of the pool's other operators. While we cannot read on, all that our state names may be
// gone. So we then also draw from those of which we know in other ways.
func (p *pool) drawOperators(r *readings, state *poolstate.State) []manifest.OperatorRecord {
	if p.keeper.Dial == nil {
		return nil
	}
	known := map[manifest.Key]manifest.OperatorRecord{}
	meet := func(records ...manifest.OperatorRecord) {
		for _, record := range records {
			if earlier, isKnown := known[record.Identity]; !isKnown || earlier.MovedAt < record.MovedAt {
				known[record.Identity] = record
			}
		}
	}
	for id, record := range state.Operators {
		if !state.Retired[id] {
			meet(record)
		}
	}
	if r.problem != nil && p.keeper.Acquaintances != nil {
		meet(p.keeper.Acquaintances(p.id)...)
	}
	if r.lacksOldLog() && r.scout != nil {
		meet(r.scout.Operators...)
	}
	delete(known, p.keeper.Self.Identity)
	drawn := slices.Collect(maps.Values(known))
	rand.Shuffle(len(drawn), func(i, j int) { drawn[i], drawn[j] = drawn[j], drawn[i] })
	return drawn[:min(len(drawn), operatorsAsked)]
}

// sources returns where to fetch records: from some nodes, and then from a few operators, for what the nodes have let
// expire. An operator is called only when it is first asked.
func (p *pool) sources(r *readings, nodes ...*execution.Client) (sources []lane.Source, hangUp func()) {
	for _, node := range nodes {
		sources = append(sources, node)
	}
	var open []*keyapi.Conn
	for _, operator := range p.drawOperators(r, r.head.state) {
		var once sync.Once
		var conn *keyapi.Conn
		var err error
		sources = append(sources, keyapi.LogSource(func(ctx context.Context) (*keyapi.Conn, error) {
			once.Do(func() {
				ctx, cancel := context.WithTimeout(ctx, p.patience())
				defer cancel()
				if conn, err = p.keeper.callForLog(ctx, p.id, operator); err == nil {
					open = append(open, conn)
				}
			})
			return conn, err
		}))
	}
	return sources, func() {
		for _, conn := range open {
			_ = conn.Close()
		}
	}
}
