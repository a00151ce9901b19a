package released_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

// All witnesses are back from before the others' admission. So they call nobody who has more, and take no call from those.
func TestAPoolMigratesAlthoughOnlyItsFolderLeadsToTheWholeOldLog(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		runUpgrade(t, 0, func(h *history) {
			log := h.oldLog()
			h.takeImages(everybody...)
			log.admitSecondCommittee()
			log.moveImportedKey()
			h.setNodes(everybody, true, 0, 1)
			h.start(everybody...)
			time.Sleep(4 * epoch)
			h.must(h.pool.ReadLog(h.ctx))
			h.restore(committees[0], true)
			h.start(committees[0]...)
			time.Sleep(2 * epoch)
			h.firstSentIn = h.overview().Epoch
			if h.must(h.tryToMigrate()); h.pool.State().OldEnd != log.state.Entry {
				h.Error("the opening has left entries out")
			}
			h.expectEveryKeyToSign("after the migration")
			h.judge()
		})
	})
}
