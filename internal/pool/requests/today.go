package requests

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// This file has the requests of EIP-7002 and EIP-7251. Each returns an error where the chain would ignore the request.
// Their fee is still zero: see Price.

// Request is one call that a withdrawal address must make.
type Request struct {
	anchor.Call
	From duty.Address
	What string
	// ByContract says that From is a contract, whose owner needs the plain calls.
	ByContract bool
	// First are the registrations for Izar that must come before it. They pay no fee.
	First []Request
}

func (s *Stake) request(call anchor.Call, format string, args ...any) Request {
	return Request{Call: call, From: s.Credentials.Address(), What: fmt.Sprintf("validator %d: ", s.Index) + fmt.Sprintf(format, args...)}
}

// ErrNeedless says that the chain already has what a request would bring about.
var ErrNeedless = errors.New("it needs no such request")

func (s *Stake) checkOngoing() error {
	switch {
	case !s.hasAddress():
		return errors.New("its credentials are of type 0x00, and name no address that could send a request")
	case !s.Status.Active() || s.Status.Leaving():
		return fmt.Errorf("its status is %.40s, and must be active_ongoing", s.Status)
	}
	return nil
}

func (c *Chain) checkServed(s *Stake) error {
	if from := s.Activation + c.ServiceEpochs; c.Epoch < from {
		return fmt.Errorf("it has not been active long enough: the chain takes this from epoch %d on", from)
	}
	return nil
}

func (s *Stake) checkNoWithdrawal() error {
	if s.LeavingGwei > 0 {
		return fmt.Errorf("a withdrawal of %s ETH from it is pending: wait until that is paid", Ether(s.LeavingGwei))
	}
	return nil
}

var errNotCompounding = errors.New("its credentials are not of type 0x02: run `splitkey pool request compound` first")

// Compound changes a validator's credentials from type 0x01 to 0x02, which cannot be undone.
func (c *Chain) Compound(s *Stake) (Request, error) {
	if s.Credentials[0] == deposit.Compounding {
		return Request{}, fmt.Errorf("%w, since it compounds already", ErrNeedless)
	}
	return s.request(request.Consolidate(s.Name, s.Name, 0), "change to credentials of type 0x02"), s.checkOngoing()
}

// Consolidate has a source exit, and its stake go to a target. It adds that to the target's arriving stake, so that the
// next source is held to the room that is left.
func (c *Chain) Consolidate(source, target *Stake) (Request, error) {
	if source.into == target {
		return Request{}, fmt.Errorf("%w, since the chain has that consolidation already", ErrNeedless)
	}
	if err := cmp.Or(source.checkOngoing(), c.checkServed(source), source.checkNoWithdrawal(), c.CheckCustomers()); err != nil {
		return Request{}, err
	}
	if err := cmp.Or(target.checkOngoing(), c.checkKeepsSigning(target)); err != nil {
		return Request{}, fmt.Errorf("the target: %w", err)
	}
	switch {
	case source == target:
		return Request{}, fmt.Errorf("%w, since it is the target", ErrNeedless)
	case source.Credentials.Address() != target.Credentials.Address():
		return Request{}, fmt.Errorf("its withdrawal address is %v and the target's %v, so this would give its stake away",
			source.Credentials.Address(), target.Credentials.Address())
	case source.Customer != target.Customer && source.IsOutside:
		return Request{}, fmt.Errorf("its customer is %q and the target's %q, who would get all of the income: "+
			"if that is meant, name that customer with --outside-customer", source.Customer, target.Customer)
	case source.Customer != target.Customer:
		return Request{}, fmt.Errorf("its customer is %q and the target's %q, who would get all of the income: "+
			"if that is meant, give both one customer with `splitkey pool settings apply`", source.Customer, target.Customer)
	case max(source.CustomerFrom, target.CustomerFrom) > c.Epoch+1:
		return Request{}, fmt.Errorf("it or the target is another customer's until epoch %d: wait until then", max(source.CustomerFrom, target.CustomerFrom))
	case target.Credentials[0] != deposit.Compounding:
		return Request{}, fmt.Errorf("the target: %w", errNotCompounding)
	case source.ArrivingGwei > 0:
		return Request{}, errors.New("a consolidation into it is pending, whose stake would be paid out")
	case !target.holds(source):
		return Request{}, fmt.Errorf("the target stakes %s ETH at most, and the chain would pay the rest out", Ether(target.mostGwei()))
	case source.Renewal != nil && target.Renewal != nil && c.Epoch >= target.Renewal.From && source.Standing(target.XMSSEnd, true) == survey.Signs:
		return Request{}, fmt.Errorf("the target's leanXMSS key runs out in epoch %d, before its own: consolidate the other way", target.XMSSEnd)
	}
	target.ArrivingGwei += source.weight()
	r := source.request(request.Consolidate(source.Name, target.Name, 0), "consolidate into validator %d", target.Index)
	var err error
	r.First, err = c.passSourcesOn(source, target)
	return r, err
}

