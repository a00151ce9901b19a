package logwriter

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// lie may change an operator's answer, and may take its time. It returns nil to leave the answer as it is.
type lie func(step string, answer codec.Raw) codec.Raw

// lying puts a lie between the command and some operators.
func (c *command) lying(liars ids, tell lie) {
	c.Close()
	c.Dial = func(ctx context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (*keyapi.Conn, error) {
		honest, err := c.dial(ctx, to, key)
		if err != nil || !slices.Contains(liars, to.ID) {
			return honest, err
		}
		ours, theirs := net.Pipe()
		go func() {
			defer func() { _ = errors.Join(theirs.Close(), honest.Close()) }()
			for relayOne(&keyapi.Conn{Conn: theirs}, honest, tell) == nil {
			}
		}()
		return &keyapi.Conn{Conn: ours}, nil
	}
	c.world.Cleanup(func() { time.Sleep(time.Minute) }) // for the liars' last answers
}

func relayOne(pool, honest *keyapi.Conn, tell lie) error {
	r, err := pool.Next(time.Hour)
	if err != nil {
		return err
	}
	step := keyapi.Undecoded(r.Step)
	result, err := step.AskOne(honest, r.Questions[0], time.Minute)
	if err != nil {
		return err
	}
	return step.Serve(pool, r, keyapi.InTurn(func(codec.Raw) (codec.Raw, error) {
		if told := tell(r.Step, result.Answer); told != nil {
			return told, nil
		}
		return result.Answer, result.Err()
	}))
}

const justInTime = 14 * time.Second

// drip gives one entry for each request, and just in time.
func drip(step string, answer codec.Raw) codec.Raw {
	if step != keyapi.Fetch.Name {
		return nil
	}
	time.Sleep(justInTime)
	entries := testpool.Must(codec.Unmarshal[[]poollog.Decided](answer))
	return codec.Marshal(entries[:min(1, len(entries))])
}

// boast claims a longer log, and then takes its time to give nothing.
func boast(step string, _ codec.Raw) codec.Raw {
	switch step {
	case keyapi.Standing.Name:
		return codec.Marshal(poollog.Standing{Head: poollog.Head{Height: 1 << 20}})
	case keyapi.Fetch.Name:
		time.Sleep(justInTime)
	}
	return nil
}

func (w *world) within(most time.Duration, do func()) {
	w.Helper()
	began := time.Now()
	do()
	if took := time.Since(began); took > most {
		w.Errorf("it took %v, and may take %v", took, most)
	}
}

func (c *command) orderMany(count byte) {
	for ticket := range count {
		c.world.must(c.order(create(ticket)))
	}
}

func TestOperatorsThatDripEntriesCostAFewBudgets(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.command(testpool.HotKey).orderMany(40)
		c := w.command(nil)
		c.lying(ids{1, 2, 3}, drip)
		w.within(5*c.Timeout, func() { c.Sync(w.Context()) })
		if height := c.Log.State().Height; height != 40 {
			w.Errorf("it has fetched %d entries", height)
		}

		c = w.command(nil)
		c.lying(ids{1, 2, 3, 4}, drip)
		if report := c.Sync(w.Context()); len(report.Silent) != 4 || len(report.Forked) > 0 || report.CanDecide {
			w.Errorf("with the log half read, the report is %+v", report)
		}
	})
}

func TestManyOperatorsThatStallCostNoMoreThanAFew(t *testing.T) {
	inWorld(t, 60, func(w *world) {
		c := w.command(testpool.HotKey)
		c.lying(testpool.IDs(10, 60), boast)
		var report Report
		w.within(4*c.Timeout, func() { report = c.Sync(w.Context()) })
		w.within((timeoutsEach+mostEarned)*c.Timeout, func() { c.Rivals(w.Context(), report) })
	})
}

func TestOneWitnessDoesNotSlowEveryEntry(t *testing.T) {
	for name, tell := range map[string]lie{
		"it claims more entries": boast,
		"it is just no straggler": func(string, codec.Raw) codec.Raw {
			time.Sleep(stragglerWait * 4 / 10)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				c := w.command(testpool.HotKey)
				c.lying(ids{3}, tell)
				w.within(2*c.Timeout, func() { c.orderMany(60) })
			})
		})
	}
}

func TestAWitnessThatIsOftenLateStillGetsTheLog(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		c := w.command(testpool.HotKey)
		c.lying(ids{3}, func(string, codec.Raw) codec.Raw {
			time.Sleep(stragglerWait / 4)
			return nil
		})
		c.orderMany(60)
		if failures := c.Spread(w.Context()); len(failures) > 0 || w.stateAt(3).Height != 60 {
			w.Errorf("it has %d entries: %v", w.stateAt(3).Height, failures)
		}
	})
}

