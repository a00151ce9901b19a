package coordinator_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// The owner withdraws a stop, and may then destroy the keystore. A takeover drops both mandates. A thief of the
// guardian's keys and of the hot key then signs a stop with the proof that it has read in the log.
func TestTheProofOfAWithdrawnStopStaysSpentAfterATakeover(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, _ := w.importedAndSigning()
		kept := w.pool.State().Height
		inTheLog := w.orderStop(secret)
		must(w.pool.Discard(w.Context()))
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		w.ok(w.pool.AppendDropped(w.Context()))
		if w.orderBlindly(inTheLog) == nil {
			w.Error("the log has taken the proof again")
		}
	})
}

func TestTheProofOfAStopThatATakeoverHasClosedIsSpent(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		inTheLog := w.orderStop(secret)
		w.takeOver(coordinator.TakeoverOptions{})
		w.refused("from before a takeover", w.orderBlindly(inTheLog))
		w.stillSigns(old)
		w.stoppedUnder(old, must(w.stop(secret)))
	})
}

// The witnesses lock the stop's sharing, and nobody commits it. The owner takes the log over to end that stop.
func TestAStopThatWasOnlyLockedDoesNotComeBack(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		inTheLog := w.orderStop(secret)
		thief := w.hotKey()
		state := thief.state()
		sharing := must(state.StopSharing(state.Validators[old.Ticket]))
		lock := poollog.Lock{Entry: poollog.Entry{Height: state.Height + 1, Previous: state.Entry}}
		lock.Entry.Sharings = []poollog.Outcome{{
			Ticket: old.Ticket, PublicKey: old.PublicKey, Generation: 1, Sharing: sharing.Digest(), Watermark: w.nextWatermark(),
		}}
		lock.Prepares.Round = poollog.MomentOf(time.Now().Add(poollog.MaxLead))
		for _, m := range four {
			vote := poollog.SignVote(m, w.nodes[m].identity, poollog.Prepare, lock.Prepares.Round, lock.Entry.Digest())
			lock.Prepares.Votes = append(lock.Prepares.Votes, vote)
		}
		for _, m := range four {
			must(put(thief.connect(m), keyapi.CommitEntry, lock))
		}
		w.takeOver(coordinator.TakeoverOptions{})
		w.ok(w.pool.AppendDropped(w.Context()))
		w.refused("from before a takeover", w.orderBlindly(inTheLog))
		w.stillSigns(old)
		w.done(w.refresh(), nil)
	})
}

func TestADroppedStopThatNoWitnessKnowsComesBackWithItsKeystore(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		ctx := w.Context()
		secret, old := w.importedAndSigning()
		kept := w.pool.State().Height
		history := must(w.stop(secret))
		other := w.create(four)[0]
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		saved := w.store()
		w.forgetDropped()
		w.reopen(saved)

		w.refused("pool stop", w.pool.AppendDropped(ctx))
		w.done(w.pool.Refresh(ctx, []tbls.PublicKey{other.PublicKey}))
		if again := must(w.stop(secret)); again != history {
			w.Errorf("the history was %v, and is now %v", history, again)
		}
		w.ok(w.pool.AppendDropped(ctx))
		w.stoppedUnder(old, history)
	})
}

func TestAKeyWhoseStopWasDroppedIsNotCalledImported(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, _ := w.importedAndSigning()
		kept := w.pool.State().Height
		must(w.stop(secret))
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		w.refused("apply --dropped", errorOf(w.importKeys([]coordinator.WholeKey{{Secret: secret}}, 0)))
	})
}
