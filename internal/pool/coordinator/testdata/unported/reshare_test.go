package coordinator_test

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// For about a second after a start, an operator cannot give a signing limit.
func TestARefreshOutwaitsMembersThatHaveJustStarted(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		for _, n := range w.nodes {
			n.unplacedFor.Store(5)
		}
		if o := w.done(w.refresh(), nil); o.Done != 1 {
			w.Errorf("%d validators were reshared", o.Done)
		}
	})
}

func TestAMemberWithNoBeaconNodeDoesNotWaitOnceForEachValidator(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four, four, four, four, four)
		const never = 1 << 30
		w.nodes[4].unplacedFor.Store(never)
		o := w.refresh()
		// It waits once before it deals, and once before it hands over. A wait asks every 20 ms, for 3 s.
		const twoWaits = 2 * 152
		if asked := never - w.nodes[4].unplacedFor.Load(); o.Done != 5 || asked > twoWaits {
			w.Errorf("%d validators were reshared, and the member asked %d times whether it was placed", o.Done, asked)
		}
	})
}

// Newcomers that refuse their seats stay the least loaded, and so would be chosen every time.
func TestAReplacementPassesOverNewcomersThatFail(t *testing.T) {
	inWorld(t, 10, func(w *world) {
		w.create(four, []id{7, 8, 9, 10})
		for _, dead := range []id{4, 5, 6} {
			w.nodes[dead].kill()
		}
		w.done(w.pool.Replace(w.Context(), 4))
		if c := w.pool.Validators()[0]; c.Generation != 1 || len(w.signers(c)) != 4 {
			w.Fatalf("generation %d is on %v, and %v hold it", c.Generation, c.Members.IDs(), w.signers(c))
		}
	})
}

func TestARefreshMendsAKeyThatLostAMemberBeforeItsDeposit(t *testing.T) {
	inWorld(t, 7, func(w *world) {
		w.plan(seven)
		w.hooks(nil, func(of id, _ bool, b []byte) error {
			if of == 3 && asksFor(b, keyapi.Commit.Name) {
				w.nodes[3].kill()
				return errors.New("its power is cut")
			}
			return nil
		})
		must(w.pool.Create(w.Context()))
		w.hooks(nil, nil)
		w.fails("--without op3", w.refresh())
		w.pool.Without = []id{3}
		w.refresh()
		w.pool.Without = nil
		if c := w.pool.Validators()[0]; c.Generation != 1 || slices.Contains(w.signers(c), 3) ||
			len(w.deposits()) != 0 {
			w.Fatalf("%v hold generation %d, and %d deposits are out", w.signers(c), c.Generation, len(w.deposits()))
		}
		w.nodes[3].start()
		w.pass(1)
		w.cutAt(keyapi.Commit.Name, []id{3}, func() { w.fails("until every member holds a share", w.refresh()) })
		w.pass(1)
		w.done(w.refresh(), nil)
		if got := w.signers(w.pool.Validators()[0]); len(got) != 7 || len(w.deposits()) != 1 {
			w.Fatalf("%v hold it, and %d deposits are out", got, len(w.deposits()))
		}
	})
}

// missOnce breaks one operator's connection at the first request for a step.
func (w *world) missOnce(m id, step string) {
	var missed atomic.Bool
	w.hooks(nil, func(of id, _ bool, b []byte) error {
		if of == m && asksFor(b, step) && !missed.Swap(true) {
			return errors.New("connection reset")
		}
		return nil
	})
}

func TestAMemberThatMissesOneAttemptGetsAnother(t *testing.T) {
	for _, members := range [][]id{four, seven} {
		for _, step := range []string{keyapi.Greet.Name, keyapi.Meet.Name, keyapi.Deal.Name} {
			t.Run(fmt.Sprint(len(members), " at ", step), func(t *testing.T) {
				inWorld(t, 7, func(w *world) {
					w.create(members)
					w.missOnce(1, step)
					w.done(w.refresh(), nil)
					if c := w.pool.Validators()[0]; c.Generation != 1 || len(w.signers(c)) != len(members) {
						w.Errorf("shares are with %v", w.signers(c))
					}
				})
			})
		}
	}
}

func TestARefreshLeavesNoShareToSpareOnlyIfAsked(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.missOnce(1, keyapi.Greet.Name)
		w.refresh()
		w.pass(1)
		w.nodes[4].kill() // the one faulty member
		w.allCanExit(1)
		w.fails("--without op4", w.refresh())
		w.pool.Without = []id{4}
		w.done(w.refresh(), nil)
	})
}

