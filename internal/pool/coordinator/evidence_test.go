package coordinator_test

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// These tests are of the gate's third rule: what counts as evidence that a key has no other members, and what does not.

var farFour = []id{5, 6, 7, 8}

// loseWitnesses makes 5 to 8 the witnesses, does something, and then takes the log over without them.
func (w *world) loseWitnesses(before func()) {
	w.ok(w.pool.SetWitnesses(w.Context(), farFour))
	before()
	w.killEach(farFour...)
	w.takeOver(coordinator.TakeoverOptions{Witnesses: four})
}

func (w *world) retire(ids ...id) {
	for _, m := range ids {
		w.done(w.pool.Replace(w.Context(), m))
	}
}

func publicKeys(keys []coordinator.WholeKey) []tbls.PublicKey {
	return []tbls.PublicKey{keys[0].Secret.PublicKey()}
}

func TestMembersThatAreClearedMoveTheirKeyWithNoFormerWitness(t *testing.T) {
	inWorld(t, 9, func(w *world) {
		w.loseWitnesses(func() { w.create([]id{1, 2, 3, 5}) })
		w.done(w.pool.Replace(w.Context(), 5, 9))
		// The new shares are from after the takeover, and need no evidence.
		w.pass(2)
		for _, m := range []id{1, 2, 3, 9} {
			w.nodes[m].restart()
		}
		w.done(w.pool.Refresh(w.Context(), nil))
	})
}

func TestMembersInDoubtGiveAKeyNeitherToItsOwnerNorToTheStandingRule(t *testing.T) {
	inWorld(t, 9, func(w *world) {
		var keys []coordinator.WholeKey
		w.loseWitnesses(func() {
			keys = oneKey()
			w.done(w.importTo(keys, four...))
			w.clearDoppelgangerChecks()
		})
		w.nodes[1].restart()
		w.nodes[2].restart()
		rule := poollog.StandingRule{Spares: []id{9}, After: time.Hour, Pause: time.Hour}
		_, err := w.stop(keys[0].Secret)
		w.refused("HANDED OVER TWICE", err)
		w.refused("HANDED OVER TWICE", w.pool.SetRule(w.Context(), rule))

		w.ok(w.orderBlindly(poollog.Order{Rule: &rule}))
		w.fails("HANDED OVER TWICE", must(w.pool.Mend(w.Context(), 4)))
	})
}

// Member 1 lies, member 2 is back from an old disk, and member 4 was down. Member 3 is cleared, and knows better.
func TestAMemberThatHasHandedOverIsNoEvidence(t *testing.T) {
	const noCertificate = "it has only the limit"
	for name, members := range map[string][]id{
		"it has left": farFour, "it has stayed": {3, 5, 6, 7}, noCertificate: farFour,
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 12, func(w *world) {
				w.ok(w.pool.SetWitnesses(w.Context(), []id{9, 10, 11, 12}))
				c := w.create(four)[0]
				old, one, two := w.store(), w.nodes[1].disk.Durable(), w.nodes[2].disk.Durable()
				w.nodes[4].kill()
				w.pass(1)
				w.done(w.pool.Move(w.Context(), []tbls.PublicKey{c.PublicKey}, members))
				if name == noCertificate {
					w.nodes[3].change(func(held *sharedb.Contents) {
						held.Change(c.PublicKey, func(v *sharedb.ValidatorShares) { v.Generations = v.Generations[:1] })
					})
				}
				w.killEach(1, 2, 3, 5, 6, 7, 8, 9, 10, 11, 12)
				w.nodes[1].disk, w.nodes[2].disk = one, two
				for _, m := range four {
					w.nodes[m].loseLog(c.Pool)
					w.nodes[m].isCleared = m != 2
				}
				w.hooks(func(id, id, []byte) []byte { return nil }, nil) // so that member 3 tells nobody
				w.startEach(four...)
				w.reopen(old)
				w.takeOver(coordinator.TakeoverOptions{Witnesses: four})
				w.refused("HANDED OVER TWICE", errorOf(w.pool.Refresh(w.Context(), nil)))
			})
		})
	}
}

