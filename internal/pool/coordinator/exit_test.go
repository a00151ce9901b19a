package coordinator_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// The owner has had exits signed, to keep them in a safe (`pool exit --all --save`). Each member was shown the mandate,
// and an offline guardian leaves it in the folder too. Long after, a thief has a later hot key, and no guardian key.
func TestAThiefOfTheHotKeyExitsNoValidatorByAnOldMandate(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.create(four, []id{5, 6, 7, 8})
		var seen []mandate.Mandate
		w.intercept([]id{4}, func(_ id, step string, qs []codec.Raw, honest answerer) ([]codec.Raw, []error) {
			if step == keyapi.ShowExits.Name {
				seen = append(seen, must(codec.Unmarshal[mandate.Mandate](qs[0])))
			}
			return honest(qs)
		})
		w.allCanExit(2)

		must(w.pool.ReplaceHotKey(w.Context(), vault.Light))
		w.done(w.refresh(), nil)
		w.pass(80) // over an hour

		thief := w.openOffline(w.copyFolder("stolen", folder.KeyFile, folder.StoreFile))
		exits, _, _ := thief.SignMandatedExits(w.Context(), nil, seen)
		if len(exits) > 0 {
			w.Errorf("with the hot key alone, and what operator 4 has seen, the thief has %d signed exits", len(exits))
		}
	})
}

func TestAnExitsMandateExpiresUnderTheSameHotKey(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.reopenOffline()
		_, _, unsigned := w.pool.SignExits(w.Context(), nil)
		mandates := w.signOffline(unsigned).Mandates
		if left := time.Until(mandates[0].Exit.Until.Time()); left > 7*24*time.Hour || left < 6*24*time.Hour {
			w.Errorf("the guardian's holders have %v", left)
		}
		_, outcome, err := w.pool.SignMandatedExits(w.Context(), nil, mandates)
		w.done(outcome, err)

		for _, n := range w.nodes { // a week passes faster with nobody running
			n.kill()
		}
		time.Sleep(7 * 24 * time.Hour)
		_, _, err = w.pool.SignMandatedExits(w.Context(), nil, mandates)
		w.refused("expired", err)
	})
}

// "After the theft of the guardian, cancel whatever waits, and exit the validators" (docs/safety.md).
// The thief's order takes no delay, and the members go on signing for the funded key.
func TestAThiefOfTheGuardianHidesNoValidatorFromAnExit(t *testing.T) {
	for _, order := range []string{"free", "give up"} {
		t.Run(order, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				c := w.create(four)[0]
				hide := mandate.Order{Free: []mandate.Named{w.pool.State().Validator(c.ValidatorID).Named()}}
				if order == "give up" {
					hide = mandate.Order{GiveUp: []manifest.Digest{c.ValidatorID}}
				}
				_ = w.order(hide)

				if status := w.status(); len(status.Validators)+len(status.Departed) == 0 {
					w.Error("the status shows no validator")
				}
				for _, keys := range [][]tbls.PublicKey{nil, {c.PublicKey}} {
					if exits, _, err := w.pool.SignExits(w.Context(), keys); len(exits) != 1 {
						w.Errorf("with %d keys named, the owner gets %d exits, and the error: %v", len(keys), len(exits), err)
					}
				}
			})
		})
	}
}

// A new key is unfinished while one member is down, so `pool discard` drafts a mandate to give it up. While the draft is
// with the guardian, the member comes back, and a command finishes the key and writes its deposit. Nobody is faulty.
func TestADraftOfDiscardGivesUpNoKeyThatHasGotItsDeposit(t *testing.T) {
	for name, applied := range map[string]bool{"the draft is thrown away": false, "the draft is applied": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				w.plan(four)
				before := w.store()
				w.cutAt(keyapi.SignDeposit.Name, nil, func() { must(w.pool.Create(w.Context())) })
				w.restore(before) // as if the pool had died between the log's entry and its store's certificate
				w.nodes[4].kill()

				w.reopenOffline()
				_, unsigned := w.pool.Discard(w.Context())
				discard := w.signOffline(unsigned)

				w.nodes[4].start()
				w.done(w.pool.Resume(w.Context()))
				if len(w.deposits("pool")) != 1 {
					w.Fatal("no deposit was written")
				}

				if applied {
					w.Logf("pool apply: %v", w.pool.Apply(w.Context(), discard)) // a refusal would be right
				}
				w.ok(w.pool.Close())
				w.pool = w.open("pool")
				if shown := len(w.status().Validators); shown != 1 {
					w.Errorf("the deposit is written, and the status shows %d validators", shown)
				}
				w.allCanExit(1)
			})
		})
	}
}

// The folder has lost all that it knew of the key, so only the members can tell that it is on the chain.
func TestAFundedKeyThatWasGivenUpIsShownAndMoved(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		c := w.create(four)[0]
		w.ok(w.order(mandate.Order{GiveUp: []manifest.Digest{c.ValidatorID}}))
		for _, n := range w.nodes {
			n.change(func(contents *sharedb.Contents) {
				contents.Change(c.PublicKey, func(v *sharedb.ValidatorShares) { v.Indexed, v.Index = true, duty.ValidatorIndex(c.PublicKey[9]) })
			})
		}
		w.restoreFolder(nil)
		if shown := w.status().Validators; len(shown) != 1 || shown[0].Needs != report.NeedsTakingBack {
			w.Fatalf("the status shows %+v", shown)
		}
		if count := must(w.pool.Discard(w.Context())); count > 0 {
			w.Error("it is given up again")
		}
		w.done(w.pool.Create(w.Context()))

		_, _ = w.pool.Replace(w.Context(), 4, 5)
		if v := w.pool.State().Validator(c.ValidatorID); v.GivenUp || w.validators()[0].Members.Has(4) {
			w.Error("the retired operator keeps its seat")
		}
		w.allCanExit(1)
	})
}

func TestAGivenUpKeyWithARetiredMemberHoldsUpNoOtherKey(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		c := w.create(four, []id{5, 6, 7, 8})[0]
		w.ok(w.order(mandate.Order{GiveUp: []manifest.Digest{c.ValidatorID}}))
		w.ok(w.order(mandate.Order{Retire: []id{4}}))
		w.onChain[c.PublicKey] = beacon.ValidatorState{Credentials: c.Credentials}
		outcome := w.refresh()
		w.fails("op4 has been retired since", outcome)
		if outcome.Done != 1 {
			w.Errorf("%d validators are refreshed", outcome.Done)
		}
		w.allCanExit(2)
	})
}

func TestAStaleDraftOfDiscardIsRefused(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		c := w.create(four)[0]
		discard := w.signed(mandate.Order{GiveUp: []manifest.Digest{c.ValidatorID}})
		w.refused("is not given up", w.pool.Apply(w.Context(), discard))
	})
}

func TestAKeyWhoseNewCommitteeIsGoneExitsByItsOldShares(t *testing.T) {
	inWorld(t, 7, func(w *world) {
		w.create(four)
		w.done(w.pool.Resize(w.Context(), nil, 7))
		for _, dead := range []id{5, 6, 7} {
			w.nodes[dead].kill()
		}
		w.pass(1)
		w.eraseOldShares()
		w.allCanExit(1)
	})
}
