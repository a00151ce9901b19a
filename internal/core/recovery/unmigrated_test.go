package recovery_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// unmigrated is restored, for a generation of the old log. Its last plan is for epoch 3.
func unmigrated(t *testing.T, s duty.Slot) *operator {
	o := restored(t, s)
	o.changeValidator(func(v *cluster.Validator) { v.OfOldLog = true })
	return o
}

// closedLane returns a view of a lane that is not open as of a head in an epoch.
func closedLane(head duty.Epoch) (view recovery.View) {
	view.Head = slashing.Head{Read: true, Epoch: head}
	return view
}

func TestBeforeTheMigrationViewsPassOnlyAKeyInRecentUse(t *testing.T) {
	prompt := unmigrated(t, 53)
	prompt.hearsView(closedLane(5), 2, 3)
	prompt.runTo(60, midSlot)
	prompt.plans(65, 5)

	idle := unmigrated(t, 63)
	view := closedLane(7)
	view.OldRelease = setOf(4)
	idle.hearsView(view, 2, 3)
	idle.runTo(70, midSlot)
	idle.refuses(75, 6)
	idle.hearsPlan(75, 6, 4)
	idle.refuses(75, 6)
	expect(t, "those that await the migration", idle.State().AwaitMigration, 1)

	migrated := map[tbls.PublicKey]bool{idle.validator(0).PublicKey: true}
	view.Head, view.Migrated = slashing.Head{Opened: true}, migrated // but the view is still from before that
	idle.hearsView(view, 2, 3)
	idle.refuses(75, 6)
	view.HasOpening, view.Migrated = true, nil // its log lacks the key
	idle.hearsView(view, 2, 3)
	idle.refuses(75, 6)
	expect(t, "those that await a migration that is over", idle.State().AwaitMigration, 0)
	view.Migrated = migrated
	idle.hearsView(view, 2, 3)
	idle.allows(75, 6, nil)
}

func TestBeforeTheMigrationThePlansOf2fPlus1PassAnIdleKey(t *testing.T) {
	o := unmigrated(t, 63)
	o.hearsView(closedLane(6))
	o.runTo(70, midSlot)
	o.refuses(75, 6)
	o.hearsPlan(75, 6, 2, 3, 4)
	o.allows(75, 6, nil)
}

func TestBeforeTheMigrationAPassLapsesWithNoVoteAndNoReading(t *testing.T) {
	o := unmigrated(t, 43)
	o.hearsView(closedLane(4), 2, 3)
	for epoch := duty.Epoch(5); epoch <= 8; epoch++ { // the execution node is down, and the votes go on
		slot := duty.Slot(10*epoch + 5)
		o.runTo(slot-5, midSlot)
		o.plans(slot, epoch-1)
		expect(t, "the vote", o.Guard.Record(o.validator(0), slot, o.vote(slot, epoch-1)), nil)
	}
	o.runTo(100, midSlot)
	o.plans(105, 9)
	o.runTo(110, midSlot)
	o.refuses(115, 10)
	o.proposes(112, slashing.ErrAwaitingPlan)
	o.hearsView(closedLane(10), 2, 3)
	o.allows(115, 10, nil)
}

func TestBeforeTheMigrationAVouchCountsOnlyWhileTheLaneIsRead(t *testing.T) {
	o := unmigrated(t, 33)
	expect(t, "the vote", o.Guard.Record(o.validator(0), 35, o.vote(35, 2)), nil)
	o.runTo(40, midSlot)
	o.hearsView(recovery.View{HeadOnly: true})
	expect(t, "those that may be halted", o.State().HaltsUnread, 1)
	o.do(o.Vouch)
	o.refuses(45, 3)

	view := closedLane(4)
	view.HeadOnly = true
	o.hearsView(view)
	o.refuses(45, 3) // the refused vouch stays refused
	expect(t, "those that may be halted", o.State().HaltsUnread, 0)
	expect(t, "those with no view", o.State().Unviewed, 1)
	o.runTo(80, midSlot) // the chain stands still
	o.do(o.Vouch)
	o.plans(85, 7)
}