func TestRetiredWitnessesThatAreBackShowWhatWasDropped(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		keys := oneKey()
		w.importThatNobodyInReachKnows(keys)
		w.retire(5, 6, 7)
		w.startEach(5, 6, 7)
		w.pool.Risked = publicKeys(keys)
		w.refused("may sign", errorOf(w.importTo(keys, four...)))
		w.oneCommittee(keys[0].Secret.PublicKey())
		w.pool.Risked = nil
		w.done(w.importTo(oneKey(), four...))
	})
}

func TestWitnessesThatWereHeardMayLeave(t *testing.T) {
	inWorld(t, 10, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), farFour))
		w.takeOver(coordinator.TakeoverOptions{Witnesses: four})
		w.retire(farFour...)
		w.killEach(farFour...)
		w.done(w.importTo(oneKey(), four...))

		// The hearing says nothing of a later takeover.
		w.ok(w.pool.SetWitnesses(w.Context(), []id{1, 2, 9, 10}))
		w.killEach(9, 10)
		w.takeOver(coordinator.TakeoverOptions{Witnesses: four})
		w.refused("op9, op10 were witnesses before a takeover", errorOf(w.importTo(oneKey(), four...)))
		w.startEach(9)
		w.done(w.importTo(oneKey(), four...))
	})
}

// Whoever can write to the store must not hide an import behind the hearing that has found it.
func TestAHearingCountsOnlyWithItsDroppedEntries(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		keys := oneKey()
		w.importThatNobodyInReachKnows(keys)
		before := w.store()
		w.startEach(farFour...)
		w.refused("apply --dropped", errorOf(w.importTo(keys, four...)))
		w.killEach(farFour...)
		path := w.path("pool", coordinator.HearingFile)
		hearing := must(coordinator.HearingFormat.Decode(must(os.ReadFile(path))))
		plant := func() {
			w.reopen(before)
			w.ok(os.WriteFile(path, coordinator.HearingFormat.Encode(hearing), 0o600))
			w.refused("IMPORTED TWICE", errorOf(w.importTo(keys, four...)))
		}
		plant()
		hearing = &coordinator.Hearing{Takeover: hearing.Takeover, Signature: hearing.Signature}
		plant()
	})
}

func TestAPlanFromBeforeATakeoverIsPlannedAnew(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.loseWitnesses(func() { w.plan(four) })
		w.refused("plan anew", errorOf(w.pool.Create(w.Context())))
		must(w.pool.Discard(w.Context()))
		w.create(four)
		w.allCanExit(1)
	})
}

// The first witnesses commit to the entry that names others, and never hear that it is decided.
func TestWitnessesThatOnlyALockNamesAreWaitedFor(t *testing.T) {
	inWorld(t, 12, func(w *world) {
		keys, near := oneKey(), []id{9, 10, 11, 12}
		w.ok(w.pool.SetWitnesses(w.Context(), four))
		old := w.store()
		w.killEach(near...)
		w.cutAt(keyapi.Offer.Name, four, func() { w.ok(w.pool.SetWitnesses(w.Context(), farFour)) })
		w.killEach(four...)
		w.done(w.importTo(keys, farFour...))
		w.swapOperators(farFour, near)
		w.startEach(four...)
		w.reopen(old)
		w.takeOver(coordinator.TakeoverOptions{Witnesses: near})
		_, err := w.importTo(keys, near...)
		w.oneCommittee(keys[0].Secret.PublicKey())
		w.refused("op5, op6, op7, op8 were witnesses", err)
	})
}

