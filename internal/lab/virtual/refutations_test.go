package virtual_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

func lowerField(object any, key string, by int) {
	object.(virtual.Object)[key] = fmt.Sprint(must(strconv.Atoi(object.(virtual.Object)[key].(string))) - by)
}

// A validator proposes all four blocks of an epoch, and withdraws in the last. One node takes that off the blocks' rewards.
func TestAWithdrawalRefutesNoSoundNode(t *testing.T) {
	t.Parallel()
	const fromEach = 1000
	for _, sound := range []int{1, 2} {
		virtual.Run(t, virtual.Options{Scenario: "{validators: 1, slots_per_epoch: 4, slots: 32, own_blocks: true, proposal_share: 1}"}, func(n *virtual.Network) {
			nodes := []*virtual.Node{n.Pool.Node}
			for range sound {
				nodes = append(nodes, n.Pool.AddSpare())
			}
			for _, node := range nodes {
				node.Use(virtual.Edit(fmt.Sprintf("/eth/v1/beacon/states/%d/validator_balances", n.Slot(11)), func(answer virtual.Object) {
					lowerField(answer["data"].([]any)[0], "balance", 4*fromEach)
				}))
			}
			nodes[sound].Use(virtual.Edit("/eth/v1/beacon/rewards/blocks/", func(answer virtual.Object) {
				lowerField(answer["data"], "total", fromEach)
				lowerField(answer["data"], "attestations", fromEach)
			}))
			n.RunTo(31)
			if sound == 1 { // a majority must count even if no payload shows why
				n.Pool.Node.Use(virtual.Edit("/", func(answer virtual.Object) {
					if block, _ := answer["result"].(virtual.Object); block["withdrawals"] != nil {
						block["withdrawals"] = []execution.Withdrawal{{From: 0, Address: duty.Address{9}, Gwei: fromEach}}
					}
				}))
			}
			expectChainsBooks(n, epochAt(n, 8))
		})
	}
}

// Under Gloas a block takes a withdrawal off the balance at once. If its payload is withheld, the next one shows that.
func TestTheWithdrawalOfAWithheldPayloadRefutesNoSoundNode(t *testing.T) {
	t.Parallel()
	const scenario = `{validators: 1, slots_per_epoch: 4, slots: 48, own_blocks: true, proposal_share: 1, block_kb: 4,
  gloas_epoch: 0, builder_share: 1, withheld_share: 0.5}`
	for _, fromEach := range []int{1000, -1000} { // a withdrawal; or none, and too high a reward
		virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
			wrong := n.Pool.AddSpare()
			n.RunTo(47)
			blocks := must(n.Lab.Books(n.T.Context(), epochAt(n, 8), epochAt(n, 24))).Proposals
			last := blocks[slices.IndexFunc(blocks, func(p chain.ProposalBook) bool { return p.NoPayload && p.Slot%4 == 3 })].Slot
			wrong.Use(virtual.Edit("/eth/v1/beacon/rewards/blocks/", func(answer virtual.Object) {
				lowerField(answer["data"], "total", fromEach)
				lowerField(answer["data"], "attestations", fromEach)
			}))
			if fromEach > 0 {
				for _, node := range []*virtual.Node{n.Pool.Node, wrong} {
					node.Use(virtual.Edit(fmt.Sprintf("/eth/v1/beacon/states/%d/validator_balances", last), func(answer virtual.Object) {
						lowerField(answer["data"].([]any)[0], "balance", 4*fromEach)
					}))
				}
				n.Pool.Node.Use(virtual.Edit("/", func(answer virtual.Object) {
					block, _ := answer["result"].(virtual.Object)
					if shown, has := block["withdrawals"].([]any); has && must(strconv.ParseInt(block["timestamp"].(string), 0, 64)) > n.Chain.Start(last).Unix() {
						block["withdrawals"] = append(shown, execution.Withdrawal{From: 0, Address: duty.Address{9}, Gwei: 4000})
					}
				}))
			}
			expectChainsBooks(n, duty.Epoch(last/4))
		})
	}
}
