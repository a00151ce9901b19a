package logwriter

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

var newHotKey = testpool.Key("new hot key")

// mandated returns an order as a change, with the guardian's signature.
func (c *command) mandated(order poollog.Order) poollog.Change {
	return poollog.Change{Mandate: testpool.Mandate(c.Log.State(), order)}
}

// force puts an entry before the witnesses with none of a writer's own checks, and returns why they did not decide it.
func (c *command) force(change poollog.Change) error {
	ctx := c.world.Context()
	c.Sync(ctx)
	_, _ = c.gather(ctx, false) // so that a witness that has just started refuses for no other reason than the entry
	entry := testpool.Next(c.Log.State(), change)
	entry.HotKey = c.Log.HotKeyNotice()
	return (&appending{Writer: c.Writer, vainRounds: 1}).decide(ctx, poollog.Proposal{Entry: entry})
}

func TestAThiefOfTheHotKeyOrdersAndCancelsNothing(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		pool, thief := w.command(testpool.HotKey), w.command(testpool.HotKey)
		w.must(pool.order(admit(5)))
		admission := pool.Log.State().LastMandate
		thief.Sync(w.Context())
		forged := func(order poollog.Order) *poollog.Mandate {
			return testpool.Mandate(thief.Log.State(), order, testpool.HotKey)
		}
		w.expect(thief.force(poollog.Change{Mandate: forged(admit(66))}), poollog.ErrNoQuorum.Error())
		w.expect(thief.force(poollog.Change{Confirm: &admission}), "its delay ends in")
		for _, order := range []poollog.Order{
			{Cancel: []manifest.Digest{admission}},
			{HotKey: &poollog.HotKey{Number: thief.NextNumber(), Key: manifest.KeyOf(newHotKey)}},
			{Takeover: &poollog.Takeover{Number: thief.NextNumber(), Kept: w.pool, Witnesses: ids{1, 2, 3, 4}}},
		} {
			_, err := ask(w.Context(), thief.linkTo(1), keyapi.Notify, *forged(order))
			w.expect(err, poollog.ErrNoQuorum.Error())
		}
		time.Sleep(manifest.DefaultDelay)
		w.must(pool.ConfirmRipe(w.Context()))
		if !w.stateAt(1).Admitted(5) || w.stateAt(1).Admitted(66) {
			w.Error("the thief has had its way")
		}
	})
}

func TestTheReaderKeyGetsNoVote(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		reader := w.command(manifest.ReaderKey(w.pool))
		change := poollog.Change{Mandate: testpool.Mandate(reader.Log.State(), create(1))}
		entry := testpool.Next(reader.Log.State(), change)
		_, err := ask(w.Context(), reader.linkTo(1), keyapi.PrepareEntry, poollog.Proposal{Round: 1, Entry: entry})
		w.expect(err, "only the pool's hot key")
		lock := poollog.Lock{Entry: entry, Prepares: testpool.Votes(poollog.Prepare, 1, entry, 1, 2, 3)}
		_, err = ask(w.Context(), reader.linkTo(1), keyapi.CommitEntry, lock)
		w.expect(err, "only the pool's hot key")
	})
}

func TestANewHotKeyEndsAThiefsJamWithNoDelay(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		pool, thief := w.command(testpool.HotKey), w.command(testpool.HotKey)
		w.must(pool.order(create(1)))
		thief.Sync(w.Context())

		// Before each of the pool's votes, the thief has that witness prepare an entry in the latest round that it
		// takes.
		var jammed []error
		junk := testpool.Next(thief.Log.State(), thief.mandated(create(9)))
		links := map[id]*link{1: thief.linkTo(1), 2: thief.linkTo(2), 3: thief.linkTo(3), 4: thief.linkTo(4)}
		pool.lose = func(to id, step string) bool {
			if step == keyapi.PrepareEntry.Name {
				time.Sleep(time.Duration(to) * time.Millisecond)
				latest := poollog.MomentOf(time.Now().Add(poollog.MaxLead))
				_, err := ask(w.Context(), links[to], keyapi.PrepareEntry, poollog.Proposal{Round: latest, Entry: junk})
				if to == 1 {
					jammed = append(jammed, err)
				}
			}
			return false
		}
		w.expect(pool.order(create(2)), "later round")

		began := time.Now()
		pool.Close()
		pool.Key = newHotKey
		w.must(pool.nameHotKey(newHotKey))
		w.must(pool.order(create(2)))
		if took := time.Since(began); took > time.Second || jammed[0] != nil || jammed[len(jammed)-1] == nil {
			w.Errorf("it took %v, and the thief's votes gave %v", took, jammed)
		}
		thief.Close()
		if err := thief.order(create(3)); !errors.Is(err, ErrNotHotKey) {
			w.Errorf("the old key's command says: %v", err)
		}
		w.expect(thief.force(thief.mandated(create(3))), ErrTooFewWitnesses.Error())
	})
}

