package accounts

import (
	"errors"
	"fmt"
	"maps"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/customers"
	"github.com/splitkey/splitkey/internal/pool/income"
)

// reportOfBlock has one block of 7 gwei, in some epoch. Its validator was the seller's, and in epoch 35 it goes to the buyer
// from some epoch. It has a fee recipient for every ten epochs, of which 'p' is the pool's.
func reportOfBlock(t *testing.T, recipients string, sold, epoch duty.Epoch) *Report {
	return reportAfter(t, recipients, epoch, func(book customers.Book, id manifest.Digest) {
		book.Redate(id, customers.Term{From: sold, Name: "buyer"}, 35, inEpoch(34))
	})
}

func inEpoch(epoch int64) time.Time { return time.Unix(epoch, 0) }

func reportAfter(t *testing.T, recipients string, epoch duty.Epoch, sell func(customers.Book, manifest.Digest)) *Report {
	id, book := manifest.Digest{1}, customers.Book{}
	book.Assign(id, customers.Term{Name: "seller"}, inEpoch(1))
	sell(book, id)
	book = customers.BookOf(book.Groups())
	roll := &Roll{
		Validators: []Validator{{ID: id, Members: [][]cluster.OperatorID{{1}}, Customers: book.Terms(id)}},
		Chain:      &duty.Chain{Genesis: inEpoch(0), SlotLength: time.Second, SlotsPerEpoch: 1},
		FeeRecipient: func(v *Validator, epoch duty.Epoch) duty.Address {
			if v.ID != id {
				return duty.Address{'p'}
			}
			return duty.Address{recipients[min(epoch/10, 4)]}
		},
	}
	v, changes := &roll.Validators[0], []mandate.PoolPolicy{{}, {From: 10}, {From: 20}, {From: 30}, {From: 40}}
	roll.noteBackdatings(v, book[id].Backdatings)
	roll.splitTerms(v, changes, nil)
	span := Span{epoch, epoch}
	var booked, total sums
	if err := errors.Join(
		booked.at(0, 0, 0).Figures.addPayload(&income.Proposal{Source: income.Local, Wei: big.NewInt(7e9)}),
		total.addSheet(booked.sheet(manifest.Digest{}, span), roll.terms().choose(nil, epoch)),
	); err != nil {
		t.Fatal(err)
	}
	return &Report{Span: span, sums: &total, roll: roll}
}

func TestThePayoutsAskWhoseAnAccountIsThatTwoCustomersHaveHad(t *testing.T) {
	const isAsked = "?"
	for name, c := range map[string]struct {
		recipients  string
		sold, block duty.Epoch
		charged     string
	}{
		"the seller's, which ends with the sale":       {"aaaab", 40, 39, "seller"},
		"the buyer's, which begins with it":            {"aaaab", 40, 40, "buyer"},
		"the seller's earlier one":                     {"abbbb", 40, 5, "seller"},
		"the buyer's, after a late start":              {"aaaab", 36, 45, "buyer"},
		"one that outlasts the sale":                   {"aaaab", 36, 38, isAsked},
		"one that is kept":                             {"aaaaa", 36, 99, isAsked},
		"one that begins before the sale":              {"aaabb", 45, 32, isAsked},
		"one that comes back":                          {"apppa", 36, 45, isAsked},
		"one from after a backdated sale":              {"ppaab", 15, 25, isAsked},
		"the buyer's, after a backdated sale":          {"ppaab", 15, 45, "buyer"},
		"one that a correction from the start leaves":  {"aaaap", 0, 5, isAsked},
		"one that a correction from the start retains": {"aaaaa", 0, 5, isAsked},
	} {
		r := reportOfBlock(t, c.recipients, c.sold, c.block)
		sent, err := r.ownFees()
		if c.charged != isAsked {
			if err != nil || len(sent) != 1 || sent[c.charged] != 7 {
				t.Errorf("%s: %v, %v", name, sent, err)
			}
			continue
		}
		account := r.roll.FeeRecipient(&r.roll.Validators[0], c.block)
		if !errors.Is(err, ErrUnknownOwner) || !strings.Contains(err.Error(), fmt.Sprintf("%v: 7 gwei went to %v", r.Span, account)) {
			t.Errorf("%s: %v, %v", name, sent, err)
		}
		for _, owner := range []string{"seller", "buyer", "byuer"} {
			r.Owners.Named = map[duty.Address]string{account: owner}
			if sent, err := r.ownFees(); (err == nil && len(sent) == 1 && sent[owner] == 7) != (owner != "byuer") {
				t.Errorf("%s, if it is %s's: %v, %v", name, owner, sent, err)
			}
		}
	}
}

