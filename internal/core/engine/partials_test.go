package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/signing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestEachPartialGoesToFPlusOneOthersAndNeedsNoPairing(t *testing.T) {
	for _, size := range []int{4, 7, 10, 13} {
		n := newNetwork(t, size)
		sent := map[cluster.OperatorID][]cluster.OperatorID{}
		n.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
			if _, ok := f.(*wire.Partials); ok {
				sent[from] = append(sent[from], to)
			}
			return f
		}
		n.expectLanded("x")
		n.expectLandedWithin(0)
		want := size/3 + 1
		for id := range n.members {
			if slices.Sort(sent[id]); len(sent[id]) != want || len(slices.Compact(sent[id])) != want {
				t.Errorf("of %d members, %v got the partial of operator %d", size, sent[id], id)
			}
		}
		if len(n.submitters[firstSlot]) != want || n.pairings != 0 {
			t.Errorf("of %d members, %d submitted, with %d pairings", size, len(n.submitters[firstSlot]), n.pairings)
		}
	}
}

func TestAnyOneCollectorIsEnoughAndWaitsForNoneThatDidNotVote(t *testing.T) {
	for _, size := range []int{4, 7, 13} {
		for survivor := range size/3 + 1 {
			n := newNetwork(t, size)
			collectors := n.collectors(firstSlot)
			for _, id := range slices.Delete(slices.Clone(collectors), survivor, survivor+1) {
				n.kill(id)
			}
			n.expectLanded("x")
			n.expectLandedWithin(0)
			if got := n.submitters[firstSlot]; !slices.Equal(got, collectors[survivor:survivor+1]) || n.pairings != 1 {
				t.Errorf("%v submitted after %d pairings, want %d after one", got, n.pairings, collectors[survivor])
			}
		}
	}
}

func TestMemberThatVotesAndGivesNoPartialCostsOnlyTheGrace(t *testing.T) {
	n := newNetwork(t, 4)
	miser := n.leader(firstSlot, 4) // no collector
	n.tamper = func(from, _ cluster.OperatorID, f wire.Frame) wire.Frame {
		if _, ok := f.(*wire.Partials); ok && from == miser {
			return nil
		}
		return f
	}
	if n.expectLanded("x"); n.landed[firstSlot] != grace {
		t.Errorf("it landed after %v", n.landed[firstSlot])
	}
}

func TestOneBadPartialDoesNotSpoilTheSignature(t *testing.T) {
	for name, spoil := range map[string]func(*network, *tbls.Point){
		"for another message": func(n *network, p *tbls.Point) {
			*p = n.keys.Secrets[1].Shares[n.keys.Cluster.Validator(0).GenerationID()].SignPartial(tbls.Hash([]byte("something else")))
		},
		"off the curve": func(_ *network, p *tbls.Point) { p[len(p)-1] ^= 1 },
		"infinity":      func(_ *network, p *tbls.Point) { *p = tbls.Point{0x40} },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4)
			n.tamper = func(from, _ cluster.OperatorID, f wire.Frame) wire.Frame {
				if p, ok := f.(*wire.Partials); ok && from == 1 {
					spoil(n, &p.Signatures[0].Point)
				}
				return f
			}
			n.expectLanded("xxxx")
			for s, submitters := range n.submitters {
				if len(submitters) != len(n.collectors(s)) {
					t.Errorf("in slot %d, only %v of %v combined the signature", s, submitters, n.collectors(s))
				}
			}
			for id := cluster.OperatorID(2); id <= 4; id++ {
				if done := n.members[id].duties.Totals().Done(); done != 4 {
					t.Errorf("operator %d did its part in %d of 4 duties", id, done)
				}
			}
			n.expectNotice(n.members[2], "operator 1 sent a bad partial")
		})
	}
}

func TestASuspectsPartialIsCheckedOnlyIfNoOtherComes(t *testing.T) {
	const timeout = 500 * time.Millisecond
	for _, lastIsDead := range []bool{false, true} {
		n := newNetwork(t, 4)
		n.tamper = func(from, _ cluster.OperatorID, f wire.Frame) wire.Frame {
			if p, ok := f.(*wire.Partials); ok && from == 1 && p.Instance.Slot < firstSlot+4 {
				p.Signatures[0].Point = tbls.Point{0x40}
			}
			return f
		}
		n.expectLanded("xxxx")
		slot, want, combines := duty.Slot(firstSlot+4), timeout, 2
		for slices.Contains(n.collectors(slot), 1) || slices.Contains(n.collectors(slot), 4) {
			slot++
		}
		n.runTo(slot, -step)
		if n.pairings = 0; lastIsDead {
			n.kill(4)
		} else {
			want, combines = 2*grace, 0 // all four fit
			n.members[4].lag = want
		}
		if n.runTo(slot+1, -step); n.landed[slot] != want || n.pairings != combines {
			t.Errorf("it landed after %v and %d combines, want %v and %d", n.landed[slot], n.pairings, want, combines)
		}
	}
}

