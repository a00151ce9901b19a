package slashing_test

import (
	"errors"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

func TestNoLaterViewTakesAHaltBack(t *testing.T) {
	g := newGuardRig(t)
	g.SetView(tidewell, slashing.View{Halted: map[cluster.GenerationID]bool{g.validator.GenerationID(): true}})
	if g.SetView(tidewell, shared); g.Cleared(g.validator) {
		t.Error("a view of the final records, which lack the opening, has passed a halted key")
	}
}

func TestWhatShowsAKeyOfTheOldLogInRecentUse(t *testing.T) {
	for name, c := range map[string]struct {
		start     duty.Epoch
		members   []cluster.OperatorID
		watermark duty.Epoch
		newStore  bool
		want      bool
	}{
		"its committee has planned lately":   {start: 7, members: members, want: true},
		"its committee has lain idle":        {start: 8, members: members},
		"another committee has planned":      {start: 7, members: []cluster.OperatorID{1, 2, 3, 5}, want: true},
		"the store may have lost its plans":  {start: 7, members: members, newStore: true},
		"it has only just come to its seats": {start: 8, members: members, watermark: 6, want: true},
	} {
		store := openStore(t, memdisk.New())
		guard := slashing.NewGuard(store, decimalChain)
		guard.SetView(tidewell, shared)
		active := &cluster.Validator{Pool: tidewell, OfOldLog: true, Operators: members, PublicKey: tbls.PublicKey{1}}
		queued := &cluster.Validator{Pool: tidewell, OfOldLog: true, Operators: c.members, PublicKey: tbls.PublicKey{2}}
		queued.LowWatermark.Target = c.watermark
		if !c.newStore {
			store.NoteNewShare(queued.PublicKey, 0)
		}
		if !guard.WritePlan(active, slashing.Plan{Slot: 53, Source: 4}) {
			t.Fatal("the plan was refused")
		}
		guard.Close()
		guard.NoteStart(c.start)
		if guard.SetView(tidewell, shared); guard.Cleared(queued) != c.want {
			t.Errorf("%s: the views pass it: %v", name, !c.want)
		}
	}
}

// The disk has planned in every epoch since it got the share, so it is no restored image.
func TestAQueuedKeyWithACommitteeOfItsOwnPassesOnADiskThatNeverRested(t *testing.T) {
	store := openStore(t, memdisk.New())
	guard := slashing.NewGuard(store, decimalChain)
	guard.SetView(tidewell, shared)
	active := &cluster.Validator{Pool: tidewell, OfOldLog: true, Operators: members, PublicKey: tbls.PublicKey{1}}
	queued := &cluster.Validator{Pool: tidewell, OfOldLog: true, Operators: []cluster.OperatorID{1, 2, 3, 5}, PublicKey: tbls.PublicKey{2}}
	store.NoteNewShare(queued.PublicKey, 0)
	for source := range duty.Epoch(5) {
		if !guard.WritePlan(active, slashing.Plan{Slot: duty.Slot(10*source + 13), Source: source}) {
			t.Fatal("the plan was refused")
		}
	}
	guard.Close()
	guard.NoteStart(5)
	if guard.SetView(tidewell, shared); !guard.Cleared(queued) {
		t.Error("the views do not pass the queued key")
	}
}

func TestLaterPlansOfOtherKeysPassNoQueuedKeyOnADiskThatHasRested(t *testing.T) {
	for _, committee := range [][]cluster.OperatorID{members, {1, 2, 3, 5}} {
		disk := memdisk.New()
		active := &cluster.Validator{Pool: tidewell, OfOldLog: true, Operators: members, PublicKey: tbls.PublicKey{1}}
		queued := &cluster.Validator{Pool: tidewell, OfOldLog: true, Operators: committee, PublicKey: tbls.PublicKey{2}}
		for _, start := range []duty.Epoch{5, 7, 10, 11} {
			store := openStore(t, disk)
			guard := slashing.NewGuard(store, decimalChain)
			guard.NoteStart(start)
			store.NoteNewShare(queued.PublicKey, 0)
			if guard.SetView(tidewell, shared); guard.Cleared(queued) != (start < 10) {
				t.Errorf("after the start in epoch %d, the views pass the key of %v: %v", start, committee, start >= 10)
			}
			guard.Adopt(active, slashing.Plan{Slot: decimalChain.FirstSlot(start), Source: start - 1})
			if err := errors.Join(guard.Commit(), store.Close()); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestAQueuedKeyPassesAtAMemberWithNoActiveKey(t *testing.T) {
	known.Bug(t, "M1040", "the views do not pass the queued key")
	store := openStore(t, memdisk.New())
	guard := slashing.NewGuard(store, decimalChain)
	queued := &cluster.Validator{Pool: tidewell, OfOldLog: true, Operators: members, PublicKey: tbls.PublicKey{2}}
	store.NoteNewShare(queued.PublicKey, 0)
	guard.NoteStart(5)
	if guard.SetView(tidewell, shared); !guard.Cleared(queued) {
		t.Error("the views do not pass the queued key")
	}
}

// The disk is an image from epoch 5. The other pool has migrated, so its key plans at once after each start.
func TestAnotherPoolsPlansAndOpeningPassNoKeyOnADiskThatHasRested(t *testing.T) {
	disk, opened := memdisk.New(), shared
	opened.HasOpening, opened.Head, opened.Migrated = true, slashing.Head{Opened: true}, map[tbls.PublicKey]bool{{1}: true}
	other := &cluster.Validator{Pool: [32]byte{0xff}, OfOldLog: true, Operators: members, PublicKey: tbls.PublicKey{1}}
	queued := &cluster.Validator{Pool: tidewell, OfOldLog: true, Operators: members, PublicKey: tbls.PublicKey{2}}
	active := &cluster.Validator{Pool: tidewell, OfOldLog: true, Operators: members, PublicKey: tbls.PublicKey{3}}
	for _, start := range []duty.Epoch{2, 4, 10, 12} {
		store := openStore(t, disk)
		guard := slashing.NewGuard(store, decimalChain)
		guard.NoteStart(start)
		guard.SetView(tidewell, shared)
		guard.SetView(other.Pool, opened)
		if start == 2 {
			store.NoteNewShare(queued.PublicKey, 0)
			store.NoteNewShare(active.PublicKey, 0)
		}
		plan := slashing.Plan{Slot: decimalChain.FirstSlot(start + 1), Source: start}
		if guard.Cleared(queued) != (start < 10) || guard.WritePlan(active, plan) != (start < 10) || !guard.WritePlan(other, plan) {
			t.Errorf("after the start in epoch %d, the views pass the queued key: %v, the active one: %v, and the other pool's: %v",
				start, guard.Cleared(queued), guard.Cleared(active), guard.Cleared(other))
		}
		if err := errors.Join(guard.Commit(), store.Close()); err != nil {
			t.Fatal(err)
		}
	}
}

// The keys have only just taken office. But that is true at a young image of a left-out key's former member too.
func TestAnOpeningThatLacksOurEntriesPassesOnlyTheKeysThatItsLogHas(t *testing.T) {
	guard, view := slashing.NewGuard(openStore(t, memdisk.New()), decimalChain), shared
	kept := &cluster.Validator{Pool: tidewell, OfOldLog: true, Operators: members, PublicKey: tbls.PublicKey{1}}
	leftOut := &cluster.Validator{Pool: tidewell, OfOldLog: true, Operators: members, PublicKey: tbls.PublicKey{2}}
	ofLane := &cluster.Validator{Pool: tidewell, Operators: members, PublicKey: tbls.PublicKey{3}}
	view.Head, view.HasOpening, view.Migrated = slashing.Head{Opened: true}, true, map[tbls.PublicKey]bool{kept.PublicKey: true}
	for _, view.LacksOurEntries = range []bool{false, true} {
		if guard.SetView(tidewell, view); !guard.Cleared(kept) || !guard.Cleared(ofLane) || guard.Cleared(leftOut) == view.LacksOurEntries {
			t.Errorf("it lacks our entries: %v, and passes the kept key: %v, the lane's: %v, and the left-out one: %v",
				view.LacksOurEntries, guard.Cleared(kept), guard.Cleared(ofLane), guard.Cleared(leftOut))
		}
	}
}
