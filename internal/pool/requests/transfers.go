package requests

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/request"
)

// This file has the transfers: all that moves stake, whether it waits in a contract's queue, lies in a file, or is asked
// for now. Each changes a Chain in the same way.

// Kind says what a transfer does.
type Kind uint8

// The kinds.
const (
	TopUp         Kind = 1
	Withdrawal    Kind = 2 // of a part
	Exit          Kind = 3
	Compounding   Kind = 4 // the change to credentials of type 0x02
	Consolidation Kind = 5
	Registration  Kind = 6 // for Izar: of a key, or else as a source
)

// Transfer is one change to a validator's stake, or to where that goes.
type Transfer struct {
	Kind      Kind                `codec:"1,kind"`      // 1 a top-up, 2 a withdrawal, 3 an exit, 4 to type 0x02, 5 a consolidation, 6 a registration
	Validator duty.ValidatorIndex `codec:"2,validator"` // whose stake it is
	Target    duty.ValidatorIndex `codec:"3,target"`    // the validator itself, unless its stake goes into another
	Gwei      uint64              `codec:"4,gwei"`      // the amount, or a key's cap
	// Total is the stake with a top-up, and with all that the chain had on its way. Nothing else on the chain shows whether its file was sent.
	Total   uint64 `codec:"5,total"`
	Unknown codec.Unknown
}

func (s *Stake) transfer(kind Kind, target *Stake, gwei uint64) Transfer {
	return Transfer{Kind: kind, Validator: s.Index, Target: target.Index, Gwei: gwei}
}

const (
	// exitEpochs lie between a request and its exit, if no other waits: one more than MAX_SEED_LOOKAHEAD.
	exitEpochs = 5
	// churnGwei is what Ethereum lets in, or consolidates, in an epoch: MAX_PER_EPOCH_ACTIVATION_EXIT_CHURN_LIMIT.
	churnGwei = 256 * deposit.GweiPerEther

	exiting beacon.ValidatorStatus = "active_exiting"
)

// takes reports whether the chain would still act on a transfer.
func (c *Chain) takes(t Transfer) bool {
	s, target := c.stake(t.Validator), c.stake(t.Target)
	if s == nil || target == nil || s.Status.Leaving() {
		return false
	}
	switch t.Kind {
	case TopUp:
		return c.Epoch < c.Izar
	case Registration: // a file that was sent long ago must not undo a later one
		return c.Epoch < c.Izar && c.Contract != Closed && !target.Status.Leaving() && !c.isRegistered[s.Index]
	case Compounding:
		return s.checkOngoing() == nil && !c.compounds(s)
	case Consolidation:
		return s.checkOngoing() == nil && target.checkOngoing() == nil && c.compounds(target)
	default:
		return s.checkOngoing() == nil
	}
}

// apply takes each transfer as done. Of two that end one validator the first consolidation counts, since it is
// the one that can cost another validator anything.
func (c *Chain) apply(transfers ...Transfer) {
	var places map[duty.ValidatorIndex]int
	for _, t := range transfers {
		s := c.stake(t.Validator)
		switch t.Kind {
		case TopUp:
			s.QueuedGwei += t.Gwei
		case Withdrawal: // the state may have it already
			s.LeavingGwei = max(s.LeavingGwei, min(t.Gwei, s.Gwei-min(s.Gwei, leastStakeGwei)))
		case Exit:
			s.Status = exiting
		case Compounding:
			s.Credentials[0] = deposit.Compounding
		case Consolidation:
			if s.into == nil {
				c.consolidatingGwei += s.Gwei
				s.withdrawable = max(c.lastPending, c.Epoch+exitEpochs+c.pending.WithdrawalEpochs) + duty.Epoch(c.consolidatingGwei/churnGwei)
				s.Status, s.into = exiting, &t.Target
			}
		case Registration:
			r := beacon.PQRegistration{Validator: t.Validator, Target: t.Target, Slot: queuedSlot, CapEther: uint16(t.Gwei / deposit.GweiPerEther)}
			if t.Validator == t.Target && s.XMSS != nil {
				r.Key, r.VRFRoot = s.XMSS.Key, s.XMSS.VRFRoot
			}
			if places == nil {
				places = map[duty.ValidatorIndex]int{}
				for i, earlier := range c.Registrations {
					places[earlier.Validator] = i
				}
			}
			if at, has := places[t.Validator]; has {
				c.Registrations[at] = r
			} else {
				places[t.Validator], c.Registrations = len(c.Registrations), append(c.Registrations, r)
			}
		}
	}
}

