package virtual_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

const sevenAndTwoKeys = "{operators: 7, validators: 2, slots_per_epoch: 4, slots: 52, proposal_share: 0}"

// drawnChange moves the validators, or makes a key whose deposit may come at any time. It returns the new committee.
func drawnChange(n *virtual.Network, random *rand.Rand, moves bool) (members []cluster.OperatorID) {
	for _, i := range random.Perm(6)[:4] {
		members = append(members, cluster.OperatorID(2+i))
	}
	slices.Sort(members)
	n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		if moves {
			return p.Move(ctx, n.Pool.Keys(), members)
		}
		must(0, p.Plan([][]cluster.OperatorID{members}, planner.ValidatorOptions{}))
		return p.Create(ctx)
	})
	return members
}

// Each draw has a change, a fault and a moment. Then all that hear yes stop for good, or else one wave does.
func TestWhoeverIsToldThatItMayStopCostsNoDuty(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			virtual.Run(t, virtual.Options{Scenario: sevenAndTwoKeys, Committee: firstFour, Allow: mayMissDuties}, func(n *virtual.Network) {
				n.RunTo(8)
				moves, fault := seed < 5 || random.IntN(2) == 0, seed%5
				next := drawnChange(n, random, moves)
				n.RunFor(time.Duration(1+random.IntN(3)*random.IntN(45)) * time.Second) // as a rule before the handover
				old := n.Operators(firstFour...)
				random.Shuffle(len(old), func(i, j int) { old[i], old[j] = old[j], old[i] })
				var gone []uint32
				switch fault {
				case 1:
					old[0].CountAsFaulty()
					old[1].CountAsFaulty()
					n.CutOff(n.Now()+4, true, old[:2]...)
				case 2:
					old[0].CountAsFaulty()
					n.CutRoutes(52, old[0], old[1:3]...)
				case 3:
					old[0].Kill()
					gone = append(gone, old[0].ID)
				}
				if fault == 1 || fault == 2 { // until the links show it
					n.RunFor(30 * time.Second)
				}
				if fault == 4 {
					gone = largestWave(n)
				} else {
					gone = askInTurn(n, random, gone)
				}
				if away := slices.DeleteFunc(slices.Clone(next), func(id cluster.OperatorID) bool { return !slices.Contains(gone, uint32(id)) }); len(away) > 1 {
					n.T.Errorf("%v of the coming committee %v may stop", away, next)
				}
				if len(gone) == 0 && fault == 0 {
					n.T.Error("nobody may stop")
				}
				n.T.Logf("the fault %d hits %d and %d, %v come, and %v go", fault, old[0].ID, old[1].ID, next, gone)
				from := int(n.Now()) + 1
				if fault == 1 { // the cut itself costs duties, and each side an epoch's plan
					from += 12
				}
				for _, o := range n.Operators(gone...) {
					if o.Running() {
						o.Kill()
					}
				}
				n.ExpectAllLanded(from, 52)
			})
		})
	}
}

// askInTurn adds to those that are gone each other operator that hears yes.
func askInTurn(n *virtual.Network, random *rand.Rand, gone []uint32) []uint32 {
	for _, i := range random.Perm(7) {
		if id := uint32(i + 1); !slices.Contains(gone, id) && reserve(n, id).CanStop {
			gone = append(gone, id)
		}
	}
	return gone
}

func largestWave(n *virtual.Network) (ids []uint32) {
	p, _ := n.Pool.Onlooker()
	defer func() { must(0, p.Close()) }()
	waves := must(must(p.Look(n.T.Context())).Waves()).Waves
	for _, o := range slices.MaxFunc(waves, func(a, b report.Wave) int { return len(a.Operators) - len(b.Operators) }).Operators {
		ids = append(ids, uint32(o.ID))
	}
	return ids
}

