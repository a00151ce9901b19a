package beacon

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has the questions that a pool asks about all of its validators. No duty depends on their answers.

const (
	// accountsAtOnce keeps a request far under the 1 MiB that nginx lets through by default.
	// Smaller requests would cost more: some nodes walk the whole registry for each.
	accountsAtOnce = 10_000

	maxAccountBytes = 1 << 10
	maxRewardBytes  = 1 << 8
)

// Account is a validator's entry in the head state.
type Account struct {
	Index     duty.ValidatorIndex `json:"index,string"`
	Status    ValidatorStatus     `json:"status"`
	Gwei      uint64              `json:"balance,string"`
	Validator struct {
		Owner
		PublicKey  ListedKey  `json:"pubkey"`
		CapGwei    uint64     `json:"max_effective_balance,string"` // under Izar
		Slashed    bool       `json:"slashed"`
		Activation duty.Epoch `json:"activation_epoch,string"`
		Exit       duty.Epoch `json:"exit_epoch,string"`

		Eligibility   duty.Epoch `json:"activation_eligibility_epoch,string"`
		EffectiveGwei uint64     `json:"effective_balance,string"`
		Withdrawable  duty.Epoch `json:"withdrawable_epoch,string"`
	} `json:"validator"`
}

// Accounts returns the accounts of some validators. If statuses are given, a node may leave out those with others.
func (c *Client) Accounts(
	ctx context.Context, indices []duty.ValidatorIndex, statuses ...ValidatorStatus,
) (all []Account, _ error) {
	for chunk := range slices.Chunk(indices, accountsAtOnce) {
		filter := object{"ids": numbers(chunk)}
		if len(statuses) > 0 {
			filter["statuses"] = statuses
		}
		r := accountsRequest(headID, filter, len(chunk))
		accounts, err := askOfState(ctx, c, r, func(ctx context.Context, n *node) ([]Account, error) { return callForData[[]Account](ctx, n, r) })
		if err != nil {
			return nil, err
		}
		all = append(all, accounts...)
	}
	return all, nil
}

// AccountsByKey calls take for each of some keys that the head state lists, one call at a time. It finds none under Izar.
// A few requests run at once, since reading their answers takes us as long as the node takes to write them.
func (c *Client) AccountsByKey(ctx context.Context, keys []tbls.PublicKey, take func(tbls.PublicKey, *Account)) error {
	const keysAtOnce, requestsAtOnce = 2000, 4
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(requestsAtOnce)
	var taking sync.Mutex
	for chunk := range slices.Chunk(keys, keysAtOnce) {
		requests.Go(func() error {
			r := accountsRequest(headID, object{"ids": chunk}, len(chunk))
			accounts, err := askOfState(ctx, c, r, func(ctx context.Context, n *node) ([]Account, error) {
				if underIzar, err := c.isUnderIzar(ctx, n, "head"); underIzar || err != nil {
					return nil, err // the node may refuse a key of this length
				}
				return callForData[[]Account](ctx, n, r)
			})
			asked := make(map[tbls.PublicKey]bool, len(chunk))
			for _, key := range chunk {
				asked[key] = true
			}
			taking.Lock()
			defer taking.Unlock()
			for i := range accounts {
				if key := tbls.PublicKey(accounts[i].Validator.PublicKey); asked[key] {
					take(key, &accounts[i])
				}
			}
			return err
		})
	}
	return requests.Wait()
}

func accountsRequest(state string, filter object, count int) request {
	r := request{path: "/eth/v1/beacon/states/" + state + "/validators", body: encode(filter)}
	r.limit = maxAnswer + maxAccountBytes*int64(count)
	return r
}

// Reward is what the chain has paid for one validator's vote, in Gwei. A penalty is negative.
// While the chain does not finalise it pays nothing, and a right vote is only spared its penalties.
type Reward struct {
	Index      duty.ValidatorIndex `json:"validator_index,string"`
	Source     int64               `json:"source,string"`
	Target     int64               `json:"target,string"`
	Head       int64               `json:"head,string"`
	Inactivity Penalty             `json:"inactivity"`
}

// Penalty is gwei that the chain takes, so it is never positive. The Beacon API leaves its sign to the node.
type Penalty int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Penalty) UnmarshalText(text []byte) error {
	gwei, err := strconv.ParseInt(string(text), 10, 64)
	*p = Penalty(min(gwei, -gwei))
	return err
}

// Rewards returns what some validators' votes of an epoch have earned. That is known once the next epoch is over.
// A node replays a state for each request, so all validators go into one.
func (c *Client) Rewards(ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex) ([]Reward, error) {
	if len(indices) == 0 {
		return nil, nil // an empty list would ask for every validator of the chain
	}
	r := rewardsRequest(epoch, indices)
	return askOfState(ctx, c, r, func(ctx context.Context, n *node) ([]Reward, error) {
		answer, err := callForData[rewardList](ctx, n, r)
		if err == nil && len(answer.Total) == 0 {
			err = n.failed(r, errors.New("the answer has no rewards"))
		}
		return answer.Total, err
	})
}

type rewardList struct {
	Total []Reward `json:"total_rewards"`
}

func rewardsRequest(epoch duty.Epoch, indices []duty.ValidatorIndex) request {
	r := request{path: fmt.Sprint("/eth/v1/beacon/rewards/attestations/", epoch), body: encode(numbers(indices))}
	r.limit = maxAnswer + maxRewardBytes*int64(len(indices))
	return r
}

// Proposals returns the blocks that some validators owe in an epoch. The indices are in order. lookUp is asked only about
// the proposers, and returns zero for a stranger.
func (c *Client) Proposals(
	ctx context.Context, chain *duty.Chain, epoch duty.Epoch,
	indices []duty.ValidatorIndex, lookUp func(duty.ValidatorIndex) FollowedValidator,
) ([]duty.Duty, error) {
	source := dutySource{client: c, chain: chain, validatorSet: setOf(indices, lookUp)}
	list, err := source.fetch(ctx, listID{duty.KindProposal, epoch}, requestTimeout)
	return list.duties, err
}
