package virtual_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// Each test of this file is a case in which one node's word once slashed a validator, or stopped it for good.

// shortEpochs is six epochs of eight slots.
const shortEpochs = "{slots_per_epoch: 8, slots: 48}"

// mayMissDuties is for a run whose nodes lie, which the audit does not know. The test says which duties must land.
var mayMissDuties = []audit.Rule{audit.Liveness}

func dataOf(answer virtual.Object) virtual.Object { return answer["data"].(virtual.Object) }

// addTo changes a number that the Beacon API gives as text.
func addTo(object virtual.Object, field string, amount int64) {
	number, _ := strconv.ParseInt(object[field].(string), 10, 64)
	object[field] = strconv.FormatInt(number+amount, 10)
}

// shiftGenesis makes a node of a chain that began some slots later, or earlier if the number is negative.
// The node announces no head, and votes for one of its own.
func shiftGenesis(n *virtual.Network, node *virtual.Node, slots int64) (undo func()) {
	return shiftGenesisAndHang(n, node, slots, "/events", "/headers")
}

// shiftGenesisAndHang is shiftGenesis with a choice of the requests that the node never answers.
func shiftGenesisAndHang(n *virtual.Network, node *virtual.Node, slots int64, paths ...string) (undo func()) {
	hang := func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() }
	removers := []func(){
		node.Use(virtual.Edit("/beacon/genesis", func(answer virtual.Object) {
			addTo(dataOf(answer), "genesis_time", slots*int64(n.Chain.SlotLength/time.Second))
		})),
		node.Use(virtual.Edit("/node/syncing", func(answer virtual.Object) {
			addTo(dataOf(answer), "head_slot", -slots)
		})),
		node.Use(virtual.Edit("/attestation_data", func(answer virtual.Object) {
			dataOf(answer)["beacon_block_root"] = duty.Root{0xba, 0xd}.String()
		})),
	}
	for _, path := range paths {
		removers = append(removers, node.Use(virtual.On(path, hang)))
	}
	return func() {
		for _, remove := range removers {
			remove()
		}
	}
}

func TestASpareWithALaterGenesisCannotHaveEmptyDisksVoteAgain(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: shortEpochs, Nodes: 2}, func(n *virtual.Network) {
		n.RunTo(20.9)
		restored := n.Operators(1, 2, 3)
		for _, o := range restored {
			o.Kill()
			o.EmptyStore()
			o.Nodes[0].Stop()
			shiftGenesis(n, o.Nodes[1], 16)
			o.Start()
		}
		n.RunFor(time.Second)
		for _, o := range restored {
			o.Nodes[0].Start()
		}
		n.ExpectAllLanded(24, 48)
		spare := restored[0].Status().Beacons[1]
		if !strings.Contains(spare.Problem, "it is not used: it has genesis at") {
			n.T.Errorf("the status says of the spare: %+v", spare)
		}
	})
}

func TestAnEarlierGenesisAtOneStartBlocksNothing(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{slots_per_epoch: 8, slots: 64}", Allow: mayMissDuties}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(2.9)
		var undo []func()
		for _, o := range n.Operators(1, 2) {
			undo = append(undo, shiftGenesis(n, o.Nodes[0], -40))
			o.Restart(0)
		}
		n.RunTo(20.9)
		for i, o := range n.Operators(1, 2) {
			undo[i]()
			o.Restart(0)
		}
		n.ExpectAllLanded(24, 64)
	})
}

// These nodes are a thousand epochs ahead, and still answer for their headers.
func TestAMuchEarlierGenesisAtOneStartBlocksNothing(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: shortEpochs, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(2.9)
		var undo []func()
		for _, o := range n.Operators(1, 2) {
			undo = append(undo, shiftGenesisAndHang(n, o.Nodes[0], -8000, "/events"))
			o.Restart(0)
		}
		n.RunTo(20.9)
		for i, o := range n.Operators(1, 2) {
			undo[i]()
			o.Restart(0)
		}
		n.ExpectAllLanded(24, 48)
	})
}

func TestAFarJustifiedEpochDuringARefreshStopsNoValidator(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: shortEpochs}, func(n *virtual.Network) {
		n.RunTo(2)
		remove := n.Pool.Node.Use(virtual.Edit("/finality_checkpoints", func(answer virtual.Object) {
			addTo(dataOf(answer)["current_justified"].(virtual.Object), "epoch", 1_000_000)
		}))
		defer remove()
		history := duty.Watermark{Source: n.Epoch() - 2, Target: n.Epoch()}
		_, err := n.Pool.Try(importWith(must(tbls.GenerateKey(rand.Reader)), history))
		if err == nil || !strings.Contains(err.Error(), "cannot be justified") {
			n.T.Errorf("an import ended in: %v", err)
		}
		n.Pool.Do(refreshAll) // the watermark comes from the switch's block, and not from the pool's node
		n.ExpectAllLanded(0, 48)
	})
}

