package income

import (
	"cmp"
	"fmt"

	"github.com/splitkey/splitkey/internal/eth/beacon"
)

// This file has the most that the specification can pay, in gwei. A node that says more is wrong, and the next is asked.
// A base reward is 64 times an effective balance, over the square root of all active stake.
const (
	mostBaseReward  = 64 * 1_431_084   // of a validator with 2048 ETH that is alone on its chain
	mostBaseRewards = 64 * 447_213_596 // of all validators together, if 200 million ETH were staked

	// A proposer gets an eighth of what its block pays, and a block can hold two epochs' attestations.
	mostBlockReward = 2 * mostBaseRewards / 8
	mostSyncRewards = mostBaseRewards / 32 // of all seats in one epoch
)

func checkAttestation(r beacon.Reward) error {
	isTooLarge := max(r.Source, r.Target, r.Head) > mostBaseReward || min(r.Source, r.Target) < -mostBaseReward
	// A wrong head is never fined, and a right one needs a right target. Only a wrong target leaks.
	// While a target is paid, a source is either paid or fined.
	if isTooLarge || r.Target > 0 && r.Source == 0 || r.Head < 0 || r.Head > 0 && r.Target < 0 || r.Inactivity < 0 && r.Target > 0 {
		return fmt.Errorf("a beacon node names rewards that no attestation can earn: %+v", r)
	}
	return nil
}

// canHaveEarned reports whether a node's rewards fit its state, and the ideal rewards that it gave with them.
// Only a vote that was due is paid, or fined unless its validator is slashed.
// Each part earns the ideal reward of some effective balance in full, or nothing.
// And one effective balance has one reward and one penalty for each part, unless it has changed in the next epoch.
func (d *draft) canHaveEarned(rewards, ideals []beacon.Reward) bool {
	type amount struct {
		part int
		gwei int64
	}
	type class struct {
		part          int
		isPenalty     bool
		effectiveGwei uint64
	}
	partsOf := func(r beacon.Reward) [3]int64 { return [...]int64{r.Source, r.Target, r.Head} }
	isIdeal, usual := map[amount]bool{}, map[class]int64{}
	for _, ideal := range ideals {
		for part, gwei := range partsOf(ideal) {
			isIdeal[amount{part, gwei}] = true
		}
	}
	for _, reward := range rewards {
		v := d.Income.find(reward.Index)
		for part, gwei := range partsOf(reward) {
			if v == nil || gwei == 0 {
				continue
			}
			its := class{part, gwei < 0, v.EffectiveGwei}
			usual[its] = cmp.Or(usual[its], gwei)
			isUnowed := v.Attestation == NotDue && (gwei > 0 || !has(d.Slashed, v.Index))
			if gwei != usual[its] || isUnowed || gwei > 0 && len(ideals) > 0 && !isIdeal[amount{part, gwei}] {
				return false
			}
		}
	}
	return true
}
