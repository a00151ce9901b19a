package coordinator_test

import (
	"os"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// Operator 4 was replaced while it was down, and still has its share.
func TestAWriterOfTheStoreCannotMakeASilentFormerMemberLookErased(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		c := w.create(four)[0]
		w.nodes[4].kill()
		w.done(w.pool.Replace(w.Context(), 4, 5))
		if !slices.Contains(w.status().Validators[0].Unerased, 4) {
			w.Fatal("operator 4 counts as erased from the start")
		}
		w.tamper(func(s *store.Store) { w.ok(s.SaveErasures(store.Erasures{{Ticket: c.Ticket, Operator: 4}: 1})) })
		if !slices.Contains(w.status().Validators[0].Unerased, 4) {
			w.Error("the status no longer names operator 4, which has its share")
		}
	})
}

func TestAWriterOfTheStoreCannotWithholdADeposit(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four)
		w.cutAt(keyapi.Commit.Name, nil, func() { must(w.pool.Create(w.Context())) })
		key := w.pool.Validators()[0].PublicKey
		w.tamper(func(s *store.Store) { w.ok(s.AddDeposits(1, []tbls.PublicKey{key})) })
		w.done(w.pool.Create(w.Context()))
		if len(w.deposits()) != 1 {
			w.Error("pool create succeeds with no deposit")
		}
	})
}

// This folder has none of the files of the one that has written the deposit, as if they shared a database.
func TestAWriterOfTheStoreCannotHaveADepositWrittenAgain(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		before := w.store()
		c := w.create(four)[0]
		w.ok(os.RemoveAll(w.path("pool", coordinator.DepositsDir)))
		w.reopen(before)
		w.tamper(func(s *store.Store) { w.ok(s.AddPlannedHere([]manifest.Digest{c.Ticket})) })
		w.done(w.pool.Create(w.Context()))
		if len(w.deposits()) > 0 {
			w.Error("another folder's deposit is written again as a fresh one")
		}
	})
}

// Two folders share a store. Its writer puts back the state in which the first had only planned.
func TestAnEarlierStateOfTheStoreGivesNoSecondFolderAFreshDeposit(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four)
		planned := w.store()
		second := w.open(w.copyFolder("second"))
		if w.done(second.Create(w.Context())).Deposits == "" {
			w.Fatal("the second folder has written no deposit")
		}
		w.reopen(planned)
		w.warnsOfDeposit(w.done(w.pool.Create(w.Context())))
		if len(w.deposits()) > 0 {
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
		w.ok(os.RemoveAll(w.path("pool", coordinator.DepositsDir)))
		w.reopen(w.store())
		must(w.pool.ReplaceHotKey(w.Context(), vault.Light))
		w.reopen(w.store())
		if s := w.status().Validators[0]; len(s.Unerased) > 0 || s.Needs == coordinator.NeedsDeposit {
			w.Errorf("it needs %q, and %v have not erased their shares", s.Needs, s.Unerased)
		}
	})
}
