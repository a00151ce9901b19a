package instance

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/wire"
)

// Deadlines are set, lowered, dropped and raised at random. The heap must always agree with a plain list.
func TestOnlyDueInstancesWakeAndNoneIsForgotten(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	s := new(Stepper)
	s.Now.Wall = time.Unix(1_700_000_000, 0)
	all, want := make([]*Instance, 50), make([]time.Time, 50)
	for i := range all {
		all[i] = new(New(s, wire.Instance{Part: uint64(i)}, new(cluster.Committee), nil, Pace{}))
	}
	for range 20_000 {
		switch i := random.IntN(len(all)); random.IntN(4) {
		case 0:
			all[i].DropDeadline()
			want[i] = time.Time{}
		case 1:
			s.Now.Wall = s.Now.Wall.Add(time.Duration(random.IntN(5)))
			var due []*Instance
			for k, deadline := range want {
				if s.IsDue(deadline) {
					due, want[k] = append(due, all[k]), time.Time{}
				}
			}
			if got := s.TakeDue(); !slices.Equal(got, due) {
				t.Fatalf("%d instances woke, want %d in the order of their making", len(got), len(due))
			}
		default:
			moment := s.Now.Wall.Add(time.Duration(random.IntN(100)))
			all[i].WakeAt(moment)
			want[i] = Sooner(want[i], moment)
		}
		var next time.Time
		for _, deadline := range want {
			next = Sooner(next, deadline)
		}
		if got := s.NextDeadline(); !got.Equal(next) {
			t.Fatalf("the next deadline is %v, want %v", got, next)
		}
	}
}
