// Package requests works out what a pool's withdrawal addresses must send: the registrations and consolidations for Izar,
// and the requests that the chain takes today. It writes them as files for a wallet, and sends nothing.
//
// The chain ignores a bad request in silence, and takes a consolidation into a stranger's validator. So each request is
// first held against the chain's state.
package requests

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/izar"
	"github.com/splitkey/splitkey/internal/eth/request"
)

// Undated is the epoch of a fork that has no date.
const Undated duty.Epoch = math.MaxUint64

// Validator is what a pool knows of one of its validators.
type Validator struct {
	Key     tbls.PublicKey
	Members []cluster.OperatorID
	XMSS    *izar.Registration // nil unless the pool has the certificate of a leanXMSS key. Its cap is zero
	XMSSEnd duty.Epoch         // the first epoch for which that key has no leaves
	Halted  bool               // its members sign nothing, and make no key
	Stopped bool               // it is the pool's no more, and nobody signs with its leanXMSS key

	XMSSUnseen bool // the members were asked, and fewer than three show that key
	XMSSLost   bool // two of them answer without it
	// XMSSLacking are the members that answer, and lack their secrets or the table.
	XMSSLacking []cluster.OperatorID
}

// Stake is a validator as the chain has it.
type Stake struct {
	Validator // zero for one that is not the pool's
	beacon.ValidatorState
	Name       request.Name
	Activation duty.Epoch
	Gwei       uint64
	CapGwei    uint64 // zero before Izar

	LeavingGwei  uint64 // by pending withdrawals
	ArrivingGwei uint64 // by pending consolidations

	into  *Stake // the pool's validator into which its consolidation is pending, or nil
	spent bool   // its leanXMSS key is lost, or ends before Izar. XMSS is then nil, and it can get no other
}

func (s *Stake) String() string { return fmt.Sprintf("validator %d (%v)", s.Index, s.Key) }

func (s *Stake) hasAddress() bool {
	return s.Credentials[0] == deposit.Execution || s.Credentials[0] == deposit.Compounding
}

// Chain is the head state, as far as a pool's requests depend on it.
type Chain struct {
	Epoch, Heze, Izar duty.Epoch
	FinalSlot         duty.Slot
	ServiceEpochs     duty.Epoch

	Stakes  []*Stake // the pool's, by index
	Unknown int      // validators of the pool that the chain does not have
	// Unnamed are those of them that it may have after all, since Izar lists a validator under its leanXMSS key.
	Unnamed []tbls.PublicKey

	// ReadRegistrations fills these.
	Registrations []beacon.PQRegistration // in the state's order: the pool's, and those that concern them
	Others        []*Stake                // the strangers that those name

	stoppedKeys map[xmss.PublicKey]bool // the leanXMSS keys of stopped validators
}