func TestNoVouchStandsForALease(t *testing.T) {
	for name, c := range map[string]struct {
		before, after duty.Slot // the beacon node's head, around the vouch
	}{
		"both nodes are stuck":        {before: 45, after: 45},
		"the execution node is stuck": {before: 79, after: 79},
		"the beacon node is silent":   {},
		"the beacon node catches up":  {before: 45, after: 79},
	} {
		t.Run(name, func(t *testing.T) {
			o, view := unmigrated(t, 33), closedLane(4)
			expect(t, "the vote", o.Guard.Record(o.validator(0), 35, o.vote(35, 2)), nil)
			o.runTo(80, midSlot)
			view.HeadOnly, view.Head.LeaseEnd = true, 6
			o.hearsView(view)
			o.do(func() { o.HearHead(c.before) })
			expect(t, "those that may be halted", o.State().HaltsUnread, 1)
			o.do(o.Vouch)
			o.do(func() { o.HearHead(c.after) })
			expect(t, "whether it may plan", o.Guard.Cleared(o.validator(0)), false)
		})
	}
}

func TestTheStateCountsSharesWithNoView(t *testing.T) {
	o := restored(t, 53)
	expect(t, "those of a pool that we do not serve", o.State().Unviewed, 1)
	o.hearsView(recovery.View{HeadOnly: true})
	expect(t, "those with only a head", o.State().Unviewed, 1)
	o.hearsView(closedLane(3))
	expect(t, "those with a view", o.State().Unviewed, 0)
	o.changeValidator(func(v *cluster.Validator) { v.OfOldLog = true })
	expect(t, "those of the old log, with a stale head", o.State().Unviewed, 1)
}

func TestAVouchEndsWithTheLease(t *testing.T) {
	o, view := unmigrated(t, 33), closedLane(4)
	expect(t, "the vote", o.Guard.Record(o.validator(0), 35, o.vote(35, 2)), nil)
	o.runTo(50, midSlot)
	view.HeadOnly, view.Head.LeaseEnd = true, 6
	o.hearsView(view)
	o.do(o.Vouch)
	expect(t, "whether it may plan under the lease", o.Guard.Cleared(o.validator(0)), true)
	o.runTo(60, midSlot)
	expect(t, "whether it may plan after it", o.Guard.Cleared(o.validator(0)), false)
}

func TestAnOpeningEndsALeftOutMoveButNotItsRepeatOnTheLane(t *testing.T) {
	o, view := unmigrated(t, 53), closedLane(5)
	o.hearsView(view, 2, 3)
	o.runTo(60, midSlot)
	expect(t, "whether it may plan before the opening", o.Guard.Cleared(o.validator(0)), true)
	view.Head = slashing.Head{Opened: true}
	for _, ended := range []map[cluster.GenerationID]bool{{o.validator(0).GenerationID(): true}, nil} {
		view.EndedByOpening = ended
		o.hearsView(view, 2, 3)
		expect(t, "whether it may plan after it", o.Guard.Cleared(o.validator(0)), false)
	}
	o.changeValidator(func(v *cluster.Validator) { v.OfOldLog = false })
	expect(t, "whether the lane's generation may", o.Guard.Cleared(o.validator(0)), true)
}

// Holders that have lost their pool's definition could otherwise restart in turn, and pass each other.
func TestAStartWithNoDefinitionHasNoLease(t *testing.T) {
	o := unmigrated(t, 33)
	expect(t, "the vote", o.Guard.Record(o.validator(0), 35, o.vote(35, 2)), nil)
	o.runTo(40, midSlot)
	o.refuses(45, 3)
	o.hearsPlan(45, 3, 2, 3, 4)
	expect(t, "whether it may plan", o.Guard.Cleared(o.validator(0)), false)
	o.hearsView(closedLane(4))
	expect(t, "whether it may once it has read the lane", o.Guard.Cleared(o.validator(0)), true)
}
