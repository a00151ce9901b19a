package income

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
)

// This file settles a difference between two drafts by the validators' balances. A node is refuted only by its own word:
// if one of its balances has changed by just what another node says was paid, and not by what it says itself.
// Withdrawals are added back. A balance that may have had a deposit or a slashing refutes nobody. Nor is a majority refuted.

// mostExamined is how many of the validators in dispute are looked at. One with no other movement is enough.
const mostExamined = 16

// mayBeDeposit, in gwei, is half of the least deposit, since a sweep may have taken some.
const mayBeDeposit = 500_000_000

// gains are the changes of some balances, in gwei.
type gains map[duty.ValidatorIndex]int64

// part is a share of an epoch's income that reaches the balances at a time of its own.
type part struct {
	booked func(*Validator) int64
	moved  func(*source, context.Context, duty.Epoch, []duty.ValidatorIndex) (gains, error)
	slots  func(*duty.Chain, duty.Epoch) (first, end duty.Slot) // whose blocks are in that movement
}

var parts = []part{
	{
		func(v *Validator) int64 { return v.SyncRewardGwei + v.SyncPenaltyGwei + v.BlockGwei }, (*source).movedByBlocks,
		func(c *duty.Chain, e duty.Epoch) (_, _ duty.Slot) { return max(c.FirstSlot(e), 1), c.FirstSlot(e + 1) },
	},
	{
		(*Validator).AttestationGwei, (*source).movedByAttestations,
		func(c *duty.Chain, e duty.Epoch) (_, _ duty.Slot) { return c.FirstSlot(e + 2), c.FirstSlot(e+2) + 1 },
	},
}

// examineSaved examines the saved drafts of some epochs, while the nodes still have their states.
func (r *Reader) examineSaved(ctx context.Context, first, end duty.Epoch) (failure error) {
	for epoch := first; epoch < end; epoch++ {
		for _, attested := range []bool{false, true} {
			saved, err := load[*draft](r, draftName(epoch, attested))
			for _, d := range r.examine(ctx, saved) {
				err = errors.Join(err, r.save(d))
			}
			failure = cmp.Or(failure, err)
		}
	}
	return failure
}

// examine marks those of an epoch's drafts that it can newly refute, and returns them. A node that fails refutes nothing.
func (r *Reader) examine(ctx context.Context, drafts []*draft) (refuted []*draft) {
	for _, past := range r.Node.Pasts() {
		at := slices.IndexFunc(drafts, func(d *draft) bool { return d.Node == past.Name() && !d.IsRefuted })
		if _, isSlow := r.slow.Load(past); at < 0 || isSlow {
			continue
		}
		own := drafts[at]
		if slices.ContainsFunc(parts, func(p part) bool { return r.refutes(ctx, past, p, own, drafts) }) {
			own.IsRefuted, refuted = true, append(refuted, own)
		}
	}
	return refuted
}

func (r *Reader) refutes(ctx context.Context, past beacon.Past, p part, own *draft, all []*draft) bool {
	var disputed []duty.ValidatorIndex
	var claims [][]int64 // of the other nodes, for each of those
	for i := 0; i < len(own.Income.Validators) && len(disputed) < mostExamined; i++ {
		ours := &own.Income.Validators[i]
		var others []int64
		for _, d := range all {
			if theirs := d.Income.find(ours.Index); theirs != nil && p.booked(theirs) != p.booked(ours) {
				others = append(others, p.booked(theirs))
			}
		}
		if 2*len(others) >= len(all) && !has(own.Slashed, ours.Index) {
			disputed, claims = append(disputed, ours.Index), append(claims, others)
		}
	}
	if disputed == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, halfAnEpoch(past.Chain())/2)
	defer cancel()
	s, err := r.open(ctx, past)
	if err != nil {
		return false
	}
	moved, err := p.moved(s, ctx, own.Income.Epoch, disputed)
	if err != nil || s.checkPin(ctx, own) != nil {
		return false
	}
	for i, index := range disputed {
		gwei, isKnown := moved[index]
		booked := p.booked(own.Income.find(index))
		if !isKnown || gwei > slices.Max(claims[i]) || gwei-booked >= mayBeDeposit {
			continue
		}
		if gwei > booked && slices.Contains(claims[i], gwei) { // no withdrawal explains a surplus
			return true
		}
		first, end := p.slots(s.chain, own.Income.Epoch)
		if withdrawn, err := s.withdrawn(ctx, index, first, end); err == nil && slices.Contains(claims[i], gwei+withdrawn) {
			return true
		}
	}
	return false
}

var errUnknownWithdrawal = errors.New("the execution nodes do not show a block's withdrawals")

