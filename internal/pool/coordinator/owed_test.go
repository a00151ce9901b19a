package coordinator_test

import (
	"context"
	"errors"
	"maps"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// sparseNode is a beacon node that knows only some keys.
type sparseNode struct {
	*world
	known   map[tbls.PublicKey]beacon.ValidatorState
	queued  map[tbls.PublicKey]bool
	noQueue error
	lag     duty.Slot
}

func (w *world) nodeKnowing(keys ...tbls.PublicKey) sparseNode {
	r := sparseNode{world: w, known: map[tbls.PublicKey]beacon.ValidatorState{}}
	for i, key := range keys {
		r.known[key] = beacon.ValidatorState{Index: duty.ValidatorIndex(i), Status: "active_ongoing"}
	}
	return r
}

func (r sparseNode) Validators(context.Context, []tbls.PublicKey) (map[tbls.PublicKey]beacon.ValidatorState, error) {
	return maps.Clone(r.known), nil
}

func (r sparseNode) SignedDeposits(context.Context, []tbls.PublicKey, duty.Version) (map[tbls.PublicKey]bool, error) {
	return r.queued, r.noQueue
}

func (r sparseNode) HeadSlot() duty.Slot { return r.slot() - r.lag }

// A kill leaves the folder as a snapshot of the disk does, with the inode of its mark.
func TestASnapshotWritesNoFreshDepositForAStakedKey(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		node             func(*world, tbls.PublicKey) sparseNode
		fresh, recovered int
	}{
		"unsent": {func(w *world, _ tbls.PublicKey) sparseNode { return w.nodeKnowing() }, 2, 0},
		"active": {func(w *world, key tbls.PublicKey) sparseNode { return w.nodeKnowing(key) }, 1, 0},
		"queued": {func(w *world, key tbls.PublicKey) sparseNode {
			return sparseNode{world: w, queued: map[tbls.PublicKey]bool{key: true}}
		}, 1, 0},
		"no queue":   {func(w *world, _ tbls.PublicKey) sparseNode { return sparseNode{world: w, noQueue: errors.New("500")} }, 1, 1},
		"stuck node": {func(w *world, _ tbls.PublicKey) sparseNode { return sparseNode{world: w, lag: 2 * slotsPerEpoch} }, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				w.plan(four)
				w.killedAt("saving", 1, func(ctx context.Context) { _, _ = w.pool.Create(ctx) })
				w.ok(w.pool.ReadLog(w.Context()))
				w.pool.Beacon = c.node(w, w.pool.State().InOrder()[0].PublicKey)
				w.plan(four)
				outcome, err := w.pool.Create(w.Context())
				if c.fresh == 0 { // such a node cannot rule Izar out either
					w.refused("it may be stuck", err)
					w.equal("deposits", len(w.deposits("pool")), 0)
					return
				}
				w.done(outcome, err)
				w.equal("fresh deposits, and doubtful files", []int{len(w.deposits("pool")), len(outcome.Recovered)}, []int{c.fresh, c.recovered})
			})
		})
	}
}
