package released_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/pool/migration"
)

func TestAHealthyPoolSignsThroughItsMigrationWithNoExecutionNodes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		runUpgrade(t, 0, func(h *history) {
			h.setNodes(committees[0], true, 0, 1)
			h.start(committees[0]...)
			time.Sleep(4 * epoch)
			h.setNodes(committees[0], false, 1)
			h.stop("alice")
			h.expectEveryKeyToSign("with no execution node, and one member dead")
			if h.migrateAnyhow(false); h.openedIn == 0 {
				h.Fatal("the pool has not migrated")
			}
			h.expectEveryKeyToSign("after an opening that no member has read")
		})
	})
}

func TestNoOpeningIsSentThatTheWitnessesHaveNotNoted(t *testing.T) {
	t.Parallel()
	revive(t, "943b0e31", func(r *revival) {
		r.startAll([]string{"carol", "erin"})
		stop := r.startForAWhile("alice", "bob")
		time.Sleep(2 * epoch)
		draft := r.draftMigration()
		stop()
		if err := r.pool.ApplyOpening(r.ctx, draft.File, nil); !errors.Is(err, migration.ErrUnannounced) || r.pool.State().Records > 0 {
			r.Fatalf("with two of four witnesses away, the opening gives %v", err)
		}
		defer r.startForAWhile("alice")()
		time.Sleep(epoch)
		r.must(r.pool.ApplyOpening(r.ctx, draft.File, nil))
	})
}
