package released_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/known"
)

// migratePastLaterWitnesses has the first witnesses, back from old disks, end the log before the second committee has
// taken their place and a key. That committee gets no announcement, and cannot fold the opening.
func migratePastLaterWitnesses(t *testing.T, haveNodes bool) {
	synctest.Test(t, func(t *testing.T) {
		runUpgrade(t, 0, func(h *history) {
			log := h.oldLog()
			h.takeImages(everybody...)
			log.admitSecondCommittee()
			log.order(poollog.Order{Witnesses: h.idsOf(committees[1]...)})
			log.moveImportedKey()
			h.setNodes(everybody, true, 0, 1)
			h.start(everybody...)
			time.Sleep(4 * epoch)
			h.restore(committees[0], true)
			h.start(committees[0]...)
			h.setNodes(committees[1], haveNodes, 1)
			time.Sleep(epoch)
			h.migrateAnyhow(true)
			time.Sleep(4 * epoch)
			if h.judge(); !h.cases["the pool migrates"] || !h.cases["committee 2 votes"] {
				h.Fatalf("the history has only these cases: %v", h.cases)
			}
		})
	})
}

func TestLaterWitnessesStopAtAnOpeningThatTheyCannotFold(t *testing.T) {
	t.Parallel()
	migratePastLaterWitnesses(t, true)
}

func TestLaterWitnessesWithNoExecutionNodeStopAtAnOpening(t *testing.T) {
	t.Parallel()
	known.Bug(t, "S544", "two committees")
	migratePastLaterWitnesses(t, false)
}
