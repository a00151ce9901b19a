package logkeeper

import (
	"errors"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// migrating is a world whose pool has one key in its old log, and an empty lane. The members are the witnesses.
type migrating struct {
	*world
	old *oldlog.Pool
	key *manifest.Certificate
}

func runMigrating(t *testing.T, test func(migrating)) {
	var m migrating
	run(t, func() *testpool.Pool {
		m.old = oldlog.New(oldlog.Definition(8))
		m.key = m.old.Create(testpool.ValidatorID(100), testpool.Secret(100), members)
		return m.old.Lane()
	}, func(w *world) {
		m.world = w
		test(m)
	})
}

func (w migrating) folderWith(entries []poollog.Decided) string {
	folder := folderOf(w, *w.State.Definition)
	must(w, saveEntries(newArchive(folder, w.State.Pool, manifest.Key{}, nil).oldLog, entries))
	return folder
}

func (w migrating) upgrade(entries []poollog.Decided, ids ...cluster.OperatorID) (last *running) {
	for _, id := range ids {
		last = w.start(id, w.folderWith(entries))
	}
	w.pass(3 * slot)
	return last
}

func (w migrating) open() {
	w.Pool = w.old.Lane()
	w.write(func() { must(w, w.Land(oldlog.Seal(w.Pool, w.old.Opening(), testpool.GuardianKey))) })
}

func (w migrating) view(k *running) (View, error) {
	return k.View(w.Context(), w.State.Pool, w.epoch())
}

func (w migrating) ending(k *running) poollog.Ending {
	return testpool.Must(call{pool: k.pools()[w.State.Pool]}.ending(struct{}{}))
}

func TestBeforeTheMigrationAViewNeedsTheWitnesses(t *testing.T) {
	runMigrating(t, func(w migrating) {
		before := w.old.Entries
		w.old.Reshare(w.key, testpool.Secret(100), testpool.IDs(5, 8), 8)
		restored := w.upgrade(before, 1, 2)
		if view, err := w.view(restored); err != nil || !view.Unheard || w.ending(restored).Signature != nil {
			w.Errorf("two restored witnesses sign their end, or get a view that is heard: %v", err)
		}

		w.upgrade(w.old.Entries, 3)
		view, err := w.view(restored)
		if signed := w.ending(restored).Signature; err != nil || view.Unheard || view.OldLog != w.old.State.Head() ||
			signed == nil || *signed != poollog.SignEnd(restored.Identity, w.old.State.Entry) {
			w.Errorf("beside a third witness, it has come to %+v, and is unheard: %v, %v", view.OldLog, view.Unheard, err)
		}
		w.expect(restored, 1, 1, "")

		w.mu.Lock()
		delete(w.keepers, 3)
		w.mu.Unlock()
		w.pass(testpool.Epoch)
		if view, _ := w.view(restored); !view.Unheard {
			w.Error("what the witnesses said in an earlier epoch counts for a later start")
		}
	})
}

// An exit needs a fresh head, and no quorum of witnesses.
func TestBeforeTheMigrationAHeadNeedsOthersWithTheSameLog(t *testing.T) {
	runMigrating(t, func(w migrating) {
		k := w.upgrade(w.old.Entries, 1, 5)
		if _, known := k.HeadEpoch(w.State.Pool); known {
			w.Error("it goes by a guardian that only one other operator confirms")
		}
		w.upgrade(w.old.Entries, 2)
		if epoch, _ := k.HeadEpoch(w.State.Pool); epoch != w.epoch() {
			w.Errorf("beside two witnesses its head is of epoch %d", epoch)
		}
	})
}

func (w migrating) writeAsAStranger() {
	w.write(func() { _ = w.Land(w.Seal(testpool.Identity(8), poolstate.Entry{})) })
	w.finalise()
}

func TestAStrangersRecordCostsAnUnmigratedPoolNoView(t *testing.T) {
	runMigrating(t, func(w migrating) {
		w.writeAsAStranger()
		_, err := w.view(w.upgrade(w.old.Entries, members...))
		must(w, err)
	})
}

func TestAPoolMigratesAfterAStrangersRecord(t *testing.T) {
	runMigrating(t, func(w migrating) {
		w.writeAsAStranger()
		k := w.upgrade(w.old.Entries, members...)
		if w.ending(k).Signature == nil {
			w.Error("a witness does not sign its end")
		}
		w.write(func() { must(w, w.Land(oldlog.Seal(w.Pool, w.old.Opening(), testpool.GuardianKey))) })
		_, err := w.view(w.restart(k))
		must(w, err)
	})
}

func TestAWitnessThatHasLostEntriesDoesNotCount(t *testing.T) {
	runMigrating(t, func(w migrating) {
		lost := w.start(1, w.folderWith(w.old.Entries), func(c *Config) {
			c.HasHadMore = func(manifest.Digest, poollog.Head) bool { return true }
		})
		if view, _ := w.view(w.upgrade(w.old.Entries, 2, 3)); !view.Unheard {
			w.Error("it makes up 2f+1")
		}
		if w.upgrade(w.old.Entries, 4); w.ending(lost).Signature != nil {
			w.Error("it signs its end")
		}
	})
}

func TestAViewShowsALockFromBeforeTheUpgradeUntilTheOpening(t *testing.T) {
	runMigrating(t, func(w migrating) {
		moved := poollog.Outcome{ValidatorID: w.key.ValidatorID, PublicKey: w.key.PublicKey, Generation: 1}
		entry := oldlog.Next(w.old.State, poollog.Change{Sharings: []poollog.Outcome{moved}})
		lock := &poollog.Lock{Entry: entry, Prepares: oldlog.Votes(poollog.Prepare, 1, entry, 1, 2, 3)}
		folder := w.folderWith(w.old.Entries)
		notes := poollog.NotesFormat.Encode(&poollog.Notes{Ballot: poollog.Ballot{Lock: lock}})
		must(w, newArchive(folder, w.State.Pool, manifest.Key{}, nil).oldNotes.save(notes))
		w.start(1, folder)
		k := w.upgrade(w.old.Entries, 2, 3)
		if view, _ := w.view(k); !slices.Equal(view.Locked, entry.Sharings) {
			w.Errorf("it shows %+v", view.Locked)
		}
		w.open()
		if view, err := w.view(k); err != nil || len(view.Locked) > 0 {
			w.Errorf("after the opening it shows %+v: %v", view.Locked, err)
		}
	})
}

// The restored folders do not know who the witnesses were at the end, and so take the opening for void.
func TestAShortOldLogShowsNothingOfAMigratedPool(t *testing.T) {
	runMigrating(t, func(w migrating) {
		before := w.old.Entries
		w.old.Order(poollog.Order{Witnesses: testpool.IDs(5, 8)})
		w.open()
		w.create(1)
		w.finalise()
		restored := w.upgrade(before, 1, 2, 3)
		_, hasReach := restored.Reach(w.State.Pool)
		_, hasHead := restored.HeadEpoch(w.State.Pool)
		if _, err := w.view(restored); !errors.Is(err, poolstate.ErrOldLog) || hasReach || hasHead {
			w.Errorf("its view gives %v; it has a reach: %v, and a head: %v", err, hasReach, hasHead)
		}
		w.expect(restored, 1, 1, NotMigrated)

		w.upgrade(w.old.Entries, 4)
		w.expect(restored, 2, 2, "")
		w.expect(w.restart(restored), 2, 2, "")
	})
}

// The second opening may be a draft that is applied late, or a rival folder's, which no command has looked at since.
func TestAShortOldLogTakesNoSecondOpening(t *testing.T) {
	runMigrating(t, func(w migrating) {
		before, second := w.old.Entries, oldlog.Seal(w.Pool, w.old.Opening(), testpool.GuardianKey)
		w.old.Order(poollog.Order{Witnesses: testpool.IDs(5, 8)})
		w.open()
		w.create(1)
		w.write(func() { _ = w.Land(second) })
		w.finalise()
		if view, err := w.view(w.upgrade(before, 1, 2, 3)); err == nil {
			w.Errorf("it has a view, with %d of the pool's %d validators", view.State.Count(), w.State.Count())
		}
	})
}

func TestRestoredFolderFindsTheLaneOfAMigratedPool(t *testing.T) {
	runMigrating(t, func(w migrating) {
		w.open()
		w.create(1)
		entries := w.old.Entries

		other := oldlog.New(*w.State.Definition)
		other.Create(testpool.ValidatorID(101), testpool.Secret(101), members)
		behind, forked := w.upgrade(entries[:1], 1), w.upgrade(other.Entries, 2)
		forged := w.upgrade([]poollog.Decided{entries[0], {Entry: entries[1].Entry}}, 3)
		for _, k := range []*running{behind, forked, forged} {
			if _, err := k.View(w.Context(), w.State.Pool, w.epoch()+3); !errors.Is(err, poolstate.ErrOldLog) {
				w.Errorf("with no end of the old log: %v", err)
			}
		}

		w.old.Order(poollog.Order{Retire: []cluster.OperatorID{8}})
		beyond := w.upgrade(w.old.Entries, 4)
		w.finalise()
		for _, k := range []*running{behind, forked, forged, beyond} {
			w.expect(k, 2, 2, "")
			if stored := StoredLogs(k.Folder, k.Self.Identity, 0)[w.State.Pool].Final; stored.Count() != 2 || !stored.Admitted(8) {
				w.Errorf("the files of operator %d fold to %+v", k.Self.ID, stored.Terms)
			}
		}
		if kept := newArchive(forked.Folder, w.State.Pool, manifest.Key{}, nil).readDropped(); len(kept) != len(other.Entries) {
			w.Errorf("it has kept %d entries of its own branch", len(kept))
		}
	})
}
