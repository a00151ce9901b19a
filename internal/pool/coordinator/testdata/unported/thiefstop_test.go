package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// To these operators nothing has happened since the stop was logged. Others may have followed a takeover that has ended
// it, and the owner may have destroyed the keystore.
func TestAThiefFinishesNoStopThatItsOwnerHasLeftUnfinished(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		w.cutAt(keyapi.Handover.Name, nil, func() { _, _ = w.stop(secret) })
		stop := manifest.Certificate{Sharing: must(w.pool.State().StopSharing(w.theValidator()))}
		seen := must(stop.ProveStop(w.nextWatermark(), secret))
		w.pass(2)
		w.hotKey().failToFinishStop(nil)

		// Nor does it help to have seen the proof in the owner's request.
		thief := w.hotKey()
		stop.LowWatermark = w.nextWatermark()
		w.ok(thief.append(poollog.Change{Watermarks: outcomes(&stop)}))
		for _, logged := range thief.state().Validators[stop.Ticket].Newest().Sharings[0].Watermarks {
			request := keyapi.HandoverRequest{Sharing: stop.Sharing, Watermark: logged, Epoch: w.epoch(), Owner: seen}
			if _, err := put(thief.connect(1), keyapi.Handover, request); err == nil {
				w.Errorf("operator 1 hands over at %+v", logged)
			}
		}
		w.stoppedUnder(old, must(w.stop(secret)))
	})
}

// An earlier release's command sends none, here or in the handovers.
func TestARehearsalWithNoProofOfTheOwnerIsRefused(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		w.orderStop(secret)
		w.ok(w.pool.ReadLog(w.Context()))
		stop := must(w.pool.State().StopSharing(w.theValidator()))
		request := keyapi.HandoverRequest{Sharing: stop, Previous: old, Watermark: w.nextWatermark()}
		_, err := put(w.hotKey().connect(1), keyapi.RehearseStop, request)
		w.refused("needs its owner's proof", err)
		w.stoppedUnder(old, must(w.stop(secret)))
	})
}
