package coordinator_test

import (
	"bytes"
	"database/sql"
	"errors"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// flipped returns the pool's store with one bit flipped in a table's last row, or nil if the column is shorter.
func (w *world) flipped(sound []byte, table, column string, at int) []byte {
	path := w.path("flipped.db")
	w.ok(os.WriteFile(path, sound, 0o600))
	db := must(sql.Open("sqlite", path))
	defer func() { w.ok(db.Close()) }()
	var row int
	var value []byte
	w.ok(db.QueryRow(`SELECT rowid, `+column+` FROM `+table+` ORDER BY rowid DESC`).Scan(&row, &value))
	if at >= len(value) {
		return nil
	}
	value[at] ^= 1
	must(db.Exec(`UPDATE `+table+` SET `+column+` = ? WHERE rowid = ?`, value, row))
	return must(os.ReadFile(path))
}

func TestNoFlippedBitOfTheStoreIsBelieved(t *testing.T) {
	for table, column := range map[string]string{"entries": "record", "certificates": "record", "deposits": "pubkey"} {
		t.Run(table, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				w.create(four)
				sound, want := w.store(), w.clusterFile().Text()
				const stride = 29 // less than any key, digest or signature
				for at := 0; ; at += stride {
					damaged := w.flipped(sound, table, column, at)
					if damaged == nil {
						break
					}
					w.ok(w.pool.Close())
					w.ok(os.WriteFile(w.path("pool", coordinator.StoreFile), damaged, 0o600))
					opened, err := coordinator.Open(w.path("pool"), password)
					if err != nil {
						w.refused("pool.db cannot be used", err)
						w.ok(os.WriteFile(w.path("pool", coordinator.StoreFile), sound, 0o600))
						w.pool = w.open("pool")
						continue
					}
					w.ok(opened.Close())
					w.ok(os.WriteFile(w.path("pool", coordinator.StoreFile), damaged, 0o600))
					w.ok(os.Remove(w.path("pool", coordinator.ClusterFile)))
					w.pool = w.open("pool")
					w.done(w.pool.Create(w.Context()))
					if !bytes.Equal(w.clusterFile().Text(), want) || len(w.deposits()) != 1 {
						w.Fatalf("after a flip in byte %d the cluster file differs, or the deposits are %d", at, len(w.deposits()))
					}
					w.allCanExit(1)
				}
			})
		})
	}
}

func TestAFalseEntryLeavesTheStoreWithAWarning(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		entries := w.clusterFile().Entries
		entries[0].Quorum.Votes = entries[0].Quorum.Votes[:2] // the last entry's votes are sound
		w.tamper(func(s *store.Store) { w.ok(s.SaveEntries(entries)) })
		if w.pool.StoreWarning() == "" {
			w.Error("nobody is told that the store was edited")
		}
		w.done(w.pool.Resume(w.Context()))
		w.clusterFile()
		w.tamper(func(s *store.Store) {
			if dropped := must(s.Dropped()); len(dropped) > 0 {
				w.Errorf("%d false entries are kept as dropped ones", len(dropped))
			}
		})
		if warning := w.pool.StoreWarning(); warning != "" {
			w.Errorf("the store was not mended: %s", warning)
		}
	})
}

func TestFalseNotesLockNoPoolOut(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		signed := w.clusterFile().Entries[0].Mandate
		for _, notes := range []poollog.Notes{{HotKey: signed}, {Takeover: signed}, {Voided: math.MaxInt64}} {
			w.tamper(func(s *store.Store) { w.ok(s.SaveNotes(&notes)) })
			w.allCanExit(1)
		}
	})
}

func TestAFalseBatchNumberHidesNoDeposit(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.tamper(func(s *store.Store) { w.ok(s.AddDeposits(math.MaxInt64, []tbls.PublicKey{{1}})) })
		w.create(four)
		w.reopen(nil)
		w.done(w.pool.Create(w.Context()))
		if batches := must(os.ReadDir(w.path("pool", coordinator.DepositsDir))); len(batches) != 1 {
			w.Errorf("one deposit is in %d batches", len(batches))
		}
	})
}

