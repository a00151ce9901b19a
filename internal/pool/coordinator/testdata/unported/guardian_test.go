package coordinator_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// takeOver begins a takeover, waits out the delay, and finishes it. It returns the entries of which it was warned.
func (w *world) takeOver(options coordinator.TakeoverOptions) (warned []poollog.Decided) {
	w.Helper()
	options.Cost = vault.Light
	options.Confirm = func(dropped []poollog.Decided) error {
		warned = dropped
		return nil
	}
	if must(w.pool.TakeOver(w.Context(), options)) {
		w.Fatal("the takeover did not wait for the delay")
	}
	w.pass(duty.Epoch(poolDelay/epochLength) + 1)
	if !must(w.pool.TakeOver(w.Context(), coordinator.TakeoverOptions{})) {
		w.Fatal("the takeover still waits")
	}
	return warned
}

// signOffline takes the mandates out of a command's error, and has some guardian keys sign them.
func (w *world) signOffline(err error, files ...string) []poollog.Mandate {
	w.Helper()
	unsigned, isUnsigned := errors.AsType[*coordinator.UnsignedError](err)
	if !isUnsigned {
		w.Fatalf("the command ended in %v, and left no mandate to sign", err)
	}
	for _, file := range files {
		poollog.SignAll(unsigned.Mandates, must(coordinator.LoadGuardianKey(w.path(file), password)))
	}
	return unsigned.Mandates
}

func (w *world) reopenOffline() {
	w.ok(w.pool.Close())
	w.pool = w.openOffline("pool")
}

func errorOf[T any](_ T, err error) error { return err }

func TestAGuardianOfTwoOfThreeStaysOffline(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		ctx := w.Context()
		guardian := manifest.Guardian{Threshold: 2}
		for _, file := range []string{"a", "b", "c"} {
			guardian.Keys = append(guardian.Keys,
				must(coordinator.MakeGuardianKey(w.path(file), password, vault.Light)))
		}
		for range 2 {
			w.ok(w.pool.SetGuardian(ctx, guardian))
		}
		if waiting := w.status().Log.Waiting; len(waiting) != 1 || waiting[0].Left != poolDelay {
			w.Fatalf("these wait: %+v", waiting)
		}
		time.Sleep(poolDelay)
		w.done(w.pool.Resume(ctx))
		w.plan(four)
		w.refused("has been replaced", errorOf(w.pool.Create(ctx)))
		w.reopenOffline()

		mandates := w.signOffline(errorOf(w.pool.Create(ctx)), "a", "a", "pool.guardian")
		w.refused("1 of the 2 signatures", w.pool.Apply(ctx, mandates))
		poollog.SignAll(mandates, must(coordinator.LoadGuardianKey(w.path("c"), password)))
		for range 2 {
			w.ok(w.pool.Apply(ctx, mandates))
			w.done(w.pool.Resume(ctx))
		}
		if len(w.deposits()) != 1 {
			w.Fatalf("%d deposits", len(w.deposits()))
		}

		stale := w.signOffline(errorOf(w.pool.Refresh(ctx, nil)), "a", "b")
		w.ok(w.pool.Apply(ctx, w.signOffline(errorOf(w.pool.Replace(ctx, 4)), "b", "c")))
		w.refused("draft it again", w.pool.Apply(ctx, stale))
		w.done(w.pool.Resume(ctx))
		if got := w.signers(w.pool.Validators()[0]); !slices.Equal(got, []id{1, 2, 3, 5}) {
			w.Errorf("%v hold the key", got)
		}

		keys := oneKey()
		w.ok(w.pool.Apply(ctx, w.signOffline(errorOf(w.importKeys(keys, 0)), "a", "c")))
		w.done(w.importKeys(keys, 0))

		_, _, err := w.pool.SignExits(ctx, nil)
		exits, o, err := w.pool.SignMandatedExits(ctx, nil, w.signOffline(err, "a", "b"))
		if w.done(o, err); len(exits) != 2 {
			w.Errorf("%d exits", len(exits))
		}
	})
}