// with returns the chain as it is after some transfers, and leaves this one as it is.
func (c *Chain) with(transfers ...Transfer) *Chain {
	if len(transfers) == 0 {
		return c
	}
	then := *c
	for _, list := range []*[]*Stake{&then.Stakes, &then.Stopped, &then.Others} {
		*list = slices.Clone(*list)
		for i, s := range *list {
			(*list)[i] = new(*s)
		}
	}
	then.Registrations = slices.Clone(c.Registrations)
	then.apply(transfers...)
	return &then
}

// readPaidQueues returns the requests that wait in the contracts of EIP-7002 and EIP-7251. Those that the latest block
// has taken come first, since only the next block applies them.
func (c *Chain) readPaidQueues(ctx context.Context, node *execution.Client) (all []request.Sent, _ error) {
	head, err := c.recentHead(ctx, node)
	if err != nil {
		return nil, err
	}
	for _, at := range []duty.Root{head.Parent, head.Hash}[1-min(head.Number, 1):] {
		for _, q := range request.PaidQueues {
			header, err := node.ReadStorage(ctx, q.Contract, at, 0, request.QueueHeaderSlots, 1)
			if err != nil {
				return nil, fmt.Errorf("cannot read the queue of requests: %w", err)
			}
			first, count, err := q.Waiting([request.QueueHeaderSlots]duty.Root(header))
			if at != head.Hash {
				count = min(count, q.PerBlock)
			}
			for count > 0 && err == nil {
				var slots []duty.Root
				part := min(count, execution.SlotsAtOnce/q.Slots())
				slots, err = node.ReadStorage(ctx, q.Contract, at, first, part*q.Slots(), 1)
				all, first, count = append(all, q.Parse(slots)...), first+part*q.Slots(), count-part
			}
			if err != nil {
				return nil, fmt.Errorf("cannot read the queue of requests: %w", err)
			}
		}
	}
	return all, nil
}

// named is a transfer whose validators have no indices yet.
type named struct {
	Transfer
	validator, target request.Name
}

// parseCall returns the zero kind for what is no request.
func parseCall(call request.Sent) (n named) {
	const size = len(request.Name{})
	data := call.Data
	if len(data) <= size {
		return n
	}
	n.validator, n.target = request.Name(data), request.Name(data)
	switch {
	case call.To == request.Withdrawals && len(data) == size+8:
		if n.Kind, n.Gwei = Withdrawal, binary.BigEndian.Uint64(data[size:]); n.Gwei == 0 {
			n.Kind = Exit
		}
	case call.To == request.Consolidations && len(data) == 2*size:
		if n.Kind, n.target = Consolidation, request.Name(data[size:]); n.target == n.validator {
			n.Kind = Compounding
		}
	case call.To == request.Registrations && len(data) == 2*size+32:
		n.Kind, n.target = Registration, request.Name(data[size+32:])
	case call.To == request.Registrations && len(data) >= 2*size+34:
		n.Kind, n.Gwei = Registration, uint64(binary.BigEndian.Uint16(data[2*size+32:]))*deposit.GweiPerEther
	}
	return n
}

