package beacon

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has the questions about past states, for a pool's accounts. No duty depends on their answers.

// ErrNoHistory means that a node answers, but lacks a past state or block.
var ErrNoHistory = errors.New("it lacks that part of the chain's history")

// prunedTexts are how clients say, with another status than 404 or 204, that they lack a state: Teku, Nimbus, and twice Prysm.
var prunedTexts = []string{"Invalid epoch range", "pruned historical state", "cannot retrieve data for slot", "unknown block"}

// Past asks one node about the chain behind its head. Answers that must fit each other come from one Past.
type Past struct {
	client *Client
	node   *node
}

// Pasts returns one for each node, the best node's first. Call Extent before any other question.
func (c *Client) Pasts() (all []Past) {
	for _, n := range c.ranked() {
		all = append(all, Past{c, n})
	}
	return all
}

// Name tells the node from the client's others, also across restarts. It shows no secret.
func (p Past) Name() string {
	if _, path, hasPath := strings.Cut(p.node.base, p.node.name+"/"); hasPath {
		return fmt.Sprintf("%s/%.2x", p.node.name, sha256.Sum256([]byte(path)))
	}
	return p.node.name
}

// Extent returns the slot of the node's head, and the epoch of its finalised checkpoint.
func (p Past) Extent(ctx context.Context) (head duty.Slot, finalized duty.Epoch, err error) {
	if err := p.client.admit(ctx, p.node); err != nil {
		return 0, 0, err
	}
	if finalized, err = p.finalized(ctx, headID); err != nil {
		return 0, 0, err
	}
	header, err := p.node.readHeader(ctx, headID)
	return header.Slot, finalized, err
}

// Chain returns the chain's clock, with the forks that the nodes name.
func (p Past) Chain() *duty.Chain { return p.client.chain.Load() }

// FinalizedAt returns the epoch of the checkpoint that was finalised as of a slot.
func (p Past) FinalizedAt(ctx context.Context, slot duty.Slot) (duty.Epoch, error) {
	epoch, err := p.finalized(ctx, fmt.Sprint(slot))
	return epoch, markNoHistory(err)
}

func (p Past) finalized(ctx context.Context, state string) (duty.Epoch, error) {
	r := request{path: "/eth/v1/beacon/states/" + state + "/finality_checkpoints"}
	checkpoints, err := callForData[struct{ Finalized *duty.Checkpoint }](ctx, p.node, r)
	if err != nil {
		return 0, err
	}
	if checkpoints.Finalized == nil {
		return 0, p.node.failed(r, errNoData)
	}
	return checkpoints.Finalized.Epoch, nil
}

// AtHead stands for the slot of a node's head, in Accounts and Validators.
const AtHead = ^duty.Slot(0)

func stateID(slot duty.Slot) string {
	if slot == AtHead {
		return headID
	}
	return fmt.Sprint(slot)
}

// Accounts returns some validators' entries in the state of a slot. Both lists are in order of index.
// The chain gives indices out in that order, so a state can lack only the last ones.
func (p Past) Accounts(ctx context.Context, slot duty.Slot, indices []duty.ValidatorIndex) ([]Account, error) {
	all := make([]Account, 0, len(indices))
	for chunk := range slices.Chunk(indices, accountsAtOnce) {
		accounts, err := recall[[]Account](ctx, p, accountsRequest(stateID(slot), object{"ids": numbers(chunk)}, len(chunk)))
		if err != nil {
			return nil, err
		}
		all = append(all, accounts...)
	}
	slices.SortFunc(all, func(a, b Account) int { return cmp.Compare(a.Index, b.Index) })
	for i := range all {
		if i >= len(indices) || all[i].Index != indices[i] {
			return nil, fmt.Errorf("beacon node %s: it lists other validators of slot %d than it was asked for", p.node.name, slot)
		}
	}
	return all, nil
}

// Balances returns some validators' gwei in the state of a slot, in their order. There must be an index.
func (p Past) Balances(ctx context.Context, slot duty.Slot, indices []duty.ValidatorIndex) ([]int64, error) {
	type balance struct {
		Index duty.ValidatorIndex `json:"index,string"`
		Gwei  *int64              `json:"balance,string"`
	}
	r := request{path: fmt.Sprintf("/eth/v1/beacon/states/%d/validator_balances", slot), body: encode(numbers(indices))}
	listed, err := recall[[]balance](ctx, p, r)
	if err != nil {
		return nil, err
	}
	balances := make([]int64, len(indices))
	for i, index := range indices {
		at := slices.IndexFunc(listed, func(b balance) bool { return b.Index == index && b.Gwei != nil })
		if at < 0 {
			return nil, p.node.failed(r, fmt.Errorf("the balances lack validator %d", index))
		}
		balances[i] = *listed[at].Gwei
	}
	return balances, nil
}

