package beacon

import (
	"context"
	"math"
	"math/big"
	"time"

	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file tells a node which bids to weigh under Gloas, and asks it what is needed to check another member's bid.

const (
	// evenBoost has a node weigh a builder's bid at its face value against the node's own payload.
	evenBoost = 100
	// maxBuildersAnswer leaves room for some 50,000 builders.
	maxBuildersAnswer = 20 << 20
	// payloadBuilder is PAYLOAD_BUILDER_VERSION. The chain takes no bid from a builder of another version.
	payloadBuilder = 0
	// anyPayment puts no limit on an execution payment.
	anyPayment = math.MaxUint64
)

// builderConfigFor says which bids a node should weigh.
// A payment that the chain does not enforce counts only from a builder whose key the policy names.
func builderConfigFor(q duty.Query) *gloas.BuilderConfig {
	if !q.Builder {
		return &gloas.BuilderConfig{} // with no boost, the node takes its own payload, whatever a builder bids
	}
	config := &gloas.BuilderConfig{MinBid: phase0.Gwei(q.MinBidGwei), BuilderBoostFactor: evenBoost}
	if q.Builders == nil {
		return config
	}
	for _, builder := range *q.Builders {
		entry := &gloas.BuilderEntry{
			URL:                []byte(builder.URL),
			Auth:               signedAuth(duty.BuilderAuthFor(builder.URL, q.Slot), builder.Signature),
			MinBid:             config.MinBid,
			BuilderBoostFactor: evenBoost,
		}
		if builder.Key != (tbls.PublicKey{}) {
			entry.BuilderPubkeys = []phase0.BLSPubKey{phase0.BLSPubKey(builder.Key)}
			entry.MaxExecutionPayment = anyPayment
		}
		config.Builders = append(config.Builders, entry)
	}
	return config
}

func signedAuth(auth duty.BuilderAuth, signature tbls.Signature) *gloas.SignedBuilderRequestAuth {
	return &gloas.SignedBuilderRequestAuth{
		Message:   &gloas.BuilderRequestAuth{Data: []byte(auth.Data), Slot: phase0.Slot(auth.Slot)},
		Signature: phase0.BLSSignature(signature),
	}
}

// gweiOf reads an amount of Wei. What is not one says nothing of the amount, and least of all that it is 0.
func gweiOf(wei string) uint64 {
	const mostDigits = 30
	if len(wei) > mostDigits {
		return duty.UnknownGwei
	}
	amount, isNumber := new(big.Int).SetString(wei, 10)
	if !isNumber {
		return duty.UnknownGwei
	}
	amount.Quo(amount, big.NewInt(1e9))
	if !amount.IsUint64() {
		return duty.UnknownGwei
	}
	return amount.Uint64()
}

// fetchWithBuilders asks for a block and for the active builders at once.
// The block waits only briefly for the list, and does without it if no node gives one.
func (c *Client) fetchWithBuilders(ctx context.Context, q duty.Query) (duty.Value, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	listed := make(chan duty.StakedBuilders, 1)
	go func() {
		staked, _ := askPatiently(ctx, c, stakedBuilders)
		listed <- staked
	}()
	value, err := c.fetch(ctx, q)
	block, hasBid := value.(*duty.BidBlock)
	if err != nil || !hasBid {
		return value, err
	}
	select {
	case block.Staked = <-listed:
	case <-time.After(c.chain.Load().Span(duty.HedgeDelay)):
	}
	return block, nil
}

func stakedBuilders(ctx context.Context, n *node) (duty.StakedBuilders, error) {
	r := request{
		path:  "/eth/v1/beacon/states/head/builders",
		body:  encode(object{"statuses": []string{"active"}}),
		limit: maxBuildersAnswer,
	}
	body, _, err := n.call(ctx, r)
	if err != nil {
		return nil, err
	}
	entries, err := parseData[[]struct {
		Index   uint64 `json:"index,string"`
		Status  string
		Builder struct {
			Key     tbls.PublicKey `json:"pubkey"`
			Version uint8          `json:"version,string"`
			Balance uint64         `json:"balance,string"`
		}
	}](body)
	if err != nil {
		return nil, n.failed(r, err)
	}
	staked := duty.StakedBuilders{}
	for _, entry := range entries {
		if entry.Status == "active" && entry.Builder.Version == payloadBuilder {
			builder := duty.StakedBuilder{Key: entry.Builder.Key, BalanceGwei: entry.Builder.Balance}
			staked[gloas.BuilderIndex(entry.Index)] = builder
		}
	}
	return staked, nil
}
