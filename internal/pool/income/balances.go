package income

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/big"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
)

// This file finds ether that a contract has sent inside a transaction. No receipt shows that, and few nodes serve
// traces. But it is what remains of the change of a balance, once all that the block shows is taken off.
//
// Anybody may send a fee recipient ether in that way, such as a deposit. So it counts as a builder's payment only if
// the builder has named that very amount.

// plainTransferGas is what a transaction uses that runs no code.
const plainTransferGas = 21_000

// balance is an account's wei after a block, by one node's word.
type balance struct {
	Node    string
	Block   duty.Root
	Account duty.Address
	Wei     *big.Int
}

func balancesName(epoch duty.Epoch) string { return fmt.Sprintf("%d-balances.draft1", epoch) }

// draftBalances saves those that the value of an epoch's blocks may depend on. By default, geth drops a state after 128
// blocks, which is about when its epoch is settled. It asks only for what is missing, and Read names any failure.
func (s *source) draftBalances(ctx context.Context, income *Epoch) error {
	saved, err := load[balance](s.Reader, balancesName(income.Epoch))
	if err != nil {
		return err
	}
	var fresh []balance
	for _, p := range income.Proposals {
		wanted := s.recipientOf(&p)
		if p.Missed || wanted == (duty.Address{}) {
			continue
		}
		body, err := s.past.Body(ctx, beacon.Header{Slot: p.Slot, Root: p.Root})
		if err != nil || slices.ContainsFunc(saved, func(b balance) bool { return b.Block == body.Payload && b.Account == wanted }) {
			continue
		}
		answers, _ := askAll(ctx, s.Reader, s.Executions, func(ctx context.Context, node *execution.Client) ([]balance, error) {
			return valuer{source: s, node: node}.balancesAround(ctx, p.Slot, body.Payload, wanted)
		})
		for _, a := range answers {
			fresh = append(fresh, a.value...)
		}
	}
	if fresh == nil {
		return nil
	}
	return update(s.Reader, balancesName(income.Epoch), func(saved []balance) []balance { return append(saved, fresh...) })
}

// balancesAround reads, before a block and after it, the balances of an account and of the last transaction's addressee.
func (v valuer) balancesAround(ctx context.Context, slot duty.Slot, hash duty.Root, account duty.Address) (all []balance, _ error) {
	b, err := v.readPayload(ctx, slot, hash)
	if err != nil {
		return nil, err
	}
	accounts := []duty.Address{account}
	if len(b.outcomes) > 0 {
		accounts = slices.Compact(append(accounts, b.outcomes[len(b.outcomes)-1].To))
	}
	for _, account := range accounts {
		for _, block := range []duty.Root{b.Parent, b.Hash} {
			wei, err := v.node.BalanceAfter(ctx, block, account)
			if err != nil {
				return nil, err
			}
			all = append(all, balance{v.node.Name(), block, account, wei})
		}
	}
	return all, nil
}

// balanceAfter goes by the node's own word if it can, and else by another's draft.
func (v valuer) balanceAfter(ctx context.Context, block duty.Root, account duty.Address) (*big.Int, error) {
	var anothers *big.Int
	for _, b := range v.balances {
		if b.Block == block && b.Account == account {
			if anothers = b.Wei; b.Node == v.node.Name() {
				return b.Wei, nil
			}
		}
	}
	wei, err := v.node.BalanceAfter(ctx, block, account)
	if isPruned(err) && anothers != nil {
		return anothers, nil
	}
	return wei, err
}

// innerGain returns the wei that an account has got inside a block's transactions, less what it has sent there.
func (v valuer) innerGain(ctx context.Context, b payload, account duty.Address) (*big.Int, error) {
	before, errBefore := v.balanceAfter(ctx, b.Parent, account)
	after, errAfter := v.balanceAfter(ctx, b.Hash, account)
	if err := cmp.Or(errBefore, errAfter); err != nil {
		return nil, fmt.Errorf("only balances can show what a contract has paid: %w", err)
	}
	gain := new(big.Int).Sub(after, before)
	if *b.Coinbase == account {
		gain.Sub(gain, b.priorityFees())
	}
	for _, withdrawal := range b.Withdrawals {
		if withdrawal.Address == account {
			gain.Sub(gain, weiOf(uint64(withdrawal.Gwei)))
		}
	}
	for position, outcome := range b.outcomes {
		if outcome.From == account {
			gain.Add(gain, product(uint64(outcome.GasUsed), uint64(outcome.GasPrice)))
		}
		if outcome.Status != 1 || (outcome.From == account) == (outcome.To == account) {
			continue
		}
		sent, err := v.node.Sent(ctx, b.Payload, position)
		if err != nil {
			return nil, err
		}
		if outcome.From == account {
			sent.Wei.Neg(sent.Wei)
		}
		gain.Sub(gain, sent.Wei)
	}
	return gain, nil
}

// valueInnerPayment looks for a builder's payment through the contract that its block's last transaction calls.
// The builder has named the amount if that transaction carries it, as ether or as an argument, or if the contract has lost it.
func (v valuer) valueInnerPayment(ctx context.Context, p *Proposal, b payload, to duty.Address) error {
	if to == (duty.Address{}) {
		return nil
	}
	gain, err := v.innerGain(ctx, b, to)
	if err != nil || gain.Sign() <= 0 {
		return err
	}
	position := len(b.outcomes) - 1
	sent, err := v.node.Sent(ctx, b.Payload, position)
	if err != nil {
		return err
	}
	if sent.Wei.Cmp(gain) != 0 && !bytes.Contains(sent.Input, gain.Bytes()) {
		contracts, err := v.innerGain(ctx, b, b.outcomes[position].To)
		if err != nil || contracts.Add(contracts, gain).Sign() != 0 {
			p.UnprovenGwei = gweiOf(gain)
			return err
		}
	}
	p.Source, p.FeeRecipient, p.Wei = Builder, to, gain
	return nil
}

// noteInnerGain notes what a block's coinbase has got inside transactions. A searcher's tip looks just like a deposit.
// No amount depends on that, so the epoch does without it once the states are gone.
func (v valuer) noteInnerGain(ctx context.Context, p *Proposal, b payload) error {
	if gain, err := v.innerGain(ctx, b, *b.Coinbase); err == nil {
		p.UnprovenGwei = gweiOf(gain)
	}
	return ctx.Err()
}

// gweiOf rounds down. It returns zero for a loss.
func gweiOf(wei *big.Int) uint64 {
	if gwei := new(big.Int).Quo(wei, big.NewInt(1e9)); gwei.IsUint64() {
		return gwei.Uint64()
	}
	return 0
}
