package coordinator_test

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/store"
)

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
			w.nodes[m].change(func(c *sharedb.Contents) { c.Validators.Clear() })
		}
		if w.status().Validators[0].Needs == report.NeedsDiscard {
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
		w.cutAt(keyapi.SignDeposit.Name, nil, func() { must(w.pool.Create(w.Context())) })
		w.ok(os.Remove(w.path("pool", "dealt-here.json")))
		w.reopen()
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
		if needs := w.status().Validators[0].Needs; needs != report.NeedsDeposit {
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
		w.reopen()
		if needs := w.status().Validators[0].Needs; needs != report.NeedsDeposit {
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
			w.nodes[m].change(func(c *sharedb.Contents) { c.Validators.Clear() })
			if count := must(w.pool.Discard(w.Context())); count > 0 {
				w.Errorf("%d members have lost it, and it is given up", m)
			}
			w.reopen()
		}
	})
}

// Operator 4 was replaced while it was down, and still has its share.
func TestAWriterOfTheStoreCannotMakeASilentFormerMemberLookErased(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		c := w.create(four)[0]
		w.nodes[4].kill()
		w.done(w.pool.Replace(w.Context(), 4, 5))
		if !slices.Contains(w.status().Validators[0].Unerased, 4) {
			w.Fatal("operator 4 counts as erased from the start")
		}
		w.tamper(func(s *store.Store) {
			w.ok(s.SaveErasures(store.Erasures{{ValidatorID: c.ValidatorID, Operator: 4}: 1}))
		})
		if !slices.Contains(w.status().Validators[0].Unerased, 4) {
			w.Error("the status no longer names operator 4, which has its share")
		}
	})
}

func TestAWriterOfTheStoreCannotWithholdADeposit(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four)
		w.cutAt(keyapi.SignDeposit.Name, nil, func() { must(w.pool.Create(w.Context())) })
		key := w.validators()[0].PublicKey
		w.tamper(func(s *store.Store) { w.ok(s.AddDeposits(1, []tbls.PublicKey{key})) })
		w.done(w.pool.Create(w.Context()))
		if len(w.deposits("pool")) != 1 {
			w.Error("pool create succeeds with no deposit")
		}
	})
}

// This folder has none of the files of the one that has written the deposit, as if they shared a database.
func TestAWriterOfTheStoreCannotHaveADepositWrittenAgain(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		before := w.store()
		w.create(four)
		w.ok(os.RemoveAll(w.path("pool", folder.DepositsDir)))
		w.restore(before)
		w.done(w.pool.Create(w.Context()))
		if len(w.deposits("pool")) > 0 {
			w.Error("another folder's deposit is written again as a fresh one")
		}
	})
}

// Two folders share a store. Its writer puts back the state in which the first had only planned.
func TestAnEarlierStateOfTheStoreGivesNoSecondFolderAFreshDeposit(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four)
		planned := w.store()
		second := w.open(w.copyFolder("second", folder.KeyFile, folder.StoreFile))
		if w.done(second.Create(w.Context())).Deposits == "" {
			w.Fatal("the second folder has written no deposit")
		}
		w.restore(planned)
		w.warnsOfDeposit(w.done(w.pool.Create(w.Context())))
		if len(w.deposits("pool")) > 0 {
			w.Error("the deposit is written again as a fresh one")
		}
	})
}

func TestTheStoresNotesOutlastAChangeOfTheHotKey(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.create(four)
		w.done(w.pool.Replace(w.Context(), 4, 5))
		w.pass(1)
		w.eraseOldShares()
		w.status()
		w.nodes[4].kill()
		w.ok(os.RemoveAll(w.path("pool", folder.DepositsDir)))
		w.reopen()
		must(w.pool.ReplaceHotKey(w.Context(), vault.Light))
		w.reopen()
		if s := w.status().Validators[0]; len(s.Unerased) > 0 || s.Needs == report.NeedsDeposit {
			w.Errorf("it needs %q, and %v have not erased their shares", s.Needs, s.Unerased)
		}
	})
}
