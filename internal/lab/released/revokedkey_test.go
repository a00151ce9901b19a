package released_test

import (
	"errors"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/migration"
)

func (r *revival) tryToMigrate() error {
	return r.pool.Migrate(r.ctx, migration.Choices{NamesAllStops: true}, vault.Light, func(*migration.OldLog) {})
}

// draftMigration opens the pool anew with no guardian, and returns its draft with the guardian's signature.
func (r *revival) draftMigration() *coordinator.UnsignedError {
	r.must(r.pool.Close())
	r.pool = testpool.Must(coordinator.Open(r.Path("pool"), released.Password))
	r.connectNodes()
	err := r.tryToMigrate()
	draft, isDraft := errors.AsType[*coordinator.UnsignedError](err)
	if !isDraft {
		r.Fatalf("with no guardian, the migration gives %v", err)
	}
	r.must(draft.File.Sign(testpool.Must(folder.LoadGuardianKey(r.Path("guardian", "guardian.vault"), released.GuardianPassword))))
	return draft
}

// v0.3.0 has opened the fixture's lane with the hot key of v0.2.0's time, which a thief may have.
func TestNoHotKeyOfTheOldLogOutlastsASecondMigration(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, migrate := range map[string]func(*revival){
		"with the guardian": func(r *revival) { r.must(r.tryToMigrate()) },
		"by a draft":        func(r *revival) { draft := r.draftMigration(); r.must(r.pool.ApplyOpening(r.ctx, draft.File, nil)) },
		"after the thief's epilogue": func(r *revival) {
			record := testpool.Must(r.pool.State().Lane.Write(r.pool.Folder().HotKey(), poollog.EpilogueFormat.Encode(&poollog.Epilogue{})))
			testpool.Must(wallet.New(r.pool.Execution, wallet.DeriveKey(nil, "thief"), wallet.Options{Poll: time.Second}).Land(r.ctx, record.Call()))
			r.must(r.tryToMigrate())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			revive(t, "943b0e31+9dc43b6c", func(r *revival) {
				r.replayLane()
				defer r.startForAWhile(released.Operators...)()
				time.Sleep(epoch)
				r.connect()
				thief := r.pool.Caller()
				admitting := func() (count int) {
					for _, operator := range thief.Operators {
						if conn, _, err := thief.Call(r.ctx, operator); err == nil {
							r.must(conn.Close())
							count++
						}
					}
					return count
				}
				if admitting() == 0 {
					r.Fatal("the thief's key does not work to begin with")
				}
				migrate(r)
				named := r.pool.FinalState().HotKey
				if count := admitting(); count > 0 || named.Key == manifest.KeyOf(thief.Key) {
					r.Errorf("%d operators still take the thief's key, and the log names %v", count, named.Key)
				}
				r.must(r.pool.CheckHotKey())
				r.expectDeadEnd(true)
				records := r.pool.State().Records
				if r.must(r.tryToMigrate()); r.pool.State().Records != records {
					r.Error("one more run has written to the log")
				}
			})
		})
	}
}

// The first run ends after its opening, as it does when it is killed, or when another wallet pays.
func TestARunThatFinishesAMigrationKeepsItsNewHotKey(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	revive(t, "943b0e31", func(r *revival) {
		r.startAll(released.Operators)
		draft := r.draftMigration()
		r.must(r.pool.Apply(r.ctx, draft.File))
		r.expectDeadEnd(false)
		r.connect()
		r.migrate()
		r.expectDeadEnd(true)
	})
}