// withdrawn returns the gwei that the blocks of some slots have withdrawn from a validator's balance.
// A block whose payload is withheld has taken its withdrawals all the same, and the next payload that comes lists them.
// The blocks up to that one take none.
func (s *source) withdrawn(ctx context.Context, index duty.ValidatorIndex, first, end duty.Slot) (gwei int64, _ error) {
	span, err := s.past.Blocks(ctx, first, end-1) // the head may be in the last slot
	var former beacon.Body
	if err == nil && s.chain.RulesAt(span.Before.Slot).SeparatePayload {
		former, err = s.past.Body(ctx, span.Before)
	}
	for isUnlisted := false; err == nil; span, err = s.past.Blocks(ctx, span.After.Slot+1, span.After.Slot+1) {
		for _, block := range append(span.Blocks, span.After) {
			body, err := s.past.Body(ctx, block)
			if err != nil {
				return 0, err
			}
			takes := former.Bid == nil || body.Bid == nil || body.Bid.Parent == former.Payload
			if takes && isUnlisted { // then the former payload was not withheld
				return 0, errUnknownWithdrawal
			}
			if former = body; isUnlisted || takes && block.Slot < end {
				listed, isShown := s.listedIn(ctx, block, body.Payload, index)
				gwei, isUnlisted = gwei+listed, !isShown
			}
		}
		if !isUnlisted {
			return gwei, nil
		}
		if span.After.Slot >= s.head {
			return 0, errUnknownWithdrawal
		}
	}
	return 0, err
}

// listedIn returns the gwei of a validator's withdrawals in a payload, if each execution node that has it agrees.
// That there is none takes a second source, since it can refute a sound node: a second execution node, or that node itself.
func (s *source) listedIn(ctx context.Context, block beacon.Header, hash duty.Root, index duty.ValidatorIndex) (_ int64, isShown bool) {
	sums, _ := askAll(ctx, s.Reader, s.Executions, func(ctx context.Context, node *execution.Client) (gwei int64, _ error) {
		payload, err := valuer{source: s, node: node}.findPayload(ctx, block.Slot, hash)
		if err != nil {
			return 0, err
		}
		for _, w := range payload.Withdrawals {
			if uint64(w.From) == uint64(index) {
				gwei += int64(w.Gwei)
			}
		}
		return gwei, nil
	})
	if sums == nil || slices.ContainsFunc(sums, func(a answer[int64]) bool { return a.value != sums[0].value }) {
		return 0, false
	}
	if len(sums) == 1 && sums[0].value == 0 {
		gwei, err := s.past.WithdrawnIn(ctx, block, index)
		return int64(gwei), err == nil
	}
	return sums[0].value, true
}

// movedByBlocks returns what an epoch's blocks have added to some balances. The step before them pays older attestations.
func (s *source) movedByBlocks(ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex) (gains, error) {
	others := blankDraft(epoch-2, indices)
	if epoch >= 2 {
		if err := s.readAttestations(ctx, others); err != nil {
			return nil, err
		}
	}
	return s.moved(ctx, max(s.chain.FirstSlot(epoch), 1)-1, s.chain.FirstSlot(epoch+1)-1, others)
}

// movedByAttestations returns what an epoch's attestations have added to some balances. The first state that shows that
// has its slot's block too.
func (s *source) movedByAttestations(ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex) (gains, error) {
	others, slot := blankDraft(epoch+2, indices), s.chain.FirstSlot(epoch+2)
	span, err := s.past.Blocks(ctx, slot, slot)
	if err != nil {
		return nil, err
	}
	if block := span.After; block.Slot == slot {
		if proposer := others.Income.find(block.Proposer); proposer != nil {
			proposer.BlockGwei, err = s.past.BlockReward(ctx, block, mostBlockReward)
		}
		if err := cmp.Or(err, s.readSync(ctx, &others.Income, []beacon.Header{block}, nil)); err != nil {
			return nil, err
		}
	}
	return s.moved(ctx, slot-1, slot, others)
}

// moved returns how far some balances have risen between two states, less what a draft explains.
func (s *source) moved(ctx context.Context, from, to duty.Slot, explained *draft) (gains, error) {
	before, err := s.past.Balances(ctx, from, explained.Asked)
	if err != nil {
		return nil, err
	}
	after, err := s.past.Balances(ctx, to, explained.Asked)
	moved := gains{}
	for i, gwei := range after {
		// A balance that stands still shows nothing: it may be empty, or have been swept back to its cap.
		if gwei != before[i] {
			moved[explained.Asked[i]] = gwei - before[i] - explained.Income.Validators[i].ConsensusGwei()
		}
	}
	return moved, err
}

// blankDraft returns one in which some validators have owed nothing.
func blankDraft(epoch duty.Epoch, indices []duty.ValidatorIndex) *draft {
	d := &draft{Asked: indices, Income: Epoch{Epoch: epoch}}
	for _, index := range indices {
		d.Income.Validators = append(d.Income.Validators, Validator{Index: index})
	}
	return d
}
