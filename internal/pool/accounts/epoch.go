package accounts

import (
	"cmp"
	"context"
	"fmt"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/income"
)

// holding is one validator's part of an epoch's income.
type holding struct {
	generation uint32
	earned     *income.Validator // nil if it owed nothing, and was paid nothing
	proposals  []*income.Proposal
}

// readEpoch asks the chain about the validators that the pool held in an epoch, and returns their sheet.
func (p *pass) readEpoch(ctx context.Context, epoch duty.Epoch, stopped causes) (_ *sheet, err error) {
	held := make([]holding, len(p.roll.Validators))
	positions := make(map[duty.ValidatorIndex]int, len(p.register.listings))
	idle := unlisted{}
	for position := range held {
		listing, isListed := p.register.listings[position]
		v := &p.roll.Validators[position]
		if generation, isHeld := v.heldIn(epoch); (isHeld || v.isInDoubt(epoch)) && isListed && listing.Activation <= epoch {
			held[position].generation, positions[listing.Index] = generation, position
		} else if isHeld && !isListed {
			idle[position] = epoch
		}
	}
	read := &income.Epoch{Epoch: epoch}
	if len(positions) > 0 {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if read, err = p.chain.Read(ctx, epoch, p.roll.ask(positions, epoch)); err != nil {
			return nil, err
		}
	}
	unpaid, strays := p.roll.sortPayees(read, positions)
	if err := cmp.Or(shareOut(read, held, positions), p.roll.checkHolders(held, epoch)); err != nil {
		return nil, err
	}
	fresh := newSheet(p.store.pool, Span{epoch, epoch}, func(yield func(*line) bool) {
		var l line
		for position, h := range held {
			l = line{position: position, generation: h.generation}
			if err = h.fill(&l.Row, read.Leak, stopped.of(position)); err != nil || !yield(&l) {
				return
			}
		}
	})
	fresh.Unlisted, fresh.Unpaid, fresh.Strays = idle.runs(), unpaid, strays
	return fresh, err
}

// checkHolders fails if a validator has earned or lost anything, and we could only guess for whom.
func (r *Roll) checkHolders(held []holding, epoch duty.Epoch) error {
	for position, h := range held {
		if v := &r.Validators[position]; h.earned != nil && v.isInDoubt(epoch) {
			return fmt.Errorf("neither this folder nor the members show who held %v then: "+
				"let its members answer, or book these epochs in the folder that moved it", v.PublicKey)
		}
	}
	return nil
}

// shareOut gives each holding its part of a reading.
func shareOut(read *income.Epoch, held []holding, positions map[duty.ValidatorIndex]int) error {
	const notOurs = "the income of epoch %d names validator %d, which was not asked for"
	for i := range read.Validators {
		position, isOurs := positions[read.Validators[i].Index]
		if !isOurs {
			return fmt.Errorf(notOurs, read.Epoch, read.Validators[i].Index)
		}
		held[position].earned = &read.Validators[i]
	}
	for _, proposal := range read.Proposals {
		position, isOurs := positions[proposal.Validator]
		if !isOurs {
			return fmt.Errorf(notOurs, read.Epoch, proposal.Validator)
		}
		if !proposal.Missed {
			held[position].proposals = append(held[position].proposals, &proposal)
		}
	}
	return nil
}

// fill makes a row of the holding. The cause of its misses may be empty.
func (h holding) fill(r *Row, isLeak bool, cause string) error {
	if h.earned != nil {
		r.Figures = figuresOf(h.earned, isLeak)
	}
	for _, proposal := range h.proposals {
		if err := r.Figures.addPayload(proposal); err != nil {
			return err
		}
	}
	if missed := r.Figures.Missed(); missed > 0 && cause != "" {
		r.blame(cause, missed)
	}
	return nil
}
