package released_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
)

func (r *revival) expectEveryKeyToAwaitTheMigration() {
	if votes := r.votesIn(4); slices.Max(votes) > 0 {
		r.Errorf("before the migration, keys have landed these votes: %v", votes)
	}
	r.expectConcern("alice", "no final migration of tidewell, so it signs nothing for 5 validators")
}

// expectConcern looks at an operator's concern about migrations. An empty text wants none.
func (r *revival) expectConcern(name, text string) {
	var got string
	for _, c := range testpool.Must(r.monitorOf(name).Status(r.ctx)).Concerns() {
		if c.Name == "unmigrated" {
			got = c.Text
		}
	}
	if !strings.Contains(got, text) || text == "" && got != "" {
		r.Errorf("%s says %q of the migration, want %q", name, got, text)
	}
}

func (r *revival) monitorOf(name string) *monitor.Client {
	return testpool.Must(monitor.FindOver(r.host, r.Path(name, operator.StatusFile)))
}

func TestNeitherFreshFoldersNorAVouchSignBeforeTheMigration(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, commit := range released.Commits {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			revive(t, commit, func(r *revival) {
				r.startChainAfter(1)
				defer r.startForAWhile(released.Operators...)()
				r.expectEveryKeyToAwaitTheMigration()
				for _, name := range released.Operators {
					r.must(r.monitorOf(name).Vouch(r.ctx))
				}
				r.expectEveryKeyToAwaitTheMigration()
			})
		})
	}
}

// whenServing is a keeper that runs a function once its worker has opened the engine, before any work in the background.
type whenServing func()

func (f whenServing) Serving() { f() }

func (whenServing) CheckSuccessor(context.Context) error { return nil }

// With no execution node, only the folder's own copy of the log can carry them. No start may wait for a later look at it.
func TestSharesThatAnEarlierReleaseHasMigratedAreInServiceFromTheStart(t *testing.T) {
	t.Parallel()
	revive(t, released.WithALane[1], func(r *revival) {
		r.replayLane()
		r.loseExecutionNodes("alice")
		r.load = func() { time.Sleep(time.Second) }
		var count sharedb.Count
		r.parent = whenServing(func() { count = r.vaultOf("alice").Count() })
		defer r.startForAWhile("alice")()
		time.Sleep(time.Second + time.Millisecond)
		if synctest.Wait(); count.AwaitMigration > 0 || count.Validators != len(r.Seen.Validators) {
			r.Errorf("as it begins to serve, the vault has %+v", count)
		}
		r.expectConcern("alice", "")
	})
}

func (r *revival) stopServing() {
	for _, path := range testpool.Must(filepath.Glob(r.Path("*", operator.PoolsDir, "*.json"))) {
		r.must(os.Rename(path, path+logkeeper.StoppedSuffix))
	}
}

func TestSharesThatAnEarlierReleaseHasMigratedSignOnForAStoppedPool(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	revive(t, released.WithALane[1], func(r *revival) {
		r.replayLane()
		r.stopServing()
		defer r.startForAWhile(released.Operators...)()
		r.expectEveryKeyToSign("after the upgrade")
	})
}

func TestMigratedSharesSignOnForAStoppedPool(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	revive(t, "943b0e31", func(r *revival) {
		r.startAll(nil)
		stop := r.startForAWhile(released.Operators...)
		time.Sleep(2 * epoch)
		r.migrate()
		r.stopServing()
		r.expectEveryKeyToSign("once nobody serves the pool")
		stop()
		defer r.startForAWhile(released.Operators...)()
		r.expectEveryKeyToSign("after a restart")
	})
}

func TestMigratedSharesSignOnWithNoExecutionNodes(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		runUpgrade(t, 0, func(h *history) {
			h.setNodes(committees[0], true, 0, 1)
			h.start(committees[0]...)
			time.Sleep(2 * epoch)
			h.migrateAnyhow(false)
			time.Sleep(2 * epoch)
			h.setNodes(committees[0], false, 1)
			h.stop("alice")
			h.expectEveryKeyToSign("with one member dead, and execution nodes down")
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