func TestACorrectedBuyerPutsNoEarlierAccountInDoubt(t *testing.T) {
	correct := func(book customers.Book, id manifest.Digest) {
		book.Redate(id, customers.Term{From: 20, Name: "buyr"}, 15, inEpoch(14))
		book.Redate(id, customers.Term{From: 20, Name: "buyer"}, 35, inEpoch(34))
	}
	if sent, err := reportAfter(t, "aabbb", 19, correct).ownFees(); err != nil || sent["seller"] != 7 {
		t.Errorf("before the sale: %v, %v", sent, err)
	}
	if sent, err := reportAfter(t, "aabbb", 20, correct).ownFees(); !errors.Is(err, ErrUnknownOwner) {
		t.Errorf("after the sale: %v, %v", sent, err)
	}
}

// soldWithNoNote is how an earlier release backdates a sale, in epoch 34.
func soldWithNoNote(from duty.Epoch) func(customers.Book, manifest.Digest) {
	return func(book customers.Book, id manifest.Digest) {
		book.Assign(id, customers.Term{From: from, Name: "buyer"}, inEpoch(34))
		groups, assumedUntil, _ := book.Groups()
		maps.Copy(book, customers.BookOf(groups, assumedUntil, nil))
	}
}

func TestThePayoutsAskAboutAnAccountThatBeganBeforeItsSaleWasEntered(t *testing.T) {
	if sent, err := reportAfter(t, "ppaab", 25, soldWithNoNote(15)).ownFees(); !errors.Is(err, ErrUnknownOwner) {
		t.Errorf("the seller's account: %v, %v", sent, err)
	}
	for recipients, sold := range map[string]duty.Epoch{"ppaab": 15, "aaabb": 30} {
		r := reportAfter(t, recipients, 45, soldWithNoNote(sold))
		if recipients == "aaabb" { // that account may be the seller's, which the date has erased
			if sent, err := r.ownFees(); !errors.Is(err, ErrUnknownOwner) {
				t.Errorf("an account that began with a backdated sale: %v, %v", sent, err)
			}
			r.Owners.NoneBackdated = true
		}
		if sent, err := r.ownFees(); err != nil || sent["buyer"] != 7 {
			t.Errorf("the buyer's account in %s: %v, %v", recipients, sent, err)
		}
	}
}

func TestACustomerThatTheEarlierReleaseHasErasedIsNotPaidTwice(t *testing.T) {
	sent, err := reportAfter(t, "aaaab", 5, soldWithNoNote(0)).ownFees()
	if sent["buyer"] != 0 || !strings.Contains(fmt.Sprint(err), "--none-backdated") {
		t.Errorf("the buyer is charged the seller's fees: %v, %v", sent, err)
	}
}

func TestASaleThatIsCalledOffPutsNoAccountInDoubt(t *testing.T) {
	sellTwice := func(book customers.Book, id manifest.Digest) {
		book.Redate(id, customers.Term{From: 10, Name: "buyer"}, 6, inEpoch(5))
		book.Redate(id, customers.Term{From: 90, Name: "third"}, 33, inEpoch(32))
		book.Redate(id, customers.Term{From: 90, Name: "buyer"}, 35, inEpoch(34))
	}
	if sent, err := reportAfter(t, "abccc", 25, sellTwice).ownFees(); err != nil || sent["buyer"] != 7 {
		t.Errorf("the payouts ask about the buyer's account: %v, %v", sent, err)
	}
}
