package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// A takeover has closed an open stop, so the owner may have destroyed the keystore. The witnesses and the members were
// away, and are back while all who know of the takeover are not. The store is old, and the folder has its note.
func TestAStopThatANotedTakeoverHasClosedIsNotCarriedOut(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), four))
		keys := oneKey()
		w.done(w.importTo(keys, four...))
		w.pass(3)
		w.clearDoppelgangerChecks()
		c := w.certificateOf(keys[0].Secret.PublicKey())
		w.orderStop(keys[0].Secret)
		old := w.store()
		w.killEach(four...)
		w.takeOver(coordinator.TakeoverOptions{Witnesses: farFour})
		if w.theValidator().Stopping() {
			w.Fatal("the takeover has left the stop open")
		}

		w.swapOperators(farFour, four)
		w.reopenWithNotes(old)
		_, err := w.pool.Resume(w.Context())
		w.pass(2)
		w.eraseOldShares()
		if !w.nodes[1].stored().Validators[c.PublicKey].Held() {
			w.Fatal("the shares are erased")
		}
		w.stillSigns(c)
		w.refused("the guardian has signed a takeover", err)
	})
}

// The same, but the witnesses had logged the stop's sharing, and nobody had handed over.
func TestALoggedStopThatANotedTakeoverHasDroppedIsNotCarriedOut(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), four))
		keys := oneKey()
		w.done(w.importTo(keys, four...))
		w.pass(3)
		w.clearDoppelgangerChecks()
		c := w.certificateOf(keys[0].Secret.PublicKey())
		w.orderStop(keys[0].Secret)
		old := w.store()
		w.killEach(farFour...)
		w.cutAt(keyapi.Handover.Name, nil, func() { _, _ = w.stop(keys[0].Secret) })
		if !w.theValidator().Stopped() {
			w.Fatal("the stop's sharing is not in the log")
		}
		w.swapOperators(four, farFour)
		w.reopenWithNotes(old)
		w.takeOver(coordinator.TakeoverOptions{Witnesses: farFour})
		if w.theValidator().Stopping() || w.theValidator().Stopped() {
			w.Fatal("the takeover has left the stop open")
		}
		current := w.store()

		w.swapOperators(farFour, four)
		w.reopenWithNotes(old)
		_, err := w.pool.Resume(w.Context())
		w.pass(2)
		w.eraseOldShares()
		for _, m := range four {
			if !w.nodes[m].stored().Validators[c.PublicKey].Held() {
				w.Fatalf("operator %d has erased its share", m)
			}
		}
		w.refused("the guardian has signed a takeover", err)

		// The old log has the stop, so only the takeover's can show that the key signs.
		w.swapOperators(nil, farFour)
		w.reopenWithNotes(current)
		w.stillSigns(c)
		w.signsWith(c.Generation)
	})
}

// The takeover's witnesses answer, but have lost their logs. Their vaults tell them so.
func TestWitnessesThatHaveLostANotedTakeoverDoNotAnswerForIt(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), four))
		keys := oneKey()
		w.done(w.importTo(keys, four...))
		w.pass(3)
		w.clearDoppelgangerChecks()
		c := w.certificateOf(keys[0].Secret.PublicKey())
		w.orderStop(keys[0].Secret)
		old := w.store()
		w.killEach(four...)
		w.takeOver(coordinator.TakeoverOptions{Witnesses: farFour})
		w.pass(1)

		w.killEach(farFour...)
		for _, m := range farFour[:3] {
			w.nodes[m].loseLog(w.pool.State().Pool)
		}
		w.startEach(1, 2, 3, 4, 5, 6, 7)
		w.reopenWithNotes(old)
		_, err := w.pool.Resume(w.Context())
		w.pass(2)
		w.eraseOldShares()
		if !w.nodes[1].stored().Validators[c.PublicKey].Held() {
			w.Fatal("the shares are erased")
		}
		w.stillSigns(c)
		w.refused(lacksTakeover, err)
	})
}

// The first takeover has dropped the logged stop, and left the key in service. A second one keeps that stop.
func TestAStopThatASecondTakeoverKeepsIsFinishedOnlyWithTheKeystore(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), four))
		keys := oneKey()
		w.done(w.importTo(keys, four...))
		w.pass(3)
		w.clearDoppelgangerChecks()
		old := w.store()
		w.killEach(farFour...)
		w.cutAt(keyapi.Handover.Name, nil, func() { _, _ = w.stop(keys[0].Secret) })
		logged := w.store()
		w.swapOperators(four, farFour)
		w.reopenWithNotes(old)
		w.takeOver(coordinator.TakeoverOptions{Witnesses: farFour})

		w.swapOperators(farFour, four)
		w.reopenWithNotes(logged)
		w.takeOver(coordinator.TakeoverOptions{Witnesses: four})
		w.startEach(farFour...)
		outcome := must(w.pool.Resume(w.Context()))
		w.pass(2)
		w.eraseOldShares()
		for _, m := range four {
			if !w.nodes[m].stored().Validators[keys[0].Secret.PublicKey()].Held() {
				w.Fatalf("operator %d has erased its share", m)
			}
		}
		w.fails("run `splitkey pool stop` with the keystore", outcome)
		if exported := must(w.stop(keys[0].Secret)); exported.Target != w.epoch()+1 {
			w.Errorf("the export is %+v", exported)
		}
	})
}
