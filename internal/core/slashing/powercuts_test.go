package slashing

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

var drawnWalks = flag.Int("walks", 100, "how many drawn walks to cut the power in")

// walk gives the same calls to two guards, of which only the first writes records ahead.
type walk struct {
	*testing.T
	seed      uint64
	random    *rand.Rand
	chain     *duty.Chain
	disk      *memdisk.Disk
	guards    [2]*Guard
	seats     []*cluster.Validator
	slot      duty.Slot
	failing   bool
	committed table // what the last Commit has promised
}

// start gives the second guard all that the first finds on its disk.
func (w *walk) start() {
	for i, fs := range []*memdisk.Disk{w.disk, w.disk.Clone()} {
		store, err := Open(fs, Owner{})
		if err != nil || store.SetAside() != "" {
			w.Fatalf("seed %d: a start gives %v, or sets the store aside", w.seed, err)
		}
		w.guards[i] = NewGuard(store, w.chain)
		w.guards[i].OpenFrom(w.slot + 1)
	}
	w.disk.SetHook(func(memdisk.Op) error {
		cut := w.disk.Clone()
		cut.PowerCut(w.random)
		w.expectCommitted(cut, false)
		if w.failing && w.random.IntN(3) == 0 {
			return errors.New("input/output error")
		}
		return nil
	})
}

// expectCommitted also lets the disk rule out no vote of a later epoch. A write under way may have later plans.
func (w *walk) expectCommitted(fs *memdisk.Disk, withPlans bool) {
	found, err := load(fs, Owner{}.check)
	for _, want := range w.committed.entries {
		got := found.find(want.validator)
		if err != nil || !got.watermark.Covers(want.watermark) || got.watermark.Target > w.chain.EpochOf(w.slot)+1 ||
			withPlans && got.with(want) != got {
			w.Fatalf("seed %d, slot %d: the disk has %+v (%v), and should cover %+v", w.seed, w.slot, got, err, want)
		}
	}
}

func (w *walk) step() {
	v, epoch := w.seats[w.random.IntN(len(w.seats))], w.chain.EpochOf(w.slot)
	plan := Plan{w.slot + duty.Slot(w.random.IntN(2)), epoch - 1 - duty.Epoch(w.random.IntN(2))}
	followed, _ := w.guards[0].Plan(v, epoch)
	both := func(call func(*Guard) any) {
		if got, want := fmt.Sprint(call(w.guards[0])), fmt.Sprint(call(w.guards[1])); got != want {
			w.Fatalf("seed %d, slot %d: got %s, but with no records ahead %s", w.seed, w.slot, got, want)
		}
	}
	switch choice := w.random.IntN(40); {
	case choice < 2:
		w.slot++
		both(func(g *Guard) any { g.Enter(w.chain.EpochOf(w.slot)); return nil })
		w.guards[0].Expect(w.slot, slices.Clone(w.seats))
	case choice < 6:
		both(func(g *Guard) any { g.Clear(v); return g.WritePlan(v, plan) })
	case choice < 7:
		both(func(g *Guard) any { return g.MovePlan(v, plan.Slot) })
	case choice < 14:
		both(func(g *Guard) any { g.Adopt(v, plan); return nil })
	case choice < 15:
		both(func(g *Guard) any { return g.Confirm(v, followed) })
	case choice < 22:
		vote := duty.Attestation{Slot: w.slot, Source: duty.Checkpoint{Epoch: followed.Source}, Target: duty.Checkpoint{Epoch: epoch}}
		both(func(g *Guard) any { return g.Record(v, w.slot, vote) })
	case choice < 23:
		both(func(g *Guard) any { return g.Record(v, w.slot, duty.Header{Slot: w.slot}) })
	case choice < 24:
		both(func(g *Guard) any { g.store.NoteNewShare(v.PublicKey, 0); return nil })
	case choice < 25:
		w.guards[0].store.logged += 3 * spareEntries // so a rewrite is due
		w.guards[0].store.Tidy()
	case choice < 39:
		if w.failing = choice == 38; w.guards[0].Commit() == nil {
			w.committed.entries = slices.Clone(w.guards[1].store.table.entries)
			w.expectCommitted(w.disk.Durable(), true)
		}
		w.failing = false
	case w.random.IntN(4) == 0:
		if w.disk = w.disk.Clone(); w.random.IntN(2) == 0 {
			w.disk.PowerCut(w.random)
		}
		w.start()
	}
	both(func(g *Guard) any { return fmt.Sprint(g.LowestSource(v)) + fmt.Sprint(g.store.find(v.PublicKey)) })
}

func TestRecordsAheadChangeNoAnswerAndLoseNothingAtAnyPowerCut(t *testing.T) {
	tier.Slow(t)
	chain := &duty.Chain{SlotsPerEpoch: 3, SlotLength: time.Second}
	for seed := range uint64(*drawnWalks) {
		w := &walk{T: t, seed: seed, random: rand.New(rand.NewPCG(seed, 1)), chain: chain, disk: memdisk.New(), slot: 12}
		for i := range byte(3) {
			w.seats = append(w.seats, &cluster.Validator{PublicKey: tbls.PublicKey{i}})
		}
		w.start()
		for range 400 {
			w.step()
		}
	}
}
