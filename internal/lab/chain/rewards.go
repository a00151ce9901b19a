package chain

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file serves the Beacon API's rewards.

var errNoState = &apiError{Code: http.StatusNotFound, Message: "the node has no such state"}

// stateSlot returns the slot by which a request names a state, if it does.
func (c *call) stateSlot() (_ duty.Slot, named bool) {
	slot, err := strconv.ParseUint(c.request.PathValue("state"), 10, 64)
	return duty.Slot(slot), err == nil
}

func (s *server) hasState(view View, slot duty.Slot) bool {
	return slot <= view.slot && !s.hasPruned(view, slot)
}

func (s *server) hasPruned(view View, slot duty.Slot) bool {
	return s.pruning.Load() && slot < s.world.firstSlotOf(view.finalized())
}

// attestationRewards gives a validator that was not active zeros, as Prysm and Lighthouse do.
func (s *server) attestationRewards(c *call) error {
	epoch, validators, err := c.epochAndValidators()
	if err != nil {
		return err
	}
	if epoch+2 > c.view.epoch() || s.hasPruned(c.view, s.world.firstSlotOf(epoch+2)-1) || !s.world.measured(s.world.firstSlotOf(epoch)) {
		return &apiError{Code: http.StatusNotFound, Message: fmt.Sprint("the node has no rewards of epoch ", epoch)}
	}
	lastBlock := s.world.canonicalAt(s.world.firstSlotOf(epoch+2) - 1).slot
	rewards, payOf := make([]object, len(validators)), s.votePayer(epoch)
	ideals := map[uint64]object{}
	for i, v := range validators {
		if v >= s.registry.size() {
			return badRequest(fmt.Errorf("there is no validator %d", v))
		}
		pay := payOf(v)
		if pay.included && s.hasDiverged(c.view, lastBlock) {
			pay = votePay{source: -pay.source, target: -pay.target}
		}
		if effective := s.effectiveBalance(v, epoch); ideals[effective] == nil {
			ideal := s.world.idealPay(epoch, effective)
			ideals[effective] = object{
				"effective_balance": fmt.Sprint(effective), "inactivity": "0",
				"source": fmt.Sprint(ideal.source), "target": fmt.Sprint(ideal.target), "head": fmt.Sprint(ideal.head),
			}
		}
		rewards[i] = object{
			"validator_index": fmt.Sprint(v), "inactivity": fmt.Sprint(pay.inactivity),
			"source": fmt.Sprint(pay.source), "target": fmt.Sprint(pay.target), "head": fmt.Sprint(pay.head),
		}
	}
	inOrder := []object{}
	for _, effective := range slices.Sorted(maps.Keys(ideals)) {
		inOrder = append(inOrder, ideals[effective])
	}
	return c.sendState(object{"ideal_rewards": inOrder, "total_rewards": rewards})
}

// pendingPayments gives only the weights of a past state, for the slots of its epoch and of the epoch before.
func (s *server) pendingPayments(c *call) error {
	const quorum = 600_000 * gweiPerEther
	w := s.world
	slot, named := c.stateSlot()
	if !named {
		return s.noDebts(c)
	}
	if !w.underGloas(slot) {
		return errBeforeGloas
	}
	var payments []object
	for of := w.firstSlotOf(w.epochOf(slot) - 1); of < w.firstSlotOf(w.epochOf(slot)+1); of++ {
		weight := w.random("weight", uint64(of)).Uint64N(quorum / 2)
		if w.hasQuorum(of) {
			weight += quorum
		}
		payments = append(payments, object{"weight": fmt.Sprint(weight)})
	}
	return c.sendState(payments)
}

// rewardedBlock returns the block that a request names, if the node has the state before it.
func (s *server) rewardedBlock(c *call) (block, error) {
	b, err := s.namedBlock(c)
	if err == nil && (b.slot == 0 || s.hasPruned(c.view, b.slot-1)) {
		err = errNoState
	}
	return b, err
}