// The epoch in which the pool asked is justified by the time that the node answers.
func TestAnEpochThatEndsDuringAQuestionFailsNoImport(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: shortEpochs}, func(n *virtual.Network) {
		n.RunTo(7.9)
		asked := n.Epoch()
		var crossed atomic.Bool
		defer n.Pool.Node.Use(virtual.On("/finality_checkpoints", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if n.Epoch() == asked {
				time.Sleep(n.Chain.SlotLength / 3)
				crossed.Store(n.Epoch() > asked)
			}
			next.ServeHTTP(w, r)
		}))()
		n.Pool.Do(importWith(must(tbls.GenerateKey(rand.Reader)), duty.Watermark{Source: asked - 2, Target: asked - 1}))
		if !crossed.Load() {
			n.T.Error("no epoch ended during the question")
		}
	})
}

func TestAnUnusedIndexIsLookedUpAgain(t *testing.T) {
	t.Parallel()
	var removers []func()
	options := virtual.Options{Scenario: shortEpochs, Allow: mayMissDuties, Before: func(n *virtual.Network) {
		for _, o := range n.Operators(1, 2) {
			removers = append(removers, o.Nodes[0].Use(virtual.Edit("/validators", func(answer virtual.Object) {
				for _, entry := range answer["data"].([]any) {
					addTo(entry.(virtual.Object), "index", 5000)
				}
			})))
		}
	}}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(4)
		for _, remove := range removers {
			remove()
		}
		n.ExpectAllLanded(16, 48)
	})
}

// The fallback node announces a block before the healthy first node does, and then gives data that would spoil the epoch.
func TestASpareThatIsFirstWithTheBlockCostsNothing(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{slots_per_epoch: 8, slots: 16, block_ms: [500, 500]}", Nodes: 2}
	options.Before = func(n *virtual.Network) {
		for _, o := range n.Operators() {
			o.Nodes[0].Use(slowEvents)
			o.Nodes[1].Use(virtual.Edit("/attestation_data", func(answer virtual.Object) {
				addTo(dataOf(answer)["source"].(virtual.Object), "epoch", -1)
			}))
		}
	}
	virtual.Run(t, options, func(n *virtual.Network) { n.ExpectAllLanded(0, 16) })
}

// Most slots are empty, so the first node's head is often old. The fallback node claims a newer head, and names an old source.
func TestASpareThatLiesThroughARunOfEmptySlotsCostsNothing(t *testing.T) {
	t.Parallel()
	const scenario = "{slots_per_epoch: 8, slots: 48, validators: 16, proposal_share: 0, empty_share: 0.7}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Nodes: 2}, func(n *virtual.Network) {
		for _, o := range n.Operators() {
			o.Nodes[1].Use(virtual.Edit("/node/syncing", func(answer virtual.Object) {
				addTo(dataOf(answer), "head_slot", 1000)
			}))
			o.Nodes[1].Use(virtual.Edit("/attestation_data", func(answer virtual.Object) {
				addTo(dataOf(answer)["source"].(virtual.Object), "epoch", -1)
			}))
		}
		n.ExpectAllLanded(0, 48)
	})
}

func TestAWrongIndexFromThePoolsNodeMakesNoExit(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "slots: 2"}, func(n *virtual.Network) {
		n.RunTo(0.7)
		n.Pool.Node.Use(virtual.Edit("/validators", func(answer virtual.Object) {
			addTo(answer["data"].([]any)[0].(virtual.Object), "index", 5000)
		}))
		_, _ = n.Pool.Try(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			exits, outcome, err := p.SignExits(ctx, n.Pool.Keys()[:1])
			if len(exits) > 0 || !strings.Contains(fmt.Sprint(outcome), "by the pool's") {
				n.T.Errorf("the exits are %+v, and the outcome: %v", exits, outcome)
			}
			return outcome, err
		})
	})
}

func TestASparesUnknownForkCostsNothingAliveOrDead(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: shortEpochs, Nodes: 2, Before: func(n *virtual.Network) {
		for _, o := range n.Operators() {
			o.Nodes[1].Use(virtual.Edit("/fork_schedule", func(answer virtual.Object) {
				unknown := virtual.Object{"current_version": "0x99000000", "epoch": fmt.Sprint(n.Epoch())}
				answer["data"] = append(answer["data"].([]any), unknown)
			}))
		}
	}}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(12.5)
		for _, o := range n.Operators() {
			o.Nodes[1].Stop()
		}
		n.ExpectAllLanded(0, 48)
	})
}
