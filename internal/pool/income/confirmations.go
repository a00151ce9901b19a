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

// settleValues is settle. But if there is no majority, it goes by the nodes whose figures show most often in what was paid.
func settleValues(ctx context.Context, answers []answer[valuation]) (valuation, error) {
	among := func(some []answer[valuation]) (valuation, error) {
		return settle(some, func(v valuation) *Epoch { return v.income })
	}
	if agreed, err := among(answers); err == nil {
		return agreed, nil
	}
	most, byCount := 0, map[int][]answer[valuation]{}
	for _, a := range answers {
		count := 0
		for _, p := range a.value.income.Proposals {
			if !p.Missed && !p.PayloadMissed && a.value.by.confirms(ctx, &p) {
				count++
			}
		}
		most, byCount[count] = max(most, count), append(byCount[count], a)
	}
	return among(byCount[most])
}

// confirms reports whether a block's receipts explain the change of its fee recipient's balance,
// and whether any bid is a withdrawal in the next payload.
func (v valuer) confirms(ctx context.Context, p *Proposal) bool {
	body, err := v.past.Body(ctx, beacon.Header{Slot: p.Slot, Root: p.Root})
	if err != nil {
		return false
	}
	b, err := v.readPayload(ctx, p.Slot, body.Payload)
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