func (s *server) blockRewards(c *call) error {
	b, err := s.rewardedBlock(c)
	if err != nil {
		return err
	}
	total := s.world.blockPay(b.slot)
	if s.hasDiverged(c.view, b.slot) {
		total /= 2
	}
	forSync := total / 28
	return c.sendBlock(b, object{
		"proposer_index": fmt.Sprint(s.proposerOf(b.slot)), "total": fmt.Sprint(total),
		"attestations": fmt.Sprint(total - forSync), "sync_aggregate": fmt.Sprint(forSync),
		"proposer_slashings": "0", "attester_slashings": "0",
	})
}

// syncRewards lists none of the strangers who fill the committee.
func (s *server) syncRewards(c *call) error {
	var asked []string
	if err := json.Unmarshal(c.body, &asked); err != nil && len(c.body) > 0 {
		return badRequest(err)
	}
	b, err := s.rewardedBlock(c)
	if err != nil {
		return err
	}
	rewards := []object{}
	for v, gwei := range s.syncPay(b.slot) {
		if s.hasDiverged(c.view, b.slot) {
			gwei = min(gwei, -gwei)
		}
		if len(asked) == 0 || slices.Contains(asked, fmt.Sprint(v)) {
			rewards = append(rewards, object{"validator_index": fmt.Sprint(v), "reward": fmt.Sprint(gwei)})
		}
	}
	return c.sendBlock(b, rewards)
}

// proposerLookahead gives the proposers of a past state's epoch and the next. Only a chain without own_blocks has them,
// since nothing else there shows a missed block. The others stand for the nodes that lack it.
func (s *server) proposerLookahead(c *call) error {
	w := s.world
	slot, named := c.stateSlot()
	if !named || s.Plan.OwnBlocks {
		return errNoState
	}
	var proposers []string
	for of := w.firstSlotOf(w.epochOf(slot)); of < w.firstSlotOf(w.epochOf(slot)+2); of++ {
		proposal, ours := w.proposal(of, w.Start(of))
		if !ours {
			proposal.Validator = firstStranger
		}
		proposers = append(proposers, fmt.Sprint(proposal.Validator))
	}
	c.Header().Set(versionHeader, s.forkName(slot))
	return sendJSON(c, object{"version": s.forkName(slot), "execution_optimistic": c.view.optimistic(), "finalized": false, "data": proposers})
}

// validatorBalances adds to each stake all that the chain has paid by a slot. No other route does, since that takes a
// walk through every epoch.
func (s *server) validatorBalances(c *call) error {
	var asked []string
	slot, named := c.stateSlot()
	if err := json.Unmarshal(c.body, &asked); err != nil || !named {
		return badRequest(errors.New("name a state by its slot, and list some validators"))
	}
	w, epoch := s.world, s.world.epochOf(slot)
	books := Books{Validators: make([]ValidatorBook, s.registry.size())}
	s.awaitJudged(slot)
	for of := w.first; of <= slot; of++ {
		s.bookSlot(&books, of)
	}
	balances := []object{}
	for _, id := range asked {
		v, known, err := s.registry.findIn(epoch >= w.IzarEpoch(), id)
		if err != nil {
			return badRequest(err)
		} else if !known || int(v) >= len(books.Validators) {
			continue
		}
		gwei := int64(s.balance(v, epoch)) + books.Validators[v].Gwei()
		for of := firstEpoch; of <= epoch; of++ {
			within, atEnd := s.slashingFines(v, of)
			if gwei -= within; of < epoch {
				gwei -= atEnd
			}
			if of+2 <= epoch {
				gwei += s.votePayer(of)(v).sum()
			}
		}
		balances = append(balances, object{"index": fmt.Sprint(v), "balance": fmt.Sprint(max(gwei, 0))})
	}
	return c.sendState(balances)
}
