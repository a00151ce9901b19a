package income

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file reads what the beacon chain added to the validators' balances.

// leakDelay is MIN_EPOCHS_TO_INACTIVITY_PENALTY.
const leakDelay = 4

// find returns nil if the epoch has no such validator.
func (e *Epoch) find(index duty.ValidatorIndex) *Validator {
	at, found := slices.BinarySearchFunc(e.Validators, index, func(v Validator, index duty.ValidatorIndex) int {
		return cmp.Compare(v.Index, index)
	})
	if !found {
		return nil
	}
	return &e.Validators[at]
}

// readBlocks reads all that is known when an epoch ends. An attestation that is due counts as missed until it is read.
func (s *source) readBlocks(ctx context.Context, d *draft) error {
	income, epoch := &d.Income, d.Income.Epoch
	end := s.chain.FirstSlot(epoch + 1)
	accounts, err := s.past.Accounts(ctx, end-1, d.Asked)
	if err != nil {
		return err
	}
	if active, err := s.anyActiveBy(ctx, epoch, d.Asked[len(accounts):]); err != nil || active {
		return cmp.Or(err, fmt.Errorf("a beacon node's state of slot %d lacks validators that were active", end-1))
	}
	income.Validators = make([]Validator, len(accounts))
	for i := range accounts {
		entry := &accounts[i].Validator
		income.Validators[i] = Validator{Index: accounts[i].Index, EffectiveGwei: entry.EffectiveGwei}
		if entry.Activation <= epoch && epoch < entry.Exit && !entry.Slashed {
			income.Validators[i].Attestation = Missed
		}
		if entry.Slashed {
			d.Slashed = append(d.Slashed, accounts[i].Index)
			d.IsOdd = d.IsOdd || entry.Exit == ^duty.Epoch(0) // a slashing sets the exit
		}
	}
	first := max(s.chain.FirstSlot(epoch), 1) // nobody proposed the block of genesis
	span, err := s.past.Blocks(ctx, first, end)
	if err != nil {
		return err
	}
	if err := s.readProposals(ctx, d, first, span.Blocks); err != nil {
		return err
	}
	if err := s.readSync(ctx, income, span.Blocks, accounts); err != nil {
		return err
	}
	return s.readSlashings(ctx, income, accounts)
}

// anyActiveBy reports whether one of some validators became active in an epoch or before it, by Lives or by the head's state.
func (s *source) anyActiveBy(ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex) (bool, error) {
	for _, index := range indices {
		if life, isKnown := s.Lives[index]; isKnown && life.Activation <= epoch {
			return true, nil
		}
	}
	accounts, err := s.past.Accounts(ctx, s.head, indices)
	return slices.ContainsFunc(accounts, func(a beacon.Account) bool { return a.Validator.Activation <= epoch }), err
}

func (s *source) readProposals(ctx context.Context, d *draft, first duty.Slot, blocks []beacon.Header) error {
	income := &d.Income
	owing, err := s.past.Proposers(ctx, income.Epoch)
	if err != nil {
		return err
	}
	for slot := first; slot < s.chain.FirstSlot(income.Epoch+1); slot++ {
		at := slices.IndexFunc(blocks, func(b beacon.Header) bool { return b.Slot == slot && income.find(b.Proposer) != nil })
		if at < 0 {
			if index, owed := owing[slot]; owed && income.find(index) != nil {
				if err := s.readMiss(ctx, d, Proposal{Slot: slot, Validator: index, Missed: true}, blocks); err != nil {
					return err
				}
			}
			continue
		}
		reward, err := s.past.BlockReward(ctx, blocks[at], mostBlockReward)
		if err != nil {
			return err
		}
		v := income.find(blocks[at].Proposer)
		v.BlocksDue++
		v.BlocksIncluded++
		v.BlockGwei += reward
		income.Proposals = append(income.Proposals, Proposal{Slot: slot, Validator: v.Index, Root: blocks[at].Root, RewardGwei: reward})
	}
	if uint64(len(blocks)) < s.chain.SlotsPerEpoch && len(s.Node.Pasts()) > 1 {
		byState, _ := s.past.ProposersInState(ctx, income.Epoch) // not every client serves that part of a state
		isDenied := deniesDuties(byState, income)
		d.IsOdd, d.HasSureMisses = d.IsOdd || isDenied, len(byState) > 0 && !isDenied
	}
	return nil
}

// deniesDuties reports whether a node's state gives our validators other slots than its list of duties.
// Nothing else shows who owed an empty slot.
func deniesDuties(byState map[duty.Slot]duty.ValidatorIndex, income *Epoch) bool {
	for slot, index := range byState {
		at := slices.IndexFunc(income.Proposals, func(p Proposal) bool { return p.Slot == slot })
		if at >= 0 && income.Proposals[at].Validator != index || at < 0 && slot > 0 && income.find(index) != nil {
			return true
		}
	}
	return false
}

