package engine_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

func TestDutiesAreUnknownUntilBothListsAndTheSourceHaveCome(t *testing.T) {
	n := newNetwork(t, 4)
	m, epoch := n.members[1], chain.EpochOf(firstSlot)
	expect := func(when string, s duty.Slot, unknown bool) {
		t.Helper()
		if n.runTo(s, time.Second); m.State().DutiesUnknown != unknown {
			t.Errorf("%s: %+v", when, m.State())
		}
	}
	expect("with no list of proposers", firstSlot, true)
	n.post(1, engine.Duties{Kind: duty.KindProposal, Epoch: epoch})
	n.post(1, engine.Duties{Kind: duty.KindProposal, Epoch: epoch + 1})
	expect("with an empty one", firstSlot+1, false)
	n.post(1, engine.Duties{Kind: duty.KindAttestation, Epoch: epoch})
	expect("with the attesters withdrawn", firstSlot+2, true)

	m.nodeDown = true
	expect("while the source may still come", firstSlot+slotsPerEpoch, false)
	expect("with no source", firstSlot+slotsPerEpoch+1, true)
	m.nodeDown = false
	expect("with the source", firstSlot+slotsPerEpoch+2, false)
}

func TestTheFenceShowsUntilANewEpochHasItsPlans(t *testing.T) {
	n := newNetwork(t, 4)
	n.kill(4)
	n.runTo(firstSlot, time.Second)
	m := n.start(3, memdisk.New())
	n.runTo(firstSlot+slotsPerEpoch, -step)
	m.nodeDown = true
	if n.runTo(firstSlot+slotsPerEpoch, time.Second); m.State().Fenced != slotsPerEpoch {
		t.Errorf("before the source: %+v", m.State())
	}
	m.nodeDown = false
	if n.runTo(firstSlot+slotsPerEpoch, 3*time.Second); m.State().Fenced != 0 {
		t.Errorf("after the source: %+v", m.State())
	}
}
