package engine_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/node/driver"
)

// restart starts an operator again from what a power cut leaves of its disk.
func (n *network) restart(id cluster.OperatorID) *member {
	return n.start(id, n.members[id].disk.Durable())
}

// newUnfinalisedNetwork is on a chain whose source stays at epoch 9.
func newUnfinalisedNetwork(t *testing.T) *network {
	n := newNetwork(t, 4)
	n.source = func(duty.Epoch) duty.Epoch { return 9 }
	return n
}

// reshuffle moves every validator's attestation in the first epoch so many slots on.
func (n *network) reshuffle(by duty.Slot) {
	update := engine.Duties{Kind: duty.KindAttestation, Epoch: chain.EpochOf(firstSlot)}
	for v := range duty.Slot(slotsPerEpoch) {
		update.Duties = append(update.Duties, duty.Duty{Kind: update.Kind, Slot: firstSlot + (v+by)%slotsPerEpoch, Validator: duty.ValidatorIndex(v)})
	}
	for _, id := range n.committee().Members {
		n.post(id, update)
	}
}

func TestEmptyDiskSignsAgainInTheSlotAfterItsStart(t *testing.T) {
	n := newNetwork(t, 4)
	n.runTo(firstSlot+2, -100*time.Millisecond) // within the skew, so it may already be slot 2
	n.expectReleased(n.start(1, memdisk.New()), "...xxx")
}

func TestCatchUpRefusesWhatWasForgotten(t *testing.T) {
	n := newNetwork(t, 4)
	n.runTo(firstSlot+1, 5*time.Second)
	m := n.start(1, memdisk.New())
	n.runTo(firstSlot+1, 6*time.Second)
	for v := range duty.Slot(4) {
		for s := duty.Slot(firstSlot); s < firstSlot+slotsPerEpoch; s++ {
			vote := duty.Attestation{Slot: s, Source: duty.Checkpoint{Epoch: 9}, Target: duty.Checkpoint{Epoch: 10}}
			err := m.Guard.Allows(n.keys.Cluster.Validator(duty.ValidatorIndex(v)), s, vote)
			if want := v >= 2 && s == firstSlot+v; (err == nil) != want {
				t.Errorf("validator %d in slot %d: allowed is %v, want %v", v, s, err == nil, want)
			}
		}
	}
}

func TestNobodyVotesTwiceAfterAReshuffleThoughAllHaveForgottenTheirVotes(t *testing.T) {
	n := newNetwork(t, 4)
	var images []*memdisk.Disk
	n.intercept = func(m *member, action engine.Action) bool {
		if _, saves := action.(engine.SavePlans); saves && m.signer.Commit() == nil {
			images = append(images, m.disk.Durable()) // it has the plans, and no vote
		}
		return false
	}
	n.runTo(firstSlot+3, 5*time.Second)
	for i, id := range n.committee().Members {
		n.start(id, images[i])
	}
	n.reshuffle(4)
	n.expectLanded("xxxx....xx")
}

func TestOnlySavedPlansAreConfirmedAndOnlyAFewTimesInASlot(t *testing.T) {
	n := newNetwork(t, 4)
	answers := 0
	n.tamper = func(_, _ cluster.OperatorID, f wire.Frame) wire.Frame {
		if _, ok := f.(*wire.Confirmations); ok {
			answers++
		}
		return f
	}
	expectAnswers := func(s duty.Slot, want int) {
		t.Helper()
		n.runTo(s, 5*time.Second)
		request := new(wire.ConfirmationRequest)
		for _, v := range n.keys.Cluster.Validators() {
			plan := slashing.Plan{Slot: firstSlot + duty.Slot(v.Index), Source: chain.EpochOf(firstSlot) - 1}
			request.Plans = append(request.Plans, wire.ValidatorPlan{Subject: wire.SubjectOf(v), Plan: plan})
		}
		for range 10 {
			n.post(2, engine.Received{From: 1, Frame: wire.Encode(n.now, request)})
		}
		answers = 0
		if n.drain(); answers != want {
			t.Fatalf("slot %d: %d answers, want %d", s, answers, want)
		}
	}
	expectAnswers(firstSlot-1, 0) // the epoch has not begun
	n.members[2].disk.SetHook(func(memdisk.Op) error { return errors.New("input/output error") })
	expectAnswers(firstSlot, 0)
	n.members[2].disk.SetHook(nil)
	expectAnswers(firstSlot+1, 3)
	expectAnswers(firstSlot+2, 3)
}

