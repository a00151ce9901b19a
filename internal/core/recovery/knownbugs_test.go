package recovery_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/known"
)

func TestAProvenStartKeepsItsPass(t *testing.T) {
	known.Bug(t, "M512", "after a proven start with no view, the key has lost its pass")
	o := restored(t, 37)
	o.restartProven(40, midSlot, 1)
	if !o.Guard.Cleared(o.validator(0)) {
		t.Error("after a proven start with no view, the key has lost its pass")
	}
}

func TestARestoredMemberSignsNoSyncMessageBeforeItsStartCheck(t *testing.T) {
	known.Bug(t, "W511", "it may sign a sync message")
	o := restored(t, 53)
	if o.Guard.Allows(o.validator(0), 55, duty.SyncMessage{}) == nil {
		t.Error("with no plan and no start check, it may sign a sync message")
	}
}

// The key has moved in epoch 4, and a takeover has dropped that move from the old log.
func TestBeforeTheMigrationViewsPassNoImageThatIsTwoEpochsOld(t *testing.T) {
	known.Bug(t, "S515", "the views of two other restored members pass it")
	o := unmigrated(t, 53)
	if o.hearsView(closedLane(5), 2, 3); o.Guard.Cleared(o.validator(0)) {
		t.Error("the views of two other restored members pass it")
	}
}