func TestJobsQueuedBehindALiarsFirstBadPartialAreHandedBackOnce(t *testing.T) {
	n := newNetwork(t, 4)
	v, root := n.keys.Cluster.Validator(0), duty.Root{7}
	job := signing.Combine{Validator: v, Root: root, Trusted: []tbls.Partial{{X: 1, Point: tbls.Point{0x40}}}}
	for x := 2; x <= 4; x++ {
		share := n.keys.Secrets[v.Operators[x-1]].Shares[v.GenerationID()]
		job.Trusted = append(job.Trusted, tbls.Partial{X: x, Point: share.SignPartial(tbls.Hash(root[:]))})
	}
	again := job
	again.Again = true
	for i, got := range new(signing.Combiner).Run([]signing.Combine{job, job, again}) {
		if handedBack := i == 1; got.HandedBack != handedBack || (got.Signature == nil) != handedBack {
			t.Errorf("job %d came back as %+v", i, got)
		}
	}
}

func TestOurOwnBacklogCostsNoPairing(t *testing.T) {
	for name, c := range map[string]struct {
		signing, landed time.Duration
		pairings        int
	}{
		"slow signers":       {signing: 4 * grace, landed: 4 * grace},
		"signers that stall": {signing: time.Hour, landed: chain.Deadline / 2, pairings: 1},
	} {
		t.Run(name, func(t *testing.T) {
			// One collector signs slowly. The other gets no partials, so the first alone can land the duty.
			n := newNetwork(t, 4)
			collectors := n.collectors(firstSlot)
			n.tamper = func(_, to cluster.OperatorID, f wire.Frame) wire.Frame {
				if _, isPartials := f.(*wire.Partials); isPartials && to == collectors[1] {
					return nil
				}
				return f
			}
			n.intercept = func(m *member, action engine.Action) bool {
				sign, signs := action.(engine.Sign)
				if !signs || m.Self != collectors[0] {
					return false
				}
				at := n.now.Add(c.signing)
				answer := func() { n.post(m.Self, engine.Signed{Results: m.signer.Sign(sign.Requests)}) }
				n.delayed[at] = append(n.delayed[at], answer)
				return true
			}
			n.expectLanded("x")
			if n.landed[firstSlot] != c.landed || n.pairings != c.pairings {
				t.Errorf("it landed after %v, with %d pairings", n.landed[firstSlot], n.pairings)
			}
		})
	}
}

func TestADutyThatTheNetworkHasSlowedWaitsForNoLastPartial(t *testing.T) {
	const oneWay = 3 * grace
	n := newNetwork(t, 4)
	miser := n.leader(firstSlot, 4) // no collector
	n.tamper = func(from, _ cluster.OperatorID, f wire.Frame) wire.Frame {
		if _, isPartials := f.(*wire.Partials); isPartials && from == miser {
			return nil
		}
		return f
	}
	for _, m := range n.members {
		m.lag = oneWay
	}
	n.expectLanded("x")
	if n.landed[firstSlot] != 3*oneWay {
		t.Errorf("it landed after %v", n.landed[firstSlot])
	}
}

// The votes show that frames wait on their way, so the last partial is likely to be in a queue too.
func TestAVoteOnBusyMachinesWaitsAHopForItsLastPartial(t *testing.T) {
	t.Parallel()
	const s, hop, queue = firstSlot + 2, 2 * grace, 2 * step
	n := newChainNetwork(t, 4)
	n.runTo(s, -step)
	for _, m := range n.members {
		m.lag = hop
	}
	n.runTo(s+4, -step)
	last := n.leader(s, 4) // no collector
	n.pairings = 0
	n.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
		wait := hop + queue
		if _, isPartials := f.(*wire.Partials); isPartials && from == last {
			wait += queue / 2
		}
		at, sent := n.now.Add(wait), engine.Received{From: from, Frame: wire.Encode(n.now, f)}
		n.delayed[at] = append(n.delayed[at], func() { n.post(to, sent) })
		return nil
	}
	if n.runTo(s+5, -step); n.landed[s+4] != 3*(hop+queue)+queue/2 || n.pairings != 0 {
		t.Errorf("it landed after %v, with %d pairings", n.landed[s+4], n.pairings)
	}
}

func TestAFarMembersPartialIsWaitedFor(t *testing.T) {
	n := newNetwork(t, 4)
	far := n.leader(firstSlot, 4) // no collector
	for _, m := range n.members {
		m.lag = 40 * time.Millisecond
	}
	n.members[far].lag = 110 * time.Millisecond
	n.expectLanded("x")
	if n.pairings != 0 {
		t.Errorf("it landed after %v, with %d pairings", n.landed[firstSlot], n.pairings)
	}
}
