package requests

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/pool/customers"
)

func TestNoStakeGoesToAnotherCustomer(t *testing.T) {
	onChain(t, 4, "", func(r *rig) {
		r.giveKeys(0)
		r.register(MostCap)
		r.runTo(4)
		r.validators[2].Customer, r.validators[3].Customer = "bolt", "bolt"
		r.expectFates(MostCap, Crosses, Consolidated, OtherCustomer, OtherCustomer)
		r.register(MostCap)
		if ether := r.cross(); !slices.Equal(ether, []int{64, 0, 0, 64}) {
			r.Errorf("after the fork: %v", ether)
		}
	})
	for says, target := range map[string]Validator{
		"all of the income": {Customer: "acme"}, "cannot tell whose": {CustomerUnread: io.EOF}, "until epoch 50": {CustomerFrom: 50},
	} {
		c := compounding(32, 32)
		c.Stakes[0].Validator = target
		if _, err := c.Consolidate(c.Stakes[1], c.Stakes[0]); !strings.Contains(fmt.Sprint(err), says) {
			t.Errorf("got %v, want %q", err, says)
		}
	}
}

func TestAConsolidationOfAllIntoASourceDoesNotEndItsTarget(t *testing.T) {
	c := registered(MostCap, 32, 32, 32)
	if _, err := c.consolidateInto(c.Stakes[1], c.Stakes[0], c.Stakes[2]); !strings.Contains(fmt.Sprint(err), "validator 1 is to be consolidated into validator 0") {
		t.Error(err)
	}
}

func TestAPlanPrefersATargetWhoseMembersAllAnswer(t *testing.T) {
	c := compounding(32, 32, 32)
	c.Stakes[0].Silent, c.Stakes[1].Silent = 1, 1
	if targets := c.Plan(MostCap).Targets; len(targets) != 1 || targets[0].Index != 2 {
		t.Errorf("the plan chooses %v", targets)
	}
}

func TestARenewedTargetPassesAStoppedSourceOn(t *testing.T) {
	onChain(t, 3, "", func(r *rig) {
		r.giveKeys(0, 2)
		r.register(MostCap)
		r.send(request.Consolidate(r.name(2), r.name(2), leastFee))
		r.validators[0].Customer, r.validators[1].Stopped, r.validators[2].Customer = "acme", true, "acme"
		r.runTo(6.1)
		c := r.read()
		renewal, err := c.consolidateInto(c.Stakes[1], c.Stakes[0])
		if err != nil {
			r.Fatal(err)
		}
		r.sendAll(renewal...)
		if ether := r.cross(); !slices.Equal(ether, []int{0, 0, 96}) {
			r.Errorf("after the fork: %v", ether)
		}
	})
}

func TestASaleThatBeginsAfterTheForkKeepsTheSellersStakeApart(t *testing.T) {
	for from, want := range map[duty.Epoch]Fate{100: Consolidated, 101: OtherCustomer} {
		c := registered(MostCap, 32, 32, 32)
		for i, s := range c.Stakes {
			if s.Customer = "buyer"; i > 0 {
				s.CustomerFrom, s.Sellers = from, []customers.Term{{Name: fmt.Sprint("founder ", i)}, {From: 50, Name: "seller"}}
			}
		}
		if fate, targets := c.Forecast(MostCap).Validators[1].Fate, len(c.Plan(MostCap).Targets); fate != want || targets != int(from)-99 {
			t.Errorf("with a sale from epoch %d a source is %s, and the plan has %d targets", from, fate, targets)
		}
	}
}

func TestAComingSaleKeepsTheSellersStakeApartWhileTheForkHasNoDate(t *testing.T) {
	c := registered(MostCap, 32, 32)
	c.Izar, c.Stakes[0].Customer = Undated, "buyer"
	sold := c.Stakes[1]
	sold.Customer, sold.CustomerFrom, sold.Sellers = "buyer", c.Epoch+5000, []customers.Term{{Name: "seller"}}
	if targets := len(c.Plan(MostCap).Targets); targets != 2 {
		t.Errorf("the plan has %d targets", targets)
	}
}
