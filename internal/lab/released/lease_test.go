package released_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/lab/known"
)

func TestAHealthyPoolSignsThroughItsMigrationBesideAMemberWithNoExecutionNode(t *testing.T) {
	t.Parallel()
	signThroughMigration(t, []string{"bob"})
}

func TestAHealthyPoolSignsThroughItsMigrationWithNoExecutionNodes(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M1600", "with one member dead, and execution nodes down")
	signThroughMigration(t, committees[0])
}

func signThroughMigration(t *testing.T, withNoNode []string) {
	synctest.Test(t, func(t *testing.T) {
		runUpgrade(t, 0, func(h *history) {
			h.setNodes(committees[0], true, 0, 1)
			h.start(committees[0]...)
			time.Sleep(4 * epoch)
			h.setNodes(withNoNode, false, 1)
			h.stop("alice")
			h.expectEveryKeyToSign("with one member dead, and execution nodes down")
			if h.migrateAnyhow(false); h.openedIn == 0 {
				h.Fatal("the pool has not migrated")
			}
			h.expectEveryKeyToSign("after an opening that their members have not read")
		})
	})
}