// Validators looks keys up in the state of a slot, and leaves out those that it lacks.
func (p Past) Validators(ctx context.Context, slot duty.Slot, keys []tbls.PublicKey) (map[tbls.PublicKey]ValidatorState, error) {
	if err := p.client.admit(ctx, p.node); err != nil {
		return nil, err
	}
	known := map[tbls.PublicKey]ValidatorState{}
	for chunk := range slices.Chunk(keys, idsAtOnce) {
		found, err := p.client.lookUpAt(ctx, p.node, stateID(slot), chunk, nil)
		if err != nil {
			return nil, markNoHistory(err)
		}
		maps.Copy(known, found)
	}
	return known, nil
}

// SlashingTerms are the constants of a slashing's penalties.
type SlashingTerms struct {
	// Quotient divides the effective balance, for the penalty that is taken at once.
	Quotient uint64 `json:"MIN_SLASHING_PENALTY_QUOTIENT_ELECTRA,string"`
	// Epochs is how long the stake is then held. The correlation penalty comes half of that before its release.
	Epochs duty.Epoch `json:"EPOCHS_PER_SLASHINGS_VECTOR,string"`
}

// SlashingTerms reads them from the node's configuration.
func (p Past) SlashingTerms(ctx context.Context) (SlashingTerms, error) {
	r := request{path: "/eth/v1/config/spec"}
	terms, err := callForData[SlashingTerms](ctx, p.node, r)
	if err == nil && (terms.Quotient == 0 || terms.Epochs == 0) {
		err = p.node.failed(r, errors.New("the configuration lacks the terms of a slashing"))
	}
	return terms, err
}

// Proposers returns who owed a block in each slot of an epoch.
// Nimbus gives no duties of a finalised epoch, so they are then read from the epoch's state.
func (p Past) Proposers(ctx context.Context, epoch duty.Epoch) (map[duty.Slot]duty.ValidatorIndex, error) {
	chain, proposers := p.Chain(), map[duty.Slot]duty.ValidatorIndex{}
	path := dutySource{chain: chain}.pathOf(listID{duty.KindProposal, epoch})
	duties, err := recall[[]assignment](ctx, p, request{path: path})
	for _, d := range duties {
		proposers[d.Slot] = d.Validator
	}
	if !errors.Is(err, ErrNoHistory) || !chain.RulesIn(epoch).ProposerLookahead {
		return proposers, err
	}
	return p.ProposersInState(ctx, epoch)
}

// ProposersInState is Proposers by the epoch's state, which has them since Fulu.
func (p Past) ProposersInState(ctx context.Context, epoch duty.Epoch) (map[duty.Slot]duty.ValidatorIndex, error) {
	chain, proposers := p.Chain(), map[duty.Slot]duty.ValidatorIndex{}
	if !chain.RulesIn(epoch).ProposerLookahead {
		return nil, ErrNoHistory
	}
	first := chain.FirstSlot(epoch)
	r := request{path: fmt.Sprintf("/eth/v1/beacon/states/%d/proposer_lookahead", first)}
	lookahead, err := recall[[]listedIndex](ctx, p, r)
	if err != nil {
		return nil, err
	}
	if uint64(len(lookahead)) < chain.SlotsPerEpoch {
		return nil, p.node.failed(r, errors.New("the list is shorter than an epoch"))
	}
	for i, proposer := range lookahead[:chain.SlotsPerEpoch] {
		proposers[first+duty.Slot(i)] = duty.ValidatorIndex(proposer)
	}
	return proposers, nil
}

// listedIndex is a validator's index as an item of a list.
type listedIndex duty.ValidatorIndex

func (i *listedIndex) UnmarshalText(text []byte) error {
	index, err := strconv.ParseUint(string(text), 10, 64)
	*i = listedIndex(index)
	return err
}

// SyncCommittee returns who has each seat of an epoch's sync committee. A validator may have several.
func (p Past) SyncCommittee(ctx context.Context, epoch duty.Epoch) ([]duty.ValidatorIndex, error) {
	r := request{path: fmt.Sprintf("/eth/v1/beacon/states/%d/sync_committees?epoch=%d", p.Chain().FirstSlot(epoch), epoch)}
	body, _, err := p.node.call(ctx, r)
	if err != nil {
		return nil, markNoHistory(err)
	}
	committee, err := judged[struct{ Validators []listedIndex }](ctx, p.node, r, body)
	if err == nil && len(committee.Validators) == 0 {
		err = p.node.failed(r, errNoData)
	}
	if err != nil {
		return nil, err
	}
	var members []duty.ValidatorIndex
	for _, member := range committee.Validators {
		members = append(members, duty.ValidatorIndex(member))
	}
	return members, nil
}

// syncReward is what one block paid a member of the sync committee for one of its seats, or for all. A penalty is negative.
type syncReward struct {
	Index duty.ValidatorIndex `json:"validator_index,string"`
	Gwei  *int64              `json:"reward,string"`
}

// SyncRewards returns a block's reward for each of some members, which are given in order of index.
func (p Past) SyncRewards(ctx context.Context, block duty.Root, members []duty.ValidatorIndex) ([]int64, error) {
	r := request{path: "/eth/v1/beacon/rewards/sync_committee/" + block.String(), body: encode(numbers(members))}
	listed, err := recall[[]syncReward](ctx, p, r)
	if err != nil {
		return nil, err
	}
	rewards := make([]int64, len(members))
	for i, member := range members {
		isListed := false
		for _, reward := range listed {
			if reward.Index == member && reward.Gwei != nil {
				rewards[i], isListed = rewards[i]+*reward.Gwei, true
			}
		}
		if !isListed {
			return nil, p.node.failed(r, fmt.Errorf("the rewards lack validator %d", member))
		}
	}
	return rewards, nil
}

