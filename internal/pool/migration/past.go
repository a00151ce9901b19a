package migration

import (
	"context"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Past is what the chain's rewards show of some validators. One that is in neither map was quiet throughout.
type Past struct {
	Voted, Unread map[duty.ValidatorIndex]bool
}

// Rewards is as beacon.Client.Rewards.
type Rewards func(context.Context, duty.Epoch, []duty.ValidatorIndex) ([]beacon.Reward, error)

// ReadPast reads each validator's epochs from its own up to end, the latest first, since nodes drop the oldest.
// It stops at the first that no node has.
func ReadPast(ctx context.Context, rewards Rewards, since map[duty.ValidatorIndex]duty.Epoch, end duty.Epoch) Past {
	past := Past{map[duty.ValidatorIndex]bool{}, map[duty.ValidatorIndex]bool{}}
	for ; end > 0; end-- {
		var asked []duty.ValidatorIndex
		for index, from := range since {
			if from < end && !past.Voted[index] {
				asked = append(asked, index)
			}
		}
		if slices.Sort(asked); len(asked) == 0 {
			break
		}
		earned, err := rewards(ctx, end-1, asked)
		told := map[duty.ValidatorIndex]beacon.Reward{}
		for _, reward := range earned {
			told[reward.Index] = reward
		}
		for _, index := range asked {
			if reward, isTold := told[index]; !isTold {
				past.Unread[index] = true
			} else if reward.Source >= 0 || reward.Target >= 0 { // without finality a vote earns zero
				past.Voted[index] = true
			}
		}
		if err != nil {
			break
		}
	}
	return past
}
