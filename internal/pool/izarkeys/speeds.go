package izarkeys

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/base/background"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/pool/calls"
)

// Speeds has each operator probe some fellows. It leaves out one that fails, or whose release cannot. That takes the hot key.
func (p Pool) Speeds(ctx context.Context, fellows map[cluster.OperatorID][]cluster.OperatorID) map[cluster.OperatorID]keyapi.Speed {
	conns := p.Caller.Connect(ctx, p.Silent)
	defer conns.Close()
	ids := slices.Sorted(maps.Keys(fellows))
	conns.RollCall(ids)
	conns.Timeout += background.ProbeTime
	versions := conns.Versions()
	ids = slices.DeleteFunc(ids, func(id cluster.OperatorID) bool { return versions[id] < keyapi.ProbesVersion })
	var mu sync.Mutex
	speeds := map[cluster.OperatorID]keyapi.Speed{}
	calls.Ask(conns, keyapi.MeasureSpeed, ids, func(id cluster.OperatorID, ask calls.Asker[[]cluster.OperatorID, keyapi.Speed]) {
		ask(id, fellows[id], func(speed keyapi.Speed, err error) {
			if err == nil && speed.BytesPerSecond > 0 {
				mu.Lock()
				defer mu.Unlock()
				speeds[id] = speed
			}
		})
	})
	return speeds
}
