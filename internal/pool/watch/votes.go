package watch

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/income"
)

// Vote says how far the chain has rewarded a validator's vote.
type Vote string

// The kinds of vote. Each of the last three has all that the one before it has.
const (
	VoteUnknown  Vote = ""         // the validator owed none, or the chain was not asked
	VoteMissed   Vote = "missed"   // it is in no block, or came too late to count
	VoteIncluded Vote = "included" // with a wrong target
	VoteTarget   Vote = "target"   // with a wrong head, or too late for the head's reward
	VoteHead     Vote = "head"
)

// Earnings are the votes of the last epoch that the chain has paid for. They never change.
type Earnings struct {
	Epoch   duty.Epoch
	Total   *Votes // nil if no epoch has been read
	Votes   map[duty.ValidatorIndex]Vote
	Problem string // why a later epoch could not be read
}

// readEarnings returns the earnings of the epoch before the last, unless last has those already.
func readEarnings(
	ctx context.Context, node *beacon.Client, clock *duty.Chain, registry *Registry, last *Earnings, history *History,
) *Earnings {
	if registry.Read.IsZero() || clock == nil || clock.EpochOf(registry.Head) < 2 {
		return last
	}
	epoch := clock.EpochOf(registry.Head) - 2
	if last.Total != nil && last.Epoch >= epoch {
		return last
	}
	// A node answers for a validator that owed no vote as well, with zeros or with a slashed one's penalties.
	var owing []duty.ValidatorIndex
	for key, account := range registry.Accounts {
		if account == nil || !registry.signsFor(key, epoch) {
			continue
		}
		if !account.Slashed && account.Activation <= epoch && epoch < account.Exit {
			owing = append(owing, account.Index)
		}
	}
	slices.Sort(owing)
	rewards, err := node.Rewards(ctx, epoch, owing)
	var earnings *Earnings
	if err == nil {
		earnings, err = countVotes(epoch, owing, rewards)
	}
	if err != nil {
		failed := *last
		failed.Problem = err.Error()
		return &failed
	}
	history.update(epoch, func(e *Epoch) { e.Votes = earnings.Total })
	return earnings
}

// countVotes takes the indices in order.
func countVotes(epoch duty.Epoch, owing []duty.ValidatorIndex, rewards []beacon.Reward) (*Earnings, error) {
	slices.SortStableFunc(rewards, func(a, b beacon.Reward) int { return cmp.Compare(a.Index, b.Index) })
	total := &Votes{Owed: len(owing)}
	votes := make(map[duty.ValidatorIndex]Vote, len(owing))
	for _, index := range owing {
		for len(rewards) > 1 && rewards[1].Index <= index {
			rewards = rewards[1:]
		}
		if len(rewards) == 0 || rewards[0].Index != index {
			return nil, fmt.Errorf("the rewards of epoch %d lack validator %d", epoch, index)
		}
		reward := rewards[0]
		total.Gwei += reward.Source + reward.Target + reward.Head + int64(reward.Inactivity)
		total.Leak = total.Leak || reward.Source == 0 || reward.Target == 0
		vote := voteOf(reward)
		votes[index] = vote
		if vote != VoteMissed {
			total.Included++
		}
		if vote == VoteTarget || vote == VoteHead {
			total.Target++
		}
		if vote == VoteHead {
			total.Head++
		}
	}
	return &Earnings{Epoch: epoch, Total: total, Votes: votes}, nil
}

var votesByOutcome = [...]Vote{
	income.Missed: VoteMissed, income.WrongTarget: VoteIncluded, income.WrongHead: VoteTarget, income.RightHead: VoteHead,
}

func voteOf(reward beacon.Reward) Vote {
	return votesByOutcome[income.OutcomeOf(reward.Source, reward.Target, reward.Head)]
}
