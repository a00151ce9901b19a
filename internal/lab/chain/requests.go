package chain

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/base/hextext"
	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	contracts "github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/ledger"
)

// This file applies the requests that come from the execution layer, by the specification's rules.
// As on Ethereum, one that breaks a rule is ignored in silence. An exit has no churn, and a reorg of the ledger undoes none.

// pqRegistration is the specification's ValidatorPQRegistration. A consolidation has another target, and no keys.
type pqRegistration struct {
	validator, target duty.ValidatorIndex
	key               xmss.PublicKey
	vrfRoot           vrf.Node
	capEther          uint16
	slot              duty.Slot // of its latest write
}

// requestLog is what the requests have left in the state, besides the accounts.
type requestLog struct {
	mu            sync.Mutex
	nextBlock     int
	registrations []pqRegistration // in the order of their first writes
	places        map[duty.ValidatorIndex]int
	upgraded      bool
}

func (l *requestLog) write(r pqRegistration) {
	if place, written := l.places[r.validator]; written {
		l.registrations[place] = r
		return
	}
	l.places[r.validator] = len(l.registrations)
	l.registrations = append(l.registrations, r)
}

// catchUp applies the requests that blocks have brought, and then Izar's upgrade if that is due.
func (s *server) catchUp() {
	l := &s.requests
	l.mu.Lock()
	defer l.mu.Unlock()
	l.nextBlock = s.Ledger.EachRequest(l.nextBlock, s.apply)
	if s.Delays != (Delays{}) {
		s.passWaits()
	}
	if !l.upgraded && s.now() >= s.world.upgradeKnownAt() {
		l.upgraded = true
		s.upgradeToIzar()
	}
}

func (s *server) apply(r ledger.Request, slot duty.Slot) {
	v, known := s.named(r.Data[:48], slot)
	credentials := s.registry.account(v).credentials
	if !known || credentials[0] == blsPrefix || duty.Address(credentials[12:]) != r.Sender {
		return
	}
	rest, now := r.Data[48:], s.world.epochOf(slot)
	switch {
	case r.To == contracts.Registrations:
		s.register(v, rest, slot)
	case !s.isOngoing(v, now):
	case r.To == contracts.Withdrawals:
		s.withdraw(v, binary.BigEndian.Uint64(rest), slot)
	default:
		s.consolidate(v, rest, slot)
	}
}

// named finds a validator by its BLS key or, under Izar, by eight zeros and its leanXMSS key.
func (s *server) named(name []byte, slot duty.Slot) (duty.ValidatorIndex, bool) {
	if s.network.UnderIzar(slot) {
		if [8]byte(name) != [8]byte{} {
			return 0, false
		}
		name = name[8:]
	}
	v, known, _ := s.registry.findIn(s.network.UnderIzar(slot), string(hextext.Encode(name)))
	return v, known
}

func (s *server) isOngoing(v duty.ValidatorIndex, now duty.Epoch) bool {
	activation, exit := s.world.active.activeEpochs(v)
	return activation <= now && exit == ethspec.Never
}

// compounds reports whether a validator can be a target, and can have a part of its balance withdrawn.
func (s *server) compounds(v duty.ValidatorIndex, slot duty.Slot) bool {
	return s.network.UnderIzar(slot) || s.registry.account(v).credentials[0] == compoundingPrefix
}

// withdraw is the rest of process_withdrawal_request.
func (s *server) withdraw(v duty.ValidatorIndex, gwei uint64, slot duty.Slot) {
	now := s.world.epochOf(slot)
	pending := s.registry.account(v).pendingGwei(now)
	if gwei == 0 && pending == 0 {
		s.world.active.leave(v, now+Lookahead)
	}
	if balance := s.balance(v, now); gwei > 0 && s.compounds(v, slot) && balance > stakeGwei+pending {
		w := withdrawal{min(gwei, balance-stakeGwei-pending), now + Lookahead + s.withdrawalDelay()}
		s.registry.change(v, func(a *account) { a.withdrawals = append(a.withdrawals, w) })
	}
}

