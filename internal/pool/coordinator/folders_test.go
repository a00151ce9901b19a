package coordinator_test

import (
	"crypto/rand"
	"os"
	"time"

	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/mandatefile"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// store returns a backup of the pool's store.
func (w *world) store() []byte { return must(os.ReadFile(w.path("pool", folder.StoreFile))) }

// restore starts the pool afresh from a backup of its store, with no cluster file. With no backup, the store is lost.
func (w *world) restore(store []byte) {
	w.ok(os.RemoveAll(w.path("pool", folder.ClusterFile)))
	w.restoreBesideClusterFile(store)
}

func (w *world) restoreBesideClusterFile(store []byte) {
	w.ok(w.pool.Close())
	w.ok(os.WriteFile(w.path("pool", folder.StoreFile), store, 0o600))
	w.pool = w.open("pool")
}

// restoreFolder is restore for a backup that has no deposits either.
func (w *world) restoreFolder(store []byte) {
	w.ok(os.RemoveAll(w.path("pool", folder.DepositsDir)))
	w.restore(store)
}

func (w *world) reopenOffline() {
	w.ok(w.pool.Close())
	w.pool = w.openOffline("pool")
}

// tamper stands for somebody who can write the store, and has no key.
func (w *world) tamper(change func(*store.Store)) {
	w.ok(w.pool.Close())
	tampered := must(store.Open(w.Context(), w.path("pool", folder.StoreFile), w.pool.State().Pool, nil))
	change(tampered)
	w.ok(tampered.Close())
	w.pool = w.open("pool")
}

// signed returns some orders as the guardian signs them unread.
func (w *world) signed(orders ...mandate.Order) *mandatefile.File {
	w.ok(w.pool.ReadLog(w.Context()))
	state := w.pool.State()
	file := &mandatefile.File{Mandates: must(state.Draft(time.Now(), orders...))}
	w.ok(file.Sign(must(folder.LoadGuardianKey(w.path("guardian"), password))))
	return file
}

// order has somebody with both keys and no command send an order. It returns once that is final.
func (w *world) order(order mandate.Order) error {
	other := w.open(w.copyFolder(rand.Text(), folder.KeyFile))
	w.ok(other.ReadLog(w.Context()))
	state := other.State()
	drafts, err := state.Draft(time.Now(), order)
	if err != nil {
		return err
	}
	mandate.SignAll(drafts, must(folder.LoadGuardianKey(w.path("guardian"), password)))
	entry := poolstate.Entry{Expiry: state.Expiry(time.Now()), Mandate: &drafts[0]}
	w.ledger.Submit(must(entry.Write(state.Lane, other.Folder().HotKey())).Call())
	w.pass(4)
	return nil
}
