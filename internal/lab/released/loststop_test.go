package released_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/pool/accounts"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/migration"
)

func (r *revival) tryMigration(choices migration.Choices) error {
	return r.pool.Migrate(r.ctx, choices, vault.Light, func(*migration.OldLog) {})
}

// theImport is the place of the imported key among the chain's validators.
const theImport = 3

// The folders are from before the key's stop, and its next pool is down during the migration.
func TestAStoppedKeyThatRestsIsNotBroughtBack(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	revive(t, "943b0e31", func(r *revival) {
		r.startAll(released.Operators)
		if err := r.tryMigration(migration.Choices{}); !errors.Is(err, migration.ErrStopsUnnamed) {
			r.Fatalf("with no word of the guardian, the migration gives %v", err)
		}
		stopped := []tbls.PublicKey{r.Seen.Validators[theImport].PublicKey}
		r.must(r.tryMigration(migration.Choices{Stopped: stopped, NamesAllStops: true}))
		time.Sleep(8 * epoch)
		for i, v := range r.overview().Validators {
			if hasVoted := v.Attestations.Landed > 0; hasVoted == (i == theImport) {
				r.Errorf("validator %d has voted: %v", i, hasVoted)
			}
		}
	})
}

func TestAKeyThatIsNamedAsStoppedIsNoLongerThePools(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	revive(t, "943b0e31", func(r *revival) {
		r.startAll(released.Operators)
		key := r.Seen.Validators[theImport].PublicKey
		r.must(r.tryMigration(migration.Choices{Stopped: []tbls.PublicKey{key}, NamesAllStops: true}))
		from := r.overview().Epoch
		r.must(r.lab.SetElsewhere(r.ctx, key, true))
		time.Sleep(8 * epoch)

		all := testpool.Must(r.pool.ExitableKeys(r.ctx))
		if err := r.pool.CheckNoOthersSign(r.ctx); slices.Contains(all, key) || err == nil || !strings.Contains(err.Error(), key.String()) {
			r.Errorf("an exit of all takes it: %v, and then says: %v", slices.Contains(all, key), err)
		}
		books := accounts.Open(r.TempDir(), r.pool, r.pool.Beacon.(*beacon.Client))
		r.must(books.Learn(testpool.Must(r.pool.Look(r.ctx))))
		report := testpool.Must(books.Report(r.ctx, accounts.Query{By: accounts.ByValidator, From: &from}))
		r.must(report.Err())
		isBooked := slices.ContainsFunc(report.Rows, func(row accounts.Group) bool { return *row.PublicKey == key })
		if isBooked || len(report.Rows) != len(all) || len(report.UnseenStops) != 1 {
			r.Errorf("it is booked: %v, among %d rows, with the unseen stops %v", isBooked, len(report.Rows), report.UnseenStops)
		}
	})
}

func TestAStopThatIsNamedAfterTheMigrationIsNotCalledDone(t *testing.T) {
	tier.Slow(t)
	for name, want := range map[string]error{"the opening has halted it": nil, "it has not": migration.ErrStopsTooLate} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			revive(t, "943b0e31", func(r *revival) {
				r.startAll(released.Operators)
				named := migration.Choices{Stopped: []tbls.PublicKey{r.Seen.Validators[theImport].PublicKey}, NamesAllStops: true}
				first := named
				if want != nil {
					first.Stopped = nil
				}
				r.must(r.tryMigration(first))
				if err := r.tryMigration(named); !errors.Is(err, want) {
					r.Errorf("the repeat gives %v, want %v", err, want)
				}
			})
		})
	}
}

func TestAMigrationWaitsOutTheLastVotesAndDoubtsLaterOnes(t *testing.T) {
	tier.Slow(t)
	for name, c := range map[string]struct {
		until     time.Duration // the epochs in which it votes, counted from that of the command's start
		isDoubted bool
	}{"its members have just upgraded": {1, false}, "it votes on": {9, true}, "it votes once more": {2, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			revive(t, "943b0e31", func(r *revival) {
				r.startAll(released.Operators)
				key := r.Seen.Validators[0].PublicKey
				r.must(r.lab.SetElsewhere(r.ctx, key, true))
				time.Sleep(2*epoch - time.Since(r.ChainStart)%epoch + epoch/8)
				stop := time.AfterFunc(c.until*epoch-epoch/7, func() { _ = r.lab.SetElsewhere(r.ctx, key, false) })
				defer stop.Stop()
				err := r.tryMigration(migration.Choices{NamesAllStops: true})
				if _, isDoubted := errors.AsType[*migration.DoubtError](err); isDoubted != c.isDoubted || !isDoubted && err != nil {
					r.Errorf("the migration gives %v", err)
				}
			})
		})
	}
}

