package income

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
)

// This file reads what each proposal brought its fee recipient.

var errNoExecution = errors.New("a block's fees cannot be read without an execution node")

func weiOf(gwei uint64) *big.Int { return product(gwei, 1e9) }

func product(a, b uint64) *big.Int {
	return new(big.Int).Mul(new(big.Int).SetUint64(a), new(big.Int).SetUint64(b))
}

// valuer is a beacon node with an execution node.
type valuer struct {
	*source
	node *execution.Client

	weights  [][]uint64 // of the epoch's drafts
	balances []balance  // likewise
}

// value returns an epoch with the payloads of its proposals, as the execution nodes have them.
func (v valuer) value(ctx context.Context, consensus *Epoch) (valuation, error) {
	valueAt := func(ctx context.Context, node *execution.Client) (valuation, error) {
		income, by := *consensus, v
		income.Proposals, by.node = slices.Clone(income.Proposals), node
		return valuation{&income, by}, by.valueProposals(ctx, income.Proposals)
	}
	if len(v.Executions) == 0 {
		return valueAt(ctx, nil)
	}
	answers, err := askAll(ctx, v.Reader, v.Executions, valueAt)
	if err != nil {
		return valuation{}, err
	}
	if len(answers) == 1 && len(v.Executions) > 1 {
		return answers[0].value, answers[0].value.checkAlone(ctx)
	}
	return settleValues(ctx, answers)
}

// recipientOf returns whom a proposal was to pay, or zero if we are not told.
func (s *source) recipientOf(p *Proposal) (wanted duty.Address) {
	if setting := s.Lives[p.Validator].FeeRecipient; setting != nil {
		wanted = setting(s.chain.EpochOf(p.Slot))
	}
	return wanted
}

func (v valuer) valueProposals(ctx context.Context, proposals []Proposal) error {
	var withheld []withheldBid
	for i := range proposals {
		p := &proposals[i]
		if p.Wei = new(big.Int); p.Missed {
			continue
		}
		if v.node == nil {
			return errNoExecution
		}
		body, err := v.past.Body(ctx, beacon.Header{Slot: p.Slot, Root: p.Root})
		if err != nil {
			return err
		}
		p.Graffiti = body.Graffiti
		if body.Bid == nil {
			err = v.valuePayload(ctx, p, body.Payload)
		} else {
			err = v.valueBid(ctx, p, body.Bid)
		}
		if err != nil {
			return fmt.Errorf("the block of slot %d: %w", p.Slot, err)
		}
		if p.PayloadMissed && body.Bid.Gwei > 0 {
			withheld = append(withheld, withheldBid{p, withdrawalFor(body.Bid)})
		}
	}
	return v.settleWithheld(ctx, withheld)
}

// valuePayload values a block from before Gloas. The chain does not say who built that. By custom, a builder takes the
// priority fees itself, and pays the proposer with the block's last transaction.
func (v valuer) valuePayload(ctx context.Context, p *Proposal, hash duty.Root) error {
	b, err := v.readPayload(ctx, p.Slot, hash)
	if err != nil {
		return err
	}
	// From Gloas on, a header counts gas in another way than the receipts do.
	if b.GasUsed != nil && *b.GasUsed != b.gasOfReceipts() {
		return fmt.Errorf("execution node %s: the receipts have %d gas, and their block %d", v.node.Name(), b.gasOfReceipts(), *b.GasUsed)
	}
	p.Source, p.FeeRecipient, p.Wei = Local, *b.Coinbase, b.priorityFees()
	wanted := v.recipientOf(p)
	if len(b.outcomes) == 0 {
		return nil
	}
	if hasHad := v.Lives[p.Validator].HasHad; *b.Coinbase == wanted || hasHad != nil && hasHad(*b.Coinbase) {
		return v.noteInnerGain(ctx, p, b)
	}
	position := len(b.outcomes) - 1
	last := b.outcomes[position]
	if last.To == *b.Coinbase || last.To == (duty.Address{}) || last.From != *b.Coinbase && last.To != wanted {
		return v.valueInnerPayment(ctx, p, b, wanted)
	}
	sent, err := v.node.Sent(ctx, b.Payload, position)
	if err != nil {
		return err
	}
	if sent.Wei.Sign() > 0 {
		if last.Status != 1 {
			sent.Wei = new(big.Int) // the recipient's contract refused it
		}
		if p.Source, p.FeeRecipient, p.Wei = Builder, last.To, sent.Wei; last.To == wanted || last.GasUsed == plainTransferGas {
			return nil
		}
	}
	return v.valueInnerPayment(ctx, p, b, wanted)
}

