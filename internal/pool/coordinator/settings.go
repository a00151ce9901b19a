package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/customers"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/ownpolicy"
	"github.com/splitkey/splitkey/internal/pool/sender"
	"github.com/splitkey/splitkey/internal/pool/settings"
)

// Settings reads the log, and returns each validator's own settings. It needs no key.
// With folder.ErrForeignCustomers it returns them too, less the customers.
func (p *Pool) Settings(ctx context.Context) ([]settings.Row, error) {
	if err := p.ReadLog(ctx); err != nil {
		return nil, err
	}
	book, err := p.Customers()
	if err != nil && !errors.Is(err, folder.ErrForeignCustomers) {
		return nil, err
	}
	return settings.List(p.State(), book), err
}

// SettingsEpochs says from when changed settings hold.
type SettingsEpochs struct {
	Policies duty.Epoch // zero for as soon as they safely can
	// Customers is nil for the next epoch, or for that of a new fee recipient.
	// A validator's first customer then has it from the start.
	Customers *duty.Epoch
}

// IsHandedOn reports whether an error only says that an order now waits for an offline guardian, or for another wallet.
func IsHandedOn(err error) bool {
	_, isDrafted := errors.AsType[*UnsignedError](err)
	_, isExported := errors.AsType[*sender.ExportedError](err)
	return isDrafted || isExported
}

// ApplySettings orders the changes of policies, and then saves those of customers. It returns the epoch from which the
// policies hold, or zero if it has ordered none. With no changes, it still finishes what an earlier call began.
// A failure saves no customer, unless IsHandedOn is true of it: no draft or transaction may carry a customer's name.
func (p *Pool) ApplySettings(ctx context.Context, changes []settings.Change, from SettingsEpochs) (first duty.Epoch, _ error) {
	c, err := p.begin(ctx)
	if err != nil {
		return 0, err
	}
	var validatorIDs []manifest.Digest
	changesOf := map[manifest.Digest][]settings.Change{}
	for _, change := range filter(changes, func(c settings.Change) bool { return c.Column != settings.Customer }) {
		validatorIDs = append(validatorIDs, change.ValidatorID)
		changesOf[change.ValidatorID] = append(changesOf[change.ValidatorID], change)
	}
	validatorIDs = slices.Compact(validatorIDs)
	next := p.State().EpochAt(time.Now()) + 1
	ordersFrom := func(epoch duty.Epoch) []mandate.Order {
		schedules := p.ownSchedules(p.current(validatorIDs), epoch)
		return ownpolicy.Pack(ownpolicy.Change(schedules, func(v mandate.Named, own *manifest.OwnPolicy) {
			for _, change := range changesOf[v.ValidatorID] {
				change.ApplyTo(own)
			}
		}))
	}
	err = c.orderOwnPolicy(func() ([]mandate.Order, error) {
		epoch, err := p.policyEpoch(from.Policies)
		orders := ordersFrom(epoch)
		// A record whose block comes too late for its epoch is void. So we count on no more than one in two slots.
		if more := 2 * len(orders) / int(p.Definition().ChainSpec.SlotsPerEpoch); more > 0 && from.Policies == 0 {
			epoch += duty.Epoch(more)
			orders = ordersFrom(epoch)
		}
		if len(orders) > 0 {
			first = epoch
			if !datesEarlierSales(changes, from.Customers) {
				err = cmp.Or(err, p.checkNoBuyerComesLater(changes, epoch))
			}
		}
		return orders, err
	})
	if err != nil && !IsHandedOn(err) {
		return first, err
	}
	return first, cmp.Or(p.changeCustomers(changes, from, next, first), err)
}

// datesEarlierSales reports whether an epoch is meant for the buyers of an earlier file, since this one has none.
func datesEarlierSales(changes []settings.Change, from *duty.Epoch) bool {
	return from != nil && !slices.ContainsFunc(changes, func(c settings.Change) bool { return c.Column == settings.Customer })
}

// changeCustomers begins a buyer with its validator's new fee recipient, since the seller's account is paid until then.
func (p *Pool) changeCustomers(changes []settings.Change, epochs SettingsEpochs, next, policiesFrom duty.Epoch) error {
	from, now, recipientFrom := epochs.Customers, time.Now(), map[manifest.Digest]duty.Epoch{}
	for _, change := range filter(changes, func(c settings.Change) bool { return c.Column == settings.FeeRecipient }) {
		recipientFrom[change.ValidatorID] = policiesFrom
	}
	return p.folder.DecideCustomers(func(book customers.Book) {
		for id, begins := range recipientFrom {
			if datesEarlierSales(changes, from) && begins > 0 && lastTerm(book, id).From >= next {
				book.Redate(id, customers.Term{From: *from, Name: book.Latest(id)}, next, now)
			}
		}
		for _, change := range filter(changes, func(c settings.Change) bool { return c.Column == settings.Customer }) {
			id := change.ValidatorID
			begins := max(next, recipientFrom[id])
			coming := p.State().OwnPoliciesFrom(id, next) // an interrupted run may have ordered the recipient
			for i := 1; i < len(coming); i++ {
				isOfSale := coming[i].From <= next+2*poolstate.Lead || coming[i].From == epochs.Policies
				if coming[i].Own.FeeRecipient != coming[i-1].Own.FeeRecipient && isOfSale {
					begins = max(begins, coming[i].From)
				}
			}
			switch {
			case from != nil:
				book.Redate(id, customers.Term{From: *from, Name: change.To}, next, now)
			case len(book.Terms(id)) > 0:
				book.Assign(id, customers.Term{From: begins, Name: change.To}, now)
			default:
				book.AssignFirst(id, change.To, begins, now)
			}
		}
	})
}

// checkNoBuyerComesLater fails if a new fee recipient would begin before a buyer that an earlier command has dated.
// That date may be the owner's choice, or only that of a draft which was never signed.
func (p *Pool) checkNoBuyerComesLater(changes []settings.Change, recipientsFrom duty.Epoch) error {
	book, _ := p.Customers() // damaged customers must hold up no fee recipient
	isSold := map[manifest.Digest]bool{}
	for _, change := range changes {
		isSold[change.ValidatorID] = isSold[change.ValidatorID] || change.Column == settings.Customer
	}
	for _, change := range changes {
		if buyer := lastTerm(book, change.ValidatorID); change.Column == settings.FeeRecipient && !isSold[change.ValidatorID] && buyer.From > recipientsFrom {
			return fmt.Errorf("a new fee recipient would begin in epoch %d, but its validator goes to %q only in epoch %d: "+
				"say with --customers-from which epoch holds for that sale, in a run that changes no customer; nothing was changed", recipientsFrom, buyer.Name, buyer.From)
		}
	}
	return nil
}

func lastTerm(book customers.Book, validatorID manifest.Digest) (last customers.Term) {
	if terms := book.Terms(validatorID); len(terms) > 0 {
		last = terms[len(terms)-1]
	}
	return last
}
