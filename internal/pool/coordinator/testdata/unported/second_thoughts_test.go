package coordinator_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// These tests have an order that was withdrawn, or whose time has not come, and a stop that must give no history.

// orderStop leaves a stop open, as `pool apply` does with a file that was signed on another machine.
func (w *world) orderStop(secret *tbls.SecretKey) poollog.Order {
	w.Helper()
	order := poollog.Order{Stop: []poollog.Stop{must(poollog.NewStop(w.pool.State().ChainStart(), secret, 1))}}
	w.ok(w.orderBlindly(order, secret))
	return order
}

// stillSigns fails if the log has stopped a validator, or a member has limited its share.
func (w *world) stillSigns(c *manifest.Certificate) {
	w.Helper()
	w.ok(w.pool.ReadLog(w.Context()))
	if w.pool.State().Validators[c.Ticket].Stopped() {
		w.Error("the validator is stopped for good")
	}
	for _, m := range c.Members.IDs() {
		if limit, stored := w.nodes[m].limit(c); stored {
			w.Errorf("operator %d signs nothing from epoch %d on", m, limit.Target)
		}
	}
}

// orderPolicy appends a mandate whose epoch has passed by the end of any takeover. That one cannot be appended again,
// and neither can any mandate after it.
func (w *world) orderPolicy() {
	must(w.pool.SetPolicy(w.Context(), 0, func(policy *manifest.Policy) { policy.FeeRecipient = duty.Address{3} }))
}

func TestTheProofOfAWithdrawnStopIsSpent(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		inTheLog := w.orderStop(secret)
		must(w.pool.Discard(w.Context()))
		w.refused("has served an earlier mandate", w.orderBlindly(inTheLog))
		w.done(w.pool.Resume(w.Context()))
		w.stillSigns(old)
		w.stoppedUnder(old, must(w.stop(secret)))
	})
}

func TestNoOtherCommandCarriesOutAnOpenStop(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		w.create(four)
		other := w.pool.Validators()[1]
		w.orderStop(secret)
		w.done(w.pool.Refresh(w.Context(), []tbls.PublicKey{other.PublicKey}))
		w.stillSigns(old)
		w.done(w.pool.ResumeExceptStops(w.Context()))
		w.stillSigns(old)
		w.fails("with the keystore", must(w.pool.Resume(w.Context())))
		w.stillSigns(old)
		w.stoppedUnder(old, must(w.stop(secret)))
	})
}

func TestAnOpenStopIsNotLoggedWhileItWouldStall(t *testing.T) {
	inWorld(t, 7, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), seven))
		secret, old := w.importedAndSigning()
		w.orderStop(secret)
		for _, m := range old.Members.IDs()[:2] {
			w.nodes[m].kill()
		}
		_, err := w.stop(secret)
		w.refused("", err)
		w.stillSigns(old)
	})
}

func TestAStopWaitsForMembersThatWouldRefuseItsWatermark(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		w.nodes[3].misled.Store(true)
		w.nodes[4].kill()
		_, err := w.stop(secret)
		w.stillSigns(old)
		w.refused("are not done", err)
		w.nodes[3].misled.Store(false)
		w.stoppedUnder(old, must(w.stop(secret)))
	})
}

func TestAStopWaitsForMembersBehindTheFence(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		w.nodes[3].change(func(contents *sharedb.Contents) {
			contents.Change(old.PublicKey, func(v *sharedb.ValidatorShares) { v.Indexed = true })
		})
		w.nodes[3].fenced.Store(true)
		w.nodes[4].kill()
		_, err := w.stop(secret)
		w.refused("nothing was changed", err)
		w.stillSigns(old)
		w.nodes[3].fenced.Store(false)
		w.stoppedUnder(old, must(w.stop(secret)))
	})
}

func TestAnOlderHistoryDoesNotPassForAnExport(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		passes := func(history duty.Watermark) bool {
			return must(w.pool.HasExported(w.Context(), map[tbls.PublicKey]duty.Watermark{old.PublicKey: history}))
		}
		w.cutAt(keyapi.Handover.Name, four, func() { _, _ = w.stop(secret) })
		if passes(old.LowWatermark) {
			w.Error("the history from before the import passes for that of an unfinished stop")
		}
		w.pass(1)
		history := must(w.stop(secret))
		w.reopen(nil)
		if passes(old.LowWatermark) || !passes(history) {
			w.Error("the history from before the import passes, or the exported one does not")
		}
	})
}

