package chain

import (
	"fmt"
	"net/http"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// What a vote earns, in Gwei. These are about mainnet's figures for 32 ETH.
const (
	sourceReward = 2400
	targetReward = 4400
	headReward   = 2300
)

// noteVote keeps a vote that has landed, for its reward.
func (rec *recorder) noteVote(v duty.ValidatorIndex, vote duty.Attestation) {
	if rec.landedVotes == nil {
		rec.landedVotes = map[duty.Epoch]map[duty.ValidatorIndex]duty.Attestation{}
	}
	epoch := vote.Target.Epoch
	if rec.landedVotes[epoch] == nil {
		rec.landedVotes[epoch] = map[duty.ValidatorIndex]duty.Attestation{}
		delete(rec.landedVotes, epoch-rewardedEpochs)
	}
	rec.landedVotes[epoch][v] = vote
}

// rewardedEpochs is how far back a node answers. A real one has pruned its older states too.
const rewardedEpochs = 8

// rewardOf returns what a validator's vote of an epoch has earned. The chain always pays as if it finalised.
func (rec *recorder) rewardOf(v duty.ValidatorIndex, epoch duty.Epoch) (source, target, head int) {
	rec.mu.Lock()
	vote, landed := rec.landedVotes[epoch][v]
	rec.mu.Unlock()
	w := rec.world
	switch {
	case !landed:
		return -sourceReward, -targetReward, 0
	case vote.Target.Root != w.Head(w.firstSlotOf(epoch)):
		return sourceReward, -targetReward, 0
	case vote.Head != w.Head(vote.Slot):
		return sourceReward, targetReward, 0
	}
	return sourceReward, targetReward, headReward
}

// attestationRewards gives a validator that was not active zeros, as Prysm and Lighthouse do.
func (s *server) attestationRewards(c *call) error {
	epoch, validators, err := c.epochAndValidators()
	if err != nil {
		return err
	}
	now := c.view.epoch()
	if epoch+2 > now || epoch+rewardedEpochs <= now || !s.world.measured(s.world.firstSlotOf(epoch)) {
		return &apiError{Code: http.StatusNotFound, Message: fmt.Sprint("the node has no rewards of epoch ", epoch)}
	}
	rewards := make([]object, len(validators))
	for i, v := range validators {
		if v >= s.registry.size() {
			return badRequest(fmt.Errorf("there is no validator %d", v))
		}
		var source, target, head int
		activation, exit := s.world.active.activeEpochs(v)
		if activation <= epoch && epoch < exit {
			source, target, head = s.recorder.rewardOf(v, epoch)
		}
		rewards[i] = object{
			"validator_index": fmt.Sprint(v), "inactivity": "0",
			"source": fmt.Sprint(source), "target": fmt.Sprint(target), "head": fmt.Sprint(head),
		}
	}
	return c.sendState(object{"ideal_rewards": []object{}, "total_rewards": rewards})
}