func (s *Stake) mostGwei() uint64 { return cmp.Or(s.CapGwei, mostCompoundedEther*deposit.GweiPerEther) }

func (s *Stake) holds(source *Stake) bool { return s.weight()+source.weight() < s.mostGwei()+slackGwei }

// ChooseTarget returns the first of some targets that has a source's address and customer, and room for it. If there is
// none, it returns the nearest, so that Consolidate says what is amiss.
func ChooseTarget(source *Stake, targets []*Stake) *Stake {
	misfit := func(t *Stake) int {
		return slices.Index([]bool{
			t == source || t == source.into,
			t.Credentials.Address() == source.Credentials.Address() && t.Customer == source.Customer && t.holds(source),
			t.Credentials.Address() == source.Credentials.Address() && t.Customer == source.Customer,
			t.Credentials.Address() == source.Credentials.Address(),
			true,
		}, true)
	}
	return slices.MinFunc(targets, func(a, b *Stake) int { return misfit(a) - misfit(b) })
}

// checkKeepsSigning fails unless a validator can sign now, and its registration leads to a key that can sign under Izar.
func (c *Chain) checkKeepsSigning(s *Stake) error {
	if err := s.Standing(c.Epoch, c.Epoch >= c.Izar).Err(); err != nil {
		return err
	}
	if c.Epoch >= c.Izar {
		if s.XMSS == nil && s.Renewal == nil {
			return survey.Unseen.Err()
		}
		return nil
	}
	switch fate := c.upgrade(0).fate(s); {
	case slices.Contains([]Fate{KeyLost, KeySpent, KeyUnseen, WrongKey, UnknownKey, TargetUnsigned, GivenAway}, fate):
		return fmt.Errorf("at Izar it would be %s; see `splitkey pool izar check`", fate.words())
	case c.Public && c.Izar-c.Epoch <= ClosingEpochs && fate != Crosses:
		return errors.New("the Izar fork is near, and drops a pending consolidation unless the target's own key is registered and final")
	}
	return nil
}

// passSourcesOn registers the sources that a target has for Izar with its heir. It notes that in the chain's
// registrations, so that the next target's sources are held to the room that is left.
func (c *Chain) passSourcesOn(old, heir *Stake) (all []Request, _ error) {
	sources, refusal := c.sourcesOf(old), c.checkNoSources(old)
	if refusal == nil {
		return nil, nil
	}
	if err := c.checkOpen(Timing{Public: c.Public}); err != nil {
		return nil, fmt.Errorf("%w, and %w", refusal, err)
	}
	for _, r := range sources {
		r.Target = heir.Index
	}
	then := c.upgrade(0)
	if then.fate(heir) != Crosses {
		return nil, fmt.Errorf("%w: the target can take that over once its own leanXMSS key is registered and final", refusal)
	}
	if slices.ContainsFunc(c.sourcesOf(heir), func(r *beacon.PQRegistration) bool { return then.leftOver[r.Validator] }) {
		return nil, fmt.Errorf("%w: the target's cap leaves no room to take that over", refusal)
	}
	for _, r := range sources {
		source := c.stake(r.Validator)
		if fate := then.fate(source); fate == GivenAway || fate == OtherCustomer {
			return nil, fmt.Errorf("%w: that has another withdrawal address or customer, so run `splitkey pool izar register` first", refusal)
		}
		all = append(all, source.joinAtIzar(heir))
	}
	return all, nil
}

func (s *Stake) joinAtIzar(target *Stake) Request {
	return s.request(request.ConsolidateAtIzar(s.Name, target.Name), "consolidate into validator %d at Izar", target.Index)
}

