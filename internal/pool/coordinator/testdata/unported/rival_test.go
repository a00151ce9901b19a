package coordinator_test

import (
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// In these tests a thief has the guardian, and tries to let a delay run where the pool cannot see or cancel it.

// decide signs an order's entry after a state, with the identities of some witnesses.
func (c *caller) decide(state *poollog.State, order poollog.Order, by ...id) (poollog.Decided, *poollog.State) {
	mandates := must(poollog.Draft(state, order))
	poollog.SignAll(mandates, c.guardians...)
	decided := poollog.Decided{Entry: poollog.Entry{Height: state.Height + 1, Previous: state.Entry}}
	decided.Mandate = &mandates[0]
	for _, m := range by {
		vote := poollog.SignVote(m, c.w.nodes[m].identity, poollog.Commit, 0, decided.Digest())
		decided.Quorum.Votes = append(decided.Quorum.Votes, vote)
	}
	return decided, must(state.Next(&decided.Entry))
}

// cancelsWhatWaits fails unless the status shows one mandate, and the pool then cancels it for good.
func (w *world) cancelsWhatWaits(order string) {
	w.Helper()
	if waiting := w.status().Log.Waiting; len(waiting) != 1 || waiting[0].Order != order {
		w.Errorf("the status shows %d waiting mandates, and not the one to %s", len(waiting), order)
	}
	if cancelled := must(w.pool.Cancel(w.Context(), nil)); len(cancelled) != 1 || cancelled[0].Doubtful != nil {
		w.Errorf("the pool has cancelled %d mandates, and not one for good", len(cancelled))
	}
	if waiting := w.status().Log.Waiting; len(waiting) > 0 {
		w.Errorf("%d mandates still wait", len(waiting))
	}
}

// Witnesses 3 and 4 are the thief's. They decide one branch with witness 1, and another with witness 2.
func TestAnAdmissionOnARivalBranchIsShownAndCancelled(t *testing.T) {
	for _, rival := range []string{"admitted", "retired", "behind"} {
		t.Run(rival, func(t *testing.T) {
			t.Parallel()
			shape{operators: 5, capacity: 10, strangers: 1}.run(t, func(w *world) {
				w.ok(w.pool.SetWitnesses(w.Context(), four))
				thief := w.bothKeys()
				admission, admitting := thief.decide(thief.state(), poollog.Order{Admit: w.records(6)}, 2, 3, 4)
				w.ok(ask(thief.connect(2), keyapi.Offer, []poollog.Decided{admission}))

				var shown []poollog.Decided
				state := thief.state()
				if rival == "behind" {
					shown = append(shown, admission)
					state = admitting
				}
				entry, state := thief.decide(state, poollog.Order{Witnesses: []id{1, 3, 4, 5}}, 1, 3, 4)
				shown = append(shown, entry)
				if rival == "retired" {
					entry, _ = thief.decide(state, poollog.Order{Retire: []id{2}}, 1, 3, 4)
					shown = append(shown, entry)
				}
				w.ok(ask(thief.connect(1), keyapi.Offer, shown))
				w.nodes[2].kill()
				w.status()
				w.nodes[2].start()

				w.cancelsWhatWaits("admit op6")
				time.Sleep(poolDelay)
				second := poollog.Entry{Height: admitting.Height + 1, Previous: admitting.Entry}
				second.Confirm = &admitting.LastMandate
				proposal := poollog.Proposal{Round: poollog.MomentOf(time.Now()), Entry: second}
				// It has just started. That is its last reason to refuse, and one that a thief could take away.
				err := ask(thief.connect(2), keyapi.PrepareEntry, proposal)
				if err == nil || strings.Contains(err.Error(), "start") {
					w.Errorf("the one honest witness that the thief needs would vote for the admission: %v", err)
				}
			})
		})
	}
}

// Witness 2 shows the admission, and is cut off before the cancellation reaches it.
func TestACancellationThatMissesTheRivalBranchFails(t *testing.T) {
	shape{operators: 5, capacity: 10, strangers: 1}.run(t, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), four))
		thief := w.bothKeys()
		admission, admitting := thief.decide(thief.state(), poollog.Order{Admit: w.records(6)}, 2, 3, 4)
		rival, _ := thief.decide(thief.state(), poollog.Order{Witnesses: []id{1, 3, 4, 5}}, 1, 3, 4)
		dropFrames := func(_, _ id, _ []byte) []byte { return nil }
		w.hooks(dropFrames, nil)
		w.ok(ask(thief.connect(2), keyapi.Offer, []poollog.Decided{admission}))
		for _, m := range []id{1, 3, 4, 5} {
			w.ok(ask(thief.connect(m), keyapi.Offer, []poollog.Decided{rival}))
		}
		var cut atomic.Bool
		w.hooks(dropFrames, func(m id, toPool bool, message []byte) error {
			if !toPool && asksFor(message, keyapi.Notify.Name) {
				cut.Store(true)
			}
			if m == 2 && cut.Load() {
				return net.ErrClosed
			}
			return nil
		})
		cancelled, err := w.pool.Cancel(w.Context(), nil)
		w.hooks(dropFrames, nil)

		time.Sleep(poolDelay)
		second := poollog.Entry{Height: admitting.Height + 1, Previous: admitting.Entry}
		second.Confirm = &admitting.LastMandate
		proposal := poollog.Proposal{Round: poollog.MomentOf(time.Now()), Entry: second}
		w.ok(ask(thief.connect(2), keyapi.PrepareEntry, proposal))
		if err == nil {
			w.Fatalf("the pool has cancelled %d mandates, and witness 2 has then voted for one", len(cancelled))
		}
		w.refused("may still be carried out", err)
	})
}

