package released_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
)

func (r *revival) monitorOf(name string) *monitor.Client {
	return testpool.Must(monitor.FindOver(r.host, r.Path(name, operator.StatusFile)))
}

// vouchForIdleFolders has the keys sign before the migration, although their folders have lain idle.
func (r *revival) vouchForIdleFolders() {
	for _, name := range released.Operators {
		r.must(r.monitorOf(name).Vouch(r.ctx))
	}
}

// expectEveryKeyToAwaitTheMigration is for folders that have lain idle. They look just like those of restored former members.
func (r *revival) expectEveryKeyToAwaitTheMigration() {
	if votes := r.votesIn(4); slices.Max(votes) > 0 {
		r.Errorf("before the migration, idle keys have landed these votes: %v", votes)
	}
	concerns := testpool.Must(r.monitorOf("alice").Status(r.ctx)).Concerns()
	if !slices.ContainsFunc(concerns, func(c monitor.Concern) bool { return strings.Contains(c.Fix, "`splitkey pool migrate`") }) {
		r.Errorf("the status does not name the migration: %+v", concerns)
	}
}

func TestFoldersThatAreUpgradedAtOnceSignBeforeTheMigration(t *testing.T) {
	t.Parallel()
	for _, commit := range released.Commits {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			revive(t, commit, func(r *revival) {
				r.startChainAfter(1)
				for _, name := range released.Operators {
					r.startOperator(name)
				}
				// v0.1.0 plans with no start check, so also on an old image. Its pools must pass through v0.2.0, or else wait.
				if commit == released.Commits[0] {
					r.expectEveryKeyToAwaitTheMigration()
					r.vouchForIdleFolders()
				}
				r.expectEveryKeyToSign("after the upgrade")
			})
		})
	}
}

func TestIdleFoldersSignAfterAVouch(t *testing.T) {
	t.Parallel()
	revive(t, "c99aaf23", func(r *revival) {
		r.startAll(released.Operators)
		r.vouchForIdleFolders()
		r.expectEveryKeyToSign("after the vouches")
	})
}

func TestNoVouchCountsWhileTheMigrationMayBeUnseen(t *testing.T) {
	t.Parallel()
	revive(t, "943b0e31", func(r *revival) {
		r.loseExecutionNodes(unaware...)
		r.startChainAfter(1)
		defer r.startForAWhile(unaware...)()
		time.Sleep(epoch)
		for _, name := range unaware {
			if r.monitorOf(name).Vouch(r.ctx) == nil || r.monitorOf(name).VouchDespiteSwitch(r.ctx) == nil {
				r.Errorf("%s takes a vouch with no execution node", name)
			}
		}
		if votes := r.votesIn(3); slices.Max(votes) > 0 {
			r.Errorf("the keys have landed these votes: %v", votes)
		}
	})
}
