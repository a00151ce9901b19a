package beacon

import (
	"context"
	"errors"
	"math"
	"math/big"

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
			URL:                 []byte(builder.URL),
			Auth:                signedAuth(builder.Auth(q.Slot), builder.Signature),
			MaxExecutionPayment: paymentCap(builder.ListedBuilder),
			MinBid:              config.MinBid,
			BuilderBoostFactor:  evenBoost,
		}
		if builder.Key != (tbls.PublicKey{}) {
			entry.BuilderPubkeys = []phase0.BLSPubKey{phase0.BLSPubKey(builder.Key)}
		}
		config.Builders = append(config.Builders, entry)
	}
	return config
}

// paymentCap returns how much of a builder's execution payment counts.
// The chain does not enforce that payment, so it counts only from a builder whose key the policy names.
func paymentCap(builder duty.ListedBuilder) phase0.Gwei {
	if builder.Key == (tbls.PublicKey{}) {
		return 0
	}
	return anyPayment
}

// tellBuilder has every node tell a builder our cap on its execution payment. Nothing else does.
// A builder that has not been told may pay in that form, and its bid then counts for little.
func (c *Client) tellBuilder(ctx context.Context, s duty.Signed, fork string) error {
	auth, isAuth := s.Message.(duty.BuilderAuth)
	if !isAuth || s.Builder == nil {
		return errors.New("the builder auth is for no builder")
	}
	if s.Builder.Key != (tbls.PublicKey{}) {
		c.refreshBuilderKeys(ctx, s.Duty.Slot)
		s.Builder = new(c.withoutUnstakedKey(*s.Builder))
	}
	proposer := c.validators.Load().find(s.Duty.Validator)
	entry := object{
		"proposer_pubkey":       proposer.PublicKey,
		"url":                   s.Builder.URL,
		"auth":                  signedAuth(auth, s.Signature),
		"max_execution_payment": number(uint64(paymentCap(*s.Builder))),
	}
	if s.LeafSignature != nil {
		if proposer.IzarKey == nil {
			return errors.New("the builder auth is of a validator that has left us")
		}
		entry["proposer_pubkey"] = hexOf(proposer.IzarKey[:])
		entry["auth"] = signed{signedAuth(auth, s.Signature).Message, signatureOf(s)}
		entry["max_execution_payment"] = number(izarPaymentCap(*s.Builder))
	}
	r := request{path: builderPreferencesPath, fork: fork, body: encode([]object{entry})}
	return c.tell(ctx, func(ctx context.Context, n *node) error {
		err := n.post(ctx, r)
		c.noteBuilder(n, s.Builder.URL, err)
		if _, answered := errors.AsType[*refusal](err); answered {
			return nil // the builder is told again before the proposal, and the node's health has the refusal
		}
		return err
	})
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

// fetchWithBuilders asks for a block, for the active builders and for their debts at once.
// The block waits only briefly for the others, and does without what no node gives.
func (c *Client) fetchWithBuilders(ctx context.Context, q duty.Query) (duty.Value, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	q.Builders = c.withoutUnstakedKeys(q.Builders)
	listed := aside(func() (duty.StakedBuilders, error) { return c.listBuilders(ctx) })
	// Nimbus lists no debts. A fallback does not stand in for it, since false debts would have us refuse every bid.
	preferred := c.preferred()
	debts := []<-chan []debt{
		aside(func() ([]debt, error) { return pendingPayments(ctx, preferred) }),
		aside(func() ([]debt, error) { return pendingWithdrawals(ctx, preferred) }),
	}
	value, err := c.fetch(ctx, q)
	block, hasBid := value.(*duty.BidBlock)
	if err != nil || !hasBid {
		return value, err
	}
	patience, stop := context.WithTimeout(ctx, c.chain.Load().Span(duty.HedgeDelay))
	defer stop()
	block.Staked = await(patience, listed)
	for _, list := range debts {
		for _, d := range await(patience, list) {
			if builder, active := block.Staked[gloas.BuilderIndex(d.Builder)]; active {
				builder.OwedGwei += min(d.Gwei, math.MaxUint64-builder.OwedGwei)
				block.Staked[gloas.BuilderIndex(d.Builder)] = builder
			}
		}
	}
	return block, nil
}

// aside asks in the background, and drops the error.
func aside[T any](ask func() (T, error)) <-chan T {
	answer := make(chan T, 1)
	go func() {
		value, _ := ask()
		answer <- value
	}()
	return answer
}

// await returns the zero value if ctx ends before the answer has come.
func await[T any](ctx context.Context, answer <-chan T) (value T) {
	select {
	case value = <-answer:
	case <-ctx.Done():
		if len(answer) > 0 {
			value = <-answer
		}
	}
	return value
}

// debt is what a builder has yet to pay for one bid.
type debt struct {
	Builder uint64 `json:"builder_index,string"`
	Gwei    uint64 `json:"amount,string"`
}

func pendingWithdrawals(ctx context.Context, n *node) ([]debt, error) {
	return callForData[[]debt](ctx, n, request{path: "/eth/v1/beacon/states/head/builder_pending_withdrawals"})
}

func pendingPayments(ctx context.Context, n *node) (debts []debt, _ error) {
	r := request{path: "/eth/v1/beacon/states/head/builder_pending_payments"}
	payments, err := callForData[[]struct{ Withdrawal debt }](ctx, n, r)
	for _, payment := range payments {
		debts = append(debts, payment.Withdrawal)
	}
	return debts, err
}

func buildersRequest() request {
	return request{
		path:  "/eth/v1/beacon/states/head/builders",
		body:  encode(object{"statuses": []string{"active"}}),
		limit: maxBuildersAnswer,
	}
}

func stakedBuilders(ctx context.Context, n *node) (duty.StakedBuilders, error) {
	r := buildersRequest()
	body, _, err := n.call(ctx, r)
	if err != nil {
		return nil, err
	}
	entries, err := judged[[]struct {
		Index   uint64 `json:"index,string"`
		Status  string
		Builder struct {
			Key     listedKey `json:"pubkey"`
			Version uint8     `json:"version,string"`
			Balance uint64    `json:"balance,string"`
		}
	}](ctx, n, r, body)
	if err != nil {
		return nil, err
	}
	staked := duty.StakedBuilders{}
	for _, entry := range entries {
		if entry.Status == "active" && entry.Builder.Version == payloadBuilder {
			builder := duty.StakedBuilder{Key: entry.Builder.Key.padded, BalanceGwei: entry.Builder.Balance}
			staked[gloas.BuilderIndex(entry.Index)] = builder
		}
	}
	return staked, nil
}