// sourcesOf returns the registrations that count on a target for Izar: the pool's, and those of its address, such as
// stopped validators.
func (c *Chain) sourcesOf(target *Stake) (sources []*beacon.PQRegistration) {
	for i, r := range c.Registrations {
		if r.Target == target.Index && c.countsOnTarget(&r) {
			sources = append(sources, &c.Registrations[i])
		}
	}
	return sources
}

func (c *Chain) countsOnTarget(r *beacon.PQRegistration) bool {
	s, target := c.stake(r.Validator), c.stake(r.Target)
	return s != target && !s.Status.Leaving() && (find(c.Stakes, s.Index) != nil || s.Credentials.Address() == target.Credentials.Address())
}

// checkNoSources keeps a target for Izar from leaving while other validators count on it.
func (c *Chain) checkNoSources(s *Stake) error {
	if sources := c.sourcesOf(s); len(sources) > 0 {
		return fmt.Errorf("validator %d is to be consolidated into it at Izar, and would be exited instead", sources[0].Validator)
	}
	return nil
}

// Forget drops the registrations of validators that are about to leave, so that none of them holds its target back.
// A target's own registration stays, and so do those of the validators that take the others' stake.
func (c *Chain) Forget(leaving []*Stake, heirs ...tbls.PublicKey) {
	c.Registrations = slices.DeleteFunc(c.Registrations, func(r beacon.PQRegistration) bool {
		s := find(leaving, r.Validator)
		return r.Validator != r.Target && s != nil && !slices.Contains(heirs, s.Key)
	})
}

// Withdraw has a part of a validator's balance paid to its withdrawal address.
func (c *Chain) Withdraw(s *Stake, gwei uint64) (Request, error) {
	if err := cmp.Or(s.checkOngoing(), c.checkServed(s)); err != nil {
		return Request{}, err
	}
	switch spare := s.Gwei - min(s.Gwei, leastStakeGwei+s.LeavingGwei); {
	case gwei == 0:
		return Request{}, errors.New("the chain would take an amount of zero for an exit")
	case s.Credentials[0] != deposit.Compounding:
		return Request{}, errNotCompounding
	case gwei > spare:
		return Request{}, fmt.Errorf("it has only %s ETH above the %d that must stay", Ether(spare), LeastCap)
	}
	return s.request(request.Withdraw(s.Name, gwei, 0), "withdraw %s ETH", Ether(gwei)), nil
}

// Exit ends a validator. Under Izar nothing else can.
func (c *Chain) Exit(s *Stake) (Request, error) {
	if s.Status.Leaving() {
		return Request{}, fmt.Errorf("%w, since it is leaving already", ErrNeedless)
	}
	return s.request(request.Withdraw(s.Name, 0, 0), "exit"), cmp.Or(s.checkOngoing(), c.checkServed(s), s.checkNoWithdrawal(), c.checkNoSources(s))
}

// Ether writes an amount of Gwei in ether, with all of its digits.
func Ether(gwei uint64) string {
	text := fmt.Sprintf("%d.%09d", gwei/deposit.GweiPerEther, gwei%deposit.GweiPerEther)
	return strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
}

// The fee of a request, in wei. The contract keeps all that it is sent, and refuses less than its price. That price is
// 1 wei in quiet times, and grows by 6% with each request that the chain has had beyond one or two in a block.
const (
	leastFee  = 1_000_000_000         // outlasts 350 requests in a rush
	feeMargin = 8                     // outlasts 35
	mostFee   = 1_000_000_000_000_000 // unless a person has named it
)

// Price sets the fee of some requests to one contract, and returns it. A chosen fee of zero leaves a margin above the price.
func Price(ctx context.Context, node *execution.Client, all []Request, chosenWei uint64) (uint64, error) {
	price, err := node.RequestFee(ctx, all[0].To)
	switch {
	case err != nil:
		return 0, err
	case chosenWei != 0 && chosenWei < price:
		return 0, fmt.Errorf("the contract asks %d wei for a request now, which is more than --fee", price)
	case chosenWei == 0 && price > mostFee/feeMargin:
		return 0, fmt.Errorf("the contract asks %d wei for a request now, since its queue is long: wait, or name a --fee", price)
	}
	fee := cmp.Or(chosenWei, max(leastFee, feeMargin*price))
	for i := range all {
		all[i].Value = fee
	}
	return fee, nil
}
