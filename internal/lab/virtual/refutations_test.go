package virtual_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/lab/reconcile"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/accounts"
)

// A validator proposes all four blocks of an epoch, and withdraws in the last. One node takes that off the blocks' rewards.
func TestAWithdrawalRefutesNoSoundNode(t *testing.T) {
	t.Parallel()
	const fromEach = 1000
	lower := func(object any, key string, by int) {
		object.(virtual.Object)[key] = fmt.Sprint(must(strconv.Atoi(object.(virtual.Object)[key].(string))) - by)
	}
	for _, sound := range []int{1, 2} {
		virtual.Run(t, virtual.Options{Scenario: "{validators: 1, slots_per_epoch: 4, slots: 32, own_blocks: true, proposal_share: 1}"}, func(n *virtual.Network) {
			nodes := []*virtual.Node{n.Pool.Node}
			for range sound {
				nodes = append(nodes, n.Pool.AddSpare())
			}
			for _, node := range nodes {
				node.Use(virtual.Edit(fmt.Sprintf("/eth/v1/beacon/states/%d/validator_balances", n.Slot(11)), func(answer virtual.Object) {
					lower(answer["data"].([]any)[0], "balance", 4*fromEach)
				}))
			}
			nodes[sound].Use(virtual.Edit("/eth/v1/beacon/rewards/blocks/", func(answer virtual.Object) {
				lower(answer["data"], "total", fromEach)
				lower(answer["data"], "attestations", fromEach)
			}))
			n.RunTo(31)
			if sound == 1 { // a majority must count even if no payload shows why
				n.Pool.Node.Use(virtual.Edit("/", func(answer virtual.Object) {
					if block, _ := answer["result"].(virtual.Object); block["withdrawals"] != nil {
						block["withdrawals"] = []execution.Withdrawal{{From: 0, Address: duty.Address{9}, Gwei: fromEach}}
					}
				}))
			}
			epoch := epochAt(n, 8)
			r := reportAccounts(n, n.T.TempDir(), epochQuery(accounts.ByValidator, epoch, epoch))
			if isGap := r.Err() != nil; isGap != (sound == 1) {
				n.T.Errorf("beside %d sound nodes the report's error is %v", sound, r.Err())
			} else if err := reconcile.Check(r, must(n.Lab.Books(n.T.Context(), epoch, epoch))); !isGap && err != nil {
				n.T.Error(err)
			}
		})
	}
}