func TestAnOperatorThatDripsDroppedEntriesHidesNone(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		c := w.command(testpool.HotKey)
		branch := new(testpool.Disk).Open(w.definition, time.Now)
		for ticket := range byte(40) {
			w.must(testpool.Order(branch, create(ticket)))
		}
		w.plantDropped(1, branch.Entries()...)
		w.plantDropped(4, branch.Entries()...)
		c.lying(ids{1}, func(step string, _ codec.Raw) codec.Raw {
			if step == keyapi.FetchDropped.Name {
				time.Sleep(justInTime)
			}
			return nil
		})
		c.Sync(w.Context())
		w.within(3*c.Timeout, func() {
			if fetched, _ := c.FetchDropped(w.Context(), nil); len(fetched) != 40 {
				w.Errorf("it has fetched %d entries", len(fetched))
			}
		})
	})
}

// Each of the thief's mandates gets a cancellation of its own.
func TestManyCancellationsWaitForASlowOperatorOnce(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		c := w.command(testpool.HotKey)
		for newcomer := range id(40) {
			w.must(c.order(admit(10 + newcomer)))
		}
		c.Spread(w.Context())
		var notices []poollog.Mandate
		for _, waiting := range c.Log.Waiting() {
			notices = append(notices, *testpool.Mandate(c.Log.State(), poollog.Order{Cancel: []manifest.Digest{waiting.Digest}}))
		}
		c.lying(ids{5}, func(step string, _ codec.Raw) codec.Raw {
			if step != keyapi.Greet.Name {
				time.Sleep(justInTime)
			}
			return nil
		})
		w.within(8*c.Timeout, func() { w.must(errors.Join(c.AnnounceAll(w.Context(), notices)...)) })
	})
}

// The log takes far longer than a budget to cross a thin link, and the operator is honest.
func TestALongLogCrossesAThinLink(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		c := w.command(testpool.HotKey)
		for entry := range 150 {
			tickets := make([]manifest.Digest, poollog.MaxItems)
			for i := range tickets {
				tickets[i] = manifest.Digest{1, byte(entry), byte(i)}
			}
			w.must(testpool.Order(c.Log, testpool.Create(testpool.IDs(1, 4), tickets...)))
		}
		thin := func(step string, _ codec.Raw) codec.Raw {
			if step == keyapi.Offer.Name || step == keyapi.Fetch.Name {
				time.Sleep(3 * time.Second)
			}
			return nil
		}
		c.Timeout = 4 * time.Second
		c.lying(ids{5}, thin)
		began := time.Now()
		if failures := c.Spread(w.Context(), 5); len(failures) > 0 || time.Since(began) <= timeoutsEach*c.Timeout {
			w.Fatalf("after %v: %v", time.Since(began), failures)
		}
		lost := w.command(nil)
		lost.Timeout = c.Timeout
		lost.lying(ids{5}, thin)
		if lost.Sync(w.Context()); lost.Log.Head() != c.Log.Head() {
			w.Errorf("it has fetched %d entries", lost.Log.State().Height)
		}
	})
}

func TestOnlyAShorterDelayCanLookWaiting(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		c := w.command(testpool.HotKey)
		w.must(c.order(poollog.Order{Delay: new(2 * manifest.DefaultDelay)}))
		w.must(c.order(poollog.Order{Delay: new(manifest.DefaultDelay)}))
		for i, want := range []bool{false, true} {
			if got := c.Log.MayWaitElsewhere(c.Log.Entries()[i].Mandate); got != want {
				w.Errorf("mandate %d may wait: %v", i+1, got)
			}
		}
	})
}

// A delay that ours carried out at once can wait on a branch that lacks the confirmation of a shorter one before it.
// The honest operator there must still be heard on what else waits, or `pool cancel --all` would leave that.
func TestADelayThatNeverWaitedHereHidesNothingThatWaitsBehindIt(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		c := w.command(testpool.HotKey)
		w.must(c.order(poollog.Order{Delay: new(2 * manifest.DefaultDelay)}))
		atOnce := *c.Log.Entries()[0].Mandate
		theft := poollog.Mandate{Pool: atOnce.Pool, Previous: atOnce.Digest()}
		theft.Admit = []manifest.OperatorRecord{testpool.Record(9)}
		theft.Sign(testpool.GuardianKey)
		unshown := []poollog.Mandate{atOnce, theft}
		c.lying(ids{4}, func(step string, _ codec.Raw) (answer codec.Raw) {
			switch step {
			case keyapi.Standing.Name:
				waits := []poollog.Wait{{Mandate: atOnce.Digest()}, {Mandate: theft.Digest()}}
				answer = codec.Marshal(poollog.Standing{Head: poollog.Head{Height: 1}, Waits: waits})
			case keyapi.FetchNotice.Name:
				answer, unshown = codec.Marshal(unshown[0]), unshown[1:]
			}
			return answer
		})
		if report := c.Sync(w.Context()); len(report.Waiting) != 1 || report.Waiting[0].Digest != theft.Digest() {
			w.Errorf("want only the admission to wait, got %+v", report.Waiting)
		}
	})
}
