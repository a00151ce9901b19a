package income

import (
	"context"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/beacon"
)

// valuation is an epoch with its blocks' values, and the nodes that have given those.
type valuation struct {
	income *Epoch
	by     valuer
}

// confirmations are the signs that a block's value is right, the strongest first.
var confirmations = []func(valuer, context.Context, *Proposal) bool{
	valuer.isPaidAsBooked,
	valuer.isPaidAsPromised,
	func(v valuer, _ context.Context, p *Proposal) bool {
		return p.PayloadMissed && p.FeeRecipient == v.recipientOf(p)
	},
	valuer.isSignedAsBooked,
}

// settleValues is settle. But while there is no majority, it keeps the nodes with most blocks that have each confirmation.
func settleValues(ctx context.Context, answers []answer[valuation]) (valuation, error) {
	incomeOf := func(v valuation) *Epoch { return v.income }
	for _, confirms := range confirmations {
		if agreed, err := settle(answers, incomeOf); err == nil {
			return agreed, nil
		}
		most, byCount := 0, map[int][]answer[valuation]{}
		for _, a := range answers {
			count := 0
			for _, p := range a.value.income.Proposals {
				if !p.Missed && confirms(a.value.by, ctx, &p) {
					count++
				}
			}
			most, byCount[count] = max(most, count), append(byCount[count], a)
		}
		answers = byCount[most]
	}
	return settle(answers, incomeOf)
}

// isPaidAsPromised reports whether a payload has brought its fee recipient just the payment that its bid has promised.
func (v valuer) isPaidAsPromised(ctx context.Context, p *Proposal) bool {
	if p.Source != Bid || p.PayloadMissed {
		return false
	}
	body, b, err := v.readBlock(ctx, p)
	if err != nil {
		return false
	}
	promised := weiOf(body.Bid.PaymentGwei)
	paid, err := v.transferred(ctx, b, p.FeeRecipient, promised)
	if err != nil {
		return false
	}
	if inner, err := v.innerGain(ctx, b, p.FeeRecipient); err == nil {
		paid.Add(paid, inner)
	}
	return paid.Cmp(promised) == 0
}

// isSignedAsBooked reports whether a withheld payload's bid has a signature just if a builder is said to have made it.
func (v valuer) isSignedAsBooked(ctx context.Context, p *Proposal) bool {
	if !p.PayloadMissed {
		return false
	}
	body, err := v.past.Body(ctx, beacon.Header{Slot: p.Slot, Root: p.Root})
	return err == nil && body.Bid.IsSigned == (p.Source == Bid)
}

func (v valuer) readBlock(ctx context.Context, p *Proposal) (body beacon.Body, b payload, err error) {
	if body, err = v.past.Body(ctx, beacon.Header{Slot: p.Slot, Root: p.Root}); err == nil {
		b, err = v.readPayload(ctx, p.Slot, body.Payload)
	}
	return body, b, err
}

// isPaidAsBooked reports whether a block's receipts explain the change of its fee recipient's balance, and whether any
// bid is a withdrawal in the next payload. A withheld bid has a value only if its withdrawal was found.
func (v valuer) isPaidAsBooked(ctx context.Context, p *Proposal) bool {
	if p.PayloadMissed {
		return p.Wei.Sign() > 0
	}
	body, b, err := v.readBlock(ctx, p)
	if err != nil {
		return false
	}
	if p.Source == Bid {
		if next, err := v.node.PayloadAt(ctx, b.Number+1); err != nil || !slices.Contains(next.Withdrawals, withdrawalFor(body.Bid)) {
			return false
		}
	}
	gain, err := v.innerGain(ctx, b, v.recipientOf(p))
	return err == nil && gain.Sign() == 0
}
