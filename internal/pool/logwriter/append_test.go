package logwriter

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestRacingWritersEachGetTheirChangeInOnce(t *testing.T) {
	const writers, each = 4, 5
	inWorld(t, 5, func(w *world) {
		w.kill(2)
		var racing sync.WaitGroup
		for writer := range byte(writers) {
			c := w.command(testpool.HotKey)
			c.lose = func(id, string) bool {
				time.Sleep(rand.N(20 * time.Millisecond))
				return false
			}
			racing.Go(func() {
				for i := range byte(each) {
					if err := c.order(create(writer*each + i)); err != nil {
						w.Error(err)
					}
				}
			})
		}
		racing.Wait()
		lost := w.command(nil)
		report := lost.Sync(w.Context())
		state := lost.Log.State()
		eachOnce := state.Height == writers*each && len(state.Validators) == writers*each
		if !eachOnce || len(report.Forked) > 0 || !report.CanDecide {
			w.Errorf("%d entries for %d changes; the report is %+v", state.Height, len(state.Validators), report)
		}
	})
}

// The first writer dies after each number of requests in turn. A rival then writes with one witness down.
func TestAnEntryThatMayBeDecidedIsFinishedAndNeverReplaced(t *testing.T) {
	outcomes := map[string]int{}
	for survives := range int64(22) {
		inWorld(t, 4, func(w *world) {
			first := w.command(testpool.HotKey)
			var requests atomic.Int64
			first.lose = func(to id, _ string) bool {
				time.Sleep(time.Duration(to) * time.Millisecond)
				return requests.Add(1) > survives
			}
			err := first.order(create(1))
			w.kill(1)
			rival := w.command(testpool.HotKey)
			w.must(rival.order(create(2)))
			logged := rival.Log.State().Validators[manifest.Digest{1}] != nil
			switch {
			case err == nil && !logged:
				w.Errorf("after %d requests: a decided entry is lost", survives)
			case err == nil:
				outcomes["decided"]++
			case logged && !errors.Is(err, ErrUndecided):
				w.Errorf("after %d requests: the entry is decided, and its writer had said: %v", survives, err)
			case logged:
				outcomes["finished by the rival"]++
			default:
				outcomes["dropped"]++
			}
			w.start(1)
			first.lose = func(id, string) bool { return false }
			if report := first.Sync(w.Context()); len(report.Forked) > 0 || first.Log.Head() != rival.Log.Head() {
				w.Errorf("after %d requests: the log has forked: %+v", survives, report)
			}
		})
	}
	if len(outcomes) != 3 {
		t.Errorf("not every case came up: %v", outcomes)
	}
}

func TestAChainOfMandatesCanBeAppendedAgain(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		c := w.command(testpool.HotKey)
		chain := testpool.Must(poollog.Draft(c.Log.State(), create(1), create(2), create(3)))
		rival := testpool.Must(poollog.Draft(c.Log.State(), create(4)))
		poollog.SignAll(chain, testpool.GuardianKey)
		poollog.SignAll(rival, testpool.GuardianKey)
		w.must(c.AppendMandates(w.Context(), chain[:2]))
		again := w.command(testpool.HotKey)
		w.must(again.AppendMandates(w.Context(), chain))
		if err := c.AppendMandates(w.Context(), rival); !errors.Is(err, poollog.ErrStale) || c.Log.State().Height != 3 {
			w.Errorf("the log has %d entries, and a stale mandate gives: %v", c.Log.State().Height, err)
		}
	})
}

func TestThreeOfFourWitnessesReplaceTheDeadFourth(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.kill(4)
		w.start(5)
		c := w.command(testpool.HotKey)
		w.must(c.order(admit(5)))
		w.expect(c.order(poollog.Order{Witnesses: ids{1, 2, 3, 5}}), "has not admitted operator 5")
		time.Sleep(manifest.DefaultDelay)
		w.must(c.ConfirmRipe(w.Context()))
		w.must(c.order(poollog.Order{Witnesses: ids{1, 2, 3, 5}}))
		w.kill(1)
		w.must(c.order(create(1)))

		w.kill(2)
		err := c.order(create(2))
		if !errors.Is(err, ErrTooFewWitnesses) || errors.Is(err, ErrUndecided) || c.Sync(w.Context()).CanDecide {
			w.Errorf("with two witnesses down: %v", err)
		}
		w.expect(err, "op2: ")
	})
}

func TestASlowWitnessIsWaitedForOnce(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		c := w.command(testpool.HotKey)
		c.lose = func(to id, _ string) bool {
			if to == 3 {
				time.Sleep(c.Timeout - time.Second)
			}
			return false
		}
		began := time.Now()
		for ticket := range byte(10) {
			w.must(c.order(create(ticket)))
		}
		if took := time.Since(began); took > stragglerWait {
			w.Errorf("ten entries took %v", took)
		}
		time.Sleep(c.Timeout)
	})
}

func TestAWriterWithASlowClockStillGetsItsRound(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		fast := w.command(testpool.HotKey)
		fast.Now = func() time.Time { return time.Now().Add(poollog.MaxLead - time.Second) }
		fast.lose = func(to id, step string) bool { return step == keyapi.PrepareEntry.Name && to > 1 }
		w.expect(fast.order(create(1)), ErrTooFewWitnesses.Error())
		w.kill(4)
		w.must(w.command(testpool.HotKey).order(create(2)))
	})
}

func TestATakeoverEndsAForkThatRestoresHaveMade(t *testing.T) {
	inWorld(t, 7, func(w *world) {
		one, other := w.command(testpool.HotKey), w.command(testpool.HotKey)
		w.must(one.order(create(1)))
		w.kill(4)
		w.must(one.order(create(2)))
		w.must(one.order(create(3)))
		one.Spread(w.Context(), 5)

		// More witnesses lose their votes than the pool assumes.
		w.kill(1)
		w.emptyDisk(2)
		w.emptyDisk(3)
		w.start(4)
		w.expect(other.order(create(4)), "has not heard from op1")
		other.Gone = func(silent ids) *poollog.Mandate { // the guardian is wrong to say so
			return other.wordGone(append(silent, 2, 3), testpool.GuardianKey)
		}
		w.must(other.order(create(4)))
		other.Gone = nil
		other.Spread(w.Context(), 6)
		w.start(1)

		report := one.Sync(w.Context())
		rivals := one.Rivals(w.Context(), report)
		if !slices.Equal(report.Forked, ids{2, 3, 4, 6}) || report.CanDecide || len(rivals) != 1 {
			w.Fatalf("%d rival entries, and the report is %+v", len(rivals), report)
		}
		w.must(one.announceTakeover(ids{1, 2, 5, 6}))
		w.expect(other.order(create(5)), ErrTakeoverWaits.Error())
		time.Sleep(manifest.DefaultDelay - time.Minute)
		_, err := one.TakeOver(w.Context())
		w.expect(err, "its delay ends in 1m")
		time.Sleep(time.Minute)
		_, err = one.TakeOver(w.Context())
		w.must(err)

		w.must(other.order(create(4)))
		w.emptyDisk(7)
		other.Sync(w.Context())
		if failures := other.Spread(w.Context()); len(failures) > 0 || len(other.Log.State().Validators) != 4 {
			w.Fatalf("%d validators; %v", len(other.Log.State().Validators), failures)
		}
		for _, operator := range testpool.IDs(1, 7) {
			w.start(operator)
			if w.stateAt(operator).Entry != other.Log.State().Entry {
				w.Errorf("operator %d has not followed the takeover", operator)
			}
		}
	})
}
