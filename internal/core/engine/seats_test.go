package engine_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// handover is at the start of the second epoch.
var handover = duty.Watermark{Source: 9, Target: 11, Slot: firstSlot + slotsPerEpoch}

// handedOver returns the cluster with both generations of every validator.
func (n *network) handedOver() *cluster.Cluster {
	var validators []cluster.Validator
	for _, v := range n.keys.Cluster.Validators() {
		old, successor := *v, n.keys.Successors[v.Index]
		old.SigningLimit, successor.LowWatermark = handover, handover
		validators = append(validators, old, successor)
	}
	c, err := cluster.New(n.keys.Cluster.Network, n.keys.Cluster.Operators(), validators)
	if err != nil {
		n.t.Fatal(err)
	}
	return c
}

func (n *network) reseat(c *cluster.Cluster) {
	for id, m := range n.members {
		m.signer.Reseat(c.For(id), n.keys.Secrets[id].Shares)
		n.post(id, engine.Reseat{Cluster: c.For(id)})
	}
}

func TestHandoverCostsNoDuty(t *testing.T) {
	for name, successors := range map[string][]uint32{
		"refresh": {1, 2, 3, 4}, "replace": {5, 2, 3, 4}, "grow": {2, 3, 4, 5, 6, 7, 8}, "all new": {5, 6, 7, 8},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, successors...)
			for _, m := range n.members {
				m.lag = 100 * time.Millisecond
			}
			n.runTo(firstSlot+slotsPerEpoch-1, 150*time.Millisecond) // in the middle of the last old vote
			n.reseat(n.handedOver())
			n.expectLanded("xxxxxxxxxxxx")
			for id, m := range n.members {
				before, after := "........", "...."
				if id <= 4 {
					before = "xxxxxxxx"
				}
				if n.handedOver().Validator(0).X(id) != 0 {
					after = "xxxx"
				}
				n.expectReleased(m, before+after)
				if missed := m.duties.Totals().Missed; missed != 0 {
					t.Errorf("operator %d counts %d duties as missed", id, missed)
				}
			}
		})
	}
}

func TestPeersThatHaveLeftDoNotJudgeOurClock(t *testing.T) {
	n := newNetwork(t, 4, 1, 5, 6, 7)
	for _, id := range []cluster.OperatorID{1, 5, 6, 7} {
		n.members[id].setClocks(2 * time.Second)
	}
	m := n.members[1]
	if n.runTo(firstSlot+1, 0); m.State().PeersAheadMS == 0 {
		t.Fatal("three peers of three did not cast doubt on our clock")
	}
	var successors []cluster.Validator
	for _, v := range n.keys.Successors {
		v.LowWatermark = handover
		successors = append(successors, v)
	}
	c, err := cluster.New(n.keys.Cluster.Network, n.keys.Cluster.Operators(), successors)
	if err != nil {
		t.Fatal(err)
	}
	n.reseat(c)
	n.expectReleased(m, ".x......xx")
	if ahead := m.State().PeersAheadMS; ahead != 0 {
		t.Errorf("the peers still seem %d ms ahead", ahead)
	}
}

// Operators 1 to 4 serve one pool, and all are honest. Another pool gives operator 1 more seats, each with three members that this pool controls.
func TestAnotherPoolsMembersDoNotOutvoteOurClock(t *testing.T) {
	n := newNetwork(t, 4, 1, 5, 6, 7)
	var validators []cluster.Validator
	for _, v := range n.keys.Cluster.Validators() {
		validators = append(validators, *v)
	}
	for i := range 9 {
		v := n.keys.Successors[0]
		v.Pool, v.GenerationBounds, v.Index, v.PublicKey = [32]byte{1}, cluster.GenerationBounds{}, duty.ValidatorIndex(100+i), tbls.PublicKey{byte(i + 1)}
		validators = append(validators, v)
	}
	c, err := cluster.New(n.keys.Cluster.Network, n.keys.Cluster.Operators(), validators)
	if err != nil {
		t.Fatal(err)
	}
	for _, id := range []cluster.OperatorID{5, 6, 7} {
		n.members[id].setClocks(2 * time.Second)
	}
	n.reseat(c)
	n.expectReleased(n.members[1], "xxxx")
}