// Whoever runs a pool's PostgreSQL server can write to its store, and has no key.
func TestAForgedCertificateInTheStoreExportsNoHistory(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		w.cutAt(keyapi.Handover.Name, four, func() { _, _ = w.stop(secret) })
		state := w.pool.State()
		v := state.Validators[old.Ticket]
		forged := manifest.Certificate{Sharing: must(state.StopSharing(v))}
		forged.LowWatermark = v.Newest().Sharings[0].Watermarks[0]
		w.ok(w.pool.Close())
		tampered := must(store.Open(w.Context(), w.path("pool", coordinator.StoreFile), state.Pool, nil))
		w.ok(tampered.SaveCertificates([]*manifest.Certificate{&forged}))
		w.ok(tampered.Close())
		w.pool = w.open("pool")
		w.pass(1)
		w.stoppedUnder(old, must(w.stop(secret)))
	})
}

func TestAWithdrawnStopDoesNotComeBackWithTheDroppedEntries(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		kept := w.pool.State().Height
		w.orderStop(secret)
		w.orderPolicy()
		must(w.pool.Discard(w.Context()))
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		w.ok(w.pool.AppendDropped(w.Context()))
		w.done(w.pool.Resume(w.Context()))
		w.stillSigns(old)

		// The dropped withdrawal does not touch a later stop.
		w.orderStop(secret)
		w.ok(w.pool.AppendDropped(w.Context()))
		if !w.pool.State().Validators[old.Ticket].Stopping() {
			w.Error("the later stop was withdrawn")
		}
	})
}

func TestNothingResumesBetweenADroppedStopAndItsWithdrawal(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		kept := w.pool.State().Height
		w.orderStop(secret)
		stop := w.hotKey().writer.Log.Entries()[kept].Change
		w.orderPolicy()
		must(w.pool.Discard(w.Context()))
		w.takeOverByAnEarlierBuild(kept) // after no other can a dropped stop be appended
		w.decideAsAnEarlierBuild(stop)
		w.ok(w.pool.Close())
		w.pool = w.openOffline("pool")
		withdrawal := w.signOffline(w.pool.AppendDropped(w.Context()), "pool.guardian")
		w.refused("had overruled it", errorOf(w.pool.Resume(w.Context())))
		w.ok(w.pool.Apply(w.Context(), withdrawal))
		w.done(w.pool.Resume(w.Context()))
		w.stillSigns(old)
	})
}

func TestARetiredNewcomerGetsNoShareByTheDroppedEntries(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), four))
		c := w.create(four)[0]
		kept := w.pool.State().Height
		move := poollog.Move{Ticket: c.Ticket, PublicKey: c.PublicKey, Generation: 1, Members: []id{1, 2, 3, 5}}
		w.ok(w.orderBlindly(poollog.Order{Reshare: []poollog.Move{move}}))
		w.orderPolicy()
		w.ok(w.orderBlindly(poollog.Order{Retire: []id{5}}))
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		w.ok(w.pool.AppendDropped(w.Context()))
		w.done(w.pool.Resume(w.Context()))
		if len(w.nodes[5].shares(c.PublicKey)) > 0 {
			w.Error("the retired operator has got a share")
		}
	})
}

func TestAWithdrawnRuleDoesNotComeBackWithTheDroppedEntries(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		ctx := w.Context()
		w.create(four)
		kept := w.pool.State().Height
		w.ok(w.pool.SetRule(ctx, poollog.StandingRule{Spares: []id{5}, After: rulesTime, Pause: rulesPause}))
		w.orderPolicy()
		w.ok(w.pool.SetRule(ctx, poollog.StandingRule{}))
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		w.ok(w.pool.AppendDropped(ctx))
		if w.pool.State().Rule != nil {
			w.Error("the hot key may move seats again")
		}
	})
}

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
