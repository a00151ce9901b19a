package coordinator_test

import (
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// After two takeovers only the commands hold a logged change back. In the tests of this file a thief has the hot key.

// finish does for a logged change of 1 to 4 what a command would, as far as the operators let it.
func (c *caller) finish(next manifest.Certificate, proofs []tbls.Signature) {
	next.LowWatermark = c.w.nextWatermark()
	_ = c.append(poollog.Change{Watermarks: outcomes(&next)})
	request := keyapi.HandoverRequest{
		Sharing: next.Sharing, Receipts: next.Receipts, Proofs: proofs, Watermark: next.LowWatermark, Epoch: c.w.epoch(),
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

func TestAThiefFinishesNoLoggedMoveBesideAnotherBranch(t *testing.T) {
	known.Bug(t, "S114", `generation 1 is with \[.*\], and with `)
	inWorld(t, 16, func(w *world) {
		keys := oneKey()
		key := keys[0].Secret.PublicKey()
		w.rivalTheLoggedChange(keys, func() { must(w.pool.Move(w.Context(), []tbls.PublicKey{key}, loggedList)) })
		w.takeOver(coordinator.TakeoverOptions{Witnesses: firstWitnesses})
		thief := w.hotKey()
		next := manifest.Certificate{}
		name := keyapi.SharingName{PublicKey: key, Digest: w.theValidator().Newest().Sharings[0].Digest}
		var proofs []tbls.Signature
		for _, m := range loggedList {
			receipt := must(put(thief.connect(m), keyapi.Show, name)).Receipt
			next.Sharing, next.Receipts = receipt.Sharing, append(next.Receipts, receipt.Signature)
			proofs = append(proofs, must(put(thief.connect(m), keyapi.Prove, keyapi.ProofRequest{SharingName: name, Epoch: w.epoch()})))
		}
		thief.finish(next, proofs)
		w.pass(2)
		w.oneCommittee(key)
	})
}

// The first takeover has left the key in service, so its owner may have destroyed the keystore.
func TestAThiefFinishesNoStopThatASecondTakeoverKeeps(t *testing.T) {
	known.Bug(t, "L60", `has erased its share`)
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
		thief := w.hotKey()
		stop := must(thief.state().StopSharing(w.theValidator()))
		thief.finish(manifest.Certificate{Sharing: stop}, nil)
		w.pass(2)
		w.eraseOldShares()
		for _, m := range four {
			if !w.nodes[m].stored().Validators[stop.PublicKey].Held() {
				w.Fatalf("operator %d has erased its share", m)
			}
		}
	})
}