// A member that is back with an old vault speaks of the old shares, and knows nothing of what the new ones signed.
func TestPlanOfAnotherGenerationOrKeyIsNotAdopted(t *testing.T) {
	n := newNetwork(t, 4, 1, 2, 3, 4)
	c, at := n.handedOver(), duty.Slot(firstSlot+slotsPerEpoch+2)
	n.runTo(at, 5*time.Second)
	m := n.start(1, memdisk.New())
	n.reseat(c)
	n.tamper = func(_, _ cluster.OperatorID, _ wire.Frame) wire.Frame { return nil }
	vote := duty.Attestation{Slot: at + 3, Source: duty.Checkpoint{Epoch: 10}, Target: duty.Checkpoint{Epoch: 11}}
	right := wire.ValidatorPlan{Subject: wire.SubjectOf(c.Validator(5)), Plan: slashing.Plan{Slot: vote.Slot, Source: 10}}
	otherGeneration, otherKey := right, right
	otherGeneration.Generation--
	otherKey.Key[0]++
	for i, want := range []error{slashing.ErrAwaitingPlan, slashing.ErrAwaitingPlan, nil} {
		for from := range cluster.OperatorID(3) {
			answer := &wire.Confirmations{Plans: []wire.ValidatorPlan{otherGeneration, otherKey, right}[i : i+1]}
			n.post(1, engine.Received{From: 2 + from, Frame: wire.Encode(n.now, answer)})
		}
		if n.drain(); !errors.Is(m.Guard.Allows(c.Validator(5), vote.Slot, vote), want) {
			t.Errorf("after answers of kind %d: want %v", i, want)
		}
	}
}

func TestSuccessorCatchesUpEvenIfTheOthersAnsweredBeforeTheyWereSeated(t *testing.T) {
	n := newNetwork(t, 4, 1, 2, 3, 4)
	c := n.handedOver()
	n.runTo(firstSlot+slotsPerEpoch, 5*time.Second)
	m := n.start(1, memdisk.New())
	m.signer.Reseat(c, n.keys.Secrets[1].Shares)
	n.post(1, engine.Reseat{Cluster: c})
	n.runTo(firstSlot+slotsPerEpoch+1, 5*time.Second)
	n.reseat(c)
	n.expectReleased(m, "..........xxxx")
}

// The signer takes up a new generation at once, and the engine only between slots. Meanwhile they differ on the plans.
func TestASignerThatStaysFencedIsAskedOnlyTwice(t *testing.T) {
	n := newNetwork(t, 4)
	asked := map[duty.Duty]int{}
	n.intercept = func(m *member, action engine.Action) (handled bool) {
		sign, isSign := action.(engine.Sign)
		if !isSign || m.Self != 1 {
			return false
		}
		var refused engine.Signed
		for _, r := range sign.Requests {
			asked[r.Duty]++
			if asked[r.Duty] > 2 {
				t.Fatalf("the signer was asked again and again for %+v", r.Duty)
			}
			refused.Results = append(refused.Results, slashing.SignResult{SignRequest: r, Err: slashing.ErrAwaitingPlan})
		}
		n.post(m.Self, refused)
		return true
	}
	n.runTo(firstSlot+2, 0)
	if len(asked) == 0 {
		t.Error("the signer was never asked")
	}
}

// One member hears of a refresh a second into its first slot, and has signed with its old share by then.
// Its partial names that share, and is left out. Even one that named the new share would be no lie so soon.
func TestAMemberThatIsLateForARefreshIsNotCalledALiar(t *testing.T) {
	t.Run("it names its old share", func(t *testing.T) { beLateForARefresh(t, false) })
	t.Run("it names the new share", func(t *testing.T) { beLateForARefresh(t, true) })
}

func beLateForARefresh(t *testing.T, namesNewShare bool) {
	const late = 3
	n := newNetwork(t, 4, 1, 2, 3, 4)
	usedOldShare := false
	n.tamper = func(from, _ cluster.OperatorID, f wire.Frame) wire.Frame {
		if p, ok := f.(*wire.Partials); ok && from == late && p.Instance.Slot == handover.Slot {
			s := &p.Signatures[0]
			v := n.keys.Successors[s.Validator]
			ofNewShare := wire.BasisOf(chain.SigningRoot(p.Message), v.Shares[v.X(late)-1])
			usedOldShare = usedOldShare || s.Basis != ofNewShare
			if namesNewShare {
				s.Basis = ofNewShare
			}
		}
		return f
	}
	n.intercept = func(m *member, action engine.Action) (handled bool) {
		if lie, caught := action.(engine.Caught); caught {
			t.Errorf("operator %d says that operator %d has lied", m.Self, lie.Peer)
		}
		return false
	}
	c := n.handedOver()
	n.runTo(handover.Slot, -time.Second)
	for _, id := range []cluster.OperatorID{1, 2, 4} {
		n.members[id].signer.Reseat(c.For(id), n.keys.Secrets[id].Shares)
		n.post(id, engine.Reseat{Cluster: c.For(id)})
	}
	n.runTo(handover.Slot, time.Second)
	n.reseat(c)
	n.expectLanded("xxxxxxxxxxxx")
	blamed := strings.Contains(n.members[1].notices, fmt.Sprintf("operator %d sent a bad partial", late))
	if !usedOldShare || blamed != namesNewShare {
		t.Errorf("it used its old share: %v; it was blamed: %v", usedOldShare, blamed)
	}
}
