package coordinator_test

import (
	"bytes"
	"database/sql"
	"errors"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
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
	for table, column := range map[string]string{"headers": "record", "bodies": "body", "certificates": "record", "deposits": "pubkey"} {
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
					w.ok(os.WriteFile(w.path("pool", folder.StoreFile), damaged, 0o600))
					opened, err := coordinator.Open(w.path("pool"), password)
					if err != nil {
						w.refused("pool.db cannot be used", err)
						w.ok(os.WriteFile(w.path("pool", folder.StoreFile), sound, 0o600))
						w.pool = w.open("pool")
						continue
					}
					w.ok(opened.Close())
					w.ok(os.WriteFile(w.path("pool", folder.StoreFile), damaged, 0o600))
					w.ok(os.Remove(w.path("pool", folder.ClusterFile)))
					w.pool = w.open("pool")
					w.done(w.pool.Create(w.Context()))
					if !bytes.Equal(w.clusterFile().Text(), want) || len(w.deposits("pool")) != 1 {
						w.Fatalf("after a flip in byte %d the cluster file differs, or the deposits are %d", at, len(w.deposits("pool")))
					}
					w.allCanExit(1)
				}
			})
		})
	}
}

func TestAFalseBatchNumberHidesNoDeposit(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.tamper(func(s *store.Store) { w.ok(s.AddDeposits(math.MaxInt64, []tbls.PublicKey{{1}})) })
		w.create(four)
		w.restore(nil)
		w.done(w.pool.Create(w.Context()))
		if batches := must(os.ReadDir(w.path("pool", folder.DepositsDir))); len(batches) != 1 {
			w.Errorf("one deposit is in %d batches", len(batches))
		}
	})
}

// afterTheFounders leaves a pool of which no first operator runs. It returns the store of the first day.
func (w *world) afterTheFounders() (old []byte) {
	old = w.store()
	w.create(four)
	w.ok(w.pool.Add(w.Context(), w.records(5, 6, 7, 8)...))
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
	shape{operators: 4, strangers: 4}.run(t, func(w *world) {
		stores := [][]byte{nil, w.afterTheFounders()}
		for _, store := range stores {
			w.restore(store)
			w.allCanExit(1)
		}
		w.done(w.pool.Resume(w.Context()))

		w.ledger.SetFault(poolsNode, ledger.Fault{NoHistory: true})
		for _, store := range stores {
			w.restoreBesideClusterFile(store)
			w.allCanExit(1)
			w.ok(w.pool.CheckCurrent())
		}
		for _, store := range stores {
			w.restore(store)
			w.refused("neither the execution node nor an operator", w.pool.ReadLog(w.Context()))
			w.ok(w.pool.Add(w.Context(), w.records(7)...))
			w.ok(w.pool.CheckCurrent())
			w.allCanExit(1)
		}
	})
}

func TestBadInputLosesNothing(t *testing.T) {
	tier.Quick(t)
	inWorld(t, 4, func(w *world) {
		ctx := w.Context()
		w.create(four)
		store := w.store()
		dir := w.path("pool")
		_, locked := coordinator.Open(dir, password)
		_, twice := folder.Init(dir, folder.InitOptions{})
		_, unknown := w.pool.Refresh(ctx, []tbls.PublicKey{{1}})
		_, size := w.pool.Resize(ctx, nil, 5)
		_, noSpare := w.pool.Replace(ctx, 4)
		altered := w.nodes[1].record
		altered.Capacity++
		badGraffiti := planner.ValidatorOptions{OwnPolicy: manifest.OwnPolicy{Graffiti: "caf\xe9"}}
		for want, err := range map[string]error{
			"another process":        errors.Join(locked, twice),
			"no validator of this":   unknown,
			"size of a committee":    size,
			"Admit another operator": noSpare,
			"not as its operator":    w.pool.Add(ctx, altered),
			"admitted operator 9":    w.pool.Plan([][]id{{1, 2, 3, 9}}, planner.ValidatorOptions{}),
			"from 1 to 32 ETH, not":  w.pool.Plan([][]id{four}, planner.ValidatorOptions{Gwei: 33e9}),
			"graffiti is UTF-8":      w.pool.Plan([][]id{four}, badGraffiti),
		} {
			w.refused(want, err)
		}
		w.initPool("other", "other.guardian", four)
		w.ok(w.pool.UnlockGuardian(w.path("other.guardian"), password))
		_, err := w.pool.Refresh(ctx, nil)
		w.refused("another pool's guardian", err)
		if !bytes.Equal(store, w.store()) {
			w.Error("the store has changed")
		}
	})
}

func TestAStoreThatCannotBeUsedIsLeftAsItIs(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.initPool("other", "other.guardian", four)
		w.ok(w.openOffline("other").Close())
		ours := w.store()
		w.ok(w.pool.Close())
		for want, store := range map[string][]byte{
			"belongs to another pool": must(os.ReadFile(w.path("other", folder.StoreFile))),
			"not a database":          bytes.Repeat([]byte("noise"), 1000),
			"malformed":               ours[:len(ours)/2],
		} {
			w.ok(os.WriteFile(w.path("pool", folder.StoreFile), store, 0o600))
			_, err := coordinator.Open(w.path("pool"), password)
			w.refused(want, err)
			w.refused("move it away", err)
			if !bytes.Equal(store, w.store()) {
				w.Error("the store has changed")
			}
		}
	})
}

