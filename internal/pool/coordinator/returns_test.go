package coordinator_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// orderDroppedKeyAgain drops a new key. An offline guardian orders it again, and the sharing is yet to be appended.
func (w *world) orderDroppedKeyAgain() {
	kept := w.pool.State().Height
	w.create(four)
	w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
	w.reopenOffline()
	w.ok(w.pool.Apply(w.Context(), w.signOffline(w.pool.AppendDropped(w.Context()), "pool.guardian")))
}

// The dropped key may have its deposit, and could never come back.
func TestAThiefOfTheHotKeyMakesNoOtherKeyForADroppedOnesTicket(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.orderDroppedKeyAgain()
		state := w.hotKey().state()
		v := state.InOrder()[0]
		session := dkg.Session{
			ValidatorParameters: v.ValidatorParameters, Ticket: v.Ticket, Mandate: v.Open.Mandate, Members: state.Witnesses,
		}
		w.refused(poollog.ErrOnlyForDropped.Error(), session.Check(state))
		w.ok(w.pool.AppendDropped(w.Context()))
		w.reopen(w.store())
		w.signsWith(0)
	})
}

func TestTheMoveOfADroppedSharingThatIsLostCanBeWithdrawn(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.orderDroppedKeyAgain()
		w.forgetDropped()
		if failed := fmt.Sprint(must(w.pool.Resume(w.Context())).Failed); !strings.Contains(failed, "pool discard") {
			w.Fatalf("these have failed: %s", failed)
		}
		must(w.pool.Discard(w.Context()))
		w.create(four)
	})
}

func TestNoSharingIsOrderedBackBesideTooManyWitnessesOfAnEarlierRelease(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.takeOver(coordinator.TakeoverOptions{Keep: new(uint64(0))})
		var upgraded atomic.Bool
		falsify(w, []id{1, 2}, keyapi.Standing, func(m id, _ keyapi.None, s *poollog.Standing) {
			s.ReadsReturns = m == 1 && upgraded.Load()
		})
		w.refused("op1, op2 run an earlier release", w.pool.AppendDropped(w.Context()))

		upgraded.Store(true)
		w.pool.Progress = func(step string, _, _ int) {
			if step == "sending the log to the operators" {
				w.nodes[2].kill() // a real one hangs up
			}
		}
		w.ok(w.pool.AppendDropped(w.Context()))
		if got := w.pool.Unreached(); !slices.Equal(got, []string{"op2 (which must upgrade first)"}) {
			w.Errorf("it names %v", got)
		}
	})
}

func TestACommandDoesNotSayThatAMandateIsInTheLogIfItIsNot(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.pool.Progress = func(step string, _, _ int) {
			if step == "appending the mandates" {
				w.killEach(1, 2)
			}
		}
		if _, err := w.pool.SetPolicy(w.Context(), 0, newGraffiti); err == nil || len(w.pool.Unreached()) > 0 {
			w.Errorf("it ends in %v, and names %v", err, w.pool.Unreached())
		}
	})
}