// transfersOf returns what those calls ask for that concern a known validator, and come from the right address.
// It reads the accounts of the other validators that they name.
func (c *Chain) transfersOf(ctx context.Context, node Registry, calls []request.Sent) (all []Transfer, _ error) {
	if len(calls) == 0 {
		return nil, nil
	}
	indices, strangers, parsed := map[request.Name]duty.ValidatorIndex{}, map[tbls.PublicKey]bool{}, make([]named, len(calls))
	for _, s := range c.all() {
		indices[s.Name] = s.Index
	}
	for i, call := range calls {
		parsed[i] = parseCall(call)
		_, hasValidator := indices[parsed[i].validator]
		if _, hasTarget := indices[parsed[i].target]; hasValidator && !hasTarget {
			strangers[tbls.PublicKey(parsed[i].target)] = true
		} else if hasTarget && !hasValidator {
			strangers[tbls.PublicKey(parsed[i].validator)] = true
		}
	}
	if c.Epoch >= c.Izar {
		clear(strangers) // the chain finds no validator by a BLS key any more
	}
	found, err := node.Validators(ctx, slices.Collect(maps.Keys(strangers)))
	var added []duty.ValidatorIndex
	for key, state := range found {
		indices[request.Name(key)], added = state.Index, append(added, state.Index)
	}
	if err == nil {
		err = c.addOthers(ctx, node, added)
	}
	if err != nil {
		return nil, err
	}
	for i, n := range parsed {
		validator, hasValidator := indices[n.validator]
		target, hasTarget := indices[n.target]
		if n.Kind != 0 && hasValidator && hasTarget && c.stake(validator).Credentials.Address() == calls[i].From {
			n.Validator, n.Target = validator, target
			all = append(all, n.Transfer)
		}
	}
	return all, nil
}

// applyPaid follows process_withdrawal_request and process_consolidation_request for the queued requests, in order.
func (c *Chain) applyPaid(queued []Transfer) {
	for _, t := range queued {
		s := c.stake(t.Validator)
		if c.takes(t) && (t.Kind == Compounding || c.checkServed(s) == nil && (t.Kind == Withdrawal || s.LeavingGwei == 0)) {
			c.apply(t)
		}
	}
}

// addOthers reads the accounts of those of some validators that are not known yet.
func (c *Chain) addOthers(ctx context.Context, node Registry, indices []duty.ValidatorIndex) error {
	stakes, err := readAccounts(ctx, node, slices.DeleteFunc(indices, func(index duty.ValidatorIndex) bool { return c.stake(index) != nil }))
	for _, s := range stakes {
		s.Key = tbls.PublicKey(s.Name)
	}
	c.addQueues(stakes)
	c.Others = sorted(append(c.Others, stakes...))
	return err
}

// addQueues gives some stakes, which are in order, the deposits and withdrawals that the chain has yet to carry out.
func (c *Chain) addQueues(stakes []*Stake) {
	byName := make(map[request.Name]*Stake, len(stakes))
	for _, s := range stakes {
		byName[s.Name] = s
	}
	for _, d := range c.deposits { // one can wait for weeks, and be credited just before the fork
		if s := byName[request.Name(d.PublicKey)]; s != nil {
			s.QueuedGwei += d.Gwei
		}
	}
	for _, w := range c.pending.Withdrawals {
		if s := find(stakes, w.Validator); s != nil {
			s.LeavingGwei += w.Gwei
		}
	}
}

// addPending notes the state's consolidations from and into the known validators.
func (c *Chain) addPending(ctx context.Context, node Registry) error {
	var indices []duty.ValidatorIndex
	concerning := slices.DeleteFunc(slices.Clone(c.pending.Consolidations), func(p beacon.PendingConsolidation) bool {
		return c.stake(p.Source) == nil && c.stake(p.Target) == nil
	})
	for _, p := range concerning {
		indices = append(indices, p.Source, p.Target)
	}
	if err := c.addOthers(ctx, node, indices); err != nil {
		return err
	}
	for _, p := range concerning {
		switch source := c.stake(p.Source); {
		case source.Status.Slashed(): // the chain drops it
		case source.Status.Leaving():
			source.into = &p.Target
		default: // it has come since the source's account was read
			c.apply(source.transfer(Consolidation, c.stake(p.Target), 0))
		}
	}
	return nil
}
