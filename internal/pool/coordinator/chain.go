package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

// Beacon is what a pool asks of a beacon node.
type Beacon interface {
	beacon.ForkSource
	Witnesses() []beacon.Witness
	Justified(ctx context.Context, present duty.Epoch) (duty.Epoch, error)
	Validators(context.Context, []tbls.PublicKey) (map[tbls.PublicKey]beacon.ValidatorState, error)
	Liveness(context.Context, duty.Epoch, []duty.ValidatorIndex) (map[duty.ValidatorIndex]bool, error)
	Rewards(context.Context, duty.Epoch, []duty.ValidatorIndex) ([]beacon.Reward, error)
	Accounts(context.Context, []duty.ValidatorIndex, ...beacon.ValidatorStatus) ([]beacon.Account, error)
	Withdrawn(context.Context, []tbls.PublicKey) ([]tbls.PublicKey, error)
	SignedDeposits(context.Context, []tbls.PublicKey, duty.Version) (map[tbls.PublicKey]bool, error)
	PQRegistrations(context.Context) ([]beacon.PQRegistration, error)
	RequestState(context.Context) (beacon.RequestState, error)
	QueuedDeposits(context.Context) (beacon.DepositQueue, error)
	PooledExits(context.Context) (map[duty.ValidatorIndex]bool, error)
}

// ChainSpec returns the pool's chain spec. It fails while a test network's pool has no genesis time.
func (p *Pool) ChainSpec() (duty.ChainSpec, error) {
	if p.folder.Genesis() == 0 {
		return duty.ChainSpec{}, folder.ErrNoGenesis
	}
	return p.Definition().SpecWithGenesis(p.folder.Genesis()), nil
}

// Chain returns the pool's chain, once a beacon node has agreed with it.
func (p *Pool) Chain(ctx context.Context) (*duty.Chain, error) {
	if p.Beacon == nil {
		return nil, errors.New("this needs a beacon node: name one with --beacon")
	}
	if _, err := p.ChainSpec(); err != nil {
		return nil, err
	}
	chain, err := p.Beacon.Chain(ctx)
	if err != nil {
		return nil, fmt.Errorf("the beacon node: %w", err)
	}
	ours := p.Definition().Network.GenesisValidatorsRoot
	if chain.GenesisValidatorsRoot != ours {
		return nil, fmt.Errorf("the beacon node is on network %v, and the pool on %v",
			chain.GenesisValidatorsRoot, ours)
	}
	return chain, nil
}

// presentChain is Chain for whatever the forks decide.
func (p *Pool) presentChain(ctx context.Context) (*duty.Chain, error) {
	if _, err := p.Chain(ctx); err != nil {
		return nil, err
	}
	return beacon.PresentChain(ctx, p.Beacon)
}

// OnChain returns the states of those keys that the chain knows, from a node that is in sync and at the present.
func (p *Pool) OnChain(ctx context.Context, keys []tbls.PublicKey) (map[tbls.PublicKey]beacon.ValidatorState, error) {
	if _, err := p.presentChain(ctx); err != nil { // from now on, a node that is syncing is asked last
		return nil, err
	}
	states, err := p.Beacon.Validators(ctx, keys)
	if err != nil {
		return nil, fmt.Errorf("the beacon node: %w", err)
	}
	return states, nil
}

func (p *Pool) now(ctx context.Context) (planner.Present, error) {
	ctx, cancel := context.WithTimeout(ctx, max(p.Timeout, calls.DefaultTimeout))
	defer cancel()
	for {
		state, err := p.askPresent(ctx)
		if err == nil || !state.Begun || ctx.Err() != nil {
			return state, err
		}
		// An epoch that ended while we asked may rightly be justified in the answer, so that is no failure of the node.
		if slot, _ := state.SlotAt(time.Now()); state.EpochOf(slot) == state.EpochOf(state.Slot) {
			return state, err
		}
	}
}

func (p *Pool) askPresent(ctx context.Context) (state planner.Present, err error) {
	state.Chain, err = p.Chain(ctx)
	if err != nil {
		return state, err
	}
	slots, err := p.Beacon.CurrentSlot(ctx)
	if err != nil {
		return state, fmt.Errorf("the beacon node: %w", err)
	}
	state.Slot, state.Begun = state.SlotAt(time.Now())
	if state.Slot > slots.Latest+1 || slots.Latest > state.Slot+1 {
		return state, fmt.Errorf("the beacon node is in slot %d, but our clock says %d: check both clocks",
			slots.Latest, state.Slot)
	}
	if !state.Begun {
		return state, nil
	}
	state.Justified, err = p.Beacon.Justified(ctx, state.EpochOf(max(state.Slot, slots.Latest)))
	if err != nil {
		return state, fmt.Errorf("the beacon node: %w", err)
	}
	return state, nil
}

// Payer returns the address and the balance, in wei, of the account that pays for the pool's records.
func (p *Pool) Payer(ctx context.Context) (duty.Address, *big.Int, error) {
	payer, err := p.newCommand(ctx).sender.Wallet()
	if err != nil {
		return duty.Address{}, nil, err
	}
	if err := p.findNode(ctx); err != nil {
		return payer.Address(), nil, err
	}
	balance, err := p.Execution.Balance(ctx, payer.Address())
	return payer.Address(), balance, err
}

// EmptyPayer sends the ether of that account to another, once confirm agrees. It returns how many wei it has sent.
func (p *Pool) EmptyPayer(ctx context.Context, to duty.Address, confirm func(balance *big.Int) error) (*big.Int, error) {
	if err := p.findNode(ctx); err != nil {
		return new(big.Int), err
	}
	c := p.newCommand(ctx)
	if noted, err := p.folder.Notices(); err != nil || len(noted) > 0 { // the sweep would take a notice's place, and its gas
		if err := cmp.Or(c.read(), c.sender.CheckNotices()); err != nil {
			return new(big.Int), err
		}
	}
	return c.sender.Sweep(ctx, to, confirm)
}

// Deploy puts the contracts at their fixed addresses, and waits until that is final, since operators read a contract
// only at a final block. It returns how many the chain lacked. All pools of a network share them.
func (p *Pool) Deploy(ctx context.Context) (deployed int, _ error) {
	if err := p.findNode(ctx); err != nil {
		return 0, err
	}
	return p.newCommand(ctx).sender.Deploy(ctx)
}