func TestTwoNewcomersOfAMoveDoNotBothHearYes(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: sevenAndTwoKeys, Committee: firstFour}, func(n *virtual.Network) {
		n.RunTo(8)
		var asking sync.WaitGroup
		defer asking.Wait()
		asking.Go(func() {
			for range 100 {
				if time.Sleep(time.Second); len(n.Operator(6).Shares().Pending) > 0 {
					break
				}
			}
			time.Sleep(n.Chain.SlotLength)
			expectAdvice(n, "the first", reserve(n, 5), true, "")
			expectAdvice(n, "the second", reserve(n, 6), false, "operator-5 has reserved")
			if len(n.Operator(6).Shares().Pending) == 0 {
				n.T.Error("the shares were not pending")
			}
		})
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Move(ctx, n.Pool.Keys(), []cluster.OperatorID{3, 4, 5, 6})
		})
	})
}

// The lab's chain ends a seat with the exit. So the nodes give the first that is asked for one in the next committee.
func TestAnExitEndsNoSyncSeat(t *testing.T) {
	t.Parallel()
	const scenario = "{validators: 4, slots_per_epoch: 4, slots: 92, proposal_share: 0, sync_committee: 1}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		seatOne := virtual.On("/duties/sync/", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if duty.Epoch(must(strconv.Atoi(path.Base(r.URL.Path)))) <= n.Epoch()+2 {
				next.ServeHTTP(w, r)
				return
			}
			var asked []string
			must(0, json.NewDecoder(r.Body).Decode(&asked))
			fmt.Fprintf(w, `{"data":[{"validator_index":%q,"validator_sync_committee_indices":["7"]}]}`, asked[0])
		})
		n.Operator(1).Nodes[0].Use(seatOne)
		n.Pool.Node.Use(seatOne)
		n.RunTo(0.7)
		_, keys := importNew(n, 2)
		n.RunTo(24.7)
		for _, key := range keys {
			must(0, n.Lab.Depart(n.T.Context(), chain.Departure{Key: key, Caller: chain.BareKeysAddress}))
		}
		n.RunTo(84.5)
		n.Operator(4).Kill()
		n.RunTo(87.5)
		expectAdvice(n, "with a seat", look(n, 1), false, "5 validators would stop without us")
		expectAdvice(n, "with none", look(n, 2), false, "4 validators would stop without us")
		pool, node := n.Pool.Onlooker()
		defer func() { must(0, pool.Close()) }()
		seen := must(watch.Look(n.T.Context(), must(watch.ReadRoster(n.T.Context(), pool)), node, time.Second))
		if seen.Signing[watch.Brink] != 5 || seen.Signing[watch.Ended] != 1 {
			n.T.Errorf("the pool finds %v", seen.Signing)
		}
	})
}

func TestTheOnlyCarrierOfADetourMayNotStop(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: quietEpochs(32), Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(4)
		n.CutRoutes(18, n.Operator(4), n.Operators(2, 3)...)
		n.RunTo(16.5)
		expectAdvice(n, "with detours", look(n, 1), false, "no other operator that stays carries that link")
		n.RunTo(31.5)
		expectAdvice(n, "with the routes back", look(n, 1), true, "")
	})
}

func TestARetiredOperatorThatSignsNothingIsNobodysDependent(t *testing.T) {
	t.Parallel()
	options := aCommitteeAndSpares(2, 104)
	options.Before = func(n *virtual.Network) {
		for _, o := range n.Operators(1, 2, 3, 4, 6) {
			o.SetNAT(true)
		}
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(2)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) { return p.Replace(ctx, 4, 6) })
		for _, c := range []struct {
			at      float64
			depends bool
		}{{n.Now() + 1, true}, {103, false}} {
			n.RunTo(c.at)
			if names := n.Operator(5).Status().Reach.Dependents; slices.Contains(names, "operator-4") != c.depends {
				n.T.Errorf("in slot %v the dependents are %v", c.at, names)
			}
		}
	})
}
