package income

import (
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
	if isTooLarge || r.Head < 0 || r.Head > 0 && r.Target < 0 || r.Inactivity < 0 && r.Target > 0 {
		return fmt.Errorf("a beacon node names rewards that no attestation can earn: %+v", r)
	}
	return nil
}