func TestWithAMemberDownARestartCostsNothingButAnEmptyDiskCostsTheEpoch(t *testing.T) {
	for want, restart := range map[string]func(*network){
		"xxxxxxxxxx": func(n *network) { n.restart(1) },
		"xx......xx": func(n *network) { n.start(1, memdisk.New()) },
	} {
		n := newNetwork(t, 4)
		n.runTo(firstSlot+1, 5*time.Second)
		n.kill(2)
		restart(n)
		n.expectLanded(want)
	}
}

func TestWithoutFinalityOrAPlanOnlyVouchingLiftsTheFence(t *testing.T) {
	n := newUnfinalisedNetwork(t)
	n.runTo(firstSlot+7, 5*time.Second)
	disk := n.members[1].disk
	n.kill(1)
	n.runTo(firstSlot+9, 5*time.Second) // it is away at the epoch's edge
	n.kill(2)
	m := n.start(1, disk)
	n.expectLanded("xxxxxxxxxx.........")
	n.expectNotice(m, "splitkey vouch")
	if fenced := m.State().Fenced; fenced != slotsPerEpoch {
		t.Fatalf("the status shows %d fenced validators", fenced)
	}
	n.post(1, engine.Vouch{})
	n.expectLanded("xxxxxxxxxx.........xx")
}

func TestWithoutFinalityAnEmptyDiskCatchesUpForGood(t *testing.T) {
	n := newUnfinalisedNetwork(t)
	n.runTo(firstSlot+9, 5*time.Second)
	n.start(1, memdisk.New())
	n.runTo(firstSlot+9, 6*time.Second)
	n.kill(2)
	n.expectLanded("xxxxxxxxxxxxxxxxxx")
}

func TestWithoutFinalityTwoRestartsCloseTogetherCostNothing(t *testing.T) {
	n := newUnfinalisedNetwork(t)
	n.runTo(firstSlot+10, 5*time.Second)
	n.restart(1)
	n.runTo(firstSlot+10, 5600*time.Millisecond)
	n.restart(2)
	n.expectLanded("xxxxxxxxxxxxxxxxxxxxxxxxxx")
}

func TestABlipOfEverybodyCostsAtMostItsSlot(t *testing.T) {
	blips := map[string]func(*network){
		"restart": func(n *network) {
			for id := cluster.OperatorID(1); id <= 3; id++ {
				n.restart(id)
			}
		},
		"pause": func(n *network) {
			n.now = n.now.Add(1300 * time.Millisecond)
		},
	}
	for name, blip := range blips {
		for finality, begin := range map[bool]func(*testing.T) *network{true: func(t *testing.T) *network { return newNetwork(t, 4) }, false: newUnfinalisedNetwork} {
			t.Run(fmt.Sprint(name, ", finality ", finality), func(t *testing.T) {
				n := begin(t)
				n.kill(4)
				n.runTo(firstSlot+10, -step)
				blip(n)
				n.expectLanded("xxxxxxxxxx.xxxxxxx")
			})
		}
	}
}

func TestPauseIsTreatedLikeAStart(t *testing.T) {
	n := newNetwork(t, 4)
	m := n.members[1]
	n.runTo(firstSlot, 5*time.Second)
	m.paused = true
	n.runTo(firstSlot+1, 1500*time.Millisecond)
	m.paused = false
	n.expectReleased(m, "x.xx")
	if start := m.State().StartSlot; start != firstSlot+1 {
		t.Fatalf("the start is placed in slot %d", start)
	}
}

