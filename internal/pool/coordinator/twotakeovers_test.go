package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// A copy of the log refuses a takeover whose witness it has retired. The command must choose others while it can.

// dropARetirement retires operator 4, and has a takeover drop that. It returns the height that was kept, and the store
// from before the takeover.
func (w *world) dropARetirement() (kept uint64, old []byte) {
	kept = w.pool.State().Height
	w.done(w.pool.Replace(w.Context(), 4))
	old = w.store()
	w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
	return kept, old
}

func TestAFolderThatHasMissedATakeoverFollowsASecondThatDropsIt(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		kept, old := w.dropARetirement()
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		last := w.pool.State()
		w.reopen(old)
		w.ok(w.pool.ReadLog(w.Context()))
		if w.pool.State().Takeover != last.Takeover {
			w.Errorf("the folder does not follow the takeover with the witnesses %v", last.Witnesses.IDs())
		}
	})
}

// The folder cannot follow the operators' takeover, since that names operator 4. They have retired operator 1 since.
func TestATakeoverNamesNoWitnessThatALaterBranchHasRetired(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		kept, old := w.dropARetirement()
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept, Witnesses: []id{2, 3, 4, 5}})
		w.ok(w.orderBlindly(poollog.Order{Retire: []id{1}}))
		w.reopen(old)
		w.takeOver(coordinator.TakeoverOptions{})
		w.ok(w.pool.SetDelay(w.Context(), 2*poolDelay))
	})
}
