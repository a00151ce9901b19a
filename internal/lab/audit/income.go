package audit

import (
	"fmt"
	"math"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// This file adds up what the pool earned of what it could have, with nothing excused, and what plain clients would have.

// Altair's weights of an attestation's three votes. A wrong or missing source or target is also fined its weight.
const (
	sourceWeight = 14
	targetWeight = 26
	headWeight   = 14
	voteWeight   = sourceWeight + targetWeight + headWeight
)

// A run has far more blocks for each validator than Ethereum has. So its blocks and its attestations are weighed as on
// mainnet, where 40,000 validators earn some 39,000 ETH a year, and 7,500 of that by 93,500 blocks of 0.08 ETH.
const (
	blocksShareOfIncome = 0.19
	feesShareOfBlock    = 0.44 // the rest is the protocol's reward
)

const founderGwei = 32_000_000_000

// takings is what became of one duty, for the pool or for a plain client.
type takings struct {
	landed       bool
	target, head bool    // of an attestation: whether they were right
	fees         float64 // of a block: the share of them that it got
}

// pay returns the share of a duty's full pay that was earned. A fine makes it negative.
func (x takings) pay(kind record.Kind) float64 {
	switch {
	case kind == record.Proposal && x.landed:
		return 1 - feesShareOfBlock*(1-x.fees)
	case kind == record.Proposal:
		return 0
	case !x.landed:
		return -float64(sourceWeight+targetWeight) / voteWeight
	case !x.target:
		return float64(sourceWeight-targetWeight) / voteWeight
	case !x.head:
		return float64(sourceWeight+targetWeight) / voteWeight
	}
	return 1
}

func (t *Timeline) voteTakings(s duty.Slot, head, target duty.Root) takings {
	slot := t.slots[s]
	canonical := slot.Parent
	if slot.Block != nil && !slot.Orphaned() {
		canonical = *slot.Block
	}
	return takings{landed: true, target: target == slot.Target, head: head == canonical}
}

// ownTakings returns what the pool made of a duty. landed is nil if it missed.
func (r *run) ownTakings(v *validator, d record.Duty, landed duty.Message) takings {
	if vote, voted := landed.(duty.Attestation); voted {
		return r.voteTakings(d.Slot, vote.Head, vote.Target.Root)
	}
	if landed == nil {
		return takings{}
	}
	block := r.blocks[landed.Root()]
	if block.Bid == nil || r.forkBarsPreferences(d.Slot) {
		return takings{landed: true, fees: 1}
	}
	// A plain client takes what its node offers. To take no less than the poorest of them counts as all, and so does more.
	least := uint64(math.MaxUint64)
	for _, id := range r.membersFor(d) {
		least = min(least, r.offers[nodeSlot{id, d.Slot}])
	}
	if earned, counts := r.feesOf(v, d.Slot, block); counts && earned < least {
		return takings{landed: true, fees: float64(earned) / float64(least)}
	}
	return takings{landed: true, fees: 1}
}

// countIncome adds a duty to the report, and returns the shares of its pay that the pool and plain clients got.
// Proposers are drawn by stake already, so only attestations are weighed by it.
func (r *run) countIncome(v *validator, d record.Duty, landed duty.Message) (pool, plain float64) {
	sum, stake := &r.result.Report.Income.Blocks, 1.0
	if d.Kind == record.Attestation {
		sum = &r.result.Report.Income.Attestations
		if r.network.UnderIzar(d.Slot) && v.izarGwei > 0 {
			stake = float64(v.izarGwei) / founderGwei
		}
	}
	add := func(to *record.Yield, x takings, share float64) float64 {
		if x.landed {
			to.Landed += share
		}
		to.Earned += share * stake * x.pay(d.Kind)
		return share * x.pay(d.Kind)
	}
	sum.Owed++
	sum.Possible += stake
	pool = add(&sum.Pool, r.ownTakings(v, d, landed), 1)
	members := r.membersFor(d)
	for _, id := range members {
		plain += add(&sum.Plain, r.plainTakings(id, d), 1/float64(len(members)))
	}
	return pool, plain
}

// IncomeShares returns the shares of the whole possible income that the pool earned, and that plain clients would have.
func IncomeShares(income record.Income) (pool, plain float64) {
	weight := 0.0
	for _, part := range []struct {
		record.Earnings
		weight float64
	}{{income.Blocks, blocksShareOfIncome}, {income.Attestations, 1 - blocksShareOfIncome}} {
		if part.Owed > 0 {
			pool += part.weight * part.Pool.Earned / part.Possible
			plain += part.weight * part.Plain.Earned / part.Possible
			weight += part.weight
		}
	}
	if weight == 0 {
		return 0, 0
	}
	return pool / weight, plain / weight
}

func incomeLines(income record.Income) []string {
	blocks, votes := income.Blocks, income.Attestations
	return []string{
		fmt.Sprintf("Income      %.2f%% of what the pool could have earned, with nothing excused; plain clients would have had %.2f%%",
			100*income.PoolShare, 100*income.PlainShare),
		fmt.Sprintf("  missed    %.0f of %d blocks and %.0f of %d attestations; plain clients %.1f and %.1f",
			blocks.Missed(blocks.Pool), blocks.Owed, votes.Missed(votes.Pool), votes.Owed, blocks.Missed(blocks.Plain), votes.Missed(votes.Plain)),
	}
}