// withoutMisses returns a copy in which nobody owed a block that the chain lacks.
func (e *Epoch) withoutMisses() *Epoch {
	rest := &Epoch{Epoch: e.Epoch, Leak: e.Leak, Proposals: slices.DeleteFunc(slices.Clone(e.Proposals), func(p Proposal) bool { return p.Missed })}
	for _, v := range e.Validators {
		if v.BlocksDue = v.BlocksIncluded; !v.isIdle() {
			rest.Validators = append(rest.Validators, v)
		}
	}
	return rest
}

// isIdle reports whether a validator owed nothing, and was neither paid nor fined.
func (v *Validator) isIdle() bool {
	return *v == Validator{Index: v.Index, EffectiveGwei: v.EffectiveGwei}
}

// readMiss books a block that a node's list of duties gives to one of our validators, and that its chain lacks.
// Some nodes list wrong proposers for a past epoch. So if the slot has a stranger's block, the list's word is not enough.
func (s *source) readMiss(ctx context.Context, d *draft, miss Proposal, blocks []beacon.Header) error {
	if at := slices.IndexFunc(blocks, func(b beacon.Header) bool { return b.Slot == miss.Slot }); at >= 0 {
		// This fails if it is the header that names a wrong proposer.
		if _, err := s.past.BlockReward(ctx, blocks[at], mostBlockReward); err != nil {
			return err
		}
		byState, err := s.past.ProposersInState(ctx, d.Income.Epoch)
		if err != nil && !isPruned(err) {
			return err
		}
		if index, owed := byState[miss.Slot]; !owed || index != miss.Validator {
			d.IsOdd = true
			return nil
		}
	}
	d.Income.find(miss.Validator).BlocksDue++
	d.Income.Proposals = append(d.Income.Proposals, miss)
	return nil
}

// readAttestations asks about every validator: one that is slashed is fined though it owes nothing.
func (s *source) readAttestations(ctx context.Context, d *draft) error {
	income := &d.Income
	listed := d.Asked[:len(income.Validators)]
	rewards, ideals, err := s.past.Rewards(ctx, income.Epoch, listed)
	if err != nil {
		return err
	}
	d.IsOdd = d.IsOdd || !d.canHaveEarned(rewards, ideals)
	answered := make(map[duty.ValidatorIndex]bool, len(rewards))
	unpaid := false
	for _, reward := range rewards {
		if v := income.find(reward.Index); v != nil {
			if err := checkAttestation(reward); err != nil {
				return err
			}
			answered[v.Index] = true
			v.SourceGwei, v.TargetGwei, v.HeadGwei, v.InactivityGwei = reward.Source, reward.Target, reward.Head, int64(reward.Inactivity)
			unpaid = unpaid || v.Attestation != NotDue && v.HeadGwei == 0
		}
	}
	if unpaid {
		// The epoch's rewards are worked out just after the step that leaves this checkpoint.
		finalized, err := s.past.FinalizedAt(ctx, s.chain.FirstSlot(income.Epoch+2))
		if err != nil {
			return err
		}
		income.Leak = income.Epoch > finalized+leakDelay
		// A leak pays nothing, and fines each wrong target further.
		d.IsOdd = d.IsOdd || income.Leak && slices.ContainsFunc(rewards, func(r beacon.Reward) bool { return r.Target != 0 && r.Inactivity == 0 })
	}
	// Under Izar only a part of the active validators attests in each epoch. The others get zeros, as a right vote does in a leak.
	underIzar := s.chain.RulesIn(income.Epoch).HashBased
	var attesters []duty.ValidatorIndex
	if underIzar && income.Leak {
		if attesters, err = s.past.Attesters(ctx, income.Epoch, listed); err != nil {
			return err
		}
	}
	for i := range income.Validators {
		v := &income.Validators[i]
		if v.Attestation == NotDue {
			continue
		}
		sitsOut := underIzar && (!answered[v.Index] || v.TargetGwei == 0) && !has(attesters, v.Index)
		switch {
		case sitsOut:
			v.Attestation = NotDue
		case !answered[v.Index]:
			return fmt.Errorf("a beacon node's rewards lack validator %d, which was active", v.Index)
		case !income.Leak && v.TargetGwei == 0 && v.EffectiveGwei > 0:
			return fmt.Errorf("a beacon node neither pays nor fines validator %d, which was active", v.Index)
		default:
			v.Attestation = OutcomeOf(v.SourceGwei, v.TargetGwei, v.HeadGwei)
		}
	}
	return nil
}

// OutcomeOf judges an attestation that was due. It goes by the penalties where it can, since a leak pays no rewards.
func OutcomeOf(sourceGwei, targetGwei, headGwei int64) Attestation {
	switch {
	case headGwei > 0:
		return RightHead
	case targetGwei >= 0:
		return WrongHead
	case sourceGwei >= 0:
		return WrongTarget
	}
	return Missed
}
