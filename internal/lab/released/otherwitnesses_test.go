package released_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// migratePastLaterWitnesses has the first witnesses, back from old disks, end the log before the second committee has
// taken their place and a key. That committee cannot fold the opening.
func migratePastLaterWitnesses(t *testing.T, haveNodes bool, alsoLost ...func(*oldBranch)) {
	synctest.Test(t, func(t *testing.T) {
		runUpgrade(t, 0, func(h *history) {
			log := h.oldLog()
			h.takeImages(everybody...)
			log.admitSecondCommittee()
			log.order(poollog.Order{Witnesses: h.idsOf(committees[1]...)})
			log.moveImportedKey()
			for _, decide := range alsoLost {
				decide(&log)
			}
			h.setNodes(everybody, true, 0, 1)
			h.start(everybody...)
			time.Sleep(4 * epoch)
			h.restore(committees[0], true)
			h.start(committees[0]...)
			h.setNodes(committees[1], haveNodes, 1)
			time.Sleep(epoch)
			h.migrateAnyhow(true)
			time.Sleep(4 * epoch)
			if h.judge(); !h.cases["the pool migrates"] || !h.cases["committee 1 votes"] || h.cases["committee 2 votes"] {
				h.Fatalf("the history has these cases: %v", h.cases)
			}
		})
	})
}

func TestLaterWitnessesStopAtAnOpeningThatTheyCannotFold(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	migratePastLaterWitnesses(t, true)
}

func TestLaterWitnessesWithNoExecutionNodeStopAtAnOpening(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	migratePastLaterWitnesses(t, false)
}

func TestLaterWitnessesStopAtTheOpeningOfAGuardianThatTheyHaveSeenReplaced(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	migratePastLaterWitnesses(t, true, func(log *oldBranch) {
		log.order(poollog.Order{Guardian: &manifest.Guardian{Threshold: 1, Keys: []manifest.Key{manifest.KeyOf(testpool.GuardianKey)}}})
		log.decide(poollog.Change{Confirm: new(log.state.LastMandate)})
		log.saveAt(everybody...)
	})
}

// The drawn upgrades have found this history. The holders of the lost move see the opening, and then get true vouches.
func TestNoVouchOutlastsAnOpeningThatTheHoldersCannotFold(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { runUpgrade(t, 21897, (*history).draw) })
}
