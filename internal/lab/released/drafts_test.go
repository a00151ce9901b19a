package released_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/mandatefile"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/migration"
)

// signOffline drafts the migration in a folder that has no guardian at hand, and has the guardian sign the file.
func (r *revival) signOffline(choices migration.Choices) *mandatefile.File {
	online := r.pool
	r.must(online.Close())
	r.pool = testpool.Must(coordinator.Open(r.Path("pool"), released.Password))
	r.pool.Sockets, r.pool.Beacon, r.pool.Execution = online.Sockets, online.Beacon, online.Execution
	err := r.pool.Migrate(r.ctx, choices, vault.Light, func(*migration.OldLog) {})
	unsigned, isUnsigned := errors.AsType[*coordinator.UnsignedError](err)
	if !isUnsigned {
		r.Fatalf("got %v, want a draft", err)
	}
	r.must(manifest.Save(r.Path("draft.json"), unsigned.File))
	file := testpool.Must(mandatefile.Load(r.Path("draft.json")))
	r.must(file.Sign(testpool.Must(folder.LoadGuardianKey(r.Path("guardian", "guardian.vault"), released.GuardianPassword))))
	return file
}

func TestADraftOfTheMigrationErasesSharesOnlyBesideTheKeystore(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	revive(t, "943b0e31", func(r *revival) {
		keys := []tbls.PublicKey{r.leaveUnfinished(true).PublicKey}
		isHeld := func() bool {
			time.Sleep(8 * epoch)
			return r.vaultOf("erin").Contents().Validators.Get(keys[0]).Held()
		}
		r.startAll(released.Operators)
		file := r.signOffline(migration.Choices{NamesAllStops: true, Owned: keys})
		if shown := testpool.Must(file.StateBefore()); shown == nil || shown.OldEnd != file.Mandates[0].OpenLane.End {
			r.Error("the draft does not show the guardian which key it erases")
		}
		if err := r.pool.Apply(r.ctx, file); err == nil || !strings.Contains(err.Error(), "--finish-stop") || !isHeld() {
			r.Fatalf("with no keystore: got %v, want a refusal that leaves the shares", err)
		}
		r.pool.Payment.ExportTo = r.Path("transactions.json")
		if err := r.pool.ApplyOpening(r.ctx, file, keys); err == nil || !strings.Contains(err.Error(), "Leave out --transactions") {
			r.Errorf("for a wallet: got %v, want a refusal", err)
		}
		r.pool.Payment.ExportTo = ""
		if r.must(r.pool.ApplyOpening(r.ctx, file, keys)); isHeld() {
			r.Error("with the keystore, the stop is not finished")
		}
	})
}

// Whoever knew that the guardian has revoked the folder's key may be gone, or back from an old disk.
func TestAMigrationKeepsNoHotKeyThatMayHaveBeenRevoked(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	revive(t, "943b0e31", func(r *revival) {
		r.startAll(released.Operators)
		former := manifest.KeyOf(r.pool.Folder().HotKey())
		r.migrate()
		if r.must(r.pool.CheckHotKey()); r.pool.FinalState().HotKey.Key == former {
			r.Error("the folder's key is still the pool's hot key")
		}
	})
}

func TestAHaltThatTheMembersHaveNotConfirmedIsReportedSo(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	revive(t, "943b0e31", func(r *revival) {
		r.haltAndStop()
		if halts := r.pool.Halts(r.ctx); len(halts) != 1 || halts[0].Key != r.Seen.Validators[0].PublicKey || len(halts[0].Unconfirmed) < 4 {
			r.Errorf("with all members down, the halts are %+v", halts)
		}
		defer r.startForAWhile(released.Operators...)()
		time.Sleep(epoch)
		if halts := r.pool.Halts(r.ctx); len(halts) != 1 || len(halts[0].Unconfirmed) > 0 {
			r.Errorf("with all members back, the halts are %+v", halts)
		}
	})
}