func TestClocksOnBothSidesWithinTheSkewLandEverything(t *testing.T) {
	for name, set := range map[string]func(*member, time.Duration){
		"the nodes' clocks are right": func(m *member, offset time.Duration) { m.offset = offset },
		"the nodes share the clocks":  (*member).setClocks,
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4)
			n.runTo(firstSlot, 5*time.Second)
			for id, m := range n.members {
				set(m, time.Duration(id%2)*600*time.Millisecond-300*time.Millisecond)
			}
			n.expectLanded("xxxxxxxxxxxxxxxxxx")
			for _, m := range n.members {
				if m.State().PeersAheadMS != 0 || m.State().StartSlot >= firstSlot {
					t.Errorf("operator %d takes a clock for wrong:\n%s", m.Self, m.notices)
				}
			}
		})
	}
}

func TestAClockThatStepsBackOverTheSlotsStartDuringTheFsyncCostsNoDuty(t *testing.T) {
	n := newNetwork(t, 4)
	n.kill(2)
	n.runTo(firstSlot+1, -step)
	m := n.members[1]
	m.disk.SetHook(func(memdisk.Op) error { m.offset = -300 * time.Millisecond; return nil })
	n.expectLanded("xxx")
}

func TestPeersClocksWarnAndStopNothing(t *testing.T) {
	for stamped, want := range map[time.Duration]string{-time.Minute: "1m0s behind ours", time.Minute: "1m0s ahead of ours"} {
		n := newNetwork(t, 4)
		m := n.members[1]
		n.intercept = func(from *member, action engine.Action) bool {
			send, ok := action.(engine.Send)
			if ok = ok && send.To == m.Self; ok {
				frame, _, _ := wire.Decode(send.Frame)
				n.post(m.Self, engine.Received{From: from.Self, Frame: wire.Encode(n.now.Add(stamped), frame)})
			}
			return ok
		}
		n.expectReleased(m, "xxxx")
		n.expectNotice(m, want)
		if state := m.State(); state.ClockWrong || state.PeersAheadMS != stamped.Milliseconds() {
			t.Errorf("stamps off by %v: %+v", stamped, state)
		}
	}
}

// After a power cut the operators are back over two epochs before their beacon nodes.
func TestTheWaitForTheBeaconNodeIsNoPartOfTheStart(t *testing.T) {
	for _, slots := range []duty.Slot{3, 2*slotsPerEpoch + 3} {
		n := newUnfinalisedNetwork(t)
		n.runTo(firstSlot, 5*time.Second)
		n.kill(4)
		for id := cluster.OperatorID(1); id <= 3; id++ {
			n.restart(id).nodeDown = true
		}
		n.runTo(firstSlot+slots, 10*time.Second)
		for _, m := range n.members {
			if m.nodeDown = false; m.State().Placed {
				t.Fatalf("operator %d placed its start by its own clock alone", m.Self)
			}
		}
		n.expectLanded("x" + "..................."[:slots] + "xxxxxxxx")
		if start := n.members[1].State().StartSlot; start != firstSlot {
			t.Errorf("after a wait of %d slots, the start is placed in slot %d", slots, start)
		}
	}
}

func TestNoBlockIsBegunWhileEveryBeaconNodeIsOutOfSync(t *testing.T) {
	for _, syncing := range []bool{false, true} {
		n, revealed := newNetwork(t, 4), false
		n.intercept = func(_ *member, action engine.Action) bool {
			if sign, ok := action.(engine.Sign); ok {
				revealed = revealed || sign.Requests[0].Duty.Kind == duty.KindRandaoReveal
			}
			_, fetch := action.(engine.Fetch)
			return fetch
		}
		for id, m := range n.members {
			m.headless, m.syncing = true, syncing
			n.post(id, engine.Duties{Kind: duty.KindProposal, Epoch: chain.EpochOf(firstSlot), Duties: []duty.Duty{{Kind: duty.KindProposal, Slot: firstSlot}}})
		}
		if n.runTo(firstSlot+1, 0); revealed == syncing {
			t.Errorf("out of sync: %v; the RANDAO reveal was signed: %v", syncing, revealed)
		}
	}
}

