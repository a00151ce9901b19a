package coordinator_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// stillSigns fails if the log has stopped a validator, or a member has limited its share.
func (w *world) stillSigns(c *manifest.Certificate) {
	w.Helper()
	w.pass(poolstate.Lead + 1)
	w.ok(w.pool.ReadLog(w.Context()))
	w.equal("stopped", w.pool.State().Validator(c.ValidatorID).Stopped(), false)
	for _, m := range c.Members.IDs() {
		if limit, stored := w.nodes[m].limit(c); stored {
			w.Errorf("operator %d signs nothing from epoch %d on", m, limit.Target)
		}
	}
}

// stallStop logs a stop that no member hands over, until the returned function is called.
func (w *world) stallStop(secret *tbls.SecretKey) (release func()) {
	fence := func(is bool) {
		for _, n := range w.nodes {
			n.fenced.Store(is)
		}
	}
	w.at("waiting for finality", 1, func() { fence(true) })
	history, _ := w.stopKey(secret)
	w.equal("the history of a stalled stop", history, duty.Watermark{})
	return func() { fence(false) }
}

func TestNoOtherCommandCarriesOutAnOpenStop(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		other := w.create(four)[1]
		w.ok(w.orderStop(old))
		w.done(w.pool.Refresh(w.Context(), []tbls.PublicKey{other.PublicKey}))
		w.done(w.pool.ResumeOrdered(w.Context()))
		w.fails("splitkey pool stop", must(w.pool.Resume(w.Context())))
		w.stillSigns(old)
		w.stoppedUnder(old, must(w.stopKey(secret)))
	})
}

func TestAnOpenStopIsNotLoggedWhileItWouldStall(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		w.ok(w.orderStop(old))
		w.nodes[1].kill()
		w.nodes[2].kill()
		w.refused("are not done", errorOf(w.stopKey(secret)))
		w.stillSigns(old)
	})
}

func TestAStopWaitsForMembersBehindTheFence(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		w.nodes[3].fenced.Store(true)
		w.nodes[4].kill()
		w.refused("are not done", errorOf(w.stopKey(secret)))
		w.stillSigns(old)
		w.nodes[3].fenced.Store(false)
		w.stoppedUnder(old, must(w.stopKey(secret)))
	})
}

func TestAnOlderHistoryDoesNotPassForAnExport(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		passes := func(history duty.Watermark) bool {
			return must(w.pool.HasExported(w.Context(), map[tbls.PublicKey]duty.Watermark{old.PublicKey: history}))
		}
		release := w.stallStop(secret)
		w.equal("the import's history passes for an unfinished stop's", passes(old.Floor()), false)
		release()
		history := must(w.stopKey(secret))
		w.restore(nil)
		w.equal("the import's history passes, and the exported one", []bool{passes(old.Floor()), passes(history)}, []bool{false, true})
	})
}

// Whoever runs a pool's PostgreSQL server can write to its store, and has no key.
func TestAForgedCertificateInTheStoreExportsNoHistory(t *testing.T) {
	for _, madeUp := range []bool{false, true} {
		t.Run(fmt.Sprint("made-up members sign it: ", madeUp), func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				secret, old := w.importedAndSigning()
				release := w.stallStop(secret)
				state := w.pool.State()
				v := state.Validator(old.ValidatorID)
				forged := manifest.Certificate{Sharing: state.StopSharing(v), History: v.History()}
				forged.LowWatermark = state.Watermark(v.Newest().FirstEpoch)
				if madeUp {
					var strangers []ed25519.PrivateKey
					forged.Former = slices.Clone(forged.Former)
					for place := range forged.Former {
						public, stranger, _ := ed25519.GenerateKey(nil)
						forged.Former[place].Identity, strangers = manifest.Key(public), append(strangers, stranger)
					}
					for place, m := range forged.Former {
						statement := manifest.HandoverStatement{Sharing: forged.Digest(), Watermark: forged.LowWatermark}
						forged.Handovers = append(forged.Handovers, statement.Sign(m.ID, strangers[place]))
					}
					w.ok(forged.Verify())
				}
				w.tamper(func(s *store.Store) { w.ok(s.SaveCertificates([]*manifest.Certificate{&forged})) })
				history, _ := w.stopKey(secret)
				w.equal("the history", history, duty.Watermark{})
				release()
				w.stoppedUnder(old, must(w.stopKey(secret)))
			})
		})
	}
}
