package audit

import (
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// With Ethereum's times, the test chain's wait ends at waitMS, and a block is late from spreadMS / 5 before that.
const (
	waitMS   = slotMS / 3
	spreadMS = 1000
)

// useEthereumTimes also lets any block come at any time, or never.
func (f *fixture) useEthereumTimes() {
	f.scenario.UseEthereumTimes()
	f.scenario.BlockMS = [2]int64{0, slotMS / 2}
	f.scenario.ImportSpreadMS = spreadMS
	f.scenario.EmptyShare = 0.1
	f.cluster.EthereumTimes = true
	f.cluster.DeadlineMS = f.scenario.DeadlineMS
}

// comes sets the moment at which a slot's block comes.
func (f *fixture) comes(slot int, ms int64) {
	f.slots[slot].CameMS = new(at(slot, ms))
	f.slots[slot].BlockAtMS = at(slot, min(ms, f.cluster.DeadlineMS/2))
}

// passOver takes a slot's block out of the canonical chain, and has the later votes follow.
func (f *fixture) passOver(slot int) {
	parent := f.slots[slot].Parent
	f.slots[slot].Head = &parent
	if slot+1 < len(f.slots) {
		f.slots[slot+1].Parent = parent
	}
	for s := slot; s < len(f.slots); s++ {
		if f.slots[s].Target == vote(slot).Head {
			f.slots[s].Target = parent
		}
		f.revote(s, *f.slots[s].Head)
	}
}

func (f *fixture) orphan(slot int) {
	f.comes(slot, waitMS+500)
	f.passOver(slot)
}

func (f *fixture) leaveEmpty(slot int) {
	f.comes(slot, slotMS)
	f.slots[slot].Block = nil
	f.slots[slot].CameMS = nil
	f.passOver(slot)
}

// abstain takes back the attestation of a slot. The fixture must have four validators.
func (f *fixture) abstain(slot int) {
	for _, s := range slices.Clone(f.submissions) {
		if s.Kind == record.Attestation && measuredSlot(s.Message) == slot {
			f.miss(slot%slotsPerEpoch, s.Message)
		}
	}
}

// revote replaces the attestation of a slot by one for this head and the slot's target.
func (f *fixture) revote(slot int, head duty.Root) {
	f.abstain(slot)
	changed := vote(slot)
	changed.Head = head
	changed.Target.Root = f.slots[slot].Target
	f.land(slot%slotsPerEpoch, changed, 300)
}

// importAt sets the moment at which some nodes import a slot's block.
func (f *fixture) importAt(slot int, ms int64, nodes ...uint32) {
	if f.imports == nil {
		f.imports = importsOf(f.slots, f.faults)
	}
	for k, i := range f.imports {
		if i.Slot == vote(slot).Slot && slices.Contains(nodes, i.Operator) {
			f.imports[k].AtMS = at(slot, ms)
		}
	}
}

// lag has some nodes import one slot's block so much later.
func (f *fixture) lag(slot int, lagMS int64, nodes ...uint32) {
	for _, id := range nodes {
		f.fault(id, scenario.LateBlock, at(slot, 0), at(slot+1, 0)).LagMS = lagMS
	}
}

func TestBehind(t *testing.T) {
	const untilNextSlot = slotMS - blockMS
	// Slot 4's block is orphaned, and two nodes keep it until they import slot 5's.
	reorgAt := func(ms int64) func(*fixture) {
		return func(f *fixture) {
			f.orphan(4)
			f.lag(5, ms-blockMS, 1, 2)
		}
	}
	// Two nodes import that orphan only in slot 5, and slot 5's block never.
	orphanAt := func(ms int64) func(*fixture) {
		return func(f *fixture) {
			reorgAt(3 * slotMS)(f)
			f.lag(4, at(5, ms)-*f.slots[4].CameMS, 1, 2)
		}
	}
	for _, c := range []struct {
		name  string
		plant func(*fixture)
		want  string // each slot's attestation is eligible (e), stressed (s), or excused by nodes that are behind (b)
	}{
		{"the target comes as the slot begins", func(f *fixture) { f.lag(4, untilNextSlot, 1, 2) }, "eeeeeeee"},
		{"just after", func(f *fixture) { f.lag(4, untilNextSlot+1, 1, 2) }, "eeeeebee"},
		{"one member is not stress", func(f *fixture) { f.lag(4, slotMS, 1) }, "eeeeeeee"},
		{"one behind and one faulty", func(f *fixture) {
			f.lag(4, slotMS, 1)
			f.fault(2, scenario.Slow, at(5, 0), at(6, 0))
		}, "eeeeebse"},
		{"one that is both", func(f *fixture) {
			f.lag(4, slotMS, 1)
			f.fault(1, scenario.Slow, at(5, 0), at(6, 0))
		}, "eeeeesse"},
		{"a block that is not the target", func(f *fixture) { f.lag(5, slotMS, 1, 2) }, "eeeeeeee"},
		{"the block before the first slot", func(f *fixture) { f.lag(3, slotMS, 1, 2) }, "eeeebeee"},
		{"the target of an empty first slot", func(f *fixture) {
			f.leaveEmpty(4)
			f.lag(3, 3*slotMS, 1, 2)
		}, "eeeebbee"},
		{"the orphan is dropped in time", reorgAt(waitMS - 50), "eeeeeeee"},
		{"the orphan is dropped too late", reorgAt(waitMS - 49), "eeeeebee"},
		{"the orphan comes at the deadline", orphanAt(slotMS * 2 / 3), "eeeeebee"},
		{"the orphan comes after it", orphanAt(slotMS*2/3 + 1), "eeeeeeee"},
	} {
		f := newFixture(t, 4, 4, 8)
		f.useEthereumTimes()
		c.plant(f)
		line, err := NewTimeline(&f.cluster, f.slots, importsOf(f.slots, f.faults), f.faults)
		f.must(err)
		letters := map[Class]string{
			{Possible: true, Eligible: true}:                 "e",
			{Possible: true, Eligible: true, Stressed: true}: "s",
			{Possible: true, Excuse: NodesBehind}:            "b",
		}
		var got strings.Builder
		for s := range 8 {
			d := record.Duty{Kind: record.Attestation, Validator: duty.ValidatorIndex(s), Slot: vote(s).Slot}
			got.WriteString(letters[line.Classify(d, []uint32{1, 2, 3, 4})])
		}
		if got.String() != c.want {
			t.Errorf("%s: got %s, want %s", c.name, &got, c.want)
		}
		if report := f.expect().Report; report.EligibleProposals != 8 {
			t.Errorf("%s: %d proposals are eligible", c.name, report.EligibleProposals)
		}
	}
}

func TestWhichHeadsAreJudged(t *testing.T) {
	astray := func(plant func(*fixture)) func(*fixture) {
		return func(f *fixture) {
			f.useEthereumTimes()
			plant(f)
			f.revote(2, duty.Root{2})
		}
	}
	importedAt := func(ms int64) func(*fixture) {
		return astray(func(f *fixture) {
			f.comes(2, waitMS-500)
			f.importAt(2, ms, 3)
		})
	}
	wrong := []Rule{WrongHead}
	tryEach(t, 4, []planted{
		{"every node had the block", importedAt(waitMS), wrong},
		{"one node had not", importedAt(waitMS + 1), nil},
		{"an empty slot", astray(func(f *fixture) { f.leaveEmpty(2) }), wrong},
		{"an orphaned slot", astray(func(f *fixture) { f.orphan(2) }), nil},
		{"our own block had not landed", func(f *fixture) {
			f.ownBlocks()
			f.landOwnBlock(2, deadlineMS/2+1)
			f.revote(2, duty.Root{2})
		}, nil},
		{"our own block had", func(f *fixture) {
			f.ownBlocks()
			f.landOwnBlock(2, deadlineMS/2)
			f.revote(2, duty.Root{2})
		}, wrong},
	})
}

// ownBlocks makes validator 0's blocks the chain's.
func (f *fixture) ownBlocks() {
	f.scenario.OwnBlocks = true
	for s := range f.slots {
		root := block(s, 1).Root()
		f.slots[s].Block = &root
		f.slots[s].Target = block(s-s%slotsPerEpoch, 1).Root()
		f.slots[s].Parent = block(s-1, 1).Root()
		f.landOwnBlock(s, 300)
		f.revote(s, root)
	}
}

func (f *fixture) landOwnBlock(slot int, ms int64) {
	f.miss(0, block(slot, 1))
	f.land(0, block(slot, 1), ms)
	f.comes(slot, ms)
	f.slots[slot].Head = nil
	if ms <= f.cluster.DeadlineMS/2 {
		f.slots[slot].Head = f.slots[slot].Block
	}
}

func TestAgainstAPlainClient(t *testing.T) {
	f := newFixture(t, 4, 4, 8)
	f.useEthereumTimes()
	f.comes(1, waitMS-500)
	f.comes(2, waitMS-100)
	f.leaveEmpty(3) // so the late block before it stays
	f.revote(2, vote(1).Head)
	f.comes(5, waitMS-100)
	f.passOver(5)
	f.fault(4, scenario.Slow, at(1, 0), at(1, 1))
	f.fault(1, scenario.Slow, at(7, 0), at(7, 1)) // slot 7 is not eligible
	f.fault(2, scenario.Slow, at(7, 0), at(7, 1))
	f.importAt(1, waitMS+1, 3, 4)    // 2 of the 3 nodes that count are right, and so are we
	f.importAt(2, waitMS+1, 1, 2)    // 1 of 3, and we name the older head
	f.importAt(5, waitMS+1, 1, 2, 3) // 3 of 4 miss the orphan, and so do we
	f.abstain(6)                     // all 4, and we miss the duty
	const plain = 1 + 2.0/3 + 1.0/3 + 1 + 1 + 0.75 + 1
	r := f.expect().Report
	if r.HeadVotes != 7 || r.RightHead != 5 || r.PlainRightHead < plain-1e-9 || r.PlainRightHead > plain+1e-9 {
		t.Errorf("of %d votes we had %d right, and a plain client %v", r.HeadVotes, r.RightHead, r.PlainRightHead)
	}
	if r.EmptySlots != 1 || r.OrphanedSlots != 1 {
		t.Errorf("%d slots are empty, and %d orphaned", r.EmptySlots, r.OrphanedSlots)
	}
}

func TestWithEthereumTimesAProposalIsDueAtAThird(t *testing.T) {
	ethereum := func(plant func(*fixture)) func(*fixture) {
		return func(f *fixture) {
			f.useEthereumTimes()
			plant(f)
		}
	}
	landAt := func(ms int64) func(*fixture) {
		return ethereum(func(f *fixture) {
			for s := range 2 {
				f.miss(0, block(s, 1))
				f.land(0, block(s, 1), ms)
			}
		})
	}
	const limit = waitMS + 1000 + maxRTTMS
	unsafe := []Rule{UnsafeRelease}
	tryEach(t, 4, []planted{
		{"in time", landAt(waitMS), nil},
		{"late", landAt(waitMS + 1), []Rule{Liveness}},
		{"a late partial", ethereum(func(f *fixture) { f.release(0, block(1, 1), limit+1, 2) }), unsafe},
		{"a late partial of an attestation", ethereum(func(f *fixture) { f.release(1, vote(1), limit+1, 2) }), nil},
		{"a late partial, and a fault before the attestations' deadline", ethereum(func(f *fixture) {
			f.release(0, block(1, 1), limit+1, 2)
			f.fault(2, scenario.Slow, at(1, 2*waitMS), at(2, 0))
		}), nil},
		{"paused all its window", ethereum(func(f *fixture) {
			f.fault(2, scenario.Pause, at(1, 0), at(1, waitMS))
		}), unsafe},
	})
}
