package coordinator_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// Nobody lies in these tests, and no witness loses an entry.

func (w *world) killEach(ids ...id) {
	for _, m := range ids {
		w.nodes[m].kill()
	}
}

func (w *world) startEach(ids ...id) {
	for _, m := range ids {
		w.nodes[m].start()
	}
}

func (w *world) replaceTheGuardian() {
	next := must(coordinator.MakeGuardianKey(w.path("next"), password, vault.Light))
	w.ok(w.pool.SetGuardian(w.Context(), manifest.Guardian{Threshold: 1, Keys: []manifest.Key{next}}))
	time.Sleep(poolDelay)
	w.ok(w.pool.ReadAndConfirm(w.Context()))
	w.reopenOffline()
	w.ok(w.pool.UnlockGuardian(w.path("next"), password))
}

// moveAndForget moves a key from 1 to 4 to 5 to 8. Then only 1 to 4 run: they and the pool are back from backups.
func (w *world) moveAndForget(c *manifest.Certificate) {
	store := w.store()
	var restores []func()
	for _, m := range four {
		n := w.nodes[m]
		n.change(func(held *sharedb.Contents) {
			held.Change(c.PublicKey, func(v *sharedb.ValidatorShares) { v.Indexed = true })
		})
		backup := n.disk.Durable()
		restores = append(restores, func() {
			n.loseLog(c.Pool)
			n.disk = backup
			n.start()
		})
	}
	w.pass(1)
	w.done(w.pool.Move(w.Context(), []tbls.PublicKey{c.PublicKey}, []id{5, 6, 7, 8}))
	w.killEach(w.everyone()...)
	for _, restore := range restores {
		restore()
	}
	w.reopen(store)
}

// refusesARefresh has 1 to 4 answer as members do that are not cleared: they wait, and yet they hand over.
func (w *world) refusesARefresh(key tbls.PublicKey) {
	w.Helper()
	falsify(w, four, keyapi.Survey, func(_ id, _ tbls.PublicKey, h *keyapi.Holding) { h.Fenced = true })
	err := errorOf(w.pool.Refresh(w.Context(), nil))
	w.oneCommittee(key)
	w.refused("HANDED OVER TWICE", err)
}

// The former witnesses are back, and show the dropped move. The new ones never had it, so it may be made up.
func TestANewGuardianReleasesNoKeyWhoseMembersMayHaveHandedOver(t *testing.T) {
	inWorld(t, 12, func(w *world) {
		lost := []id{9, 10, 11, 12}
		w.ok(w.pool.SetWitnesses(w.Context(), lost))
		c := w.create(four)[0]
		w.moveAndForget(c)
		w.takeOver(coordinator.TakeoverOptions{Witnesses: four})
		w.replaceTheGuardian()
		w.startEach(lost...)

		w.refusesARefresh(c.PublicKey)

		w.ok(w.pool.SetWitnesses(w.Context(), lost))
		w.ok(w.pool.AppendDropped(w.Context()))
	})
}

// The log has the members' generation only since the takeover. Their shares are older, and so is their handover.
func TestAGenerationThatHasComeBackIsNotResharedWhileTheLostWitnessesAreSilent(t *testing.T) {
	inWorld(t, 12, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), []id{9, 10, 11, 12}))
		kept := w.pool.State().Height
		c := w.create(four)[0]
		w.moveAndForget(c)
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept, Witnesses: four})
		w.ok(w.pool.AppendDropped(w.Context()))

		w.refusesARefresh(c.PublicKey)
	})
}

// importUnderDroppedWitnesses has 13 to 16 become the witnesses and take a key. Then only 9 to 12 run, which have seen
// none of that. The pool's store is from before the call.
func (w *world) importUnderDroppedWitnesses(keys []coordinator.WholeKey, strangers ...id) {
	far, near := []id{13, 14, 15, 16}, []id{9, 10, 11, 12}
	w.ok(w.pool.SetWitnesses(w.Context(), four))
	old := w.store()
	w.killEach(near...)
	for _, m := range strangers {
		w.admit(m)
	}
	w.ok(w.pool.SetWitnesses(w.Context(), far))
	w.killEach(1, 2, 3, 4, 5, 6, 7, 8)
	w.done(w.importTo(keys, far...))
	w.killEach(far...)
	w.startEach(near...)
	w.reopen(old)
	w.takeOver(coordinator.TakeoverOptions{Witnesses: near})
}

// The first witnesses are back, and show whom they have admitted and named.
func TestNoKeyIsImportedWhileWitnessesWhoseAdmissionWasDroppedAreUnheard(t *testing.T) {
	t.Parallel()
	shape{operators: 12, strangers: 4, capacity: 10}.run(t, func(w *world) {
		keys, far := oneKey(), []id{13, 14, 15, 16}
		w.importUnderDroppedWitnesses(keys, far...)
		w.startEach(four...)
		_, err := w.importTo(keys, 9, 10, 11, 12)
		w.oneCommittee(keys[0].Secret.PublicKey())
		w.refused("witnesses before a takeover", err)

		for _, m := range far[:3] {
			w.admit(m)
			w.done(w.pool.Replace(w.Context(), m))
		}
		keys = oneKey()
		w.refused("witnesses before a takeover", errorOf(w.importTo(keys, 9, 10, 11, 12)))
		w.pool.Risked = publicKeys(keys)
		w.done(w.importTo(keys, 9, 10, 11, 12))
	})
}

// The new guardian cannot tell the entry that names them from one that a thief of the old one has made up.
func TestANewGuardianImportsNoKeyWhileDroppedWitnessesAreUnheard(t *testing.T) {
	inWorld(t, 16, func(w *world) {
		keys := oneKey()
		w.importUnderDroppedWitnesses(keys)
		w.replaceTheGuardian()
		w.startEach(four...)
		w.Logf("the import: %v", errorOf(w.importTo(keys, 9, 10, 11, 12)))
		w.oneCommittee(keys[0].Secret.PublicKey())
	})
}

// The gate knows the witnesses of a dropped entry by their ids alone.
func TestOperatorsWithTheIDsOfDroppedWitnessesDoNotAnswerForThem(t *testing.T) {
	t.Parallel()
	shape{operators: 12, strangers: 4, capacity: 10}.run(t, func(w *world) {
		keys, far := oneKey(), []id{13, 14, 15, 16}
		w.importUnderDroppedWitnesses(keys, far...)
		real := map[id]*node{}
		for _, m := range far[:3] {
			real[m] = w.nodes[m]
			n := w.newNode(m, 10)
			n.folder += "-other"
			w.nodes[m] = n
		}
		w.serve(w.pool.Definition())
		for _, m := range far[:3] {
			n := w.nodes[m]
			n.start()
			w.admit(m)
		}
		w.startEach(four...)
		_, err := w.importTo(keys, 9, 10, 11, 12)
		t.Logf("import: %v", err)
		w.killEach(far[:3]...)
		for m, n := range real {
			w.nodes[m].last.running.Wait()
			w.nodes[m] = n
		}
		w.oneCommittee(keys[0].Secret.PublicKey())
	})
}