func TestFourOperatorsWithOneDeadAdmitAFifthAndReplaceIt(t *testing.T) {
	t.Parallel()
	shape{operators: 4, capacity: 10, strangers: 1}.run(t, func(w *world) {
		w.create(four)
		w.nodes[4].kill()
		w.ok(w.pool.Add(w.Context(), w.nodes[5].record))
		_, err := w.pool.Replace(w.Context(), 4)
		w.refused("Admit another operator", err)
		time.Sleep(poolDelay)
		w.done(w.pool.Replace(w.Context(), 4))
		want := []id{1, 2, 3, 5}
		if got := w.signers(w.pool.Validators()[0]); !slices.Equal(got, want) ||
			!slices.Equal(w.pool.State().Witnesses.IDs(), want) {
			w.Errorf("%v hold the key, and the witnesses are %v", got, w.pool.State().Witnesses.IDs())
		}
	})
}

func TestAReplacedOperatorLosesItsPlannedAndItsMandatedSeats(t *testing.T) {
	for _, mandated := range []bool{false, true} {
		t.Run(fmt.Sprint("mandated ", mandated), func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				w.create(four)
				own := manifest.OwnPolicy{Graffiti: "its own"}
				w.ok(w.pool.Plan([][]id{four}, coordinator.ValidatorOptions{OwnPolicy: own}))
				if mandated {
					w.cutAt(keyapi.Open.Name, nil, func() { must(w.pool.Create(w.Context())) })
				}
				w.done(w.pool.Replace(w.Context(), 4, 5))
				w.done(w.pool.Create(w.Context()))
				c := w.pool.Validators()[1]
				if c.Members.Has(4) || w.pool.State().PolicyAt(c.Ticket, w.epoch()).Graffiti != own.Graffiti {
					w.Errorf("the new key is with %v, under %+v",
						c.Members.IDs(), w.pool.State().PolicyAt(c.Ticket, w.epoch()))
				}
			})
		})
	}
}

func TestAHalfHandoverIsFinishedInALaterEpochFromAnyStore(t *testing.T) {
	for _, reached := range [][]id{nil, {1, 2}} {
		for _, store := range []string{"current", "older", "lost"} {
			t.Run(fmt.Sprint(reached, store), func(t *testing.T) {
				inWorld(t, 5, func(w *world) {
					w.create(four)
					stores := map[string][]byte{"older": w.store()}
					w.failHandover(reached...)
					stores["current"] = w.store()
					w.reopen(stores[store])
					w.pass(2)
					w.ok(w.pool.Close())
					w.pool = w.openOffline("pool") // finishing takes no guardian
					o := w.done(w.pool.Replace(w.Context(), 4, 5))
					if c := w.pool.Validators()[0]; o.Epoch != w.epoch()+1 || c.Generation != 1 ||
						len(w.signers(c)) != 4 {
						w.Errorf("%v hold generation %d from epoch %d", w.signers(c), c.Generation, o.Epoch)
					}
				})
			})
		}
	}
}

// The newcomer's disk dies after the sharing is logged, and another member is back from a backup.
func TestLostNewSharesAreDealtAgainBeforeTheDeadNewcomerIsReplaced(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), []id{1, 2, 3, 6}))
		first := w.create(four)[0]
		w.failHandover()
		w.nodes[5].kill()
		w.losePending(1)
		w.pass(1)
		if s := w.status().Validators[0]; s.Needs != coordinator.NeedsNewShares || !s.CanSign() {
			w.Errorf("the status says %+v", s)
		}
		w.fails("--without op5", must(w.pool.Resume(w.Context())))
		if _, stops := w.nodes[2].limit(first); stops {
			w.Error("a former member has stopped for shares that are lost")
		}

		w.pool.Without = []id{5}
		w.fails("run the command again then", must(w.pool.Replace(w.Context(), 5)))
		w.pass(1)
		w.done(w.pool.Replace(w.Context(), 5))
		if c := w.pool.Validators()[0]; c.Generation != 2 || !slices.Equal(w.signers(c), []id{1, 2, 3, 6}) {
			w.Errorf("%v hold generation %d", w.signers(c), c.Generation)
		}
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

func TestMembersKeepAFewFailedResharings(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.create(four)
		for range 5 { // two attempts each
			w.cutAt(keyapi.Store.Name, []id{3, 4}, func() { w.refresh() })
		}
		if pending := len(w.nodes[1].stored().Pending); pending != 8 {
			w.Errorf("after ten attempts a member keeps %d shares", pending)
		}
		w.done(w.refresh(), nil)
		w.pass(1)
		if pending := len(w.nodes[1].stored().Pending); pending != 0 {
			w.Errorf("after the resharing a member keeps %d shares of attempts", pending)
		}
	})
}

// A takeover drops a resharing that two members have handed over to, and the guardian then names other members.
func TestAMemberHandsOverToOneListOnly(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		w.create(four)
		kept := w.pool.State().Height
		w.failHandover(1, 2)
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		w.forgetDropped()
		w.fails("handed it over to other members", must(w.pool.Replace(w.Context(), 4, 6)))
		w.pass(1)
		w.done(w.pool.Replace(w.Context(), 6, 5))
		if got := w.signers(w.pool.Validators()[0]); !slices.Equal(got, []id{1, 2, 3, 5}) {
			w.Errorf("%v hold the key", got)
		}
	})
}
