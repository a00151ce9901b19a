package released_test

import (
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/tier"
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

// The opening halts the second committee's key. The nodes fail once its block is read, and their members then restart.
func TestExecutionNodesFailBetweenAnOpeningAndItsFinality(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, c := range map[string]struct {
		failing    []string
		othersSign bool
	}{"all": {everybody, false}, "those of the holders, and one more": {everybody[3:], true}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				runUpgrade(t, 0, func(h *history) {
					h.haltWhileNodesFail(c.failing)
					expectVotes := func(when string, othersSign bool) {
						for i, votes := range h.votesIn(3) {
							isHalted := h.pool.State().Validator(manifest.ImportID(h.Seen.Validators[i].PublicKey)) != nil
							if votes > 0 != (othersSign && !isHalted) {
								h.Errorf("%s, validator %d has landed %d votes, and is halted: %v", when, i, votes, isHalted)
							}
						}
					}
					expectVotes("with the nodes down", c.othersSign)
					h.stop(c.failing...)
					h.start(c.failing...)
					time.Sleep(epoch)
					h.setNodes(everybody, true, 1)
					time.Sleep(3 * epoch)
					expectVotes("with the nodes back", true)
					h.judge()
				})
			})
		})
	}
}

func (h *history) haltWhileNodesFail(failing []string) {
	log := h.oldLog()
	log.admitSecondCommittee()
	log.moveImportedKey()
	h.setNodes(everybody, true, 0, 1)
	h.start(everybody...)
	time.Sleep(3 * epoch)
	lacksOpening := func(name string) bool {
		text, _ := os.ReadFile(h.Path(name + ".log"))
		return !strings.Contains(string(text), "a mandate to move the pool's log to the chain")
	}
	var watching sync.WaitGroup
	watching.Go(func() {
		for end := time.Now().Add(20 * epoch); slices.ContainsFunc(everybody, lacksOpening); time.Sleep(openChain.Slot / 4) {
			if time.Now().After(end) {
				h.Error("some operator has not read the opening")
				break
			}
		}
		h.setNodes(failing, false, 1)
	})
	h.migrateAnyhow(true)
	watching.Wait()
}