// Witness 4 alone is left to show a lock on an import. Unseen entries may have given the key to others.
func TestALockComesBackOnlyOnEvidence(t *testing.T) {
	inWorld(t, 7, func(w *world) {
		ctx, keys := w.Context(), oneKey()
		w.ok(w.pool.SetWitnesses(ctx, []id{4, 5, 6, 7}))
		var stored atomic.Bool
		w.hooks(nil, func(of id, toPool bool, b []byte) error {
			stored.CompareAndSwap(false, !toPool && asksFor(b, keyapi.Store.Name))
			if !toPool && of != 4 && stored.Load() && asksFor(b, keyapi.CommitEntry.Name) {
				return errors.New("connection reset")
			}
			return nil
		})
		_, _ = w.importTo(keys, four...)
		w.hooks(nil, nil)
		w.killEach(5, 6, 7)
		w.takeOver(coordinator.TakeoverOptions{Witnesses: four})
		w.refused("IMPORTED TWICE", w.pool.AppendDropped(ctx))
		if len(w.pool.State().Validators) > 0 {
			w.Error("the lock is back")
		}
		w.pool.Risked = publicKeys(keys)
		w.ok(w.pool.AppendDropped(ctx))
	})
}

func TestAnEarlierBuildsTakeoverEndsItsOpenMovesWhileEntriesMayBeUnseen(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		c := w.create(four)[0]
		w.ok(w.pool.SetWitnesses(w.Context(), farFour))
		move := poollog.Move{Ticket: c.Ticket, PublicKey: c.PublicKey, Generation: 1, Members: four}
		w.ok(w.orderBlindly(poollog.Order{Reshare: []poollog.Move{move}}))
		w.killEach(farFour...)
		w.takeOverByAnEarlierBuildWith(w.pool.State().Height, four)
		w.refused("had overruled it, or may have", errorOf(w.pool.Resume(w.Context())))
		w.ok(w.pool.AppendDropped(w.Context()))
		w.done(w.pool.Resume(w.Context()))
		w.stillSigns(c)
	})
}

func TestNoWitnessPreparesAStopFromBeforeAnEarlierBuildsTakeover(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, c := w.importedAndSigning()
		w.orderStop(secret)
		w.takeOverByAnEarlierBuildWith(w.pool.State().Height, four)
		sharing := must(w.pool.State().StopSharing(w.pool.State().Validators[c.Ticket]))
		stop := poollog.Change{Sharings: []poollog.Outcome{poollog.OutcomeOf(&sharing, w.nextWatermark())}}
		w.refused("from before a takeover", w.hotKey().append(stop))
		if w.Failed() {
			return // the rest would panic
		}
		w.ok(w.pool.AppendDropped(w.Context()))
		w.stillSigns(c)
		w.stoppedUnder(c, must(w.stop(secret)))
	})
}

func TestAFileFromBeforeAnEarlierBuildsTakeoverNeedsEvidence(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), farFour))
		key := publicKeys(oneKey())[0]
		move := poollog.Move{Ticket: manifest.ImportTicket(key), PublicKey: key, Members: four}
		file := w.bothKeys().mandates(poollog.Order{Import: &poollog.Import{Moves: []poollog.Move{move}}})
		w.killEach(farFour...)
		w.takeOverByAnEarlierBuildWith(w.pool.State().Height, four)
		w.refused("IMPORTED TWICE", w.pool.Apply(w.Context(), file))
		w.pool.Risked = []tbls.PublicKey{key}
		w.ok(w.pool.Apply(w.Context(), file))
	})
}

func TestASharingThatComesBackEndsARuleThatWasSetWithoutIt(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.importThatNobodyInReachKnows(oneKey())
		w.ok(w.pool.SetRule(w.Context(), poollog.StandingRule{Spares: []id{1}, After: time.Hour, Pause: time.Hour}))
		w.startEach(5)
		w.ok(w.pool.AppendDropped(w.Context()))
		if len(w.pool.State().Validators) != 1 || w.pool.State().Rule != nil {
			w.Error("the import is not back, or the hot key alone can move it")
		}
	})
}

// A thief of the hot key writes to a store that it shares with the owner's folder.
func TestAHearingInTheStoreCountsForNothing(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		keys := oneKey()
		w.importThatNobodyInReachKnows(keys)
		forged := w.pool.SignHearing(w.pool.State().Entry)
		w.tamper(func(s *store.Store) { w.ok(store.SaveDocument(s, coordinator.HearingFormat, forged)) })
		_, err := w.importTo(keys, four...)
		w.oneCommittee(keys[0].Secret.PublicKey())
		w.refused("IMPORTED TWICE", err)
	})
}
