package logkeeper

import (
	"bytes"
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func (w *world) presentSlot() duty.Slot { return duty.Slot(time.Since(testpool.Genesis) / slot) }

func TestHeadFollowsReorgsAndFinalDoesNot(t *testing.T) {
	run(t, newTestPool, func(w *world) {
		k := w.start(1, "")
		w.create(1)
		w.expect(k, 1, 0, "")
		w.finalise()
		w.expect(k, 1, 1, "")

		kept, sent := w.Fork(), w.sent
		w.create(2)
		w.expect(k, 3, 1, "")
		w.ledger.Reorg(5, true)
		w.pass(slot)
		w.expect(k, 1, 1, "")

		w.Pool, w.sent = kept, sent
		w.create(4)
		w.finalise()
		if !bytes.Equal(k.Final(poolID).Snapshot(), w.State.Snapshot()) || k.Head(poolID) != k.Final(poolID) {
			w.Error("the keeper's states are not the pool's")
		}
	})
}

func TestStrangersBodiesAreNeitherFetchedNorStored(t *testing.T) {
	run(t, newTestPool, func(w *world) {
		k := w.start(1, "")
		w.write(func() { _ = w.Land(w.State.Lane.Seal(testpool.Key("stranger"), make([]byte, 60_000))) })
		w.create(1)
		w.finalise()
		w.expect(k, 1, 1, "")
		if size := testpool.Must(os.Stat(k.file("records"))).Size(); size > 10_000 {
			w.Errorf("the file has %d bytes", size)
		}
	})
}

func TestNewHotKeyCountsFromTheHead(t *testing.T) {
	run(t, newTestPool, func(w *world) {
		k := w.start(1, "")
		next := manifest.KeyOf(testpool.Key("next"))
		w.write(func() { must(w, w.Order(w.State.NewHotKey(next, w.Now))) })
		if k.Access(poolID, next) != Hot || k.Admits(manifest.KeyOf(testpool.HotKey)) || k.Final(poolID).HotKey.Key == next {
			w.Error("the new hot key does not count yet, the old one still does, or the notice is final")
		}
	})
}

func TestRefreshReadsAtOnce(t *testing.T) {
	run(t, newTestPool, func(w *world) {
		k := w.start(1, "")
		w.Now = time.Now().Truncate(slot).Add(slot)
		w.Create(members, 1)
		w.ledger.Submit(w.Sent()[0].Call())
		w.pass(time.Until(w.Now))
		for _, c := range []struct {
			name    string
			records uint64
		}{{"reader", 0}, {"hot", 1}} {
			key := testpool.Key(c.name)
			if c.name == "reader" {
				key = manifest.ReaderKey(poolID)
			}
			conn := &keyapi.Conn{Conn: testpool.Must(w.dial(w.Context(), k.Self, key))}
			got, err := keyapi.ReadLog.AskOne(conn, keyapi.None{}, time.Minute)
			if _ = conn.Close(); err != nil || got.Answer.Head.Count != c.records || got.Answer.Lane != w.State.Lane.ID {
				w.Errorf("the %s key is told %+v, %v", c.name, got, err)
			}
		}
	})
}

func TestOperatorsServeWhatANodeHasLetExpire(t *testing.T) {
	run(t, newTestPool, func(w *world) {
		w.create(2)
		w.finalise()
		w.create(1)
		w.ledger.SetFault(1, ledger.Fault{NoHistory: true})
		k := w.start(1, "")
		w.expect(k, 0, 0, NodeFails)
		w.start(6, "")
		w.pass(40 * slot) // each reading draws three of five operators
		w.expect(k, 3, 2, "")
	})
}

func TestSpareNodeStandsIn(t *testing.T) {
	for name, fault := range map[string]ledger.Fault{
		"down": {Down: true}, "stuck": {StuckAt: 320}, "on another chain": {ChainID: 5}, "with no events": {NoHistory: true},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, newTestPool, func(w *world) {
				w.ledger.SetFault(7, fault)
				k := w.start(1, "")
				k.SetNodes(w.ledger.Connect(w.Context(), 7), w.ledger.Connect(w.Context(), 8))
				w.create(1)
				w.finalise()
				w.expect(k, 1, 1, "")
			})
		})
	}
}