func TestAnEditedPlanIsRefused(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.plan(four)
		edited := bytes.ReplaceAll(w.store(), codec.Marshal(four), codec.Marshal([]id{5, 6, 7, 8}))
		w.restore(edited)
		_, err := w.pool.Create(w.Context())
		w.refused("was edited", err)
		must(w.pool.Discard(w.Context()))
		w.create(four)
	})
}

func TestAFolderFromBeforeTheLogIsRefused(t *testing.T) {
	for _, old := range []string{"charter.json", "book.json", "registry.json"} {
		dir := t.TempDir()
		w := &world{T: t}
		w.ok(os.WriteFile(filepath.Join(dir, old), []byte("{}"), 0o600))
		_, err := coordinator.Open(dir, password)
		w.refused(old+" is from an older build", err)
		_, err = folder.Init(dir, folder.InitOptions{})
		w.refused(old+" is from an older build", err)
		if files := must(os.ReadDir(dir)); len(files) != 1 {
			t.Errorf("the folder now has %v", files)
		}
	}
}

// openReadOnly opens the pool's folder with no password, while the world's own pool holds the lock.
func (w *world) openReadOnly() *coordinator.Pool {
	return w.openWith("pool", folder.Access{ReadOnly: true})
}

// files returns all that the pool's folder holds, by path.
func (w *world) files() map[string]string {
	files := map[string]string{}
	w.ok(filepath.WalkDir(w.path("pool"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = string(must(os.ReadFile(path)))
		}
		return err
	}))
	return files
}

func TestAReaderThatIsCutOffAtAnyStepChangesNothing(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		old := w.store()
		w.create(four)
		w.restore(old) // so the reader has records and a certificate to fetch
		before := w.files()
		steps := int32(0)
		for wasCut := true; wasCut; steps++ {
			var passed atomic.Int32
			w.hook(func(id, bool, []byte) error {
				if passed.Add(1) > steps {
					return errors.New("connection reset")
				}
				return nil
			})
			reader := w.openReadOnly()
			status, err := reader.Summary(w.Context())
			w.ok(reader.Close())
			wasCut = passed.Load() > steps
			ready := err == nil && len(status.Validators) == 1 && status.Validators[0].CanSign()
			if !maps.Equal(before, w.files()) || steps == 0 && ready || !wasCut && !ready {
				t.Fatalf("after %d messages the folder has changed, or the status is wrong: %+v, %v", steps, status, err)
			}
		}
		if steps < 12 {
			t.Errorf("a status has only %d steps", steps)
		}
	})
}

func (w *world) execute(statement string) {
	db := must(sql.Open("sqlite", w.path("pool", folder.StoreFile)))
	must(db.Exec(statement))
	w.ok(db.Close())
}

func TestABodyThatTheStoreLosesBehindTheSnapshotIsFetchedAgain(t *testing.T) {
	for name, fault := range map[string]ledger.Fault{"from the node": {}, "from the operators": {NoHistory: true}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				// A stranger's record has no body in any copy, and must not count as lost.
				w.ledger.Submit(w.pool.State().Lane.Seal(w.nodes[1].identity, []byte("junk")).Call())
				w.create(four)
				w.reopen(folder.ClusterFile)
				w.execute(`DELETE FROM bodies`)
				w.ledger.SetFault(poolsNode, fault)
				if fault.NoHistory {
					w.refused("run this again", errorOf(w.pool.Resume(w.Context())))
					w.reopen()
				}
				w.done(w.pool.Resume(w.Context()))
				w.equal("validators in a file that verifies", len(w.certificates()), 1)
				w.reopen(folder.ClusterFile)
				w.done(w.pool.Resume(w.Context()))
			})
		})
	}
}

// refuseCertificates stands in for a full disk.
func (w *world) refuseCertificates() {
	w.execute(`CREATE TRIGGER full BEFORE INSERT ON certificates BEGIN SELECT RAISE(ABORT, 'disk is full'); END`)
}

func TestAResharingIsCommittedThoughItsCertificateCannotBeStored(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.refuseCertificates()
		w.refused("disk is full", errorOf(w.pool.Refresh(w.Context(), nil)))
		w.pass(1)
		key := w.validators()[0].PublicKey
		for _, m := range four {
			if held := w.nodes[m].stored().Validators.Get(key).Newest(); held.Generation != 1 {
				w.Errorf("operator %d has generation %d", m, held.Generation)
			}
		}
	})
}

func TestANewKeyWhoseCertificateCannotBeStoredIsNotDone(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four)
		w.refuseCertificates()
		o, err := w.pool.Create(w.Context())
		w.refused("disk is full", err)
		w.equal("done and deposits", []int{o.Done, len(w.deposits("pool"))}, []int{0, 0})
	})
}
