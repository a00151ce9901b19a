package coordinator_test

import (
	"crypto/ed25519"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// A thief of the hot key who can write to the store logs a stop whose former members are its own.
func TestAStopSignedByMadeUpMembersExportsNoHistory(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		w.orderStop(secret)
		state := w.pool.State()
		forged := manifest.Certificate{Sharing: must(state.StopSharing(state.Validators[old.Ticket]))}
		forged.LowWatermark = w.nextWatermark()
		var keys []ed25519.PrivateKey
		for place := range forged.Former {
			public, key, err := ed25519.GenerateKey(nil)
			w.ok(err)
			forged.Former[place].Identity = manifest.Key(public)
			keys = append(keys, key)
		}
		for place, m := range forged.Former {
			forged.Handovers = append(forged.Handovers, forged.SignHandover(m.ID, keys[place], forged.LowWatermark))
		}
		outcome := poollog.OutcomeOf(&forged.Sharing, forged.LowWatermark)
		w.ok(w.hotKey().append(poollog.Change{Sharings: []poollog.Outcome{outcome}}))
		w.ok(w.pool.Close())
		tampered := must(store.Open(w.Context(), w.path("pool", coordinator.StoreFile), state.Pool, nil))
		w.ok(tampered.SaveCertificates([]*manifest.Certificate{&forged}))
		w.ok(tampered.Close())
		w.pool = w.open("pool")
		w.pass(1)
		history, _ := w.stop(secret)
		if history != (duty.Watermark{}) {
			w.stoppedUnder(old, history)
		}
	})
}

// Every member stores its limits, and answers a Handover step in time only if it has at most 8 questions.
func TestHandoversThatNobodyAnsweredInTimeAreFinishedInSmallerBatches(t *testing.T) {
	t.Parallel()
	shape{operators: 4, capacity: 20}.run(t, func(w *world) {
		w.create(slices.Repeat([][]id{four}, 20)...)
		w.pool.FirstBatch = 32
		var late sync.Map
		w.hooks(nil, func(of id, toPool bool, b []byte) error {
			if !toPool && asksFor(b, keyapi.Handover.Name) {
				if len(must(keyapi.RequestFormat.Decode(b[4:])).Questions) > 8 {
					late.Store(of, true)
				}
			}
			if toPool {
				if _, isLate := late.LoadAndDelete(of); isLate {
					time.Sleep(2 * w.pool.Timeout)
				}
			}
			return nil
		})
		w.done(w.refresh(), nil)
	})
}