func TestAThiefOfTheGuardianWaitsInPlainSightAndIsCancelled(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		thiefsKey := testpool.Key("thief")
		pool, thief := w.command(testpool.HotKey), w.command(thiefsKey)
		w.must(thief.nameHotKey(thiefsKey))
		w.must(thief.order(admit(66, 67, 68)))
		admission := thief.Log.State().LastMandate
		thief.Spread(w.Context())
		w.expect(thief.force(thief.mandated(testpool.Create(ids{1, 66, 67, 68}, manifest.Digest{1}))),
			"has not admitted operator 66")

		time.Sleep(manifest.DefaultDelay - time.Hour)
		w.expect(thief.force(poollog.Change{Confirm: &admission}), "its delay ends in 1h")
		waiting := pool.Sync(w.Context()).Waiting
		if len(waiting) != 1 || waiting[0].Digest != admission || waiting[0].Left != time.Hour {
			w.Fatalf("the status shows %+v", waiting)
		}

		// The cancellation needs neither the hot key nor a vote. It succeeds once 2f+1 witnesses hold it.
		cancel := poollog.Order{Cancel: []manifest.Digest{admission}}
		w.kill(3, 4, 5, 6, 7, 8)
		w.expect(pool.announce(cancel), "may still be carried out")
		w.start(3)
		w.must(pool.announce(cancel))
		if waiting = pool.Sync(w.Context()).Waiting; len(waiting) != 1 || !slices.Equal(waiting[0].Doubtful, ids{4}) {
			w.Errorf("with one witness silent, the status shows %+v", waiting)
		}
		for _, operator := range testpool.IDs(1, 8) {
			w.start(operator)
		}
		time.Sleep(2 * time.Hour)
		w.expect(thief.force(poollog.Change{Confirm: &admission}), "cancelled")

		// Operators 5 to 8 have held the admission for the whole delay, and have never heard of the cancellation.
		change := thief.mandated(poollog.Order{Witnesses: ids{5, 6, 7, 8}})
		w.must(thief.force(change))
		for _, operator := range testpool.IDs(5, 8) {
			_, err := ask(w.Context(), thief.linkTo(operator), keyapi.Offer, thief.Log.Entries())
			w.must(err)
		}
		w.expect(thief.force(poollog.Change{Confirm: &admission}), "no such mandate waits")

		// A takeover waits and is cancelled in the same way.
		w.must(thief.announceTakeover(ids{1, 2, 3, 4}))
		waiting = pool.Sync(w.Context()).Waiting
		w.must(pool.announce(poollog.Order{Cancel: []manifest.Digest{waiting[0].Digest}}))
		time.Sleep(manifest.DefaultDelay)
		_, err := thief.TakeOver(w.Context())
		w.expect(err, "no takeover waits")
		if waiting = pool.Sync(w.Context()).Waiting; len(waiting) > 0 || w.stateAt(1).Admitted(66) {
			w.Errorf("the status shows %+v", waiting)
		}
	})
}

func TestACancellationThatComesAfterThePreparesSaysSo(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		pool, thief := w.command(testpool.HotKey), w.command(testpool.HotKey)
		w.must(thief.order(admit(66)))
		admission := thief.Log.State().LastMandate
		time.Sleep(manifest.DefaultDelay)
		thief.lose = func(_ id, step string) bool { return step == keyapi.CommitEntry.Name }
		w.expect(thief.force(poollog.Change{Confirm: &admission}), ErrTooFewWitnesses.Error())
		w.expect(pool.announce(poollog.Order{Cancel: []manifest.Digest{admission}}), "before the cancellation came")
	})
}
