package testpool

import (
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// RewardsOf returns the rewards of an epoch in which some validators have voted, and the others have not.
// They are those of a chain that does not finalise, which pays nothing for a vote.
func RewardsOf(voted map[duty.ValidatorIndex]bool) (rewards []beacon.Reward) {
	for index, hasVoted := range voted {
		reward := beacon.Reward{Index: index}
		if !hasVoted {
			reward.Source, reward.Target = -14, -26
		}
		rewards = append(rewards, reward)
	}
	return rewards
}