// Read asks a node in sync about some validators.
func Read(ctx context.Context, node *beacon.Client, validators []Validator) (*Chain, error) {
	clock, err := node.Chain(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := node.CurrentSlot(ctx); err != nil {
		return nil, err
	}
	present, _ := clock.SlotAt(time.Now())
	if node.HeadSlot()+duty.Slot(clock.SlotsPerEpoch) < present {
		return nil, fmt.Errorf("the beacon node's head is of slot %d, and this is slot %d: it may be stuck, so name another", node.HeadSlot(), present)
	}
	state, err := node.RequestState(ctx)
	if err != nil {
		return nil, err
	}
	c := &Chain{
		Epoch: clock.EpochOf(present), Heze: forkEpoch(clock, "heze"), Izar: forkEpoch(clock, izar.Name),
		FinalSlot: clock.FirstSlot(state.Finalized), ServiceEpochs: state.ServiceEpochs,
	}
	c.stoppedKeys = map[xmss.PublicKey]bool{}
	for _, v := range validators {
		if v.Stopped && v.XMSS != nil {
			c.stoppedKeys[v.XMSS.Key] = true
		}
	}
	running := slices.DeleteFunc(slices.Clone(validators), func(v Validator) bool { return v.Stopped })
	if err := c.readStakes(ctx, node, running); err != nil {
		return nil, err
	}
	return c, c.addQueues(ctx, node, state)
}

func forkEpoch(clock *duty.Chain, name string) duty.Epoch {
	for _, f := range clock.Forks() {
		if f.Name == name {
			return f.Epoch
		}
	}
	return Undated
}

func (c *Chain) readStakes(ctx context.Context, node *beacon.Client, validators []Validator) error {
	keys := make([]tbls.PublicKey, len(validators))
	for i, v := range validators {
		keys[i] = v.Key
	}
	found, err := node.Validators(ctx, keys)
	if err != nil {
		return err
	}
	byIndex := map[duty.ValidatorIndex]Validator{}
	for _, v := range validators {
		if state, known := found[v.Key]; known {
			byIndex[state.Index] = v
		} else if c.Epoch >= c.Izar && v.XMSS == nil {
			c.Unnamed = append(c.Unnamed, v.Key)
		}
	}
	c.Unknown = len(validators) - len(byIndex)
	c.Stakes, err = readAccounts(ctx, node, slices.Collect(maps.Keys(byIndex)))
	for _, s := range c.Stakes {
		s.Validator = byIndex[s.Index]
		if s.XMSS != nil && (s.XMSSLost || s.XMSSEnd <= c.Epoch || s.XMSSEnd <= c.Izar && c.Izar != Undated) {
			s.XMSS, s.spent = nil, true
		}
		if name := beacon.ListedKey(s.Name); !name.UnderIzar() && tbls.PublicKey(name) != s.Key {
			return fmt.Errorf("the beacon node has given validator %d two keys: run this again", s.Index)
		}
	}
	return err
}

// readAccounts returns the stakes with these indices, in order.
func readAccounts(ctx context.Context, node *beacon.Client, indices []duty.ValidatorIndex) (stakes []*Stake, _ error) {
	indices = slices.Compact(slices.Sorted(slices.Values(indices)))
	accounts, err := node.Accounts(ctx, indices)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(accounts, func(a, b beacon.Account) int { return cmp.Compare(a.Index, b.Index) })
	if !slices.EqualFunc(accounts, indices, func(a beacon.Account, index duty.ValidatorIndex) bool { return a.Index == index }) {
		return nil, fmt.Errorf("the beacon node gave %d accounts, which are not the %d that were asked for", len(accounts), len(indices))
	}
	for _, a := range accounts {
		stakes = append(stakes, &Stake{
			ValidatorState: beacon.ValidatorState{Index: a.Index, Status: a.Status, Credentials: a.Validator.Credentials()},
			Name:           request.Name(a.Validator.PublicKey), Activation: a.Validator.Activation, Gwei: a.Gwei, CapGwei: a.Validator.CapGwei,
		})
	}
	return stakes, nil
}

func (c *Chain) addQueues(ctx context.Context, node *beacon.Client, state beacon.RequestState) error {
	for _, w := range state.Withdrawals {
		if s := find(c.Stakes, w.Validator); s != nil {
			s.LeavingGwei += w.Gwei
		}
	}
	ours := slices.DeleteFunc(state.Consolidations, func(p beacon.PendingConsolidation) bool { return find(c.Stakes, p.Target) == nil })
	var indices []duty.ValidatorIndex
	for _, p := range ours {
		indices = append(indices, p.Source)
	}
	sources, err := readAccounts(ctx, node, indices)
	if err != nil {
		return err
	}
	for _, p := range ours {
		find(c.Stakes, p.Target).ArrivingGwei += find(sources, p.Source).Gwei
		if source := find(c.Stakes, p.Source); source != nil {
			source.into = find(c.Stakes, p.Target)
		}
	}
	return nil
}

// find returns nil unless some stakes, which are in order, have the index.
func find(stakes []*Stake, index duty.ValidatorIndex) *Stake {
	at, found := slices.BinarySearchFunc(stakes, index, func(s *Stake, index duty.ValidatorIndex) int { return cmp.Compare(s.Index, index) })
	if !found {
		return nil
	}
	return stakes[at]
}

// TakesRegistrations reports whether Heze has come, and Izar has not.
func (c *Chain) TakesRegistrations() bool { return c.Heze <= c.Epoch && c.Epoch < c.Izar }

// ReadRegistrations adds the registrations for Izar, if the chain has any. They were read after its finality, so
// none counts as final too soon.
func (c *Chain) ReadRegistrations(ctx context.Context, node *beacon.Client) error {
	if !c.TakesRegistrations() {
		return nil
	}
	all, err := node.PQRegistrations(ctx)
	if err != nil {
		return err
	}
	concerned := map[duty.ValidatorIndex]bool{}
	for _, r := range all {
		if find(c.Stakes, r.Validator) != nil || find(c.Stakes, r.Target) != nil {
			concerned[r.Validator], concerned[r.Target] = true, true
		}
	}
	c.Registrations = slices.Clone(slices.DeleteFunc(all, func(r beacon.PQRegistration) bool { return !concerned[r.Validator] }))
	maps.DeleteFunc(concerned, func(index duty.ValidatorIndex, _ bool) bool { return find(c.Stakes, index) != nil })
	c.Others, err = readAccounts(ctx, node, slices.Collect(maps.Keys(concerned)))
	return err
}
