package slashing

import (
	"math/rand/v2"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestLowestSourcesDoWhatAMapDoesAndLeaveTheLogAlone(t *testing.T) {
	random, store := rand.New(rand.NewPCG(1, 2)), new(Store)
	got := &NewGuard(store, nil).lowestSources
	want, raised := map[cluster.GenerationID]LowestSource{}, map[tbls.PublicKey]bool{}
	draw := func() cluster.GenerationID {
		return cluster.GenerationID{PublicKey: tbls.PublicKey{byte(random.IntN(100))}, Generation: random.Uint32N(3)}
	}
	for step := range 10_000 {
		switch id, choice := draw(), random.IntN(1000); {
		case choice == 0:
			got.clear()
			clear(want)
		case choice < 5:
			store.Raise(id.PublicKey, duty.Watermark{Slot: 1})
			raised[id.PublicKey] = true
		case choice < 100:
			got.forget(cluster.Keys{id.PublicKey: true})
			cluster.DeleteGenerations(want, cluster.Keys{id.PublicKey: true})
		default:
			want[id] = LowestSource{Source: duty.Epoch(step), SetIn: duty.Epoch(choice), ByPlan: choice%2 == 0}
			got.set(id, want[id])
		}
		id := draw()
		_, has := want[id]
		if lowest, known := got.get(id); lowest != want[id] || known != has {
			t.Fatalf("step %d: got %v, %v, want %v, %v", step, lowest, known, want[id], has)
		}
	}
	if entries, _, _ := store.unwritten(mostGrowth); len(entries) != len(raised) {
		t.Errorf("a rewrite has %d entries, for %d keys with a watermark", len(entries), len(raised))
	}
}
