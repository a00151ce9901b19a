package coordinator_test

import (
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// The sharing was dealt under the mandate of `pool replace`, which names no fee recipient.
func TestADroppedImportComesBackWithItsOwnFeeRecipient(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.create(four)
		kept, keys := w.pool.State().Height, oneKey()
		options := coordinator.ValidatorOptions{Committee: []id{1, 2, 3, 5}}
		options.FeeRecipient = duty.Address{0x77}
		w.killEach(5)
		if outcome, err := w.pool.Import(w.Context(), keys, 4, 0, options); err == nil && outcome.Err() == nil {
			w.Fatal("the import has succeeded without a member")
		}
		must(w.pool.Replace(w.Context(), 5))
		w.done(w.importKeys(keys, 0))
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		w.ok(w.pool.AppendDropped(w.Context()))
		ticket := w.certificateOf(keys[0].Secret.PublicKey()).Ticket
		if pays := w.pool.State().PolicyAt(ticket, w.epoch()+10).FeeRecipient; pays != options.FeeRecipient {
			w.Errorf("its blocks pay %v", pays)
		}
	})
}

func TestMembersWithSharesOfADroppedRefreshLackNone(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		kept := w.pool.State().Height
		w.done(w.refresh(), nil)
		w.eraseOldShares()
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		v := w.status().Validators[0]
		if len(v.Shareless) > 0 || !v.Seats[0].Ahead {
			w.Errorf("the status has %+v", v)
		}
		if lacking := w.nodes[1].last.ShareDB.Contents().Lacking(w.pool.State()); lacking > 0 {
			w.Errorf("a member says that it lacks %d shares", lacking)
		}
	})
}

func TestAnImportThatChangesNothingSaysSo(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		for run := range 2 {
			outcome := w.done(w.importKeys(keys, 0))
			if strings.Contains(outcome.String(), "imported before") != (run > 0) {
				w.Errorf("run %d says %q", run, outcome)
			}
		}
	})
}

func TestMembersThatLeftByADroppedMoveLackNoShare(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		key := w.create(four)[0].PublicKey
		kept := w.pool.State().Height
		w.done(w.pool.Move(w.Context(), []tbls.PublicKey{key}, []id{5, 6, 7, 8}))
		w.eraseOldShares()
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		if v := w.status().Validators[0]; len(v.Shareless) > 0 || !v.Seats[0].Ahead {
			w.Errorf("the status has %+v", v)
		}
	})
}
