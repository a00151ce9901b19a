package coordinator_test

import (
	"crypto/rand"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// Another member restarts before the rule's time is up.
func TestAMenderReplacesADeadMemberAfterAnotherHasRestarted(t *testing.T) {
	underRule(t, four, func(w *world) {
		w.setRule(9)
		w.nodes[4].kill()
		w.nodes[1].kill()
		w.nodes[1].start()
		w.Log(w.runReplacer(4 + poolstate.Lead)) // as long as with no restart
		w.isWith(1, 2, 3, 9)
	})
}

// Member 2 is two seconds late once, and is waited for. Member 4 lies, and is silent from then on.
func TestAMemberThatWasLateOnceStopsNoChangeBesideALiar(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.create(four)
		var once sync.Once
		w.hook(func(of id, toPool bool, _ []byte) error {
			late := false
			if of == 2 && toPool {
				once.Do(func() { late = true })
			}
			if late {
				time.Sleep(2 * time.Second)
			}
			return nil
		})
		w.done(w.refresh(), nil)
		w.nodes[4].kill()
		w.ok(w.pool.SetDelay(w.Context(), 2*poolDelay))
		w.done(w.pool.Replace(w.Context(), 4, 5))
		w.isWith(1, 2, 3, 5)
	})
}

// The owner's second import is open, and a thief of the hot key logs its switch with a history that lies far ahead.
// Members 1 and 2 need that import for a new doppelganger check, and member 4 is dead.
func TestAThiefsHistoryStrandsNoMember(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := w.imported()
		key := keys[0].Secret.PublicKey()
		w.setChecks(sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected}, 1, 2)
		w.cutAt(keyapi.Store.Name, nil, func() { must(w.importKeys(keys)) })
		w.forgeSwitch(duty.Watermark{Source: 999, Target: 1000})
		w.pass(5)
		w.nodes[4].kill()

		w.without(4)
		said := must(w.importKeys(keys))
		w.pass(1)
		for _, m := range four[:3] {
			held := w.nodes[m].stored().Validators[key]
			check := held.Newest().Doppelganger
			if check.State != sharedb.DoppelgangerChecking || check.Epoch > w.epoch()+2 || held.History.Target > w.epoch() {
				w.Errorf("in epoch %d operator %d has the check %+v and the history %+v. The import says: %v",
					w.epoch(), m, check, held.History, said)
			}
		}
	})
}

// forgeSwitch has a thief of the hot key close the one validator's open move, with a proof by some other key.
func (w *world) forgeSwitch(history duty.Watermark) {
	v, state := w.theValidator(), w.pool.State()
	junk := poolstate.Switch{
		ValidatorID: v.ValidatorID, Key: mandate.BLS(v.PublicKey), Generation: v.Open.Generation, Sharing: manifest.Digest{1},
		History: history,
	}
	if v.Stopping() {
		stop := state.StopSharing(v)
		junk.Sharing = stop.Digest()
	}
	expiry := state.Expiry(time.Now())
	proof := must(tbls.GenerateKey(rand.Reader)).Sign(must(state.ProofMessage(junk, expiry)))
	entry := must(poolstate.NewSwitches([]poolstate.Switch{junk}, []tbls.Signature{proof}, expiry))
	w.ledger.Submit(must(entry.Write(state.Lane, w.pool.Folder().HotKey())).Call())
}

func TestAThiefOfTheHotKeyCannotKeepAnOwnerFromLeaving(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := w.imported()
		old := w.certificates()[0]
		w.ok(w.order(mandate.Order{Stop: []mandate.Move{w.theValidator().MoveTo(nil)}}))
		w.forgeSwitch(duty.Watermark{})
		w.pass(4)
		w.fails("pool stop", must(w.pool.Resume(w.Context())))
		histories, o, err := w.stop(keys)
		w.done(o, err)
		w.stoppedUnder(old, histories[old.PublicKey])
	})
}

// Members sign only with the newest generation, whatever they hold of an earlier one.
func TestAnImportIsDealtAgainIfOnlyAnEarlierDealingHasItsShares(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := w.imported()
		restore := w.imageMachines(1, 2)
		w.loseShares(1, 2)
		w.done(w.importKeys(keys))
		restore()
		w.onlyRun(four...)
		w.pass(2)
		w.done(w.importKeys(keys))
		for m, n := range w.nodes {
			if n.stored().Validators[keys[0].Secret.PublicKey()].Newest().Share == nil {
				w.Errorf("operator %d has no share to sign with", m)
			}
		}
	})
}

// Member 7 lies, and falls silent once the switch has its block. The leaver then comes back, and the rule is withdrawn.
func TestAMendingThatALiarHoldsUpEndsWithNoRuleAndNoMender(t *testing.T) {
	underRule(t, lastFour, func(w *world) {
		w.setRule(9)
		w.nodes[8].kill()
		w.pass(3)
		w.at("waiting for finality", 1, w.nodes[7].kill)
		w.fails("have not handed it over yet", w.mendEight())
		w.ok(w.pool.SetRule(w.Context(), mandate.AutoReplacePolicy{}))
		w.onlyRun(5, 6, 8, 9)
		w.pass(3)
		w.isWith(5, 6, 7, 9)
	})
}

func TestAMendingThatAReorgDropsIsSentAgain(t *testing.T) {
	underRule(t, lastFour, func(w *world) {
		w.setRule(9)
		w.nodes[8].kill()
		w.pass(3)
		before := w.laneLength()
		w.at("waiting for finality", 1, func() {
			w.ledger.Reorg(slotsPerEpoch, true)
			w.equal("records after the reorg", w.laneLength(), before)
		})
		w.done(w.mendEight(), nil)
		w.isWith(5, 6, 7, 9)
	})
}