func TestAFolderWithOnlyTheDefinitionGetsANewHotKeyAndAllElse(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		ctx := w.Context()
		w.create(four)
		w.nodes[4].kill() // it misses the new key
		w.ok(manifest.Save(w.path("new", coordinator.DefinitionFile), w.pool.Definition()))
		old := w.pool
		w.pool = w.openOffline("new")
		w.refused("pool hot-key", errorOf(w.pool.Refresh(ctx, nil)))
		notice := w.signOffline(errorOf(w.pool.ReplaceHotKey(ctx, vault.Light)), "pool.guardian")
		w.ok(w.pool.Close()) // days may pass
		w.pool = w.open("new")
		w.ok(w.pool.Apply(ctx, notice))
		w.nodes[4].start()
		w.done(w.pool.Replace(ctx, 1))
		w.allCanExit(1)

		w.refused("pool hot-key", errorOf(old.Refresh(ctx, nil)))
		if s := must(old.Summary(ctx)); s.Log.HasHotKey || s.Log.Height != w.pool.State().Height {
			w.Errorf("the old folder's status says %+v", s)
		}
	})
}

// The thief has the guardian's key too, and an operator of its own.
func TestAThiefsOperatorWaitsInTheStatusAndCanBeCancelled(t *testing.T) {
	t.Parallel()
	shape{operators: 4, capacity: 10, strangers: 1}.run(t, func(w *world) {
		ctx := w.Context()
		c := w.create(four)[0]
		thief := w.bothKeys()
		thief.writer.Key = newKey()
		lockOut := poollog.HotKey{Number: thief.writer.NextNumber(), Key: manifest.KeyOf(thief.writer.Key)}
		w.ok(thief.writer.Announce(ctx, thief.mandates(poollog.Order{HotKey: &lockOut})[0]))
		w.ok(thief.order(poollog.Order{Admit: w.records(5)}))
		seat := poollog.Order{Reshare: []poollog.Move{{Ticket: c.Ticket, PublicKey: c.PublicKey, Generation: 1,
			Members: []id{1, 2, 3, 5}}}}
		w.refused("not admitted", thief.order(seat))

		time.Sleep(poolDelay - time.Second)
		w.ok(thief.writer.ConfirmRipe(ctx))
		waiting := w.status().Log.Waiting
		if len(waiting) != 1 || waiting[0].Order != "admit op5" || waiting[0].Left != time.Second {
			w.Fatalf("these wait: %+v", waiting)
		}
		cancel := poollog.Order{Cancel: []manifest.Digest{waiting[0].Mandate.Digest()}}
		hotOnly := &caller{w, thief.writer, []ed25519.PrivateKey{thief.writer.Key}}
		w.refused("guardian", ask(thief.connect(1), keyapi.Notify, hotOnly.mandates(cancel)[0]))

		// Two witnesses miss the cancellation at first, and the pool is not left to think that all is well.
		w.hooks(func(_, _ id, _ []byte) []byte { return nil }, func(of id, _ bool, b []byte) error {
			if of >= 3 && asksFor(b, keyapi.Notify.Name) {
				return errors.New("connection reset")
			}
			return nil
		})
		w.refused("may still be carried out", errorOf(w.pool.Cancel(ctx, nil)))
		if waiting := w.status().Log.Waiting; len(waiting) != 1 || !slices.Equal(waiting[0].Doubtful, []id{3, 4}) {
			w.Fatalf("these wait: %+v", waiting)
		}
		w.hooks(nil, nil)
		if cancelled := must(w.pool.Cancel(ctx, []string{waiting[0].ID})); len(cancelled) != 1 ||
			cancelled[0].Doubtful != nil {
			w.Fatalf("it cancelled %+v", cancelled)
		}

		time.Sleep(poolDelay)
		if thief.append(poollog.Change{Confirm: &cancel.Cancel[0]}) == nil {
			w.Error("the admission was confirmed")
		}
		w.refused("not admitted", thief.order(seat))
		if waiting := w.status().Log.Waiting; waiting != nil {
			w.Errorf("these wait: %+v", waiting)
		}
	})
}