// BlockReward returns what a block added to its proposer's balance, in gwei. Slashings aside, that may be at most most.
func (p Past) BlockReward(ctx context.Context, block Header, most int64) (int64, error) {
	r := request{path: "/eth/v1/beacon/rewards/blocks/" + block.Root.String()}
	reward, err := recall[struct {
		Proposer          duty.ValidatorIndex `json:"proposer_index,string"`
		Total             *int64              `json:"total,string"`
		Attestations      int64               `json:"attestations,string"`
		Sync              int64               `json:"sync_aggregate,string"`
		ProposerSlashings int64               `json:"proposer_slashings,string"`
		AttesterSlashings int64               `json:"attester_slashings,string"`
	}](ctx, p, r)
	if err != nil {
		return 0, err
	}
	if reward.Total == nil || *reward.Total < 0 || reward.Proposer != block.Proposer {
		return 0, p.node.failed(r, errors.New("the answer has no reward of that block's proposer"))
	}
	if usual := reward.Attestations + reward.Sync; usual > most || usual+reward.ProposerSlashings+reward.AttesterSlashings != *reward.Total {
		return 0, p.node.failed(r, fmt.Errorf("%d gwei is not the sum of its parts, or is more than a block can earn", *reward.Total))
	}
	return *reward.Total, nil
}

// Rewards is Client.Rewards for validators that the state lists. A node may leave out those that were not active.
// The ideals are what a perfect vote has earned, for each effective balance.
func (p Past) Rewards(ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex) (earned, ideals []Reward, _ error) {
	if len(indices) == 0 {
		return nil, nil, nil // an empty list would ask for every validator of the chain
	}
	answer, err := recall[struct {
		Total []struct {
			Reward
			Head *int64 `json:"head,string"` // zero is a usual value
		} `json:"total_rewards"`
		Ideals json.RawMessage `json:"ideal_rewards"`
	}](ctx, p, rewardsRequest(epoch, indices))
	if json.Unmarshal(answer.Ideals, &ideals) != nil {
		ideals = nil // no amount depends on them
	}
	for _, entry := range answer.Total {
		if entry.Head == nil {
			return nil, nil, fmt.Errorf("beacon node %s: the rewards of validator %d lack a part", p.node.name, entry.Index)
		}
		entry.Reward.Head = *entry.Head
		earned = append(earned, entry.Reward)
	}
	return earned, ideals, err
}

// Attesters returns, in order, those of some validators that owed an attestation in an epoch.
func (p Past) Attesters(ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex) (attesters []duty.ValidatorIndex, _ error) {
	path := dutySource{chain: p.Chain()}.pathOf(listID{duty.KindAttestation, epoch})
	for chunk := range slices.Chunk(indices, accountsAtOnce) {
		r := request{path: path, body: encode(numbers(chunk)), limit: maxAnswer + maxAccountBytes*int64(len(chunk))}
		duties, err := recall[[]assignment](ctx, p, r)
		if err != nil {
			return nil, err
		}
		for _, d := range duties {
			attesters = append(attesters, d.Validator)
		}
	}
	slices.Sort(attesters)
	return attesters, nil
}

// BidWeights returns, for each slot of an epoch, the stake that had attested to its block when the chain decided whether
// to pay its bid. It returns nil if the node does not tell, since not every client has that endpoint.
func (p Past) BidWeights(ctx context.Context, epoch duty.Epoch) (weights []uint64, _ error) {
	chain := p.Chain()
	r := request{path: fmt.Sprintf("/eth/v1/beacon/states/%d/builder_pending_payments", chain.FirstSlot(epoch+2)-1)}
	payments, err := callForData[[]struct {
		Weight uint64 `json:"weight,string"`
	}](ctx, p.node, r)
	if _, refused := errors.AsType[*refusal](err); err != nil && (!refused || refusedWith(err, http.StatusServiceUnavailable)) {
		return nil, err
	}
	if uint64(len(payments)) != 2*chain.SlotsPerEpoch { // of the epoch before the state's, and then of its own
		return nil, nil
	}
	for _, payment := range payments[:chain.SlotsPerEpoch] {
		weights = append(weights, payment.Weight)
	}
	return weights, nil
}

// recall is callForData for something that the chain is known to have.
func recall[T any](ctx context.Context, p Past, r request) (T, error) {
	data, err := callForData[T](ctx, p.node, r)
	return data, markNoHistory(err)
}

func markNoHistory(err error) error {
	r, refused := errors.AsType[*refusal](err)
	if !refused {
		return err
	}
	says := func(text string) bool { return bytes.Contains(r.text, []byte(text)) }
	if r.status == http.StatusNotFound || r.status == http.StatusNoContent || slices.ContainsFunc(prunedTexts, says) {
		return fmt.Errorf("%w: %w", err, ErrNoHistory)
	}
	return err
}
