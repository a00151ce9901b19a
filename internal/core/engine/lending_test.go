package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// loan is a proposal of four that needs the share of the third leader, whose node is silent. The fourth is dead.
type loan struct {
	*proposal
	lender     *member
	guarantors []*member
}

func newLoan(t *testing.T) loan {
	p := newProposal(t, 4, 1<<10)
	l := loan{p, p.members[p.leaders[2]], []*member{p.members[p.leaders[0]], p.members[p.leaders[1]]}}
	p.build = 300 * time.Millisecond
	p.hold = func(m *member, action engine.Action) bool {
		_, fetches := action.(engine.Fetch)
		return fetches && m.nodeDown
	}
	p.kill(p.leaders[3])
	p.runTo(proposalSlot-1, 6*time.Second)
	l.lender.nodeDown = true
	return l
}

func (l loan) expectLent(want bool) {
	l.t.Helper()
	l.runTo(proposalSlot+1, -step)
	if lent := slices.Contains(l.signers, l.lender.Self); lent != want || want && len(l.submitted) == 0 {
		l.t.Errorf("%v signed the block and %v submitted it; want operator %d to lend: %v", l.signers, l.submitted, l.lender.Self, want)
	}
}

func TestAMemberWhoseNodeIsSilentLendsItsShareToABlockAndToNoVote(t *testing.T) {
	l := newLoan(t)
	l.tamper = func(from, _ cluster.OperatorID, f wire.Frame) wire.Frame {
		if about, ok := f.(wire.TaskFrame); ok && from == l.lender.Self && about.About().Kind == duty.KindAttestation {
			if _, signs := f.(*wire.Partials); signs {
				t.Error("it has signed an attestation")
			}
		}
		return f
	}
	l.expectLent(true)
}

func TestALenderIsNeverTheFirstToVote(t *testing.T) {
	l := newLoan(t)
	l.post(l.lender.Self, engine.Head{Slot: proposalSlot - 1, Root: blockOf(proposalSlot - 1)})
	silent := l.hold
	l.buildOn(func(*member) duty.Slot { return proposalSlot - 1 })
	builds := l.hold
	l.hold = func(m *member, action engine.Action) bool { return silent(m, action) || builds(m, action) }
	l.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
		vote, ok := f.(*wire.Consensus)
		switch {
		case !ok || vote.Instance != l.id || vote.Type != qbft.Prepare:
		case from == l.lender.Self:
			t.Error("it has voted on the word of one member")
		case from == l.leaders[1] && to == l.lender.Self:
			return nil
		}
		return f
	}
	l.runTo(proposalSlot, time.Second)
}

func TestAMemberWhoseNodeWasSyncingLendsNothing(t *testing.T) {
	l := newLoan(t)
	l.post(l.lender.Self, engine.OutOfSync{})
	l.expectLent(false)
}

func TestALenderNeedsAnswersOfFPlusOneToItsOwnQuestion(t *testing.T) {
	for name, spoil := range map[string]func(*wire.SlotAnswer) wire.Frame{
		"one is lost":            func(*wire.SlotAnswer) wire.Frame { return nil },
		"one is for another one": func(w *wire.SlotAnswer) wire.Frame { w.Token--; return w },
	} {
		t.Run(name, func(t *testing.T) {
			l := newLoan(t)
			l.tamper = func(from, _ cluster.OperatorID, f wire.Frame) wire.Frame {
				if answer, ok := f.(*wire.SlotAnswer); ok && from == l.leaders[0] {
					return spoil(answer)
				}
				return f
			}
			l.expectLent(false)
		})
	}
}

// The others have not decided by the time that the snapshot comes to the slot, so they would give it all that it needs.
func TestAResumedSnapshotLendsNothing(t *testing.T) {
	const age = 1200 * time.Millisecond
	for name, misleads := range map[string]func(l loan){
		"all clocks are right":         func(loan) {},
		"its wall clock has caught up": func(l loan) { l.lender.offset = 900 * time.Millisecond },
		"the guarantors' walls are behind": func(l loan) {
			l.guarantors[0].offset, l.guarantors[1].offset = -900*time.Millisecond, -900*time.Millisecond
		},
		"the guarantors' nodes are behind": func(l loan) {
			l.guarantors[0].nodeOffset, l.guarantors[1].nodeOffset = -900*time.Millisecond, -900*time.Millisecond
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLoan(t)
			l.build = 1500 * time.Millisecond
			l.lender.paused = true
			l.runTo(proposalSlot-1, 6*time.Second+age)
			l.lender.paused, l.lender.stood = false, age
			misleads(l)
			l.expectLent(false)
		})
	}
}

func TestAMemberLendsWithClocksThatAreApart(t *testing.T) {
	for _, offset := range []time.Duration{-400 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			l := newLoan(t)
			l.lender.offset = offset
			l.expectLent(true)
		})
	}
}

func TestAProposalIsTakenOnlyFromFPlusOneMembers(t *testing.T) {
	n := newNetwork(t, 4)
	d := duty.Duty{Kind: duty.KindProposal, Slot: firstSlot + 3}
	name := func(from cluster.OperatorID) int {
		n.post(1, engine.Received{From: from, Frame: wire.Encode(n.now, &wire.Proposals{Duties: []duty.Duty{d}})})
		n.runTo(firstSlot, n.now.Sub(chain.Start(firstSlot))+step)
		return len(n.members[1].Upcoming().Proposals)
	}
	if once, twice, both := name(2), name(2), name(3); once != 0 || twice != 0 || both != 1 {
		t.Errorf("we have %d and %d proposals on one member's word, and %d on two", once, twice, both)
	}
	n.post(1, engine.Duties{Kind: d.Kind, Epoch: chain.EpochOf(d.Slot)})
	if name(4) != 0 {
		t.Error("the members' word goes before our own node's list")
	}
}
