package released_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/migrate"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

// A takeover has dropped a key's import. Only the dropped entries show that.
func TestADroppedImportIsDealtAgainOnlyOnceItsHoldersAnswer(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		runUpgrade(t, 0, func(h *history) {
			keystore := testpool.Must(os.ReadFile(h.Path("owner", "keystore.json")))
			whole := testpool.Must(migrate.DecryptKeystore(keystore, vault.PasswordOf("not-for-real-stake")))[0]
			h.must(os.Remove(h.Path("pool", "dealt-imports.json")))
			_ = os.Remove(h.Path("guardian", "guardian.vault.dealt-imports.json"))
			dave := h.vaultOf("dave").Contents() // a witness at the time of the import, who never runs here
			h.keys[dave.Record.ID] = dave.Identity
			log := h.oldLog()
			short := log.before(whole.PublicKey())
			short.order(poollog.Order{Admit: []manifest.OperatorRecord{log.state.Operators[h.idsOf("erin")[0]]}})
			short.decide(poollog.Change{Confirm: new(short.state.LastMandate)})
			short.takeOver(1, committees[0])
			short.admitSecondCommittee()
			dropped := h.Path("bob", operator.PoolsDir, fmt.Sprintf("%x.dropped", log.state.Pool[:]))
			h.must(os.WriteFile(dropped, nil, 0o600))
			for i := range log.entries {
				h.appendFrame(dropped, poollog.DecidedFormat.Encode(&log.entries[i]))
			}
			h.setNodes(everybody, true, 0, 1)
			h.start(everybody...)
			time.Sleep(2 * epoch)
			if h.migrateAnyhow(false); h.openedIn == 0 {
				h.Fatal("the pool has not migrated")
			}
			time.Sleep(2 * epoch)
			importAgain := func() error {
				options := planner.ValidatorOptions{Committee: h.idsOf(committees[1]...)}
				outcome, err := h.pool.Import(h.ctx, []coordinator.WholeKey{{Secret: whole}}, 4, 0, options)
				if err == nil && outcome.Err() != nil {
					err = fmt.Errorf("%+v", outcome)
				}
				return err
			}
			h.stop("erin")
			if err := importAgain(); !strings.Contains(fmt.Sprint(err), fmt.Sprint(h.idsOf("dave", "erin"), " may still sign")) {
				h.Fatalf("got %v, want a refusal", err)
			}
			h.start("erin")
			time.Sleep(epoch)
			h.must(importAgain())
			time.Sleep(8 * epoch)
			validator := slices.IndexFunc(h.Seen.Validators, func(v chain.ValidatorResult) bool { return v.PublicKey == whole.PublicKey() })
			if h.votesIn(2)[validator] == 0 {
				h.Error("the key has landed no vote")
			}
			h.judge()
		})
	})
}
