package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Beacon is what a pool asks of a beacon node.
type Beacon interface {
	Chain(context.Context) (*duty.Chain, error)
	CurrentSlot(context.Context) (beacon.Slots, error)
	HeadSlot() duty.Slot // as CurrentSlot has found it
	Justified(ctx context.Context, present duty.Epoch) (duty.Epoch, error)
	Validators(context.Context, []tbls.PublicKey) (map[tbls.PublicKey]beacon.ValidatorState, error)
	Withdrawn(context.Context, []tbls.PublicKey) ([]tbls.PublicKey, error)
}

// chainState is the chain's present slot by our clock, and the epoch that the beacon node reports as justified.
type chainState struct {
	*duty.Chain
	begun     bool
	slot      duty.Slot
	justified duty.Epoch
}

func (state chainState) epoch() duty.Epoch { return state.EpochOf(state.slot) }

// ChainSpec returns the pool's chain spec. A pool that is older than its test network's genesis takes the genesis time
// that 2f+1 of its witnesses have confirmed in their records. Until then it has none, and ChainSpec fails.
func (p *Pool) ChainSpec() (duty.ChainSpec, error) {
	definition := p.Definition()
	if definition.ChainSpec.GenesisTime != 0 {
		return definition.ChainSpec, nil
	}
	present := p.State().Witnesses.IDs()
	if genesis := p.genesisConfirmedBy(present); genesis != 0 {
		return definition.SpecWithGenesis(genesis), nil
	}
	// New witnesses may have confirmed none yet. The earlier ones' time then stands, unless one of them says otherwise.
	for _, earlier := range slices.Backward(p.allWitnesses()) {
		genesis := p.genesisConfirmedBy(earlier)
		differs := func(id cluster.OperatorID) bool { return p.genesisOf(id) != 0 && p.genesisOf(id) != genesis }
		if genesis != 0 && !slices.ContainsFunc(present, differs) {
			return definition.SpecWithGenesis(genesis), nil
		}
	}
	return duty.ChainSpec{}, errors.New("the pool is older than its network's genesis: " +
		"have the witnesses confirm the chain spec, and add their new records with `splitkey pool add`")
}

func (p *Pool) genesisOf(id cluster.OperatorID) uint32 { return p.record(id).ChainSpec().GenesisTime }

// genesisConfirmedBy returns the time that 2f+1 of some witnesses have confirmed, or zero.
func (p *Pool) genesisConfirmedBy(witnesses []cluster.OperatorID) uint32 {
	confirmedBy := map[uint32]int{}
	for _, id := range witnesses {
		genesis := p.genesisOf(id)
		confirmedBy[genesis]++
		if genesis != 0 && confirmedBy[genesis] > 2*cluster.Tolerated(len(witnesses)) {
			return genesis
		}
	}
	return 0
}

// allWitnesses returns each set of witnesses that the log has had, oldest first.
func (p *Pool) allWitnesses() [][]cluster.OperatorID {
	sets := [][]cluster.OperatorID{p.Definition().Witnesses}
	for _, entry := range p.log.Entries() {
		if takeover := entry.Takeover(); takeover != nil {
			sets = append(sets, takeover.Witnesses)
		} else if entry.Mandate != nil && len(entry.Mandate.Witnesses) > 0 {
			sets = append(sets, entry.Mandate.Witnesses)
		}
	}
	return sets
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

// OnChain returns the states of those keys that the chain knows, from a node that is in sync.
func (p *Pool) OnChain(ctx context.Context, keys []tbls.PublicKey) (map[tbls.PublicKey]beacon.ValidatorState, error) {
	if _, err := p.Chain(ctx); err != nil {
		return nil, err
	}
	if _, err := p.Beacon.CurrentSlot(ctx); err != nil { // from now on, a node that is syncing is asked last
		return nil, fmt.Errorf("the beacon node: %w", err)
	}
	states, err := p.Beacon.Validators(ctx, keys)
	if err != nil {
		return nil, fmt.Errorf("the beacon node: %w", err)
	}
	return states, nil
}

// checkHeadIsRecent is for what must not rest on old states. It follows OnChain.
func (p *Pool) checkHeadIsRecent(ctx context.Context) error {
	chain, err := p.Chain(ctx)
	if err != nil {
		return err
	}
	if slot, _ := chain.SlotAt(time.Now()); p.Beacon.HeadSlot()+duty.Slot(chain.SlotsPerEpoch) < slot {
		return fmt.Errorf("the beacon node's head is of slot %d, and this is slot %d: it may be stuck, so name another",
			p.Beacon.HeadSlot(), slot)
	}
	return nil
}

func (p *Pool) now(ctx context.Context) (state chainState, err error) {
	ctx, cancel := context.WithTimeout(ctx, max(p.Timeout, DefaultTimeout))
	defer cancel()
	state.Chain, err = p.Chain(ctx)
	if err != nil {
		return state, err
	}
	slots, err := p.Beacon.CurrentSlot(ctx)
	if err != nil {
		return state, fmt.Errorf("the beacon node: %w", err)
	}
	state.slot, state.begun = state.SlotAt(time.Now())
	if state.slot > slots.Latest+1 || slots.Latest > state.slot+1 {
		return state, fmt.Errorf("the beacon node is in slot %d, but our clock says %d: check both clocks",
			slots.Latest, state.slot)
	}
	if !state.begun {
		return state, nil
	}
	state.justified, err = p.Beacon.Justified(ctx, state.EpochOf(max(state.slot, slots.Latest)))
	if err != nil {
		return state, fmt.Errorf("the beacon node: %w", err)
	}
	return state, nil
}