func TestAMigrationRemembersAVoteThatAnEarlierRunHasSeen(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	revive(t, "943b0e31", func(r *revival) {
		r.startAll(released.Operators)
		key := r.Seen.Validators[0].PublicKey
		isDoubted := func() bool {
			_, is := errors.AsType[*migration.DoubtError](r.tryMigration(migration.Choices{NamesAllStops: true}))
			return is
		}
		r.must(r.lab.SetElsewhere(r.ctx, key, true))
		if time.Sleep(2 * epoch); !isDoubted() {
			r.Fatal("the first run does not doubt a key that votes")
		}
		r.must(r.lab.SetElsewhere(r.ctx, key, false))
		if time.Sleep(2 * epoch); !isDoubted() {
			r.Fatal("the second run has forgotten the vote")
		}
		r.must(os.Remove(filepath.Join(r.Path("pool"), key.String()+".voted")))
		r.must(r.tryMigration(migration.Choices{NamesAllStops: true}))
	})
}

// The guardian has forgotten the stop, and the key's next client is down throughout the migration.
func TestAMigrationFindsVotesFromBeforeItsWatch(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	revive(t, "943b0e31", func(r *revival) {
		r.startAll(released.Operators)
		key := r.Seen.Validators[theImport].PublicKey
		r.must(r.lab.SetElsewhere(r.ctx, key, true))
		time.Sleep(2 * epoch)
		r.must(r.lab.SetElsewhere(r.ctx, key, false))
		time.Sleep(4 * epoch)
		doubted, is := errors.AsType[*migration.DoubtError](r.tryMigration(migration.Choices{NamesAllStops: true}))
		if !is || len(doubted.Doubts) != 1 || doubted.Doubts[0].Key != key || !doubted.Doubts[0].Halts {
			r.Fatalf("the migration gives %v", doubted)
		}
		r.must(os.Remove(filepath.Join(r.Path("pool"), key.String()+".voted")))
		r.must(r.tryMigration(migration.Choices{NamesAllStops: true}))
	})
}

func TestNoPoolMigratesByANodeThatTellsNoLiveness(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	revive(t, "943b0e31", func(r *revival) {
		r.startAll(released.Operators)
		r.pool.Beacon = withoutLiveness{r.pool.Beacon}
		if err := r.tryMigration(migration.Choices{NamesAllStops: true}); !errors.Is(err, http.ErrNotSupported) || r.pool.State().Opened {
			r.Errorf("the migration gives %v", err)
		}
	})
}

type withoutLiveness struct{ coordinator.Beacon }

func (withoutLiveness) Liveness(context.Context, duty.Epoch, []duty.ValidatorIndex) (map[duty.ValidatorIndex]bool, error) {
	return nil, http.ErrNotSupported
}

// That program asks for no stop, and does not watch the chain. It halts each key whose members are silent.
func TestAnEarlierPoolProgramMigratesNoUpgradedMember(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	revive(t, "943b0e31", func(r *revival) {
		r.startAll(released.Operators)
		greetAsV031 := func() error {
			pool := r.pool.State().Pool
			conn := testpool.Must(r.pool.Caller().Dial(r.ctx, r.pool.Operators()[0], manifest.ReaderKey(pool)))
			defer func() { _ = conn.Close() }()
			return testpool.Must(keyapi.Greet.AskOne(conn, keyapi.Greeting{Version: keyapi.Version - 1, Pool: pool}, time.Minute)).Err()
		}
		if err := greetAsV031(); err == nil || !strings.Contains(err.Error(), "must be upgraded") {
			r.Errorf("before the migration, its greeting gives %v", err)
		}
		draft := r.signOffline(migration.Choices{NamesAllStops: true})
		earlier := *draft
		earlier.StopsAreNamed = false
		if err := r.pool.ApplyOpening(r.ctx, &earlier, nil); !errors.Is(err, migration.ErrStaleDraft) {
			r.Fatalf("its draft gives %v", err)
		}
		r.must(r.pool.ApplyOpening(r.ctx, draft, nil))
		time.Sleep(epoch)
		r.must(greetAsV031())
	})
}
