package beacon

import (
	"strings"
	"testing"
	"time"
)

func (r *rig) expectProblem(want string) {
	r.t.Helper()
	if got := r.client.Health()[0].Problem; !strings.Contains(got, want) || (got == "") != (want == "") {
		r.t.Errorf("the node's problem is %q, want %q", got, want)
	}
}

func TestANodeIsNotHealthyUntilItHasSaidSo(t *testing.T) {
	several(t, 1, func(r *rig) {
		r.expectProblem("not yet")
		ok(r.client.Chain(r.t.Context()))
		r.expectProblem("not yet")
		ok(r.client.ReadClocks(r.t.Context()))
		r.expectProblem("")
	})
}

func TestOldBlocksDoNotMakeASyncingNodeHealthy(t *testing.T) {
	several(t, 1, func(r *rig) {
		r.syncing, r.blockDelay = true, 10*testSlot+testSlot/10
		time.Sleep(20 * testSlot)
		r.follow()
		r.at(21.5, func() {
			if r.head != 11 {
				t.Errorf("the head is %d, so the node has announced no old block", r.head)
			}
		})
		r.expectProblem("syncing")
		r.locked(func() { r.syncing = false })
		ok(r.client.ReadClocks(r.t.Context()))
		r.expectProblem("")
	})
}
