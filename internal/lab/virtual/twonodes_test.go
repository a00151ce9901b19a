package virtual_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/reconcile"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/accounts"
)

// expectChainsBooks books one epoch anew.
func expectChainsBooks(n *virtual.Network, epoch duty.Epoch) {
	n.T.Helper()
	r := reportAccounts(n, n.T.TempDir(), epochQuery(accounts.ByValidator, epoch, epoch))
	if err := cmp.Or(r.Err(), reconcile.Check(r, must(n.Lab.Books(n.T.Context(), epoch, epoch)))); err != nil {
		n.T.Error(err)
	}
}

func lowerBlockRewards(by int) virtual.Middleware {
	return virtual.Edit("/eth/v1/beacon/rewards/blocks/", func(answer virtual.Object) {
		lowerField(answer["data"], "total", by)
		lowerField(answer["data"], "attestations", by)
	})
}

func lowerBalanceIn(slot duty.Slot, by int) virtual.Middleware {
	return virtual.Edit(fmt.Sprintf("/eth/v1/beacon/states/%d/validator_balances", slot), func(answer virtual.Object) {
		lowerField(answer["data"].([]any)[0], "balance", by)
	})
}

// withDeniedMiss has one of two nodes give a missed block to a stranger. With own blocks, the chain serves no lookahead.
func withDeniedMiss(t *testing.T, check func(n *virtual.Network, sound *virtual.Node, epoch duty.Epoch)) {
	const scenario = "{validators: 1, slots_per_epoch: 4, slots: 32, own_blocks: true, proposal_share: 1, events: [{at: 8.9, for: 2, do: kill, who: {ids: [3, 4]}}]}"
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		sound, missed := n.Pool.AddSpare(), n.Slot(9)
		n.RunTo(31)
		n.Pool.Node.Use(virtual.Edit(fmt.Sprintf("/validator/duties/proposer/%d", epochAt(n, 9)), func(answer virtual.Object) {
			for _, entry := range answer["data"].([]any) {
				if entry := entry.(virtual.Object); entry["slot"] == fmt.Sprint(missed) {
					entry["validator_index"] = "77"
				}
			}
		}))
		check(n, sound, epochAt(n, 9))
	})
}

func TestOneNodesStateShowsWhoOwedAnEmptySlot(t *testing.T) {
	t.Parallel()
	withDeniedMiss(t, func(n *virtual.Network, sound *virtual.Node, epoch duty.Epoch) {
		sound.Use(virtual.On("/proposer_lookahead", func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			must(0, json.NewEncoder(w).Encode(virtual.Object{"data": slices.Repeat([]string{"0"}, 8)}))
		}))
		expectChainsBooks(n, epoch)

		// That state proves no reward.
		sound.Use(lowerBlockRewards(1000))
		sound.Use(lowerBalanceIn(n.Slot(11), 1))
		if r := reportAccounts(n, n.T.TempDir(), epochQuery(accounts.ByValidator, epoch, epoch)); r.Err() == nil {
			n.T.Error("the epoch is booked, although each node is wrong")
		}
	})
}

func TestABidsSignatureShowsWhetherABuilderHasMadeIt(t *testing.T) {
	t.Parallel()
	const scenario = `{validators: 3, slots: 52, slots_per_epoch: 4, own_blocks: true, proposal_share: 0.5, builder_share: 0.7, block_kb: 4,
  gloas_epoch: 0, withheld_share: 0.5, unenforced_share: 0.3, listed_builders: 2}`
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		n.Pool.AddSpare()
		n.RunTo(51)
		blocks := must(n.Lab.Books(n.T.Context(), epochAt(n, 4), epochAt(n, 28))).Proposals
		unpaid := blocks[slices.IndexFunc(blocks, func(p chain.ProposalBook) bool { return p.NoPayload && p.Source == "bid" && p.Wei.Sign() == 0 })].Slot
		n.Pool.Node.Use(virtual.Edit("/eth/v2/beacon/blocks/", func(answer virtual.Object) {
			if block := answer["data"].(virtual.Object)["message"].(virtual.Object); block["slot"] == fmt.Sprint(unpaid) {
				bid := block["body"].(virtual.Object)["signed_execution_payload_bid"].(virtual.Object)["message"].(virtual.Object)
				bid["builder_index"], bid["value"] = fmt.Sprint(uint64(duty.SelfBuild)), "0"
			}
		}))
		expectChainsBooks(n, n.Chain.EpochOf(unpaid))
	})
}

const ownEveryBlock = "{validators: 1, slots_per_epoch: 4, slots: 32, own_blocks: true, proposal_share: 1}"

func TestANodeWhoseBalancesAreAsWrongAsItsRewardsLeavesNoGap(t *testing.T) {
	t.Parallel()
	known.Bug(t, "P1823", "the nodes differ")
	virtual.Run(t, virtual.Options{Scenario: ownEveryBlock}, func(n *virtual.Network) {
		wrong := n.Pool.AddSpare()
		wrong.Use(lowerBlockRewards(1000))
		wrong.Use(lowerBalanceIn(n.Slot(11), 4000))
		n.RunTo(31)
		expectChainsBooks(n, epochAt(n, 8))
	})
}

func TestAWrongRewardBesideADepositLeavesNoGap(t *testing.T) {
	t.Parallel()
	known.Bug(t, "P1823", "the nodes differ")
	virtual.Run(t, virtual.Options{Scenario: ownEveryBlock}, func(n *virtual.Network) {
		wrong := n.Pool.AddSpare()
		wrong.Use(lowerBlockRewards(1000))
		for _, node := range []*virtual.Node{n.Pool.Node, wrong} {
			node.Use(lowerBalanceIn(n.Slot(11), -1e9))
		}
		n.RunTo(31)
		expectChainsBooks(n, epochAt(n, 8))
	})
}

func TestAWrongProposerLeavesNoGapIfNoNodeServesTheLookahead(t *testing.T) {
	t.Parallel()
	known.Bug(t, "P1823", "the nodes differ")
	withDeniedMiss(t, func(n *virtual.Network, _ *virtual.Node, epoch duty.Epoch) { expectChainsBooks(n, epoch) })
}