// The process stands still for two epochs, and the request for a limit is the first thing that it sees.
func TestASigningLimitAskedForJustAfterAStallCoversTheStall(t *testing.T) {
	n := newNetwork(t, 4)
	m := n.members[1]
	var answer engine.LimitAnswer
	n.intercept = func(_ *member, action engine.Action) bool {
		if set, ok := action.(engine.LimitAnswer); ok {
			answer = set
		}
		return false
	}
	n.runTo(firstSlot, 5*time.Second)
	m.paused = true
	n.runTo(firstSlot+2*slotsPerEpoch, 5*time.Second)
	m.paused = false
	want := duty.Watermark{Source: 11, Target: 13, Slot: firstSlot + 3*slotsPerEpoch}
	ask := engine.SetSigningLimit{Validator: m.Cluster.Validator(0), Limit: want}
	n.post(1, ask)
	if n.drain(); !errors.Is(answer.Err, recovery.ErrUnplaced) {
		t.Fatalf("before the start was placed, the answer was %+v", answer)
	}
	for _, tooLow := range []duty.Watermark{
		{Source: 10, Target: 13, Slot: want.Slot},
		{Source: 11, Target: 12, Slot: want.Slot - slotsPerEpoch},
	} {
		n.post(1, engine.SetSigningLimit{Validator: ask.Validator, Limit: tooLow})
		if n.drain(); !errors.Is(answer.Err, slashing.ErrLimitTooLow) {
			t.Fatalf("the answer to %+v was %+v", tooLow, answer)
		}
	}
	n.post(1, ask)
	if n.drain(); !errors.Is(answer.Err, slashing.ErrSealed) {
		t.Fatalf("another image may have sealed the epoch, and the answer was %+v", answer)
	}
	unsealed := slashing.OldReaders{ReadOn: true, SeeEnd: map[cluster.GenerationID]bool{ask.Validator.GenerationID(): true}}
	n.post(1, engine.OldReaders{Pool: ask.Validator.Pool, OldReaders: unsealed})
	n.post(1, ask)
	if n.drain(); answer.Err != nil {
		t.Fatalf("got %+v, want %+v", answer, want)
	}
	if err := m.Guard.Allows(ask.Validator, want.Slot, duty.Header{Slot: want.Slot}); !errors.Is(err, slashing.ErrOutsideGeneration) {
		t.Errorf("a block at the limit: %v", err)
	}
}

// The member has not passed its start check, so it signs nothing in an epoch until it has adopted that epoch's plan.
func TestAPlanForALaterSlotWakesTheBlockThatItAllows(t *testing.T) {
	p := newProposal(t, 4, 1<<10)
	late := p.leaders[3]
	p.runTo(firstSlot, time.Second)
	p.prepare = func(_ *process, folder *driver.Folder) { folder.CheckStart = func(recovery.Start) {} }
	m := p.start(late, memdisk.New())
	m.headless = true
	d := duty.Duty{Kind: duty.KindProposal, Slot: proposalSlot + 1, Validator: 7}
	for _, id := range p.leaders {
		p.post(id, engine.Duties{Kind: d.Kind, Epoch: chain.EpochOf(d.Slot), Duties: []duty.Duty{d}})
	}
	p.buildOn(func(*member) duty.Slot { return proposalSlot })
	builds := p.hold
	var held []engine.Event
	p.hold = func(from *member, action engine.Action) bool {
		if a, sends := action.(engine.Send); sends {
			frame, sent, _ := wire.Decode(a.Frame)
			if c, confirms := frame.(*wire.Confirmations); confirms && a.To == late {
				c.Plans = c.Plans[len(c.Plans)-1:] // the proposer's. One for the present slot would wake all tasks
				held = append(held, engine.Received{From: from.Self, Frame: wire.Encode(sent, c)})
				return true
			}
		}
		return builds(from, action)
	}
	p.runTo(d.Slot, 500*time.Millisecond)
	if len(held) == 0 || m.released[d.Slot] {
		t.Fatalf("%d confirmations wait; it has signed: %v", len(held), m.released[d.Slot])
	}
	for _, confirmations := range held {
		p.post(late, confirmations)
	}
	p.runTo(d.Slot, 500*time.Millisecond+step)
	if !m.released[d.Slot] {
		t.Error("it has signed nothing")
	}
}
