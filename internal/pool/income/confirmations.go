package income

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/beacon"
)

// valuation is an epoch with its blocks' values, and the nodes that have given those.
type valuation struct {
	income *Epoch
	by     valuer
}

// confirmation is a sign that a block's value is right. With an error, it is not known whether the block has it.
type confirmation func(valuer, context.Context, *Proposal) (bool, error)

// confirmations has the strongest first.
var confirmations = []confirmation{
	valuer.isPaidAsBooked,
	valuer.isPaidAsPromised,
	func(v valuer, _ context.Context, p *Proposal) (bool, error) {
		return p.PayloadMissed && p.FeeRecipient == v.recipientOf(p), nil
	},
	valuer.isSignedAsBooked,
}

// settleValues is settle. But while there is no majority, it keeps the nodes that have a confirmation for most of the
// blocks in dispute. A node that could not be asked stays among them, and no weaker sign decides against it.
func settleValues(ctx context.Context, answers []answer[valuation]) (valuation, error) {
	incomeOf := func(v valuation) *Epoch { return v.income }
	for _, confirms := range confirmations {
		if agreed, err := settle(answers, incomeOf); err == nil {
			return agreed, nil
		}
		most, tallies := 0, make([]tally, len(answers))
		for i, a := range answers {
			tallies[i] = a.value.count(ctx, confirms, answers)
			most = max(most, tallies[i].confirmed)
		}
		var kept []answer[valuation]
		var unknown error
		for i, t := range tallies {
			if t.confirmed+t.unknown < most {
				continue
			}
			if kept = append(kept, answers[i]); most > 0 || !isPruned(t.failure) { // all may have dropped the states
				unknown = cmp.Or(unknown, t.failure)
			}
		}
		if answers = kept; unknown != nil {
			agreed, err := settle(answers, incomeOf)
			if err != nil {
				err = fmt.Errorf("%w. What would decide that has failed: %s", err, unknown.Error())
			}
			return agreed, err
		}
	}
	return settle(answers, incomeOf)
}

// tally counts one node's blocks.
type tally struct {
	confirmed, unknown int
	failure            error
}

// count passes over the blocks on which all answers agree.
func (v valuation) count(ctx context.Context, confirms confirmation, all []answer[valuation]) (t tally) {
	for i, p := range v.income.Proposals {
		differs := func(a answer[valuation]) bool {
			return a.value.income.describeProposal(i) != v.income.describeProposal(i)
		}
		if p.Missed || !slices.ContainsFunc(all, differs) {
			continue
		}
		switch isConfirmed, err := confirms(v.by, ctx, &p); {
		case err != nil && (t.failure == nil || isPruned(t.failure)):
			t.unknown, t.failure = t.unknown+1, err
		case err != nil:
			t.unknown++
		case isConfirmed:
			t.confirmed++
		}
	}
	return t
}

// checkAlone is for the only one of several execution nodes that has answered. It fails if that node's own balances show
// that a block has brought less than its receipts say. A contract that passes its ether on looks the same, so the
// epoch waits for the other nodes.
func (v valuation) checkAlone(ctx context.Context) error {
	for _, p := range v.income.Proposals {
		if p.Missed || p.PayloadMissed || p.Source != Local {
			continue
		}
		if _, b, err := v.by.readBlock(ctx, &p); err == nil {
			if gain, err := v.by.innerGain(ctx, b, p.FeeRecipient); err == nil && gain.Sign() < 0 {
				return Disputed(fmt.Sprintf("only execution node %s answers, and its balances fall short of its receipts for slot %d",
					v.by.node.Name(), p.Slot))
			}
		}
	}
	return nil
}

// isPaidAsPromised reports whether a payload has brought its fee recipient just the payment that its bid has promised.
func (v valuer) isPaidAsPromised(ctx context.Context, p *Proposal) (bool, error) {
	if p.Source != Bid || p.PayloadMissed {
		return false, nil
	}
	body, b, err := v.readBlock(ctx, p)
	if err != nil {
		return false, err
	}
	promised := weiOf(body.Bid.PaymentGwei)
	paid, err := v.transferred(ctx, b, p.FeeRecipient, promised)
	if err != nil {
		return false, err
	}
	if inner, err := v.innerGain(ctx, b, p.FeeRecipient); err == nil {
		paid.Add(paid, inner)
	} else if !isPruned(err) {
		return false, err
	}
	return paid.Cmp(promised) == 0, nil
}

// isSignedAsBooked reports whether a withheld payload's bid has a signature just if a builder is said to have made it.
func (v valuer) isSignedAsBooked(ctx context.Context, p *Proposal) (bool, error) {
	if !p.PayloadMissed {
		return false, nil
	}
	body, err := v.past.Body(ctx, beacon.Header{Slot: p.Slot, Root: p.Root})
	return err == nil && body.Bid.IsSigned == (p.Source == Bid), err
}

func (v valuer) readBlock(ctx context.Context, p *Proposal) (body beacon.Body, b payload, err error) {
	if body, err = v.past.Body(ctx, beacon.Header{Slot: p.Slot, Root: p.Root}); err == nil {
		b, err = v.readPayload(ctx, p.Slot, body.Payload)
	}
	return body, b, err
}

// isPaidAsBooked reports whether a block's receipts explain the change of its fee recipient's balance, and whether any
// bid is a withdrawal in the next payload. A withheld bid has a value only if its withdrawal was found.
func (v valuer) isPaidAsBooked(ctx context.Context, p *Proposal) (bool, error) {
	if p.PayloadMissed {
		return p.Wei.Sign() > 0, nil
	}
	body, b, err := v.readBlock(ctx, p)
	if err != nil {
		return false, err
	}
	if p.Source == Bid {
		if next, err := v.node.PayloadAt(ctx, b.Number+1); err != nil || !slices.Contains(next.Withdrawals, withdrawalFor(body.Bid)) {
			return false, err
		}
	}
	gain, err := v.innerGain(ctx, b, v.recipientOf(p))
	return err == nil && gain.Sign() == 0, err
}
