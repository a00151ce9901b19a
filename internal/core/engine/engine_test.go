package engine_test

import (
	"errors"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

func TestEveryDutyLandsWithFDeadAndTheLatestBlock(t *testing.T) {
	for _, size := range []int{4, 7, 10, 13} {
		n := newNetwork(t, size)
		for id, m := range n.members {
			m.headless = true
			if int(id) <= size/3 {
				n.kill(id)
			}
		}
		n.expectLanded("xxxxxxxxxxxxx") // the dead are f of the collectors in some of these
		for s, into := range n.landed {
			if into < 2*time.Second {
				t.Errorf("slot %d landed after %v, without waiting for the block", s, into)
			}
		}
	}
}

func TestMemberWithALateBlockDoesNotHoldUpTheRest(t *testing.T) {
	n := newNetwork(t, 4)
	n.members[2].headless = true
	n.expectLanded("xxxx")
	n.expectLandedWithin(0)
}

func TestNothingIsSignedWithMoreThanFDead(t *testing.T) {
	n := newNetwork(t, 4)
	n.kill(1)
	n.kill(2)
	n.expectReleased(n.members[3], "....")
	n.expectEnd(n.members[3], firstSlot+3, "no_quorum absent[1 2]")
}

func TestVotesThatArriveAfterTheDeadlineDecideNothing(t *testing.T) {
	n := newNetwork(t, 4)
	var late []func()
	n.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
		if c, ok := f.(*wire.Consensus); ok && c.Type == qbft.Commit {
			late = append(late, func() { n.post(to, engine.Received{From: from, Frame: wire.Encode(n.now, f)}) })
			return nil
		}
		return f
	}
	n.runTo(firstSlot, chain.Deadline)
	for _, deliver := range late {
		deliver()
	}
	n.expectReleased(n.members[1], ".")
}

func TestNonsenseFromEveryBeaconNodeIsNotSigned(t *testing.T) {
	for name, spoil := range map[string]func(*duty.Attestation){
		"another slot":          func(a *duty.Attestation) { a.Slot++ },
		"a future target":       func(a *duty.Attestation) { a.Target.Epoch += 100 },
		"source not earlier":    func(a *duty.Attestation) { a.Source.Epoch = a.Target.Epoch },
		"an index other than 0": func(a *duty.Attestation) { a.Index = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4)
			for _, m := range n.members {
				m.answer = func(a duty.Attestation) duty.Attestation { spoil(&a); return a }
			}
			n.expectReleased(n.members[1], ".")
			n.expectEnd(n.members[1], firstSlot, "beacon_node, with a detail")
		})
	}
}

func TestFailingDiskStopsSigningUntilItWorksAgain(t *testing.T) {
	n := newNetwork(t, 4)
	m := n.members[1]
	m.disk.SetHook(func(op memdisk.Op) error {
		if op.Kind == memdisk.Sync {
			return errors.New("input/output error")
		}
		return nil
	})
	n.expectReleased(m, "..")
	n.expectNotice(m, "signing has stopped")
	m.disk.SetHook(nil)
	n.expectReleased(m, "..xx")
	n.expectLanded("xxxx")
}

func TestWrongClockStopsSigningAndComesBack(t *testing.T) {
	for _, offset := range []time.Duration{2200 * time.Millisecond, -1200 * time.Millisecond, time.Hour, -time.Minute} {
		t.Run(offset.String(), func(t *testing.T) {
			n := newNetwork(t, 4)
			m := n.members[1]
			n.runTo(firstSlot, 5*time.Second)
			m.offset = offset
			n.runTo(firstSlot+3, 5*time.Second)
			if !m.State().ClockWrong {
				t.Fatal("the status does not show the wrong clock")
			}
			n.expectNotice(m, "signing has stopped")
			m.offset = 0
			n.expectReleased(m, "x...")
			n.runTo(firstSlot+5, -step)
			n.kill(2)
			n.expectLanded("xxxxxxx")
		})
	}
}

func TestAClockTwoSkewsFromItsNodesCostsNoDuty(t *testing.T) {
	for _, offset := range []time.Duration{2 * maxSkew, -2 * maxSkew} {
		n := newNetwork(t, 4)
		n.runTo(firstSlot, 5*time.Second)
		n.kill(2)
		n.members[1].offset = offset
		n.post(1, engine.Tick{})
		n.expectLanded("xxxxxxxxxx")
	}
}

func TestClocksThatRunAheadTogetherSignNothingEarly(t *testing.T) {
	n := newNetwork(t, 4)
	n.runTo(firstSlot, 5*time.Second)
	for _, m := range n.members {
		m.offset = 5 * chain.SlotLength
	}
	n.runTo(firstSlot+3, 5*time.Second)
	for _, m := range n.members {
		if len(m.released) > 1 {
			t.Errorf("operator %d signed for slots that had not come: %v", m.Self, m.released)
		}
		m.offset = 0
	}
	n.expectLanded("x....xxxxx")
}

func TestOneOfTwoBeaconNodesCannotBearOutClocksThatRunAhead(t *testing.T) {
	n := newNetwork(t, 4)
	n.runTo(firstSlot, 5*time.Second)
	for _, m := range n.members {
		m.offset, m.spareAhead = slotsPerEpoch*chain.SlotLength, slotsPerEpoch
	}
	n.runTo(firstSlot+2*slotsPerEpoch, 5*time.Second)
	for _, m := range n.members {
		if len(m.released) > 1 {
			t.Errorf("operator %d signed for slots that had not come: %v", m.Self, m.released)
		}
	}
}

func TestFloodOfEarlyFramesCrowdsOutOnlyItsSender(t *testing.T) {
	n := newNetwork(t, 4)
	id := n.instance(firstSlot)
	const sent = 5000
	for range sent {
		n.post(2, engine.Received{From: 1, Frame: wire.Encode(n.now, &wire.Consensus{Instance: id})})
	}
	n.kill(1)
	n.drain()
	if held := sent - n.members[2].State().Counters.Crowded; held > 200 {
		t.Fatalf("%d frames of one peer were held", held)
	}
	n.expectLanded("xx")
}

// FuzzFrames has one member say anything at all, in the midst of a duty that must land without it.
func FuzzFrames(f *testing.F) {
	seeds := newNetwork(f, 4)
	seeds.tamper = func(from, to cluster.OperatorID, frame wire.Frame) wire.Frame {
		if from == 1 && to == 2 {
			f.Add(wire.Encode(seeds.now, frame))
		}
		return frame
	}
	seeds.start(2, memdisk.New())
	seeds.runTo(firstSlot+4, 0)
	f.Fuzz(func(t *testing.T, frame []byte) {
		n := newNetwork(t, 4)
		n.kill(1)
		for _, into := range []time.Duration{-step, step} {
			n.runTo(firstSlot, into)
			n.post(2, engine.Received{From: 1, Frame: frame})
		}
		n.expectLanded("xx")
	})
}
