package requests

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/request"
)

// This file reads the requests that wait in the registration contract, and adds what they will do to the chain's
// registrations. A plan then keeps them like any others, and nothing is written twice.

// queuedSlot stands for the slot of a registration that no block has taken yet.
const queuedSlot duty.Slot = math.MaxUint64

// readersAtOnce is how many requests an execution node gets at a time.
const readersAtOnce = 4

// queued is a request of one of the pool's withdrawal addresses.
type queued struct {
	request.Queued
	place uint64 // from 1 on; 0 for one that the latest block has taken, which only the next applies
}

// ReadQueue reads the registration contract. Call it before ReadRegistrations, so that no request slips between the two.
func (c *Chain) ReadQueue(ctx context.Context, node *execution.Client) error {
	if c.Epoch >= c.Izar {
		return nil
	}
	head, err := c.recentHead(ctx, node)
	if err != nil {
		return err
	}
	if isDeployed, err := node.HasCode(ctx, request.Registrations); err != nil || !isDeployed {
		c.Contract = Undeployed
		return err
	}
	senders := map[duty.Address]bool{}
	for _, s := range slices.Concat(c.Stakes, c.Stopped) {
		senders[s.Credentials.Address()] = true
	}
	queue, waiting, err := scanQueue(ctx, node, head.Hash, senders, math.MaxUint64)
	if err != nil {
		return err
	}
	c.Contract, c.QueueLength, c.queued = Open, queue.Tail-queue.Head, waiting
	if queue.IsClosed {
		c.Contract = Closed
	} else if c.Epoch >= c.Heze && head.Number > 0 {
		_, taken, err := scanQueue(ctx, node, head.Parent, senders, request.DequeuedPerBlock)
		for i := range taken {
			taken[i].place = 0
		}
		c.queued = append(taken, waiting...)
		return err
	}
	return nil
}

func (c *Chain) recentHead(ctx context.Context, node *execution.Client) (execution.Block, error) {
	head, err := node.Head(ctx)
	if age := time.Since(c.blockClock.Moment(head.Time)); err == nil && age > max(2*c.epochLength(), time.Minute) {
		err = fmt.Errorf("the head of execution node %s is %v old: it may be syncing or stuck, so name another", node.Name(), age.Round(time.Second))
	}
	return head, err
}

// firstRecent returns the first of some nodes that is at the present.
func (c *Chain) firstRecent(ctx context.Context, nodes []*execution.Client) (*execution.Client, error) {
	const grace, patience = time.Second, 5 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	i, err := fanout.First(ctx, len(nodes), grace, func(ctx context.Context, i int) error {
		_, err := c.recentHead(ctx, nodes[i])
		return err
	})
	if err != nil {
		return nil, err
	}
	return nodes[i], nil
}

