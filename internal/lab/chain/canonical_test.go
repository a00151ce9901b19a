package chain

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// ethereumWorld has Ethereum's times, and 6 epochs of 4 slots. The wait ends 4000 ms into a slot.
func ethereumWorld(more string) *World {
	return NewWorld(planOf("{validators: 42, operators: 8, slots: 24, slots_per_epoch: 4, ethereum_times: true, " +
		more + "}"))
}

// orphanedFirsts orphans the first block of each epoch.
const orphanedFirsts = "block_ms: [1000, 1000], first_block_ms: [4500, 4500]"

func TestWhichBlocksAreOrphaned(t *testing.T) {
	const justLate = "import_spread_ms: 600, first_block_ms: [3881, 3881]"
	firsts := []duty.Slot{0, 4, 8, 12, 16, 20}
	for more, want := range map[string][]duty.Slot{
		orphanedFirsts: firsts,
		justLate:       firsts,

		"import_spread_ms: 600, first_block_ms: [3880, 3880]": nil,
		// The next block is late too, but after the last measured slot.
		"block_ms: [5000, 5000]": {23},
		// The next block never comes, or is ours.
		orphanedFirsts + ", empty_share: 1":                         nil,
		orphanedFirsts + ", own_blocks: true, proposal_share: 0.34": {12}, // 0, 5, 8, 17 and 20 are ours
	} {
		w := ethereumWorld(more)
		var orphans []duty.Slot
		for s := w.first; w.measured(s); s++ {
			line := w.Record(s, 0)
			if !line.Orphaned() {
				continue
			}
			orphans = append(orphans, s-w.first)
			if *line.Head != line.Parent || w.Record(s+1, 0).Parent != line.Parent {
				t.Errorf("%s: the chain does not pass over the orphan of %+v", more, line)
			}
		}
		if !slices.Equal(orphans, want) {
			t.Errorf("%s: slots %v are orphaned, want %v", more, orphans, want)
		}
	}
}

func TestANodeTakesAnOrphanUntilTheNextBlock(t *testing.T) {
	w := ethereumWorld(orphanedFirsts)
	s := w.first + 4
	line := w.Record(s, 0)
	before := w.View(1, ms(*line.CameMS-1))
	misled := w.View(1, w.BlockAt(s+1)-ms(1))
	after := w.View(1, w.BlockAt(s+1))
	if got := vote(misled); got.Head != *line.Block || got.Target.Root != *line.Block {
		t.Errorf("with the orphan for its head, the node offers %+v", got)
	}
	if got := vote(after); got.Head != w.Head(s+1) || got.Target.Root != line.Parent || line.Target != line.Parent {
		t.Errorf("after the reorg, the node offers %+v", got)
	}
	if misled.Head().CurrentRoot != after.Head().CurrentRoot || vote(before).Source != vote(after).Source {
		t.Error("the orphan changed a dependent root or the source")
	}
	if line.BlockAtMS != (w.Start(s) + 4*time.Second).Milliseconds() {
		t.Errorf("attestations opened at %d ms", line.BlockAtMS)
	}
	slot, root := fmt.Sprint(s), line.Block.String()
	for _, c := range []struct {
		view  View
		id    string
		found bool
	}{
		{before, slot, false}, {before, root, false}, {misled, slot, true}, {misled, "head", true},
		{after, slot, false}, {after, root, true},
	} {
		b, err := c.view.findBlock(c.id)
		if c.found && b.root != *line.Block || !c.found && !errors.Is(err, errNoBlock) {
			t.Errorf("block %s at %v: got %+v and %v", c.id, c.view.at, b, err)
		}
	}
}

func TestEmptySlots(t *testing.T) {
	w := ethereumWorld("empty_share: 0.25")
	empty := 0
	for s := w.first - 4; s < w.first+28; s++ {
		line := w.Record(s, 0)
		if line.Block != nil {
			continue
		}
		empty++
		waited := line.BlockAtMS == w.Start(s).Milliseconds()+4000
		if !w.measured(s) || line.CameMS != nil || *line.Head != line.Parent || !waited {
			t.Errorf("an empty slot is recorded as %+v", line)
		}
	}
	if empty != 6 {
		t.Errorf("%d of 24 slots are empty", empty)
	}
}