// The pool's copy holds a later takeover, and so refuses the earlier one. The thief needs no operator for this.
func TestATakeoverBehindACancelledOneIsShownAndCancelled(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		thief := w.bothKeys()
		takeover := func(number poollog.Moment) poollog.Mandate {
			order := poollog.Takeover{Number: number, Kept: thief.state().Pool, HotKey: manifest.Key{1}, Witnesses: four}
			return thief.mandates(poollog.Order{Takeover: &order})[0]
		}
		hidden := takeover(1)
		decoy := takeover(2)
		w.ok(ask(thief.connect(5), keyapi.Notify, decoy))
		w.status()
		cancellation := thief.mandates(poollog.Order{Cancel: []manifest.Digest{decoy.Digest()}})[0]
		for _, m := range w.everyone() {
			w.ok(ask(thief.connect(m), keyapi.Notify, cancellation))
		}
		for _, m := range four {
			w.ok(ask(thief.connect(m), keyapi.Notify, hidden))
		}

		if !slices.ContainsFunc(w.status().Log.Waiting, isMandate(hidden)) {
			w.Error("the status does not show the takeover")
		}
		_, _ = w.pool.Cancel(w.Context(), nil) // no witness has ever held the decoy, so that stays in doubt
		time.Sleep(poolDelay)
		for _, m := range four {
			if ask(thief.connect(m), keyapi.Endorse, hidden.Digest()) == nil {
				w.Errorf("witness %d has endorsed the takeover", m)
			}
		}
	})
}

func isMandate(mandate poollog.Mandate) func(coordinator.WaitingMandate) bool {
	return func(w coordinator.WaitingMandate) bool { return w.Mandate.Digest() == mandate.Digest() }
}

func TestTwoLyingWitnessesDoNotHideThatTheDelayIsEnding(t *testing.T) {
	t.Parallel()
	shape{operators: 4, capacity: 10, strangers: 1}.run(t, func(w *world) {
		w.ok(w.bothKeys().order(poollog.Order{Admit: w.records(5)}))
		time.Sleep(poolDelay - time.Second)
		falsify(w, []id{3, 4}, keyapi.Standing, func(_ id, _ keyapi.None, s *poollog.Standing) { s.Waits[0].Left = poolDelay })
		if soonest := w.status().Log.Waiting[0].Soonest; soonest != time.Second {
			w.Errorf("the status leaves the pool %v to cancel", soonest)
		}
	})
}

// A takeover may name a retired operator that has a seat. With three operators of its own, a thief waits for nothing.
func TestAKeyThatWasGivenUpGivesNoRetiredOperatorASeatAgain(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.plan(four)
		w.cutAt(keyapi.Commit.Name, nil, func() { must(w.pool.Create(w.Context())) })
		w.reopen(nil)
		w.losePending(four...)
		must(w.pool.Discard(w.Context()))
		w.done(w.pool.Replace(w.Context(), 4, 5))

		thief := w.bothKeys()
		v := thief.state().InOrder()[0]
		move := poollog.Move{Ticket: v.Ticket, PublicKey: v.PublicKey, Generation: 1, Members: four}
		_ = thief.order(poollog.Order{Reshare: []poollog.Move{move}})
		if thief.state().Serving(4) {
			w.Error("a takeover may name the retired operator at once")
		}
	})
}
