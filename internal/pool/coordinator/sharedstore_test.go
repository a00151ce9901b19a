package coordinator_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// turnTo closes the pool, and opens a folder with the store that all such folders share.
func (w *world) turnTo(name string) {
	w.ok(w.pool.Close())
	w.pool = w.openWith(name, folder.Access{Password: password, Cost: vault.Light, StoreURL: w.path("shared.db")})
}

func TestAThiefThatSharesTheStoreGetsNoDeposit(t *testing.T) {
	for name, isNoticed := range map[string]bool{"unnoticed": false, "after a new hot key": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				w.copyFolder("stolen", folder.KeyFile, folder.PayerFile, folder.DelegatedKeyFile(w.delegate(delegation(10, 0))))
				w.turnTo("stolen")
				w.plan([]id{2, 3, 4, 5})
				w.cutAt("sign-deposit", nil, func() { _, _ = w.pool.Create(w.Context()) })
				w.equal("the thief's keys, and its deposits", []int{len(w.validators()), len(w.deposits("stolen"))}, []int{1, 0})
				w.ok(w.pool.Folder().DropPlan())

				w.turnTo("pool")
				w.ok(w.pool.UnlockGuardian(w.path("guardian"), password))
				w.done(w.pool.Resume(w.Context()))
				if isNoticed {
					must(w.pool.ReplaceHotKey(w.Context(), vault.Light))
				}
				w.plan(four)
				w.done(w.pool.Create(w.Context()))
				w.equal("our files of deposits", len(must(filepath.Glob(w.path("pool", folder.DepositsDir, "*", "*.json")))), 1)
				w.equal("our new deposits", len(w.deposits("pool")), 1)
			})
		})
	}
}

func TestATopUpOfAllFundsNoKeyOfAThiefThatSharesTheStore(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.copyFolder("stolen", folder.KeyFile, folder.PayerFile, folder.DelegatedKeyFile(w.delegate(delegation(10, 0))))
		w.turnTo("stolen")
		stolen, o, err := w.pool.CreateOnce(w.Context(), coordinator.Request{Name: "stolen", Count: 1})
		w.done(o, err)
		w.turnTo("pool")
		w.ok(w.pool.UnlockGuardian(w.path("guardian"), password))
		w.pool.Beacon = listedStates{w, map[tbls.PublicKey]beacon.ValidatorState{
			stolen[0].PublicKey: {Status: "pending_initialized", Credentials: stolen[0].Credentials},
		}}
		w.refused("may be a thief's", lastError(w.pool.TopUp(w.Context(), nil, deposit.GweiPerEther)))
	})
}

func TestADamagedFileOfDepositsCostsOnlyItsOwnKeys(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.delegate(delegation(10, 0))
		w.createOnce("old", 1)
		later := w.createOnce("later", 1)[0]
		w.reopen()
		w.ok(os.Truncate(w.path("pool", folder.DepositsDir, "1", "deposit_data.json"), 0))
		w.equal("the keys that the folder vouches for", deposits.KeysHere(w.pool.Folder()), map[tbls.PublicKey]bool{later.PublicKey: true})
	})
}
