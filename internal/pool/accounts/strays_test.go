package accounts

import (
	"errors"
	"fmt"
	"math/big"
	"reflect"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/customers"
	"github.com/splitkey/splitkey/internal/pool/income"
)

// rollWith has one validator, which is sold in epoch 20. Each list has a fee recipient for every ten epochs.
func rollWith(pools, its []duty.Address) *Roll {
	changes := []mandate.PoolPolicy{{}, {From: 10}, {From: 20}}
	r := &Roll{
		Validators: []Validator{{
			ID: manifest.Digest{1}, Members: [][]cluster.OperatorID{{1}}, Customers: []customers.Term{{Name: "seller"}, {From: 20, Name: "buyer"}},
		}},
		Policies: func(*Validator) []mandate.PoolPolicy { return changes },
		FeeRecipient: func(v *Validator, epoch duty.Epoch) duty.Address {
			if v.ID == (manifest.Digest{}) {
				return pools[min(epoch/10, 2)]
			}
			return its[min(epoch/10, 2)]
		},
	}
	r.splitTerms(&r.Validators[0], changes, changes)
	return r
}

func TestABlocksValueComesOffThePayoutOfWhoeverHasGotIt(t *testing.T) {
	a, b, own, stranger := duty.Address{1}, duty.Address{2}, duty.Address{3}, duty.Address{4}
	type list = []duty.Address
	for name, c := range map[string]struct {
		pools, its list
		paid       duty.Address
		want       map[string]int64
	}{
		"the pool's former account, long after":   {list{a, b, b}, list{a, b, b}, a, map[string]int64{"buyer": 7}},
		"the pool's, in place of a new own one":   {list{a, a, a}, list{a, a, own}, a, map[string]int64{"buyer": 7}},
		"the seller's own, after the sale":        {list{a, a, a}, list{own, own, a}, own, map[string]int64{"buyer": 7, "seller": -7}},
		"an own one that the pool had by mistake": {list{own, a, a}, list{own, a, own}, own, map[string]int64{"buyer": 0}},
		"a stranger's": {list{a, b, b}, list{a, b, b}, stranger, map[string]int64{"buyer": 0}},
	} {
		roll, span := rollWith(c.pools, c.its), Span{28, 28}
		read := &income.Epoch{Epoch: 28, Proposals: []income.Proposal{{Source: income.Local, FeeRecipient: c.paid, Wei: big.NewInt(7e9)}}}
		var booked, total sums
		booked.unpaid, booked.strays = roll.sortPayees(read, nil)
		err := errors.Join(
			booked.at(0, 0, 0).Figures.addPayload(&read.Proposals[0]),
			total.addSheet(booked.sheet(manifest.Digest{}, span), roll.terms().choose(nil, span.From)),
		)
		payouts, errPayouts := (&Report{Span: span, sums: &total, roll: roll, Owners: Owners{Customers: list{own}}}).Payouts(Fees{})
		if err := errors.Join(err, errPayouts); err != nil {
			t.Fatal(err)
		}
		got := map[string]int64{}
		for _, row := range payouts.Rows {
			if row.Role == CustomerRole {
				got[row.Name] = row.Gwei
			}
		}
		if !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: the customers are due %v, want %v", name, got, c.want)
		}
	}
}

func TestNothingIsPaidOnAGuessAboutAnAccountThatThePoolHasLeft(t *testing.T) {
	kept, next := duty.Address{1}, duty.Address{2}
	for _, its := range [][]duty.Address{{kept, kept, kept}, {kept, next, kept}} {
		expectOwnerIsAsked(t, rollWith([]duty.Address{kept, next, next}, its), kept)
	}
}

func expectOwnerIsAsked(t *testing.T, roll *Roll, kept duty.Address) {
	span := Span{28, 28}
	var booked, total sums
	if err := errors.Join(
		booked.at(0, 0, 0).Figures.addPayload(&income.Proposal{Source: income.Local, FeeRecipient: kept, Wei: big.NewInt(7e9)}),
		total.addSheet(booked.sheet(manifest.Digest{}, span), roll.terms().choose(nil, span.From)),
	); err != nil {
		t.Fatal(err)
	}
	report := &Report{Span: span, sums: &total, roll: roll}
	if _, err := report.Payouts(Fees{}); !strings.Contains(fmt.Sprint(err), kept.String()) {
		t.Errorf("with no word on its owner: %v", err)
	}
	for want, owners := range map[int64]Owners{7: {Pools: []duty.Address{kept}}, 0: {Customers: []duty.Address{kept}}} {
		report.Owners = owners
		if payouts, err := report.Payouts(Fees{}); err != nil || payouts.Rows[0].Name != "buyer" || payouts.Rows[0].Gwei != want {
			t.Errorf("with %v: %+v, %v", owners, payouts, err)
		}
	}
}