func TestALongerDelayHoldsAtOnceAndAShorterOneWaits(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.ok(w.pool.SetDelay(w.Context(), 2*poolDelay))
		w.ok(w.pool.SetDelay(w.Context(), 0))
		for _, want := range []time.Duration{2 * poolDelay, 2 * poolDelay, 0} {
			w.done(w.pool.Resume(w.Context()))
			if got := w.pool.State().Delay; got != want {
				w.Errorf("the delay is %v, want %v", got, want)
			}
			time.Sleep(poolDelay)
		}
	})
}

func TestNewWitnessesEndWhatWaitsAndTheCommandSaysSo(t *testing.T) {
	t.Parallel()
	shape{operators: 5, capacity: 10, strangers: 1}.run(t, func(w *world) {
		w.ok(w.pool.Add(w.Context(), w.records(6)...))
		w.reopen(w.store())
		w.done(w.pool.Replace(w.Context(), w.pool.State().Witnesses[0].ID))
		if voided := w.pool.Voided(); len(voided) != 1 || voided[0].Order != "admit op6" {
			w.Errorf("these are void: %+v", voided)
		}
	})
}

func TestATakeoverReplacesLostWitnessesWhileExitsGoOn(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		ctx := w.Context()
		w.ok(w.pool.SetWitnesses(ctx, []id{5, 6, 7, 8}))
		w.create(four)
		w.nodes[7].kill()
		w.nodes[8].kill()
		if s := w.status(); s.Log.CanDecide || !s.Validators[0].CanSign() {
			w.Errorf("the status says %+v", s)
		}
		w.refused("too few of the pool's witnesses", errorOf(w.pool.Refresh(ctx, nil)))
		w.refused("could decide nothing", w.pool.SetWitnesses(ctx, []id{1, 2, 7, 8}))
		w.allCanExit(1)
		if dropped := w.takeOver(coordinator.TakeoverOptions{}); len(dropped) > 0 {
			w.Errorf("it drops %d entries", len(dropped))
		}
		w.done(w.refresh(), nil)
	})
}

func TestThreeOperatorsCanTakeOver(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), four))
		w.nodes[1].kill()
		w.nodes[2].kill()
		w.takeOver(coordinator.TakeoverOptions{})
		if !w.status().Log.CanDecide {
			w.Error("changes still wait")
		}
	})
}

func TestATakeoverFallsBackOnARetiredOperatorThatStillHasASeat(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), []id{1, 2, 5, 6}))
		w.create(four)
		w.cutAt(keyapi.Open.Name, nil, func() { _, _ = w.pool.Replace(w.Context(), 3) })
		for _, gone := range []id{4, 5, 6} {
			w.nodes[gone].kill()
		}
		if w.pool.State().Admitted(3) {
			w.Fatal("operator 3 is not retired")
		}
		w.takeOver(coordinator.TakeoverOptions{})
		if !w.status().Log.CanDecide {
			w.Error("changes still wait")
		}
	})
}

func TestDroppedEntriesAreListedAndAppendedAgain(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		ctx := w.Context()
		w.create(four)
		kept := w.pool.State().Height
		w.done(w.refresh(), nil)
		w.pass(1)
		w.eraseOldShares()
		warned := w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		if listed := w.status().Log.Dropped; len(warned) != 2 || len(listed) != 2 {
			w.Fatalf("it warned of %d entries, and the status lists %q", len(warned), listed)
		}
		w.ok(w.pool.AppendDropped(ctx))
		w.done(w.pool.Resume(ctx))
		if s := w.status(); len(s.Log.Dropped) != 0 || !s.Validators[0].CanSign() || s.Validators[0].Generation != 1 {
			w.Errorf("the status says %+v", s)
		}
		w.allCanExit(1)
	})
}

