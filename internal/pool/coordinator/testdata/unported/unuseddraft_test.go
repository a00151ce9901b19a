package coordinator_test

import (
	"errors"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// The owner drafts a stop, thinks better of it, and destroys the keystore. A later mandate makes the draft stale.
// A thief of the guardian's keys and of the hot key finds the file, and signs a new mandate around its proof.
func TestTheProofInAStaleDraftStopsNoKey(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, _ := w.importedAndSigning()
		offline := w.openOffline(w.copyFolder("offline"))
		_, _, err := offline.Stop(w.Context(), []*tbls.SecretKey{secret})
		draft, isDraft := errors.AsType[*coordinator.UnsignedError](err)
		if !isDraft {
			w.Fatalf("with no guardian at hand: %v", err)
		}
		w.ok(w.pool.SetDelay(w.Context(), 2*poolDelay))
		if w.orderBlindly(draft.Mandates[0].Order) == nil {
			w.Error("the log has taken the proof of a stale draft")
		}
	})
}

// The thief also copies the owner's signature, and then signs as the owner of a key of its own.
func TestTheOwnersSignatureServesOnlyItsOwnMandate(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		ctx := w.Context()
		secret, old := w.importedAndSigning()
		_, _, err := w.openOffline(w.copyFolder("offline")).Stop(ctx, []*tbls.SecretKey{secret})
		draft, _ := errors.AsType[*coordinator.UnsignedError](err)
		stale := draft.Mandates[0]
		theirs := oneKey()
		w.done(w.importTo(theirs, four...))

		again := must(poollog.Draft(w.pool.State(), stale.Order))
		again[0].Signatures = stale.Signatures
		poollog.SignAll(again, w.bothKeys().guardians...)
		w.refused("has not signed this very mandate", w.pool.Apply(ctx, again))
		if w.Failed() {
			return // the proof is spent now
		}

		own := must(poollog.NewStop(w.pool.State().Pool, theirs[0].Secret, 1))
		both := must(poollog.Draft(w.pool.State(), poollog.Order{Stop: append(stale.Stop, own)}))
		w.ok(both[0].SignAsOwner(map[manifest.Digest]*tbls.SecretKey{
			own.Ticket: theirs[0].Secret, old.Ticket: theirs[0].Secret,
		}))
		poollog.SignAll(both, w.bothKeys().guardians...)
		w.refused("has not signed this very mandate", w.pool.Apply(ctx, both))
		w.stillSigns(old)
	})
}

func TestAnOfflineGuardianSignsTheStopOfTwoKeys(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := append(oneKey(), oneKey()...)
		w.done(w.importTo(keys, four...))
		w.pass(4)
		offline := w.openOffline(w.copyFolder("offline"))
		_, _, err := offline.Stop(w.Context(), []*tbls.SecretKey{keys[0].Secret, keys[1].Secret})
		draft, isDraft := errors.AsType[*coordinator.UnsignedError](err)
		if !isDraft {
			w.Fatalf("with no guardian at hand: %v", err)
		}
		w.ok(manifest.Save(w.path("stop.json"), poollog.MandateFile{Mandates: draft.Mandates}))
		file := must(poollog.LoadMandateFile(w.path("stop.json")))
		poollog.SignAll(file.Mandates, w.bothKeys().guardians...)
		if count := file.Mandates[0].GuardianSignatures(); count != 1 {
			w.Errorf("it has %d signatures of the guardian", count)
		}
		w.ok(offline.Apply(w.Context(), file.Mandates))
	})
}
