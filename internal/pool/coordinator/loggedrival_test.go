package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

var (
	firstWitnesses = []id{5, 6, 7, 8}
	loggedList     = []id{9, 10, 11, 12}
	certifiedList  = []id{13, 14, 15, 16}

	secondTakeover = map[string]bool{"the takeover is noted": false, "a second one has overruled it": true}
)

// rivalTheLoggedChange has a command log a change of a key of 1 to 4, and die. A takeover drops that unseen, and the key
// moves to 13 to 16. Those go out of reach, 1 to 4 go back to older disks, and the store to the logged change.
// The folder and the guardian have their notes.
func (w *world) rivalTheLoggedChange(keys wholeKeys, change func()) {
	w.ok(w.pool.SetWitnesses(w.Context(), firstWitnesses))
	w.done(w.importTo(keys, four...))
	w.pass(4)
	w.clearDoppelgangerChecks()
	before, backups := w.store(), map[id]backup{}
	for _, m := range four {
		backups[m] = w.nodes[m].backUp()
	}
	restore := func() {
		for m, b := range backups {
			w.nodes[m].kill()
			w.nodes[m].loseLog(w.pool.State().Pool)
			w.nodes[m].restoreVault(backup{vault: b.vault.Clone()})
			w.nodes[m].restoreLog(b)
		}
	}
	w.killEach(certifiedList...)
	w.cutAt(keyapi.Handover.Name, nil, change)
	logged := w.store()
	if len(w.theValidator().Generations) != 2 {
		w.Fatal("the change is not in the log")
	}

	w.killEach(firstWitnesses...)
	w.killEach(loggedList...)
	restore() // stands for members that the entry has not reached
	for _, m := range four {
		w.nodes[m].isCleared = true
	}
	w.startEach(four...)
	w.startEach(certifiedList...)
	w.reopenWithNotes(before)
	w.takeOver(coordinator.TakeoverOptions{Witnesses: certifiedList})
	w.done(w.pool.Move(w.Context(), []tbls.PublicKey{keys[0].Secret.PublicKey()}, certifiedList))
	w.pass(2)

	w.killEach(certifiedList...)
	restore()
	for _, m := range four {
		w.nodes[m].isCleared = false
	}
	w.startEach(firstWitnesses...)
	w.startEach(four...)
	w.startEach(loggedList...)
	w.reopenWithNotes(logged)
}

func TestNoLoggedMoveIsFinishedBesideAnotherBranch(t *testing.T) {
	for name, takesOver := range secondTakeover {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 16, func(w *world) {
				keys := oneKey()
				w.rivalTheLoggedChange(keys, func() { must(w.pool.Move(w.Context(), []tbls.PublicKey{keys[0].Secret.PublicKey()}, loggedList)) })
				if takesOver {
					w.takeOver(coordinator.TakeoverOptions{Witnesses: firstWitnesses})
				}
				_, err := w.pool.Resume(w.Context())
				w.oneCommittee(keys[0].Secret.PublicKey())
				w.refused("GETS SLASHED", err)
			})
		})
	}
}

func TestALoggedStopExportsNothingBesideAnotherBranch(t *testing.T) {
	inWorld(t, 16, func(w *world) {
		keys := oneKey()
		w.rivalTheLoggedChange(keys, func() { _, _ = w.stop(keys[0].Secret) })
		w.takeOver(coordinator.TakeoverOptions{Witnesses: firstWitnesses})
		exported, err := w.stop(keys[0].Secret)
		if exported != (duty.Watermark{}) {
			w.Fatalf("the owner's next client signs from %+v, and so do the members on the other branch", exported)
		}
		w.refused("GETS SLASHED", err)
	})
}

