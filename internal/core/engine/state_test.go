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

	m.answer = func(duty.Attestation) duty.Attestation { return duty.Attestation{} } // which fits no duty
	expect("while the source may still come", firstSlot+slotsPerEpoch, false)
	expect("with no source", firstSlot+slotsPerEpoch+1, true)
	m.answer = nil
	expect("with the source", firstSlot+slotsPerEpoch+2, false)
}

func TestTheFenceShowsUntilANewEpochHasItsPlans(t *testing.T) {
	n := newNetwork(t, 4)
	n.kill(4)
	n.runTo(firstSlot, time.Second)
	m := n.start(3, memdisk.New())
	n.runTo(firstSlot+slotsPerEpoch, -step)
	m.answer = func(duty.Attestation) duty.Attestation { return duty.Attestation{} } // which fits no duty
	if n.runTo(firstSlot+slotsPerEpoch, time.Second); m.State().Fenced != slotsPerEpoch {
		t.Errorf("before the source: %+v", m.State())
	}
	m.answer = nil
	if n.runTo(firstSlot+slotsPerEpoch, 3*time.Second); m.State().Fenced != 0 {
		t.Errorf("after the source: %+v", m.State())
	}
}

func TestNodesAreSilentOnceASlotHasPassedWithNoReading(t *testing.T) {
	n := newNetwork(t, 4)
	m := n.members[1]
	for i, c := range []struct{ down, silent bool }{{false, false}, {true, false}, {true, true}, {false, false}} {
		m.nodeDown = c.down
		if n.runTo(firstSlot+duty.Slot(i), time.Second); m.State().NodesSilent != c.silent {
			t.Errorf("%+v: %+v", c, m.State())
		}
	}
}
