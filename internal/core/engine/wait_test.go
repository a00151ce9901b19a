package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Validators 0 and 1 attest in one slot, and are of two pools. The operators' own wait is 2 s of 4.
func TestEachPoolKeepsItsOwnWait(t *testing.T) {
	const s = firstSlot + slotsPerEpoch + 2
	const never, ms = 5 * time.Second, time.Millisecond
	apart, together := []uint32{1, 2, 3, 5}, []uint32{1, 2, 3, 4}
	for _, c := range []struct {
		ours, theirs, blockLag time.Duration
		theirMembers           []uint32
		head                   duty.Slot
		landed                 time.Duration
	}{
		{0, ms, 1900 * ms, apart, s, 1900 * ms},
		{3000 * ms, 0, 2500 * ms, apart, s, 2500 * ms},
		{3000 * ms, ms, 2500 * ms, apart, s, 2500 * ms},
		{3000 * ms, 0, never, apart, s - 1, 3000 * ms},
		{0, 3990 * ms, never, apart, s - 1, 2000 * ms},
		{0, ms, 1900 * ms, together, s, 1900 * ms},
		{0, 3990 * ms, never, together, s - 1, 2000 * ms},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			n := newNetwork(t, 4, c.theirMembers...)
			ours, theirs := *n.keys.Cluster.Validator(0), n.keys.Successors[1]
			ours.Policies = withWait(ours, c.ours)
			theirs.Pool, theirs.Policies = [32]byte{2}, withWait(theirs, c.theirs)
			both, err := cluster.New(n.keys.Cluster.Network, n.keys.Cluster.Operators(), []cluster.Validator{ours, theirs})
			if err != nil {
				t.Fatal(err)
			}
			n.reseat(both)
			for id, m := range n.members {
				m.blockLag = c.blockLag
				m.answer = func(a duty.Attestation) duty.Attestation {
					a.Head = blockOf(m.announced)
					return a
				}
				n.post(id, engine.Duties{Kind: duty.KindAttestation, Epoch: chain.EpochOf(s), Duties: []duty.Duty{
					{Kind: duty.KindAttestation, Slot: s, Validator: 0},
					{Kind: duty.KindAttestation, Slot: s, Validator: 1},
				}})
			}
			var head duty.Root
			var landed time.Duration
			n.intercept = func(_ *member, action engine.Action) bool {
				if submit, ok := action.(engine.Submit); ok && landed == 0 && submit.Duty.Validator == 0 && submit.Duty.Slot == s {
					head, landed = submit.Message.(duty.Attestation).Head, n.now.Sub(chain.Start(s))
				}
				return false
			}
			n.runTo(s+1, -step)
			if head != blockOf(c.head) || landed < c.landed || landed > c.landed+3*grace {
				t.Errorf("the head %.6s landed after %v, want %.6s after %v", head, landed, blockOf(c.head), c.landed)
			}
		})
	}
}

func withWait(v cluster.Validator, wait time.Duration) []duty.PolicyChange {
	first := v.PolicyAt(0)
	first.Policy.AttestationWait = wait
	return []duty.PolicyChange{first}
}
