package engine_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Operators 1 to 4 serve one pool. Operator 1 also has ONE seat in another, whose other members are silent.
// Its clock is an hour ahead for a moment. Without that one seat it signs again two slots later.
func TestASilentPoolDoesNotKeepTheFenceUp(t *testing.T) {
	for _, seats := range []int{0, 1} {
		n := newNetwork(t, 4, 1, 5, 6, 7)
		var validators []cluster.Validator
		for _, v := range n.keys.Cluster.Validators() {
			validators = append(validators, *v)
		}
		for range seats {
			v := n.keys.Successors[0]
			v.Pool, v.GenerationBounds, v.Index, v.PublicKey = [32]byte{1}, cluster.GenerationBounds{}, duty.ValidatorIndex(100), tbls.PublicKey{1}
			validators = append(validators, v)
		}
		c, err := cluster.New(n.keys.Cluster.Network, n.keys.Cluster.Operators(), validators)
		if err != nil {
			t.Fatal(err)
		}
		n.reseat(c)
		n.kill(6)
		n.kill(7)
		m := n.members[1]
		n.runTo(firstSlot, 5*time.Second)
		m.offset = time.Hour
		n.runTo(firstSlot+1, 5*time.Second)
		m.offset = 0
		n.runTo(firstSlot+3*slotsPerEpoch, 5*time.Second)
		if len(m.released) < 2*slotsPerEpoch {
			t.Errorf("with %d seats in the other pool, operator 1 signed in %d of 25 slots", seats, len(m.released))
		}
	}
}
