package coordinator_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// These stores have a deposit's row and no seal for it, as v0.1.0 leaves them. Another folder has the deposit's file.

func (w *world) createWithNoSeal() {
	before := w.store()
	key := w.create(four)[0].PublicKey
	w.restoreFolder(before)
	w.tamper(func(s *store.Store) { w.ok(s.AddDeposits(1, []tbls.PublicKey{key})) })
}

// The members' backups may yet bring the key back.
func TestADepositsRowWithNoSealKeepsAKeyFromBeingDiscarded(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.createWithNoSeal()
		for _, m := range four {
			w.nodes[m].change(func(c *sharedb.Contents) { clear(c.Validators) })
		}
		if w.status().Validators[0].Needs == coordinator.NeedsDiscard {
			w.Error("the status advises to give up a key that has its deposit")
		}
		if count := must(w.pool.Discard(w.Context())); count > 0 {
			w.Error("a key that has its deposit is given up")
		}
	})
}

func TestADepositsRowWithNoSealCountsOnceOverFMembersFindTheKeyOnTheChain(t *testing.T) {
	for found, written := range []bool{true, true, false} {
		t.Run(fmt.Sprint(found), func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				w.createWithNoSeal()
				falsify(w, four, keyapi.Survey, func(m id, _ tbls.PublicKey, h *keyapi.Holding) { h.Unindexed = int(m) > found })
				o := w.done(w.pool.Create(w.Context()))
				if o.Deposits != "" || (len(o.Recovered) > 0) != written {
					w.Errorf("the command writes %q and %q", o.Deposits, o.Recovered)
				}
			})
		})
	}
}

func TestADepositIsWrittenAlthoughTheFolderHasLostWhatItDealt(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four)
		w.cutAt(keyapi.Commit.Name, nil, func() { must(w.pool.Create(w.Context())) })
		w.ok(os.Remove(w.path("pool", "dealt-here.json")))
		w.reopen(w.store())
		w.warnsOfDeposit(w.done(w.pool.Create(w.Context())))
	})
}

// The hot key is changed because it was stolen. A store whose log lacks that change says that the old key is the hot one.
func TestTheSealOfAReplacedHotKeyIsNotBelieved(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		sealedByTheOldKey := w.store()
		must(w.pool.ReplaceHotKey(w.Context(), vault.Light))
		w.restoreFolder(sealedByTheOldKey)
		falsify(w, four, keyapi.Survey, func(_ id, _ tbls.PublicKey, h *keyapi.Holding) { h.Unindexed = true })
		if needs := w.status().Validators[0].Needs; needs != coordinator.NeedsDeposit {
			w.Errorf("only the old key says that the deposit was written, and it needs %q", needs)
		}
	})
}

// A command that catches up with the log must not sign the old key's notes anew.
func TestTheSealOfAReplacedHotKeyIsNotSignedAnew(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		sealedByTheOldKey := w.store()
		must(w.pool.ReplaceHotKey(w.Context(), vault.Light))
		w.restoreFolder(sealedByTheOldKey)
		falsify(w, four, keyapi.Survey, func(_ id, _ tbls.PublicKey, h *keyapi.Holding) { h.Unindexed = true })
		w.ok(w.pool.SetDelay(w.Context(), 2*poolDelay))
		must(w.pool.ReplaceHotKey(w.Context(), vault.Light))
		w.reopen(w.store())
		if needs := w.status().Validators[0].Needs; needs != coordinator.NeedsDeposit {
			w.Errorf("it needs %q", needs)
		}
	})
}

// The new hot key believes no seal, and some members have lost their shares, or all.
func TestAChangeOfTheHotKeyLetsNoKeyWithADepositBeDiscarded(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		sealedByTheOldKey := w.store()
		must(w.pool.ReplaceHotKey(w.Context(), vault.Light))
		w.restoreFolder(sealedByTheOldKey)
		for _, m := range four {
			w.nodes[m].change(func(c *sharedb.Contents) { clear(c.Validators) })
			if count := must(w.pool.Discard(w.Context())); count > 0 {
				w.Errorf("%d members have lost it, and it is given up", m)
			}
			w.reopen(w.store())
		}
	})
}
