package chain

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
)

// This file has the end of a validator's life. An exit, a consolidation and a slashing all give it an exit epoch.
// Some epochs after that it is withdrawable. Its balance then goes to the target of its consolidation, or the sweep
// pays it out in the next epoch. Credentials of type 0x00 name no address, and are never paid.

const (
	// WithdrawalEpochs is Ethereum's MIN_VALIDATOR_WITHDRAWABILITY_DELAY.
	WithdrawalEpochs = 256
	// slashedWaitsLonger is EPOCHS_PER_SLASHINGS_VECTOR, in units of that delay.
	slashedWaitsLonger = 32

	blsPrefix         = 0
	executionPrefix   = 1
	compoundingPrefix = 2
)

// BareKeysAddress is the withdrawal address of the validators that Client.Add makes.
var BareKeysAddress = duty.Address{0: 0xba, 19: 0x4e}

func credentialsOf(prefix byte, address duty.Address) duty.Root {
	credentials := duty.Root{prefix}
	copy(credentials[12:], address[:])
	return credentials
}

// isSlashed is never true of a validator of the scenario's plan: the scenario still counts its duties after more than
// f Byzantine members have got it slashed.
func (s *server) isSlashed(v duty.ValidatorIndex) bool {
	return int(v) >= s.world.active.founders && (s.recorder.slashed(v) || s.registry.account(v).slashedElsewhere)
}

func (s *server) withdrawalDelay() duty.Epoch {
	return duty.Epoch(cmp.Or(s.WithdrawalEpochs, WithdrawalEpochs))
}

// activeEpochs is that of the active set, as the state of one epoch has it.
func (s *server) activeEpochs(v duty.ValidatorIndex, state duty.Epoch) (activation, exit duty.Epoch) {
	activation, exit = s.world.active.activeEpochs(v)
	if a := s.registry.account(v); a.exitedAtIzar && state < s.world.IzarEpoch() {
		exit = a.exitBeforeIzar
	}
	return activation, exit
}

// withdrawableEpoch returns ethspec.Never for a validator that is not leaving.
func (s *server) withdrawableEpoch(v duty.ValidatorIndex, state duty.Epoch) duty.Epoch {
	_, exit := s.activeEpochs(v, state)
	if exit == ethspec.Never {
		return ethspec.Never
	}
	if fork := s.world.IzarEpoch(); state >= fork && s.registry.account(v).exitedAtIzar {
		return fork + unregisteredEpochs
	}
	delay := s.withdrawalDelay()
	if s.isSlashed(v) {
		delay *= slashedWaitsLonger
	}
	return exit + delay
}

func (s *server) isPaidOut(v duty.ValidatorIndex, epoch duty.Epoch) bool {
	return epoch > s.withdrawableEpoch(v, epoch) && s.registry.account(v).credentials[0] != blsPrefix
}

// balance returns a validator's deposits and what was consolidated into it, less what was withdrawn.
func (s *server) balance(v duty.ValidatorIndex, epoch duty.Epoch) uint64 {
	if s.isPaidOut(v, epoch) {
		return 0
	}
	return s.unpaid(v, epoch)
}

// effectiveBalance has no hysteresis.
func (s *server) effectiveBalance(v duty.ValidatorIndex, epoch duty.Epoch) uint64 {
	a := s.registry.account(v)
	most := a.capGwei()
	if epoch >= s.world.IzarEpoch() {
		most = a.izarCapGwei
	}
	return min(s.balance(v, epoch)/gweiPerEther*gweiPerEther, most)
}

// unpaid returns the balance that a validator has, or had before it was paid out.
func (s *server) unpaid(v duty.ValidatorIndex, epoch duty.Epoch) uint64 {
	a := s.registry.account(v)
	gwei := a.gwei - a.pendingGwei(0) + a.pendingGwei(epoch)
	if epoch >= s.world.IzarEpoch() {
		gwei += uint64(a.movedAtIzar)
	}
	for _, source := range a.sources {
		if s.isPaidOut(source, epoch) && !s.isSlashed(source) {
			gwei += s.unpaid(source, epoch)
		}
	}
	return gwei
}

// change edits the account of a known validator.
func (r *registry) change(v duty.ValidatorIndex, edit func(*account)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	edit(&r.accounts[v])
}

// Departure is how a validator is made to leave with no signature by its key.
type Departure struct {
	Key tbls.PublicKey `json:"pubkey"`
	// Caller sends the request to the execution layer. It must be the validator's withdrawal address.
	Caller duty.Address `json:"caller"`
	// Target makes the request a consolidation (EIP-7251). With none, it is an exit (EIP-7002).
	// A validator that is its own target stays, and changes to credentials of type 0x02.
	Target tbls.PublicKey `json:"target"`
	// Slashed stands for a block with the proof of an offence by another client. It needs no caller.
	Slashed bool `json:"slashed"`
}

// Depart makes a validator leave. Ethereum takes the fee for a bad request and ignores it; here it is an error.
func (c *Client) Depart(ctx context.Context, departure Departure) error {
	return c.call(ctx, http.MethodPost, "departures", departure, &struct{}{})
}

func (s *server) depart(c *call) error {
	var departure Departure
	if err := json.Unmarshal(c.body, &departure); err != nil {
		return badRequest(err)
	}
	if err := s.carryOut(departure, c.view.epoch()); err != nil {
		return badRequest(err)
	}
	return sendJSON(c, struct{}{})
}

func (s *server) carryOut(departure Departure, now duty.Epoch) error {
	v, err := s.ongoing(departure.Key, now)
	if err != nil {
		return err
	}
	credentials := s.registry.account(v).credentials
	switch {
	case departure.Slashed:
		s.registry.change(v, func(a *account) { a.slashedElsewhere = true })
		s.landed.noteSlashing(v, now)
	case credentials[0] == blsPrefix || duty.Address(credentials[12:]) != departure.Caller:
		return fmt.Errorf("%v is not the withdrawal address of validator %d", departure.Caller, v)
	case departure.Target == departure.Key:
		s.registry.change(v, func(a *account) { a.credentials[0] = compoundingPrefix })
		return nil
	case departure.Target != tbls.PublicKey{}:
		target, err := s.ongoing(departure.Target, now)
		if err != nil {
			return err
		}
		if s.registry.account(target).credentials[0] != compoundingPrefix {
			return fmt.Errorf("the target, validator %d, has no credentials of type 0x02", target)
		}
		s.registry.change(target, func(a *account) { a.sources = append(a.sources, v) })
	}
	s.world.active.leave(v, now+Lookahead)
	return nil
}

// ongoing returns the index of a validator that is active, and is not leaving.
func (s *server) ongoing(key tbls.PublicKey, now duty.Epoch) (duty.ValidatorIndex, error) {
	v, known, _ := s.registry.find(key.String())
	if !known {
		return 0, fmt.Errorf("%v is no validator on this chain", key)
	}
	if status := s.status(v, now); status != "active_ongoing" {
		return 0, fmt.Errorf("validator %d is %s", v, status)
	}
	return v, nil
}
