package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// wantsFirstSharings fails unless the key has been dealt so often, and its status needs this.
func (w *world) wantsFirstSharings(count int, needs string) {
	w.Helper()
	status := w.status().Validators[0]
	if got := len(w.theValidator().Generations[0].Sharings); got != count || status.Needs != needs {
		w.Errorf("the key has %d sharings and needs %q, want %d and %q", got, status.Needs, count, needs)
	}
}

func TestAnImportDealsAnewOnlyIfItsCheckWouldNeverEnd(t *testing.T) {
	for name, interrupted := range map[string]bool{"with a certificate": false, "with none": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				keys := oneKey()
				if interrupted {
					w.interruptedImport(keys)
				} else {
					w.done(w.importKeys(keys, 0))
				}
				w.takeOver(coordinator.TakeoverOptions{})
				w.wantsFirstSharings(1, coordinator.NeedsImport)
				for range 2 {
					w.done(w.importKeys(keys, 0))
					w.wantsFirstSharings(2, "")
				}

				w.pass(100)
				w.clearDoppelgangerChecks()
				w.takeOver(coordinator.TakeoverOptions{})
				w.done(w.importKeys(keys, 0))
				w.wantsFirstSharings(2, "")
				keys[0].History = farHistory
				w.fails("no later start", must(w.importKeys(keys, 0)))
				w.wantsFirstSharings(2, "")
			})
		})
	}
}

// Two members of an earlier build end their check for the old shares, before the new ones' certificate reaches them.
func TestADealingAnewSaysThatItsHistoryCameTooLate(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		w.takeOver(coordinator.TakeoverOptions{})
		keys[0].History = farHistory
		w.cutAt(keyapi.Commit.Name, nil, func() { must(w.importKeys(keys, 0)) })
		w.setDoppelganger(1, sharedb.PassedCheck())
		w.setDoppelganger(2, sharedb.PassedCheck())
		w.fails("have now stopped", must(w.importKeys(keys, 0)))
		if !w.lowWatermark(keys).Covers(farHistory) || w.checkOf(keys) != sharedb.DoppelgangerChecking {
			w.Errorf("the low watermark is %+v, and the check's state %v", w.lowWatermark(keys), w.checkOf(keys))
		}
	})
}

// The log cannot tell that the sharing has come back, and nobody has the dropped entries any more.
func TestTheMembersSayThatTheirSharesAreFromBeforeATakeover(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys, before := oneKey(), w.pool.State().Height
		w.done(w.importKeys(keys, 0))
		v := w.theValidator()
		w.takeOver(coordinator.TakeoverOptions{Keep: &before})
		move := poollog.Move{Ticket: v.Ticket, PublicKey: v.PublicKey, Members: v.Newest().Members}
		w.ok(w.orderBlindly(poollog.Order{Import: &poollog.Import{Moves: []poollog.Move{move}}}))
		w.ok(w.pool.AppendDropped(w.Context()))
		w.forgetDropped()
		w.wantsFirstSharings(1, coordinator.NeedsImport)
		w.done(w.importKeys(keys, 0))
		w.wantsFirstSharings(2, "")
	})
}
