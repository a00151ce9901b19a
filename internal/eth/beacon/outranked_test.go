package beacon

import (
	"errors"
	"testing"
)

func TestAStuckSpareDoesNotOutrankANodeThatRefusesOnlyItsEvents(t *testing.T) {
	several(t, 2, func(r *rig) {
		r.follow()
		r.at(9.2, func() {})
		nodes := r.client.nodes()
		nodes[0].distrust(errors.New("the event stream is refused")) // as follower.stream does after each try
		nodes[1].update(func(h *health) { h.head, h.noExecution = 1, true })
		if rank, err := r.attest(); err != nil || rank != 0 {
			t.Errorf("node %d answered: %v", rank, err)
		}
	})
}
