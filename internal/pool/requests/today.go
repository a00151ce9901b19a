package requests

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// This file has the requests of EIP-7002 and EIP-7251. Each returns an error where the chain would ignore the request.
// Settle then holds them all against the forecast. Their fee is still zero: see Price.

// Request is one call that a withdrawal address must make.
type Request struct {
	anchor.Call
	From duty.Address
	What string
	// ByContract says that From is a contract, whose owner needs the plain calls.
	ByContract bool
	Transfer   Transfer
}

func (s *Stake) request(t Transfer, call anchor.Call, format string, args ...any) Request {
	return Request{Transfer: t, Call: call, From: s.Credentials.Address(), What: fmt.Sprintf("validator %d: ", s.Index) + fmt.Sprintf(format, args...)}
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
	return s.request(s.transfer(Compounding, s, 0), request.Consolidate(s.Name, s.Name, 0), "change to credentials of type 0x02"), s.checkOngoing()
}

// Consolidate has a source exit, and its stake go to a target.
func (c *Chain) Consolidate(source, target *Stake) (Request, error) {
	if source.goesInto(target) {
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
	case !c.compounds(target):
		return Request{}, fmt.Errorf("the target: %w", errNotCompounding)
	case source.Renewal != nil && target.Renewal != nil && c.Epoch >= target.Renewal.From && source.Standing(target.XMSSEnd, true) == survey.Signs:
		return Request{}, fmt.Errorf("the target's leanXMSS key runs out in epoch %d, before its own: consolidate the other way", target.XMSSEnd)
	}
	if earlier, has := c.writtenInto[source.Index]; has && earlier.target != target.Index {
		return Request{}, fmt.Errorf("%q consolidates it into validator %d, and the chain takes whichever is sent first. "+
			"If nobody will send that, move it away, in the folder that wrote it", earlier.path, earlier.target)
	}
	call := request.Consolidate(source.Name, target.Name, 0)
	return source.request(source.transfer(Consolidation, target, c.brings(source)), call, "consolidate into validator %d", target.Index), nil
}

func (s *Stake) goesInto(target *Stake) bool { return s.into != nil && *s.into == target.Index }

// Chooser returns a function that gives each source the first of some targets with its address and customer, and room
// for it. If there is none, it gives the nearest, so that Consolidate or Settle says what is amiss.
func (c *Chain) Chooser(targets []*Stake) func(source *Stake) *Stake {
	type candidate struct {
		*Stake
		today, atFork int64 // its room
		isFit         bool
	}
	o, all := c.withWritten().play(0), make([]candidate, len(targets))
	for i, t := range targets {
		then := o.stake(t.Index)
		all[i] = candidate{t, int64(o.mostGwei(t)) - int64(o.held(then)), math.MaxInt64, !then.Status.Leaving() && c.checkKeepsSigning(t) == nil}
		if o.isTarget(then) {
			all[i].atFork = int64(o.room(then))
		}
	}
	return func(source *Stake) *Stake {
		then, gwei := o.stake(source.Index), int64(c.brings(source))
		if at := slices.IndexFunc(all, func(t candidate) bool { return t.Stake == source || then.goesInto(t.Stake) }); at >= 0 {
			return all[at].Stake
		}
		heir, address := o.heir(then), source.Credentials.Address()
		needsAtFork := func(t *candidate) int64 {
			if heir != nil && heir.Index == t.Index {
				return 0
			}
			return gwei
		}
		for i := range all {
			t := &all[i]
			if gwei-slackGwei < t.today && needsAtFork(t)-slackGwei < t.atFork && t.isFit && t.Credentials.Address() == address && t.Customer == source.Customer {
				t.today, t.atFork = t.today-gwei, t.atFork-needsAtFork(t)
				return t.Stake
			}
		}
		misfit := func(t *Stake) int {
			return slices.Index([]bool{t.Credentials.Address() == address && t.Customer == source.Customer, t.Credentials.Address() == address, true}, true)
		}
		return slices.MinFunc(targets, func(a, b *Stake) int { return misfit(a) - misfit(b) })
	}
}

// checkIsOurs fails for a validator whose members a thief may have chosen, unless the guardian has had them make its key.
func (s *Stake) checkIsOurs() error {
	if !s.MayBeAThiefs || s.XMSS != nil {
		return nil
	}
	return errors.New("a delegated key has ordered it, and this folder has not written its first deposit, so it may be a thief's: " +
		"use the folder that has, or copy that one's deposits/ here")
}

