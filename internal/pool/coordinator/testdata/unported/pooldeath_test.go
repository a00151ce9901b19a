package coordinator_test

import (
	"database/sql"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// refuseCertificates stands in for a full disk.
func (w *world) refuseCertificates() {
	db := must(sql.Open("sqlite", w.path("pool", coordinator.StoreFile)))
	must(db.Exec(`CREATE TRIGGER full BEFORE INSERT ON certificates BEGIN SELECT RAISE(ABORT, 'disk is full'); END`))
	w.ok(db.Close())
}

func TestAResharingIsCommittedThoughItsCertificateCannotBeStored(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.losesPassedOn.Store(true)
		w.refuseCertificates()
		o, err := w.pool.Refresh(w.Context(), nil)
		w.refused("disk is full", err)
		key := w.pool.Validators()[0].PublicKey
		for _, m := range four {
			if held := w.nodes[m].stored().Validators[key].Newest(); o.Done != 1 || held.Generation != 1 {
				w.Errorf("%d are done, and operator %d has generation %d", o.Done, m, held.Generation)
			}
		}
	})
}

func TestANewKeyWhoseCertificateCannotBeStoredIsNotDone(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four)
		w.refuseCertificates()
		o, err := w.pool.Create(w.Context())
		w.refused("disk is full", err)
		w.fails("cannot be written", o)
	})
}

func TestAResharingThatComesTooLateInItsEpochTakesTheNext(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.pool.Timeout = 2 * epochLength
		begun := w.epoch()
		late := w.chain.Start(w.chain.FirstSlot(begun + 1)).Add(-keyapi.HandoverTick(w.chain))
		var slow sync.Map
		w.hooks(nil, func(of id, toPool bool, b []byte) error {
			if !toPool && asksFor(b, keyapi.Handover.Name) {
				if _, before := slow.LoadOrStore(of, true); !before {
					time.Sleep(time.Until(late))
				}
			}
			return nil
		})
		if o := w.done(w.refresh(), nil); o.Epoch != begun+2 {
			w.Errorf("the new shares sign from epoch %d, want %d", o.Epoch, begun+2)
		}
	})
}

// The pool hears of no handover until the watermark's epoch has begun. Meanwhile the members have finished.
func TestThePoolPublishesTheCertificateThatTheMembersHaveMade(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.pool.Timeout = 2 * epochLength
		next := w.epoch() + 1
		w.hooks(nil, func(of id, toPool bool, b []byte) error {
			if toPool || of == 1 || w.epoch() >= next || !asksFor(b, keyapi.Handover.Name) {
				return nil
			}
			time.Sleep(time.Until(w.chain.Start(w.chain.FirstSlot(next))))
			return errors.New("connection reset")
		})
		o := w.done(w.refresh(), nil)
		if published := w.clusterFile().Validators[0].LowWatermark.Target; o.Epoch != next || published != next {
			w.Errorf("the members sign from epoch %d; the pool says %d, and publishes %d", next, o.Epoch, published)
		}
	})
}

// The members are slow: their proofs come just before their margin begins.
func TestHandoversThatWouldBeCertifiedAfterTheirWatermarkWaitForTheNextEpoch(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.pool.Timeout = 2 * epochLength
		begun, tick := w.epoch(), keyapi.HandoverTick(w.chain)
		w.hooks(nil, func(_ id, toPool bool, b []byte) error {
			switch {
			case toPool:
			case asksFor(b, keyapi.Open.Name):
				time.Sleep(4 * tick)
			case asksFor(b, keyapi.Prove.Name):
				time.Sleep(time.Until(w.chain.Start(w.chain.FirstSlot(begun + 1)).Add(-3 * tick)))
			case asksFor(b, keyapi.Handover.Name) && w.epoch() == begun:
				t.Error("the pool has asked for a handover with three ticks left")
			}
			return nil
		})
		if o := w.done(w.refresh(), nil); o.Epoch != begun+2 {
			w.Errorf("the new shares sign from epoch %d, want %d", o.Epoch, begun+2)
		}
	})
}

// Over half of the reserved time is left, but the members are so busy that the steps so far have taken longer than that.
func TestHandoversThatWouldTakeAsLongAsTheSlowStepsBeforeWaitForTheNextEpoch(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.pool.Timeout = 2 * epochLength
		begun, tick := w.epoch(), keyapi.HandoverTick(w.chain)
		w.hooks(nil, func(_ id, toPool bool, b []byte) error {
			switch {
			case toPool:
			case asksFor(b, keyapi.Open.Name):
				time.Sleep(4 * tick)
			case asksFor(b, keyapi.Prove.Name):
				time.Sleep(time.Until(w.chain.Start(w.chain.FirstSlot(begun + 1)).Add(-9 * tick)))
			case asksFor(b, keyapi.Handover.Name) && w.epoch() == begun:
				t.Error("the pool has asked for a handover with less time left than its steps have taken")
			}
			return nil
		})
		if o := w.done(w.refresh(), nil); o.Epoch != begun+2 {
			w.Errorf("the new shares sign from epoch %d, want %d", o.Epoch, begun+2)
		}
	})
}