func TestAPolicyIsOrderedOnceAndHoldsFromItsEpoch(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		ctx := w.Context()
		made := w.create(four, four)
		change := func(policy *manifest.Policy) { policy.FeeRecipient = duty.Address{3} }
		w.refused("comes too late", errorOf(w.pool.SetPolicy(ctx, w.epoch()+1, change)))
		from := must(w.pool.SetPolicy(ctx, 0, change))
		height := w.pool.State().Height
		w.pass(1)
		if again := must(w.pool.SetPolicy(ctx, 0, change)); again != from || w.pool.State().Height != height {
			w.Errorf("the policy was ordered for epoch %d, and again for %d", from, again)
		}
		own := must(w.pool.ChangeOwnPolicy(ctx, []tbls.PublicKey{made[1].PublicKey}, 0,
			func(own *manifest.OwnPolicy) { own.FeeRecipient = duty.Address{4} }))
		synctest.Wait()
		for _, n := range w.nodes {
			stored := n.stored()
			for _, want := range []struct {
				validator int
				epoch     duty.Epoch
				recipient byte
			}{{0, from - 1, 2}, {0, from, 3}, {0, own, 3}, {1, own - 1, 3}, {1, own, 4}} {
				v := stored.Describe(stored.Validators[made[want.validator].PublicKey], 0)
				if got := v.PolicyAt(want.epoch).Policy.FeeRecipient; got != (duty.Address{want.recipient}) {
					w.Errorf("operator %d has %v for %+v", n.record.ID, got, want)
				}
			}
		}
	})
}

// A file of mandates passes through other hands, and only `pool sign` shows what it orders.
func TestApplySignsNothing(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		key := w.create(four)[0].PublicKey
		thief := w.hotKey()
		policy := poollog.PoolPolicy{From: w.epoch() + 2, Policy: manifest.Policy{FeeRecipient: duty.Address{66}}}
		w.refused("0 of the 1 signatures", w.pool.Apply(w.Context(), thief.mandates(poollog.Order{Policy: &policy})))
		_, _, err := w.pool.SignMandatedExits(w.Context(), nil, thief.mandates(poollog.Order{Exit: []tbls.PublicKey{key}}))
		w.refused("0 of the 1 signatures", err)
	})
}

// A draft that was never signed leaves a next key in the folder, which a thief copies with the rest.
func TestANewHotKeyIsNotOneThatLayInTheStolenFolder(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.reopenOffline()
		w.signOffline(errorOf(w.pool.ReplaceHotKey(w.Context(), vault.Light)))
		stolen := w.secret("pool/"+coordinator.NextKeyFile, "pool")
		w.reopen(w.store())
		if must(w.pool.ReplaceHotKey(w.Context(), vault.Light)) == manifest.KeyOf(stolen) {
			w.Error("the guardian has named a key that the thief has")
		}
	})
}

// Each member in turn comes back with no log. A thief of the replaced keys collects one partial signature at a time.
func TestARestoredMemberObeysNoReplacedGuardian(t *testing.T) {
	for _, backup := range []string{"current", "old"} {
		t.Run(backup+" vault", func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				key := w.create(four)[0].PublicKey
				thief := w.bothKeys()
				exit := thief.mandates(poollog.Order{Exit: []tbls.PublicKey{key}})[0]
				oldVaults := map[id]*memdisk.Disk{}
				for m, n := range w.nodes {
					oldVaults[m] = n.disk.Durable()
				}
				w.replaceBothKeys()

				for m, n := range w.nodes {
					w.hooks(func(_, _ id, _ []byte) []byte { return nil }, nil) // the thief is quicker than the peers
					n.kill()
					n.loseLog(exit.Pool)
					if backup == "old" {
						n.disk = oldVaults[m]
					}
					n.start()
					conn := thief.connect(m)
					_ = ask(conn, keyapi.ShowExits, exit)
					if ask(conn, keyapi.Exit, keyapi.ExitOrder{PublicKey: key}) == nil {
						w.Errorf("%s has signed an exit for the replaced guardian", n.record.Name)
					}
					w.hooks(nil, nil)
					w.pass(1)
				}
				w.allCanExit(1)
			})
		})
	}
}

