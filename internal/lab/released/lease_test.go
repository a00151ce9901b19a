package released_test

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAHealthyPoolSignsThroughItsMigrationBesideAMemberWithNoExecutionNode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		runUpgrade(t, 0, func(h *history) {
			h.setNodes(committees[0], true, 0, 1)
			h.start(committees[0]...)
			time.Sleep(4 * epoch)
			h.setNodes([]string{"bob"}, false, 1)
			h.stop("alice")
			h.expectEveryKeyToSign("with one member dead, and one with no execution node")
			if h.migrateAnyhow(false); h.openedIn == 0 {
				h.Fatal("the pool has not migrated")
			}
			h.expectEveryKeyToSign("after an opening that this one has not read")
		})
	})
}
