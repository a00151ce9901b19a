package released_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/migrate"
	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/pool/claims"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

func TestAKeyThatAnEarlierReleaseImportedHasAClaimAfterTheMigration(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	revive(t, "943b0e31", func(r *revival) {
		r.startAll(released.Operators)
		r.migrate()
		keystore := testpool.Must(os.ReadFile(r.Path("owner", "keystore.json")))
		whole := testpool.Must(migrate.DecryptKeystore(keystore, vault.PasswordOf("not-for-real-stake")))[0]
		rival := r.emptyPool()
		isRefused := func() bool {
			_, err := rival.Import(r.ctx, []coordinator.WholeKey{{Secret: whole}}, 4, 0, planner.ValidatorOptions{})
			r.Log(err)
			return errors.Is(err, claims.ErrTaken)
		}
		if !isRefused() {
			r.Fatal("no pool holds the imported key's claim")
		}
		time.Sleep(4 * epoch)
		_, outcome, err := r.pool.Stop(r.ctx, []*tbls.SecretKey{whole})
		r.must(err)
		r.must(outcome.Err())
		if count := testpool.Must(r.pool.ReleaseClaims(r.ctx, []*tbls.SecretKey{whole})); count != 1 || isRefused() {
			r.Errorf("the stop has released %d claims, or the key is still refused", count)
		}
	})
}

// emptyPool returns another pool on the same chain, which no operator serves.
func (r *revival) emptyPool() *coordinator.Pool {
	ours, dir, guardian := r.pool.Definition(), r.TempDir(), filepath.Join(r.TempDir(), "guardian")
	testpool.Must(folder.Init(dir, folder.InitOptions{
		Definition: manifest.PoolDefinition{
			Name: "other", Network: ours.Network, ChainSpec: testpool.Must(r.pool.ChainSpec()), Withdrawal: ours.Withdrawal,
			Operators: ours.Operators, Policy: ours.Policy,
		},
		GuardianFile: guardian, Password: released.Password, GuardianPassword: released.GuardianPassword, Cost: vault.Light,
	}))
	other := &revival{T: r.T, Fixture: r.Fixture, host: r.host, beaconURL: r.beaconURL}
	other.pool = testpool.Must(coordinator.Open(dir, released.Password))
	r.Cleanup(func() { r.must(other.pool.Close()) })
	r.must(other.pool.UnlockGuardian(guardian, released.GuardianPassword))
	other.connectNodes()
	return other.pool
}