// consolidate is the rest of process_consolidation_request.
func (s *server) consolidate(source duty.ValidatorIndex, targetName []byte, slot duty.Slot) {
	now := s.world.epochOf(slot)
	switch target, known := s.named(targetName, slot); {
	case !known || target == source && s.network.UnderIzar(slot):
	case target == source:
		s.registry.change(source, func(a *account) { a.credentials[0] = compoundingPrefix })
	case s.compounds(target, slot) && s.isOngoing(target, now) && s.registry.account(source).pendingGwei(now) == 0:
		s.registry.change(target, func(a *account) { a.sources = append(a.sources, source) })
		s.world.active.leave(source, s.consolidationEpoch(source, now))
	}
}

// closingEpochs is how long before Izar the registration contract closes, on a chain that leaves it open for as many.
const closingEpochs = 1000

func (w *World) calendar() ledger.Calendar {
	c := ledger.Calendar{Heze: math.MaxUint64}
	if w.plan.HasGloas() {
		c.Forks = append(c.Forks, w.firstSlotOf(firstEpoch+duty.Epoch(*w.plan.GloasEpoch)))
	}
	if w.plan.HezeEpoch == nil {
		return c
	}
	heze := firstEpoch + duty.Epoch(*w.plan.HezeEpoch)
	c.Heze = w.firstSlotOf(heze)
	c.Forks = append(c.Forks, c.Heze)
	if w.plan.IzarEpoch != nil && w.IzarEpoch() > heze+2*closingEpochs {
		c.Closes = w.firstSlotOf(w.IzarEpoch() - closingEpochs)
	}
	return c
}

// register is the rest of process_validator_pq_registration_request.
func (s *server) register(v duty.ValidatorIndex, data []byte, slot duty.Slot) {
	l := &s.requests
	if _, exit := s.world.active.activeEpochs(v); exit != ethspec.Never || l.upgraded {
		return
	}
	r := pqRegistration{validator: v, target: v, slot: slot}
	if duty.Root(data) != (duty.Root{}) {
		r.key, r.vrfRoot, r.capEther = xmss.PublicKey(data), vrf.Node(data[40:]), binary.BigEndian.Uint16(data[80:])
		if !slices.ContainsFunc(l.registrations, func(other pqRegistration) bool { return other.validator != v && other.key == r.key }) {
			l.write(r)
		}
		return
	}
	target, known := s.named(data[32:], slot)
	place, registered := l.places[target]
	if known && target != v && s.isOngoing(target, s.world.epochOf(slot)) && registered && l.registrations[place].target == target {
		r.target = target
		l.write(r)
	}
}

// pendingWithdrawals and pendingConsolidations answer for every state as for the head.
func (s *server) pendingWithdrawals(c *call) error {
	data := []object{}
	for v := range s.registry.size() {
		for _, w := range s.registry.account(v).withdrawals {
			if c.view.epoch() <= w.withdrawable {
				data = append(data, object{
					"validator_index": fmt.Sprint(v), "amount": fmt.Sprint(w.gwei), "withdrawable_epoch": fmt.Sprint(w.withdrawable),
				})
			}
		}
	}
	return s.sendQueue(c, data)
}

func (s *server) pendingConsolidations(c *call) error {
	data := []object{}
	for v := range s.registry.size() {
		for _, source := range s.registry.account(v).sources {
			if !s.isPaidOut(source, c.view.epoch()) {
				data = append(data, object{"source_index": fmt.Sprint(source), "target_index": fmt.Sprint(v)})
			}
		}
	}
	return s.sendQueue(c, data)
}

// Send stands in for the wallets of the transactions' senders. Those of one sender land in order.
func (c *Client) Send(ctx context.Context, transactions []execution.Message) error {
	return c.call(ctx, http.MethodPost, "transactions", transactions, &struct{}{})
}

func (s *server) sendTransactions(c *call) error {
	var transactions []execution.Message
	if err := json.Unmarshal(c.body, &transactions); err != nil {
		return badRequest(err)
	}
	for len(transactions) > 0 {
		sender := transactions[0].From
		var calls []anchor.Call
		for ; len(transactions) > 0 && transactions[0].From == sender; transactions = transactions[1:] {
			calls = append(calls, transactions[0].Call())
		}
		s.Ledger.SubmitFrom(sender, calls...)
	}
	return sendJSON(c, struct{}{})
}