func TestViews(t *testing.T) {
	for name, c := range map[string]struct {
		stalls bool
		fault  ledger.Fault
		ahead  duty.Epoch // of the start, over the present
		want   error
	}{
		"final":                           {},
		"final, from a node that is down": {fault: ledger.Fault{Down: true}},
		"of a start that has not come":    {ahead: 1, want: ErrNotFinal},
		"from a node an epoch behind":     {fault: ledger.Fault{Lag: 32}, want: ErrNotFinal},
		"from a busy head":                {stalls: true},
		"from a head before the start":    {stalls: true, fault: ledger.Fault{Lag: 32}, want: ErrNotFinal},
		"from a fork that is not busy":    {fault: ledger.Fault{ForkAfter: 321, Sparse: true}, want: ErrNotFinal},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, newTestPool, func(w *world) {
				w.ledger.StallFinality(c.stalls)
				if !c.fault.Down {
					w.ledger.SetFault(1, c.fault)
				}
				k := w.start(1, "")
				w.pass(30 * slot)
				w.create(1) // in the last slot of epoch 10
				want := anchor.Tip{Word: w.State.Word, Count: w.State.Records}
				w.create(1)
				w.pass(time.Until(testpool.Genesis.Add(13*testpool.Epoch + 3*slot)))
				w.ledger.SetFault(1, c.fault)
				k = w.restart(k)
				view, err := k.View(w.Context(), poolID, 13+c.ahead)
				if view.Tip.LastBlock = 0; !errors.Is(err, c.want) || err == nil && view.Tip != want {
					w.Errorf("got %+v, %v; want %+v, %v", view.Tip, err, want, c.want)
				}
				if word, known := k.FinalWord(poolID, 11); known != (!c.stalls && c.fault.Lag+c.fault.ForkAfter == 0) || known && word != want.Word {
					w.Errorf("the final word is %v, %v", word, known)
				}
			})
		})
	}
}

func TestNodeThatContradictsOurFinalRecordsLeavesNoView(t *testing.T) {
	for name, liesFirst := range map[string]bool{"it lies now": false, "it lied before": true} {
		t.Run(name, func(t *testing.T) {
			run(t, newTestPool, func(w *world) {
				before, after := ledger.Fault{}, ledger.Fault{ForkAfter: w.presentSlot(), Finalizes: true}
				validators := 1
				if liesFirst {
					before, after, validators = after, before, 0
				}
				w.ledger.SetFault(1, before)
				k := w.start(1, "")
				w.create(1)
				w.finalise()
				w.ledger.SetFault(1, after)
				w.pass(slot)
				w.ledger.SetFault(1, ledger.Fault{Down: true})
				w.pass(slot)
				w.expect(k, validators, validators, Contradicted)
				if _, err := k.View(w.Context(), poolID, w.epoch()); !errors.Is(err, ErrContradiction) {
					w.Errorf("the view: %v", err)
				}
				w.ledger.SetFault(1, before)
				w.pass(slot)
				w.expect(k, validators, validators, "")
			})
		})
	}
}

func TestBlockFromTheFutureGivesNoView(t *testing.T) {
	run(t, newTestPool, func(w *world) {
		k := w.start(1, "", func(c *Config) { c.Now = func() time.Time { return time.Now().Add(-3 * testpool.Epoch) } })
		if _, err := k.View(w.Context(), poolID, 9); err == nil {
			w.Error("there is a view of a start that lies two epochs ahead of our clock")
		}
	})
}

func TestBuildThatLacksTheFoldsVersionStopsReading(t *testing.T) {
	prompt := testpool.Definition(6, func(d *manifest.PoolDefinition) { d.Delay = 0 })
	run(t, func() *testpool.Pool { return testpool.New(prompt) }, func(w *world) {
		k := w.start(1, "")
		w.write(func() { must(w, w.OrderAndWait(mandate.Order{Version: new(uint32(poolstate.Version + 1))})) })
		w.ledger.Submit(w.Sent()[0].Call())
		w.finalise()
		w.expect(k, 0, 0, LaterVersion)
		if _, err := k.View(w.Context(), prompt.ID(), w.epoch()); !errors.Is(err, poolstate.ErrVersion) {
			w.Errorf("the view: %v", err)
		}
	})
}

func TestRecordsFromBeforeGenesisCountWithNoGenesisTime(t *testing.T) {
	early := testpool.Definition(6, func(d *manifest.PoolDefinition) { d.ChainSpec.GenesisTime = 0 })
	run(t, func() *testpool.Pool { return testpool.New(early) }, func(w *world) {
		w.ledger = ledger.New(ledger.Config{})
		w.Create(members, 2)
		for _, record := range w.Sent() {
			w.ledger.Submit(record.Call())
		}
		var spec atomic.Pointer[duty.ChainSpec]
		spec.Store(&duty.ChainSpec{})
		k := w.start(1, "", func(c *Config) { c.Spec = func() duty.ChainSpec { return *spec.Load() } })
		w.ledger.Begin(definition.ChainSpec, ledger.Steady(definition.ChainSpec))
		w.pass(slot)
		w.expect(k, 2, 2, "")
		if _, err := k.View(w.Context(), early.ID(), 10); err == nil {
			w.Error("there is a view, although no block can be placed")
		}
		spec.Store(&definition.ChainSpec)
		w.pass(slot)
		if view, err := k.View(w.Context(), early.ID(), 10); err != nil || view.Tip.Word != w.State.Word {
			w.Errorf("with the genesis time: %+v, %v", view.Tip, err)
		}
	})
}
