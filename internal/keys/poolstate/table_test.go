package poolstate

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/samples"
)

func TestEachVersionOfATableStaysAsAMapWas(t *testing.T) {
	draw := rand.New(rand.NewPCG(1, 2))
	tables, wanted := []table[int]{{}}, []map[manifest.Digest]int{{}}
	for i := range 1000 {
		var key manifest.Digest // many differ only in the nibbles that the trie comes to last
		key[0], key[31] = byte(draw.IntN(8))<<3, byte(draw.IntN(4))<<3
		next, want := tables[i].with(key, i), maps.Clone(wanted[i])
		if want[key] = i; draw.IntN(3) == 0 {
			next = tables[i].without(key)
			delete(want, key)
		}
		tables, wanted = append(tables, next), append(wanted, want)
	}
	for i, table := range tables {
		if !maps.Equal(maps.Collect(table.all()), wanted[i]) || table.size != len(wanted[i]) {
			t.Fatalf("version %d differs", i)
		}
		for key, want := range wanted[i] {
			if got, found := table.get(key); !found || got != want {
				t.Fatalf("version %d has %d for %v, want %d", i, got, key, want)
			}
		}
	}
}

func TestSampleRecords(t *testing.T) {
	samples.CheckFilled(t, EntryFormat)
	samples.CheckFilled(t, proofFormat)
	samples.CheckFilled(t, accusationFormat)
	samples.CheckFilled(t, replacementFormat)
	samples.CheckFilled(t, snapshotFormat)
}