// checkKeepsSigning fails unless a validator can sign now, and its registration leads to a key that can sign under Izar.
// It keeps its answer, since one target may have thousands of sources.
func (c *Chain) checkKeepsSigning(s *Stake) error {
	if _, isKnown := c.refusals[s]; !isKnown {
		if c.refusals == nil {
			c.refusals = map[*Stake]error{}
		}
		c.refusals[s] = cmp.Or(c.checkKey(s), s.checkNotWorn(), s.checkIsOurs())
	}
	return c.refusals[s]
}

func (c *Chain) checkKey(s *Stake) error {
	if err := s.Standing(c.Epoch, c.Epoch >= c.Izar).Err(); err != nil {
		return err
	}
	if c.Epoch >= c.Izar {
		if s.XMSS == nil && s.Renewal == nil {
			return survey.Unseen.Err()
		}
		return nil
	}
	switch fate := c.play(0).fate(s); {
	case slices.Contains([]Fate{KeyLost, KeySpent, KeyUnseen, WrongKey, UnknownKey, TargetUnsigned, GivenAway}, fate):
		return fmt.Errorf("at Izar it would be %s; see `splitkey pool izar check`", fate.words())
	case c.Public && c.Izar-c.Epoch <= ClosingEpochs && fate != Crosses:
		return errors.New("the Izar fork is near, and drops a pending consolidation unless the target's own key is registered and final")
	}
	return nil
}

// Settle fails if some requests would together harm stake. Otherwise it returns the registrations that must come before
// them, and pay no fee: a target for Izar that is consolidated passes its sources on to its heir.
func (c *Chain) Settle(all []Request) (first []Request, _ error) {
	o := c.with(TransfersIn(all)...).play(0)
	for _, s := range o.counted() {
		old := o.heir(s)
		if s.into != nil || old == nil || old.into == nil || c.stake(old.Index).into != nil {
			continue
		}
		heir := o.stake(*old.into)
		refusal := errors.New(o.describe(Exited, s, 0))
		if err := c.checkOpen(Timing{Public: c.Public}); err != nil {
			return nil, fmt.Errorf("%w, and %w", refusal, err)
		}
		if o.fate(heir) != Crosses {
			return nil, fmt.Errorf("%w: the target can take that over once its own leanXMSS key is registered and final", refusal)
		}
		first = append(first, s.joinAtIzar(heir))
	}
	o = o.with(TransfersIn(first)...).play(0)
	for _, r := range first {
		if fate := o.fate(o.stake(r.Transfer.Validator)); fate == GivenAway || fate == OtherCustomer {
			return nil, fmt.Errorf("validator %d counts on one of these at Izar, and has another withdrawal address or customer "+
				"than the target: run `splitkey pool izar register` first", r.Transfer.Validator)
		}
	}
	return first, c.Judge(TransfersIn(slices.Concat(first, all))...).Err()
}

// TransfersIn returns what some requests ask for.
func TransfersIn(all []Request) []Transfer {
	transfers := make([]Transfer, len(all))
	for i, r := range all {
		transfers[i] = r.Transfer
	}
	return transfers
}

func (s *Stake) joinAtIzar(target *Stake) Request {
	call := request.ConsolidateAtIzar(s.Name, target.Name)
	return s.request(s.transfer(Registration, target, 0), call, "consolidate into validator %d at Izar", target.Index)
}

// Withdraw has a part of a validator's balance paid to its withdrawal address.
func (c *Chain) Withdraw(s *Stake, gwei uint64) (Request, error) {
	if err := cmp.Or(s.checkOngoing(), c.checkServed(s)); err != nil {
		return Request{}, err
	}
	switch spare := s.Gwei - min(s.Gwei, leastStakeGwei+s.LeavingGwei); {
	case gwei == 0:
		return Request{}, errors.New("the chain would take an amount of zero for an exit")
	case !c.compounds(s):
		return Request{}, errNotCompounding
	case gwei > spare:
		return Request{}, fmt.Errorf("it has only %s ETH above the %d that must stay", Ether(spare), LeastCap)
	}
	return s.request(s.transfer(Withdrawal, s, gwei), request.Withdraw(s.Name, gwei, 0), "withdraw %s ETH", Ether(gwei)), nil
}

// Exit ends a validator. Under Izar nothing else can.
func (c *Chain) Exit(s *Stake) (Request, error) {
	if s.Status.Leaving() {
		return Request{}, fmt.Errorf("%w, since it is leaving already", ErrNeedless)
	}
	return s.request(s.transfer(Exit, s, 0), request.Withdraw(s.Name, 0, 0), "exit"), cmp.Or(s.checkOngoing(), c.checkServed(s), s.checkNoWithdrawal())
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
