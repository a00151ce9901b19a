package profiles

import (
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

func TestPeersTellAnOperatorOfAPoolThatItHasForgotten(t *testing.T) {
	type shared = map[cluster.OperatorID][]manifest.Digest
	first, second := manifest.Digest{1}, manifest.Digest{2}
	ours := NewExchange(Profile{}, func(cluster.OperatorID, []byte) {})
	ours.SetPools(shared{2: {first}, 3: {first}})
	for i, want := range [][]cluster.OperatorID{{2}, {2, 3}} {
		theirs := NewExchange(Profile{}, func(_ cluster.OperatorID, frame []byte) { ours.Frame(cluster.OperatorID(2+i), frame) })
		theirs.SetPools(shared{1: {first, second}})
		theirs.Linked(1)
		if got := ours.UnknownPools(nil); len(got) != 1 || !slices.Equal(got[second], want) {
			t.Errorf("%d peers give %v", i+1, got)
		}
	}
	if got := ours.UnknownPools([]manifest.Digest{second}); len(got) > 0 {
		t.Errorf("once it is served: %v", got)
	}
}