func (w *world) replaceBothKeys() {
	next := must(coordinator.MakeGuardianKey(w.path("next"), password, vault.Light))
	w.ok(w.pool.SetGuardian(w.Context(), manifest.Guardian{Threshold: 1, Keys: []manifest.Key{next}}))
	time.Sleep(poolDelay)
	w.done(w.pool.Resume(w.Context()))
	w.reopenOffline()
	w.ok(w.pool.UnlockGuardian(w.path("next"), password))
	w.ok(errorOf(w.pool.ReplaceHotKey(w.Context(), vault.Light)))
	w.pass(1)
}

// loseLog is for an operator that is down.
func (n *node) loseLog(pool manifest.Digest) {
	n.last.running.Wait()
	for _, path := range must(filepath.Glob(filepath.Join(n.folder, fmt.Sprintf("%x.*", pool[:])))) {
		n.w.ok(os.Remove(path))
	}
}

func TestAnExitBringsBackALogThatEveryMemberHasLost(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.replaceBothKeys()
		for _, n := range w.nodes {
			n.kill()
			n.loseLog(w.pool.State().Pool)
		}
		for _, n := range w.nodes {
			n.start()
		}
		w.allCanExit(1)
	})
}

func TestADroppedResharingIsAppendedAgainAfterAnotherMandate(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		ctx := w.Context()
		w.create(four)
		kept := w.pool.State().Height
		for range 2 {
			w.done(w.refresh(), nil)
			w.pass(1)
			w.eraseOldShares()
		}
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		must(w.pool.Vouch(ctx))
		w.ok(w.pool.AppendDropped(ctx))
		w.done(w.pool.Resume(ctx))
		if v := w.status().Validators[0]; !v.CanSign() || v.Generation != 2 {
			w.Fatalf("the status says %+v", v)
		}
		height := w.pool.State().Height
		w.ok(w.pool.AppendDropped(ctx))
		if w.pool.State().Height != height {
			w.Error("a second run has appended more entries")
		}
		w.allCanExit(1)
	})
}

func TestADroppedSharingIsNotAppendedForOtherMembers(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		ctx := w.Context()
		w.create(four)
		kept := w.pool.State().Height + 1 // the mandate stays
		w.done(w.refresh(), nil)
		w.pass(1)
		w.eraseOldShares()
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		_, _ = w.pool.Replace(ctx, 4, 5) // it opens a move to other members, and nobody can deal that
		w.ok(w.pool.AppendDropped(ctx))
		generations := w.pool.State().InOrder()[0].Generations
		if len(generations) != 2 || !slices.Equal(generations[1].Members, four) {
			w.Fatalf("the log has the generations %+v", generations)
		}
		w.done(w.pool.Resume(ctx))
		w.allCanExit(1)
	})
}

func TestKeysThatWereDroppedWholeComeBackAfterAnotherMandate(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		ctx := w.Context()
		kept := w.pool.State().Height
		w.create(four)
		w.done(w.importKeys(oneKey(), 0))
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		must(w.pool.Vouch(ctx))
		w.ok(w.pool.AppendDropped(ctx))
		if logged := len(w.pool.State().Validators); logged != 2 {
			w.Fatalf("the log has %d validators", logged)
		}
		w.done(w.pool.Resume(ctx))
		w.allCanExit(2)
	})
}
