package coordinator_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

var orderSeeds = flag.Int("order-seeds", 12, "how many histories of batches and jobs to draw")

// drawnOrders has the size of each order. The last is a job of the API, and the others are batches.
var drawnOrders = []int{2, 1, 2}

// pursue runs an order as a script would, and returns its keys once it is done.
func (w *world) pursue(ctx context.Context, order int) (keys []tbls.PublicKey, _ error) {
	name := strconv.Itoa(order)
	if order == len(drawnOrders)-1 {
		made, outcome, err := w.pool.CreateOnce(ctx, coordinator.Request{Name: name, Count: drawnOrders[order]})
		w.Log("the job:", outcome)
		for _, d := range made {
			keys = append(keys, d.PublicKey)
		}
		return keys, err
	}
	if _, err := w.planBatch(name, drawnOrders[order]); err != nil {
		return nil, err
	}
	made, outcome, err := w.pool.CreateBatch(ctx, name)
	w.Log("batch", name+":", outcome)
	if err != nil {
		return nil, err
	}
	return made.Keys(), outcome.Err()
}

// disturb runs a drawn order with a drawn fault. Operator 4 is the one that can die.
func (w *world) disturb(random *rand.Rand) {
	steps := []string{"sending", "waiting for a block", "dealing", "proving", "waiting for finality", "saving"}
	step, order, fault := steps[random.IntN(len(steps))], random.IntN(len(drawnOrders)), random.IntN(5)
	w.Logf("order %d meets fault %d at %q", order, fault, step)
	ctx, kill := context.WithCancel(w.Context())
	defer kill()
	w.at(step, 1, func() {
		if fault == 0 {
			w.nodes[4].kill()
			return
		}
		w.freezeFolder()
		kill()
	})
	if _, _ = w.pursue(ctx, order); ctx.Err() != nil {
		w.thawFolder()
	}
	switch w.reopen(); fault {
	case 0:
		w.Log("the replacement:", must(w.pool.Replace(w.Context(), 4)))
	case 1:
		w.reopen(folder.StoreFile)
	case 2:
		w.loseHotKey()
	case 3:
		must(w.pool.Resume(w.Context()))
	}
	w.sendGuardianAway()
}

func TestRandomHistoriesOfOrdersWriteEachDepositOnceInItsOwnFile(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*orderSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				w.delegate(delegation(99, 0))
				random := rand.New(rand.NewPCG(seed, 0))
				for range 4 {
					w.disturb(random)
				}
				orderOf := map[tbls.PublicKey]int{}
				for i := range 2 * len(drawnOrders) {
					order := i % len(drawnOrders)
					keys, err := w.pursue(w.Context(), order)
					if i == 0 && errors.Is(err, planner.ErrPlanWaits) { // for the second batch
						continue
					}
					w.ok(err)
					w.equal("keys", len(keys), drawnOrders[order])
					for _, key := range keys {
						orderOf[key] = order + 1
					}
				}
				w.equal("keys in all, and in the log", []int{len(orderOf), w.pool.State().Count()}, []int{5, 5})
				for _, path := range must(filepath.Glob(w.path("pool", folder.DepositsDir, "*", "*.json"))) {
					keys := must(deposits.KeysIn(path))
					order := orderOf[keys[0]]
					for _, key := range keys {
						if order == 0 || orderOf[key] != order {
							w.Errorf("%s has a deposit again, or one of another order", path)
						}
						delete(orderOf, key)
					}
				}
				w.equal("keys in no file", len(orderOf), 0)
			})
		})
	}
}