func TestImports(t *testing.T) {
	w := ethereumWorld(orphanedFirsts + `, events: [
		{at: 3, for: 2, who: {ids: [2]}, do: late_block, lag_ms: 60000},
		{at: 3, for: 1.5, who: {ids: [3]}, do: syncing},
		{at: 3, for: 1, who: {ids: [3, 4]}, do: late_block, lag_ms: 100},
		{at: 3, for: 1, who: {ids: [4]}, do: late_block, lag_ms: 20},
		{at: 3, who: {ids: [5]}, do: beacon_down}, {at: 3, who: {ids: [6]}, do: late_block, lag_ms: 999000}]`)
	got := map[uint32][]int64{}
	for _, imported := range w.Imports(w.first+24, 0) {
		if slot := imported.Slot - w.first; slot >= 3 && slot <= 5 {
			got[imported.Operator] = append(got[imported.Operator], imported.AtMS)
		}
	}
	for operator, want := range map[uint32][]int64{
		1: {37000, 52500, 61000},
		2: {61000, 61000}, // slot 5's block brings its parent, and the orphan never comes in
		3: {54000, 54000, 61000},
		4: {37120, 52500, 61000},
		5: {37000, 52500, 61000},
		6: nil,
	} {
		if !slices.Equal(got[operator], want) {
			t.Errorf("node %d imported slots 3 to 5 at %v, want %v", operator, got[operator], want)
		}
	}
}

// The record's imports and the nodes' heads are worked out apart, and must agree.
func TestEachHeadIsTheLatestImport(t *testing.T) {
	w := ethereumWorld(`block_ms: [2000, 6000], import_spread_ms: 1500, empty_share: 0.2, events: [
		{at: 1, for: 2, every: 3, who: {count: 3}, do: late_block, lag_ms: 11000},
		{at: 2, for: 2.4, every: 5, who: {count: 2}, do: syncing}]`)
	imports := w.Imports(w.first+24, 0)
	headAt := func(operator uint32, atMS int64) duty.Slot {
		head := w.first - 1
		for _, i := range imports {
			if i.Operator == operator && i.AtMS <= atMS {
				head = i.Slot
			}
		}
		return head
	}
	for _, i := range imports {
		before, after := w.View(i.Operator, ms(i.AtMS-1)), w.View(i.Operator, ms(i.AtMS))
		if before.headSlot() != headAt(i.Operator, i.AtMS-1) || after.headSlot() != headAt(i.Operator, i.AtMS) {
			t.Errorf("around %+v the head goes from %d to %d", i, before.headSlot(), after.headSlot())
		}
		if before.NextChange() != after.at {
			t.Errorf("%+v was foreseen for %v", i, before.NextChange())
		}
	}
	moments := map[int64]bool{}
	for _, i := range imports[:8] {
		moments[i.AtMS] = true
	}
	if len(moments) < 6 {
		t.Errorf("the nodes import a block at the same moments: %v", imports[:8])
	}
}

func TestACachingNodeKeepsItsFirstAnswer(t *testing.T) {
	w := ethereumWorld("block_ms: [1000, 1000], dialects: [caching, distance]")
	answer := func(operator uint32, atMS int64) duty.Root {
		data, _ := w.View(operator, ms(atMS)).AnswerAttestation(w.first)
		return data.Head
	}
	old, fresh := w.Head(w.first-1), w.Head(w.first)
	got := []duty.Root{answer(1, 999), answer(2, 999), answer(1, 1000), answer(2, 1000), answer(4, 1000)}
	if want := []duty.Root{old, old, fresh, old, fresh}; !slices.Equal(got, want) {
		t.Errorf("got the heads %v, want %v", got, want)
	}
	if w.View(2, ms(999)).SyncDistance() != 1 {
		t.Error("a caching node does not speak the distance dialect")
	}
}

func TestWithEthereumTimesAProposalIsDueAtAThird(t *testing.T) {
	tier.RealTime(t)
	const slots = "validators: 8, operators: 4, committee_sizes: {4: 1}, slots: 4, slots_per_epoch: 2, " +
		"slot_ms: 120000, ethereum_times: true, block_kb: 8, own_blocks: true"
	b := newTestbed(t, slots).startAt(t, time.Now().Add(-42*time.Second))
	for _, d := range b.world.Owed(b.world.first)[:2] {
		if err := b.node(1).Submit(t.Context(), []duty.Signed{b.perform(t, 1, d)}); err != nil {
			t.Fatal(err)
		}
	}
	ok(b.Finish(t.Context()))
	submissions := ok(record.Submissions.Load(b.Dir))
	if submissions[0].Verdict != "late" || submissions[1].Verdict != "accepted" {
		t.Errorf("42 s into the slot, the chain took %+v", submissions)
	}
	if slot := ok(record.Slots.Load(b.Dir))[0]; slot.Block != nil || slot.Head != nil {
		t.Errorf("the late block is recorded as %+v", slot)
	}
}