// The first import was logged, and got no certificate. So its owner took the risk of a second, after a takeover.
func TestNoLoggedImportIsFinishedBesideAnotherBranch(t *testing.T) {
	for name, takesOver := range secondTakeover {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 8, func(w *world) {
				keys := oneKey()
				key := keys[0].Secret.PublicKey()
				w.ok(w.pool.SetWitnesses(w.Context(), four))
				before := w.store()
				w.killEach(farFour...)
				w.cutAt(keyapi.Commit.Name, nil, func() { must(w.importTo(keys, four...)) })
				w.swapOperators(four, farFour)
				w.reopenWithNotes(before)
				w.takeOver(coordinator.TakeoverOptions{Witnesses: farFour})
				w.pool.Risked = []tbls.PublicKey{key}
				w.done(w.importTo(keys, farFour...))

				w.swapOperators(farFour, four)
				w.reopenWithNotes(before)
				if takesOver {
					w.takeOver(coordinator.TakeoverOptions{Witnesses: four})
				}
				_, err := w.importTo(keys, four...)
				if _, certified := w.nodes[1].stored().Validators[key]; certified {
					w.Fatal("the first list has a certificate too")
				}
				w.refused("GETS SLASHED", err)
			})
		})
	}
}

// Only the store has the certificate. It is the members' copies that put an import in service.
func TestNoStoredCertificateIsGivenOutBesideAnotherBranch(t *testing.T) {
	for name, takesOver := range secondTakeover {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 8, func(w *world) {
				keys := oneKey()
				key := keys[0].Secret.PublicKey()
				w.ok(w.pool.SetWitnesses(w.Context(), four))
				before := w.store()
				w.killEach(farFour...)
				w.cutAt(keyapi.Commit.Name, nil, func() { must(w.importTo(keys, four...)) })
				withCertificate := w.store()
				w.swapOperators(four, farFour)
				w.reopenWithNotes(before)
				w.takeOver(coordinator.TakeoverOptions{Witnesses: farFour})
				w.pool.Risked = []tbls.PublicKey{key}
				w.done(w.importTo(keys, farFour...))

				w.swapOperators(farFour, four)
				w.reopenWithNotes(withCertificate)
				if takesOver {
					w.takeOver(coordinator.TakeoverOptions{Witnesses: four})
				}
				_, resumed := w.pool.Resume(w.Context())
				_, imported := w.importTo(keys, four...)
				w.cutAt(keyapi.Survey.Name, four, func() { _, _ = w.importTo(keys, four...) }) // and answer again in time
				if _, certified := w.nodes[1].stored().Validators[key]; certified {
					w.Fatal("the first list has a certificate too")
				}
				w.refused("GETS SLASHED", resumed)
				w.refused("GETS SLASHED", imported)
			})
		})
	}
}

// The other branch has shown its move, which the log cannot take.
func TestNoLoggedMoveIsFinishedBesideADroppedOne(t *testing.T) {
	inWorld(t, 16, func(w *world) {
		keys := oneKey()
		key := keys[0].Secret.PublicKey()
		w.rivalTheLoggedChange(keys, func() { must(w.pool.Move(w.Context(), []tbls.PublicKey{key}, loggedList)) })
		w.takeOver(coordinator.TakeoverOptions{Witnesses: firstWitnesses})
		w.hooks(func(id, id, []byte) []byte { return nil }, nil) // so the former members get no certificate from them
		w.startEach(certifiedList...)
		_, err := w.pool.Resume(w.Context())
		w.oneCommittee(key)
		w.refused("the log has an unfinished change", err)
	})
}

// Nothing has happened on the other branch, and nobody can tell but the members.
func TestALoggedMoveIsFinishedAfterTwoTakeoversOnItsMembersWordOrAtTheOwnersRisk(t *testing.T) {
	for name, cleared := range map[string]bool{"they are cleared": true, "it is risked": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 8, func(w *world) {
				w.ok(w.pool.SetWitnesses(w.Context(), four))
				key := w.create(four)[0].PublicKey
				w.cutAt(keyapi.Handover.Name, nil, func() { w.refresh() })
				for _, m := range four {
					w.nodes[m].isCleared = cleared
				}
				w.pass(2)
				w.reopenWithNotes(w.takeOverUnknown())
				w.takeOver(coordinator.TakeoverOptions{Witnesses: four})
				if !cleared {
					w.refused("the log has an unfinished change", errorOf(w.pool.Resume(w.Context())))
					w.pool.Risked = []tbls.PublicKey{key}
				}
				w.done(w.pool.Resume(w.Context()))
				if c := w.certificateOf(key); c.Generation != 1 {
					w.Errorf("the key is in generation %d", c.Generation)
				}
			})
		})
	}
}
