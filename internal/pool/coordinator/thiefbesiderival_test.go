package coordinator_test

import (
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// After two takeovers the gate holds a logged change back, but only for commands. In the tests of this file a thief has the hot key.

// finish does for a logged change of 1 to 4 what a command would, as far as the operators let it.
// With an owner, the request has a fresh proof of the whole key.
func (c *caller) finish(next manifest.Certificate, proofs []tbls.Signature, owner *tbls.SecretKey) {
	next.LowWatermark = c.w.nextWatermark()
	_ = c.append(poollog.Change{Watermarks: outcomes(&next)})
	request := keyapi.HandoverRequest{
		Sharing: next.Sharing, Receipts: next.Receipts, Proofs: proofs, Watermark: next.LowWatermark, Epoch: c.w.epoch(),
	}
	if owner != nil {
		request.Owner = must(next.ProveStop(next.LowWatermark, owner))
	}
	for _, m := range four {
		if handover, err := put(c.connect(m), keyapi.Handover, request); err == nil {
			next.Handovers = append(next.Handovers, handover)
		}
	}
	for _, m := range slices.Concat(four, next.Members.IDs()) {
		_ = ask(c.connect(m), keyapi.Commit, next)
	}
}

// finishLoggedMove is finish for the move to loggedList.
func (c *caller) finishLoggedMove() {
	v := c.w.theValidator()
	next := manifest.Certificate{}
	name := keyapi.SharingName{PublicKey: v.PublicKey, Digest: v.Newest().Sharings[0].Digest}
	var proofs []tbls.Signature
	for _, m := range loggedList {
		receipt := must(put(c.connect(m), keyapi.Show, name)).Receipt
		next.Sharing, next.Receipts = receipt.Sharing, append(next.Receipts, receipt.Signature)
		proofs = append(proofs, must(put(c.connect(m), keyapi.Prove, keyapi.ProofRequest{SharingName: name, Epoch: c.w.epoch()})))
	}
	c.finish(next, proofs, nil)
	c.w.pass(2)
}

// failToFinishStop is finish for a logged stop, after which every member must still have its share.
// The tests of rule 15 give it the owner's key, or rule 16 would refuse in its place.
func (c *caller) failToFinishStop(owner *tbls.SecretKey) {
	w := c.w
	stop := must(c.state().StopSharing(w.theValidator()))
	c.finish(manifest.Certificate{Sharing: stop}, nil, owner)
	w.pass(2)
	w.eraseOldShares()
	for _, m := range four {
		if !w.nodes[m].stored().Validators[stop.PublicKey].Held() {
			w.Fatalf("operator %d has erased its share", m)
		}
	}
}

func TestAThiefFinishesNoLoggedMoveBesideAnotherBranch(t *testing.T) {
	inWorld(t, 16, func(w *world) {
		keys := oneKey()
		key := keys[0].Secret.PublicKey()
		w.rivalTheLoggedChange(keys, func() { must(w.pool.Move(w.Context(), []tbls.PublicKey{key}, loggedList)) })
		w.takeOver(coordinator.TakeoverOptions{Witnesses: firstWitnesses})
		w.hotKey().finishLoggedMove()
		w.oneCommittee(key)
	})
}

// The second takeover drops the move too, and the guardian brings it back. That takes no evidence.
func TestAThiefFinishesNoMoveThatHasComeBackBesideAnotherBranch(t *testing.T) {
	inWorld(t, 16, func(w *world) {
		keys := oneKey()
		key := keys[0].Secret.PublicKey()
		var before uint64
		w.rivalTheLoggedChange(keys, func() {
			before = w.pool.State().Height
			must(w.pool.Move(w.Context(), []tbls.PublicKey{key}, loggedList))
		})
		w.takeOver(coordinator.TakeoverOptions{Keep: &before, Witnesses: firstWitnesses})
		w.ok(w.pool.AppendDropped(w.Context()))
		w.refused("GETS SLASHED", errorOf(w.pool.Resume(w.Context())))
		w.hotKey().finishLoggedMove()
		w.oneCommittee(key)
	})
}

// With the stop's certificate, the next `pool stop` would export a history while the other branch signs.
func TestARefusedStopOrdersNothingForAThiefToFinish(t *testing.T) {
	inWorld(t, 16, func(w *world) {
		keys := oneKey()
		w.rivalTheLoggedChange(keys, func() { _, _ = w.stop(keys[0].Secret) })
		w.takeOver(coordinator.TakeoverOptions{Witnesses: firstWitnesses})
		w.refused("GETS SLASHED", errorOf(w.stop(keys[0].Secret)))
		w.hotKey().failToFinishStop(keys[0].Secret)
	})
}

// The first takeover has left the key in service, so its owner may have destroyed the keystore.
func TestAThiefFinishesNoStopThatASecondTakeoverKeeps(t *testing.T) {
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
		w.hotKey().failToFinishStop(keys[0].Secret)

		for _, m := range four {
			w.nodes[m].isCleared = true
			w.nodes[m].restart()
		}
		w.hotKey().failToFinishStop(keys[0].Secret)
		if exported, err := w.stop(keys[0].Secret); err != nil || exported == (duty.Watermark{}) {
			w.Errorf("the owner's own stop has exported %+v: %v", exported, err)
		}
	})
}