// afterTheFounders leaves a pool of which no first operator runs. It returns the store of the first day.
func (w *world) afterTheFounders(takeOver bool) (old []byte) {
	old = w.store()
	w.create(four)
	if takeOver {
		w.takeOver(coordinator.TakeoverOptions{})
	}
	var newcomers []manifest.OperatorRecord
	for _, m := range []id{5, 6, 7, 8} {
		w.nodes[m] = w.newNode(m, 10)
		newcomers = append(newcomers, w.nodes[m].record)
	}
	w.serve(w.pool.Definition())
	for _, record := range newcomers {
		w.nodes[record.ID].start()
	}
	w.ok(w.pool.Add(w.Context(), newcomers...))
	time.Sleep(poolDelay)
	w.done(w.pool.Resume(w.Context()))
	for _, m := range four {
		w.done(w.pool.Replace(w.Context(), m, m+4))
		w.pass(1)
		w.nodes[m].kill()
	}
	return old
}

func TestALostStoreFindsThePoolAfterItsFoundersHaveLeft(t *testing.T) {
	for name, takeOver := range map[string]bool{"with no takeover": false, "after a takeover": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				stores := [][]byte{nil, w.afterTheFounders(takeOver)}
				for _, store := range stores {
					w.reopenWithClusterFile(store)
					w.allCanExit(1)
				}

				w.ok(os.Remove(w.path("pool", coordinator.ClusterFile)))
				for _, store := range stores {
					w.reopen(store)
					w.ok(w.pool.ReadLog(w.Context()))
					if !errors.Is(w.pool.CheckCurrent(), coordinator.ErrMayBeBehind) {
						w.Error("a log that nobody has confirmed counts as current")
					}
					w.ok(w.pool.Add(w.Context(), w.records(7)...))
					w.ok(w.pool.CheckCurrent())
					w.allCanExit(1)
				}
			})
		})
	}
}

func TestALogIsCurrentOnlyOnTheWordOfEnoughWitnesses(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.nodes[1].kill()
		w.ok(w.pool.ReadLog(w.Context()))
		w.ok(w.pool.CheckCurrent())

		w.nodes[2].kill()
		w.ok(w.pool.ReadLog(w.Context()))
		w.refused("op1 does not answer, op2 does not answer", w.pool.CheckCurrent())

		// The command may have chosen its validators by its first reading.
		w.nodes[2].start()
		w.ok(w.pool.ReadLog(w.Context()))
		w.refused("may be behind", w.pool.CheckCurrent())

		w.pool.Without = []id{1} // or else witness 2, which has just started, would wait for it
		w.orderPolicy()
		w.ok(w.pool.CheckCurrent())
	})
}

// The mender opens the pool for each piece of work, and checks only what has changed since.
func TestWhatAnEarlierOpeningHasCheckedVouchesForNothingElse(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		empty := w.store()
		forged := *w.create(four)[0]
		forged.Receipts = slices.Clone(forged.Receipts)
		forged.Receipts[0][0] ^= 1
		height := w.pool.State().Height
		access := coordinator.Access{ReadOnly: true, Checked: new(coordinator.Checked)}
		open := func() *coordinator.Pool {
			p := must(coordinator.OpenWith(w.Context(), w.path("pool"), access))
			w.ok(p.Close())
			return p
		}
		if len(open().Validators()) != 1 {
			w.Fatal("a sound certificate is passed over")
		}
		w.tamper(func(s *store.Store) { w.ok(s.SaveCertificates([]*manifest.Certificate{&forged})) })
		if len(open().Validators())+len(open().Validators()) > 0 {
			w.Error("a forged certificate of the same sharing is believed")
		}
		w.reopen(empty)
		if got := open().State().Height; got != height {
			w.Errorf("after a loss of the store, the log has %d of the cluster file's %d entries", got, height)
		}
	})
}