// scanQueue returns the requests of some senders, among so many at the front of the queue. The whole network's requests may
// wait there, so it reads only the sender of each, and then the rest of those that it wants.
func scanQueue(
	ctx context.Context, node *execution.Client, at duty.Root, senders map[duty.Address]bool, most uint64,
) (request.Queue, []queued, error) {
	header, err := node.ReadStorage(ctx, request.Registrations, at, 0, request.QueueHeaderSlots, 1)
	if err != nil {
		return request.Queue{}, nil, fmt.Errorf("cannot read the registration contract: %w", err)
	}
	queue, err := request.ParseQueue([request.QueueHeaderSlots]duty.Root(header))
	if err != nil {
		return queue, nil, err
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	length := min(queue.Tail-queue.Head, most)
	parts := make([][]queued, (length+execution.SlotsAtOnce-1)/execution.SlotsAtOnce)
	fanout.Over(readersAtOnce, len(parts), func(i int) {
		before := uint64(i) * execution.SlotsAtOnce
		read := func(offset, count, step uint64) []duty.Root {
			slots, err := node.ReadStorage(ctx, request.Registrations, at, request.FirstSlotOf(queue.Head+before+offset), count, step)
			if err != nil {
				giveUp(fmt.Errorf("cannot read the registration contract's queue: %w", err))
			}
			return slots
		}
		isWanted := func(slot duty.Root) bool { return senders[request.SenderIn(slot)] }
		firsts := read(0, min(length-before, execution.SlotsAtOnce), request.QueuedSlots)
		for from := 0; from < len(firsts); from++ {
			if !isWanted(firsts[from]) {
				continue
			}
			last := min(from+execution.SlotsAtOnce/request.QueuedSlots, len(firsts)) - 1
			for !isWanted(firsts[last]) {
				last--
			}
			place := before + uint64(from)
			for slots := range slices.Chunk(read(uint64(from), uint64(last-from+1)*request.QueuedSlots, 1), request.QueuedSlots) {
				if place++; isWanted(slots[0]) {
					parts[i] = append(parts[i], queued{request.ParseQueued([request.QueuedSlots]duty.Root(slots)), place})
				}
			}
			from = last
		}
	})
	return queue, slices.Concat(parts...), context.Cause(ctx)
}

// coming is the registration that a queued request asks for.
type coming struct {
	beacon.PQRegistration
	queued
}

// nameQueued finds the validators of the queued requests that concern the pool. The chain ignores one that names no validator.
func (c *Chain) nameQueued(ctx context.Context, node Registry) (all []coming, _ error) {
	indices, outside := map[request.Name]duty.ValidatorIndex{}, map[tbls.PublicKey]bool{}
	for _, s := range slices.Concat(c.Stakes, c.Stopped) {
		indices[s.Name] = s.Index
	}
	for _, q := range c.queued {
		target, _ := q.Target()
		_, hasOurValidator := indices[q.Validator]
		if _, hasOurTarget := indices[target]; hasOurValidator && !hasOurTarget {
			outside[tbls.PublicKey(target)] = true
		} else if hasOurTarget && !hasOurValidator {
			outside[tbls.PublicKey(q.Validator)] = true
		}
	}
	found, err := node.Validators(ctx, slices.Collect(maps.Keys(outside)))
	for key, state := range found {
		indices[request.Name(key)] = state.Index
	}
	for _, q := range c.queued {
		name, consolidates := q.Target()
		validator, hasValidator := indices[q.Validator]
		target, hasTarget := indices[name]
		if !hasValidator || !hasTarget || consolidates && validator == target {
			continue
		}
		r := beacon.PQRegistration{Validator: validator, Target: target, Slot: queuedSlot}
		if !consolidates {
			r.Key, r.VRFRoot, r.CapEther = xmss.PublicKey(q.Data[:]), vrf.Node(q.Data[len(r.Key):]), q.CapEther
		}
		all = append(all, coming{r, q})
	}
	return all, err
}

// applyQueued follows the specification's process_validator_pq_registration_request, as of the present state.
// A target with another address may have a request in the queue that we have not read, so it counts as registered.
func (c *Chain) applyQueued(all []coming) {
	at, keyOwners := map[duty.ValidatorIndex]int{}, map[xmss.PublicKey]duty.ValidatorIndex{}
	for i, r := range c.Registrations {
		at[r.Validator], keyOwners[r.Key] = i, r.Validator
	}
	registered := func(index duty.ValidatorIndex) (r beacon.PQRegistration, has bool) {
		if i, has := at[index]; has {
			return c.Registrations[i], true
		}
		return r, false
	}
	c.places = map[duty.ValidatorIndex]uint64{}
	for _, q := range all {
		r := q.PQRegistration
		source, target := c.stake(r.Validator), c.stake(r.Target)
		if source == nil || !source.hasAddress() || source.Credentials.Address() != q.Sender {
			continue
		}
		c.places[r.Validator] = q.place
		if c.Contract == Closed || source.Status.Leaving() {
			continue
		}
		if source == target {
			owner, wasUsed := keyOwners[r.Key]
			if theirs, _ := registered(owner); wasUsed && owner != r.Validator && theirs.Key == r.Key {
				continue
			}
			keyOwners[r.Key] = r.Validator
		} else if theirs, has := registered(r.Target); target.checkOngoing() != nil ||
			target.Credentials.Address() == q.Sender && (!has || theirs.Target != r.Target) {
			continue
		}
		if i, has := at[r.Validator]; has {
			c.Registrations[i] = r
		} else {
			at[r.Validator], c.Registrations = len(c.Registrations), append(c.Registrations, r)
		}
	}
}

// CheckContractTakes has a node try the first registration and the first consolidation of some requests. The contract
// needs a second one to check a key, and may be there before that is.
func CheckContractTakes(ctx context.Context, node *execution.Client, all []Request) error {
	tried := map[int]bool{}
	for _, r := range all {
		if tried[len(r.Data)] {
			continue
		}
		tried[len(r.Data)] = true
		_, err := node.EstimateGas(ctx, r.From, r.Call)
		if _, refused := errors.AsType[*execution.Refusal](err); refused {
			return fmt.Errorf("nothing was written, since the registration contract would refuse the request for %s. "+
				"It may have just closed, or its verifier may not be deployed yet: %w", r.What, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// ContractAddresses returns, in order, the plan's withdrawal addresses that are contracts.
func (p *Plan) ContractAddresses(ctx context.Context, node *execution.Client) ([]duty.Address, error) {
	distinct := map[duty.Address]bool{}
	for _, t := range p.Targets {
		distinct[t.Credentials.Address()] = true
	}
	all := slices.SortedFunc(maps.Keys(distinct), func(a, b duty.Address) int { return slices.Compare(a[:], b[:]) })
	isContract, errs := make([]bool, len(all)), make([]error, len(all))
	fanout.Over(readersAtOnce, len(all), func(i int) { isContract[i], errs[i] = node.IsContract(ctx, all[i]) })
	contracts := []duty.Address{}
	for i, address := range all {
		if isContract[i] {
			contracts = append(contracts, address)
		}
	}
	return contracts, cmp.Or(errs...)
}