// valueBid values a block from Gloas on, unless its payload is missing. The next block's bid says whether it is.
func (v valuer) valueBid(ctx context.Context, p *Proposal, bid *beacon.WinningBid) error {
	p.Source, p.FeeRecipient = Bid, bid.FeeRecipient
	if bid.Builder == uint64(duty.SelfBuild) {
		if p.Source = Local; bid.Gwei > 0 {
			return fmt.Errorf("beacon node %s names a value for a bid that no builder has made", v.past.Name())
		}
	}
	next, err := v.firstBidFrom(ctx, p.Slot+1)
	if err != nil {
		return err
	}
	if p.PayloadMissed = next.Parent != bid.Payload; p.PayloadMissed {
		return nil
	}
	b, err := v.readPayload(ctx, p.Slot, bid.Payload)
	if err != nil {
		return err
	}
	if p.Source == Local {
		p.FeeRecipient = *b.Coinbase
	}
	if p.Wei = weiOf(bid.Gwei); *b.Coinbase == p.FeeRecipient {
		p.Wei.Add(p.Wei, b.priorityFees())
	}
	owed := weiOf(bid.PaymentGwei)
	paid, err := v.executionPayment(ctx, b, p.FeeRecipient, owed)
	if err != nil {
		return err
	}
	p.Wei.Add(p.Wei, paid)
	if owed = new(big.Int).Sub(owed, paid); owed.Sign() == 0 {
		if *b.Coinbase == p.FeeRecipient {
			return v.noteInnerGain(ctx, p, b)
		}
		return nil
	}
	gain, err := v.innerGain(ctx, b, p.FeeRecipient)
	if err != nil {
		return err
	}
	if gain.Cmp(owed) == 0 {
		p.Wei.Add(p.Wei, gain)
	} else {
		p.UnprovenGwei = gweiOf(gain)
	}
	return nil
}

// executionPayment returns how much of a promised payment a block's transfers show.
func (v valuer) executionPayment(ctx context.Context, b payload, to duty.Address, promised *big.Int) (*big.Int, error) {
	paid, err := v.transferred(ctx, b, to, promised)
	if err != nil {
		return nil, err
	}
	return slices.MinFunc([]*big.Int{paid, promised}, (*big.Int).Cmp), nil
}

// transferred returns what a block's transfers have paid towards a promise. Nothing enforces that payment.
// Anybody may send the fee recipient ether, such as a deposit. So a transfer from another account than the builder's
// counts only if it ends the block, and is just what was promised.
func (v valuer) transferred(ctx context.Context, b payload, to duty.Address, promised *big.Int) (*big.Int, error) {
	paid := new(big.Int)
	for position, outcome := range b.outcomes {
		isBuilders := outcome.From == *b.Coinbase
		if outcome.To != to || outcome.From == to || outcome.Status != 1 || !isBuilders && position < len(b.outcomes)-1 {
			continue
		}
		sent, err := v.node.Sent(ctx, b.Payload, position)
		if err != nil {
			return nil, err
		}
		if isBuilders || sent.Wei.Cmp(promised) == 0 {
			paid.Add(paid, sent.Wei)
		}
	}
	return paid, nil
}

// firstBidFrom returns the bid of the first block in a slot or after it. That block must be final.
func (v valuer) firstBidFrom(ctx context.Context, slot duty.Slot) (*beacon.WinningBid, error) {
	final := v.chain.FirstSlot(v.finalized)
	if slot > final {
		return nil, ErrUnsettled
	}
	span, err := v.past.Blocks(ctx, slot, slot)
	if err != nil {
		return nil, err
	}
	if span.After.Slot > final {
		return nil, ErrUnsettled
	}
	if err := v.chain.CheckFork(v.chain.EpochOf(span.After.Slot)); err != nil {
		return nil, err
	}
	body, err := v.past.Body(ctx, span.After)
	return body.Bid, err
}

// payload is an execution block with its receipts.
type payload struct {
	*execution.Payload
	outcomes []execution.Outcome
}

func (v valuer) readPayload(ctx context.Context, slot duty.Slot, hash duty.Root) (b payload, err error) {
	if b.Payload, err = v.findPayload(ctx, slot, hash); err != nil {
		return b, err
	}
	if its := v.slotOf(uint64(b.Time)); its != slot {
		return b, fmt.Errorf("execution node %s has its payload in slot %d", v.node.Name(), its)
	}
	b.outcomes, err = v.node.Outcomes(ctx, b.Payload)
	return b, err
}

// findPayload returns an execution block of a slot or before it. A node that is still syncing has pruned nothing.
func (v valuer) findPayload(ctx context.Context, slot duty.Slot, hash duty.Root) (*execution.Payload, error) {
	head, err := v.node.Head(ctx)
	if err != nil {
		return nil, err
	}
	if v.slotOf(head.Time) < slot {
		return nil, fmt.Errorf("execution node %s has not reached slot %d", v.node.Name(), slot)
	}
	return v.node.PayloadWithHash(ctx, hash)
}

func (b payload) gasOfReceipts() (gas execution.Quantity) {
	for _, outcome := range b.outcomes {
		gas += outcome.GasUsed
	}
	return gas
}

// priorityFees returns what the transactions paid the coinbase for their gas. The base fee is burnt.
func (b payload) priorityFees() *big.Int {
	fees := new(big.Int)
	for _, outcome := range b.outcomes {
		fees.Add(fees, product(uint64(outcome.GasUsed), uint64(outcome.GasPrice-*b.BaseFee)))
	}
	return fees
}
