package logkeeper

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// operatorsAsked is how many operators one reading may call. The next reading draws others.
const operatorsAsked = 3

// drawOperators returns a few of the pool's other operators.
func (p *pool) drawOperators(state *poolstate.State) (drawn []manifest.OperatorRecord) {
	if p.keeper.Dial == nil {
		return nil
	}
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(state.Operators)), func(id cluster.OperatorID) bool { return state.Retired[id] })
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	for ; len(ids) > 0 && len(drawn) < operatorsAsked; ids = ids[1:] {
		if record := state.Operators[ids[0]]; record.Identity != p.keeper.Self.Identity {
			drawn = append(drawn, record)
		}
	}
	return drawn
}

// sources returns where to fetch records: from some nodes, and then from a few operators, for what the nodes have let
// expire. An operator is called only when it is first asked.
func (p *pool) sources(r *readings, nodes ...*execution.Client) (sources []lane.Source, hangUp func()) {
	for _, node := range nodes {
		sources = append(sources, node)
	}
	var open []*keyapi.Conn
	for _, operator := range p.drawOperators(r.head.state) {
		var once sync.Once
		var conn *keyapi.Conn
		var err error
		sources = append(sources, keyapi.LogSource(func(ctx context.Context) (*keyapi.Conn, error) {
			once.Do(func() {
				ctx, cancel := context.WithTimeout(ctx, p.patience())
				defer cancel()
				if conn, err = p.keeper.Call(ctx, p.id, operator); err == nil {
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
