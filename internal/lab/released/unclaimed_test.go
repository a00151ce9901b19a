package released_test

import (
	"os"
	"testing"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/keys/migrate"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestAKeyThatAnEarlierReleaseImportedHasAClaimAfterTheMigration(t *testing.T) {
	t.Parallel()
	known.Bug(t, "S960", `no pool holds the imported key's claim`)
	revive(t, "943b0e31", func(r *revival) {
		r.startAll(released.Operators)
		r.migrate()
		keystore := testpool.Must(os.ReadFile(r.Path("owner", "keystore.json")))
		whole := testpool.Must(migrate.DecryptKeystore(keystore, vault.PasswordOf("not-for-real-stake")))[0].Bytes()
		head := testpool.Must(r.pool.Execution.Head(r.ctx))
		if claims := testpool.Must(r.pool.Execution.Claims(r.ctx, []duty.Address{wallet.ClaimKey(whole[:]).Address()}, head)); !claims[0].Held() {
			r.Error("no pool holds the imported key's claim")
		}
	})
}
