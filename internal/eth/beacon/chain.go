package beacon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

var (
	// ErrNoGenesis means that the node is up, but its chain has not begun.
	ErrNoGenesis = errors.New("genesis is not known yet")
	// ErrWrongNetwork means that every node is on another network.
	ErrWrongNetwork = errors.New("wrong network")

	errOtherChain = errors.New("it is refused")
)

type genesis struct {
	Time           uint32       `json:"genesis_time,string"`
	ValidatorsRoot duty.Root    `json:"genesis_validators_root"`
	ForkVersion    duty.Version `json:"genesis_fork_version"`
}

// spec holds what we use of the node's configuration. The narrow types keep arithmetic on time from overflowing.
type spec struct {
	SlotMS         uint32 `json:"SLOT_DURATION_MS,string"`
	SlotSeconds    uint16 `json:"SECONDS_PER_SLOT,string"`
	SlotsPerEpoch  uint16 `json:"SLOTS_PER_EPOCH,string"`
	AttestationDue uint16 `json:"ATTESTATION_DUE_BPS,string"`
	AggregateDue   uint16 `json:"AGGREGATE_DUE_BPS,string"`

	Aggregators     uint16 `json:"TARGET_AGGREGATORS_PER_COMMITTEE,string"`
	SyncAggregators uint16 `json:"TARGET_AGGREGATORS_PER_SYNC_SUBCOMMITTEE,string"`
	SyncSize        uint16 `json:"SYNC_COMMITTEE_SIZE,string"`
	SyncPeriod      uint16 `json:"EPOCHS_PER_SYNC_COMMITTEE_PERIOD,string"`

	Altair    *duty.Version `json:"ALTAIR_FORK_VERSION"`
	Bellatrix *duty.Version `json:"BELLATRIX_FORK_VERSION"`
	Capella   *duty.Version `json:"CAPELLA_FORK_VERSION"`
	Deneb     *duty.Version `json:"DENEB_FORK_VERSION"`
	Electra   *duty.Version `json:"ELECTRA_FORK_VERSION"`
	Fulu      *duty.Version `json:"FULU_FORK_VERSION"`
}

type fork struct {
	Version duty.Version `json:"current_version"`
	Epoch   duty.Epoch   `json:"epoch,string"`
}

// Require refuses the nodes of any other network. It comes before all other calls; without it, the first node to answer sets the network.
func (c *Client) Require(network duty.Network) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.required = &network
}

// Chain returns the nodes' chain, with the deadlines of its specification. It is the same one every time, and Follow keeps its forks current.
func (c *Client) Chain(ctx context.Context) (*duty.Chain, error) {
	chain, err := ask(ctx, c, func(context.Context, *node) (*duty.Chain, error) { return c.chain.Load(), nil })
	mayBeOurs := func(n *node) bool { return !errors.Is(n.snapshot().problem, errOtherChain) }
	if err != nil && !slices.ContainsFunc(c.nodes(), mayBeOurs) {
		return nil, fmt.Errorf("%w: %w", ErrWrongNetwork, err)
	}
	return chain, err
}

// admit returns why a node may not be used. It has to prove its network again after each loss of contact.
func (c *Client) admit(ctx context.Context, n *node) error {
	if n.snapshot().admitted {
		return nil
	}
	return c.examine(ctx, n)
}

// examine reads a node's network and its forks.
func (c *Client) examine(ctx context.Context, n *node) error {
	losses := n.snapshot().losses
	theirs, err := n.readChain(ctx)
	if err != nil {
		return err
	}
	if err := c.adopt(n, theirs); err != nil {
		err = fmt.Errorf("beacon node %s: %w: %w", n.name, errOtherChain, err)
		n.distrust(err)
		n.update(func(h *health) { h.clock = ClockReading{} })
		return err
	}
	n.update(func(h *health) { h.admitted = h.admitted || h.losses == losses })
	return nil
}

func (n *node) readChain(ctx context.Context) (*duty.Chain, error) {
	r := request{path: "/eth/v1/beacon/genesis"}
	g, err := callForData[genesis](ctx, n, r)
	if refusedWith(err, http.StatusNotFound) {
		return nil, n.failed(r, ErrNoGenesis)
	} else if err != nil {
		return nil, err
	}
	forks, err := callForData[[]fork](ctx, n, request{path: "/eth/v1/config/fork_schedule"})
	if err != nil {
		return nil, err
	}
	r = request{path: "/eth/v1/config/spec"}
	s, err := callForData[spec](ctx, n, r)
	if err != nil {
		return nil, err
	}
	chain, err := newChain(g, s, forks)
	if err != nil {
		return nil, n.failed(r, err)
	}
	return chain, nil
}

// adopt compares a node's chain with ours, and takes in the node's forks.
// A fork counts from the earliest epoch that any node gives, so one node that has not been upgraded cannot hide the fork.
func (c *Client) adopt(n *node, theirs *duty.Chain) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	network := theirs.Network()
	if want := cmp.Or(c.required, &network); network != *want {
		return fmt.Errorf("it is on network %v with genesis fork %v, not on %v with %v",
			network.GenesisValidatorsRoot, network.GenesisForkVersion, want.GenesisValidatorsRoot, want.GenesisForkVersion)
	}
	ours := cmp.Or(c.chain.Load(), theirs)
	if !theirs.Genesis.Equal(ours.Genesis) || theirs.SlotLength != ours.SlotLength || theirs.SlotsPerEpoch != ours.SlotsPerEpoch {
		return fmt.Errorf("its chain began at %v with epochs of %d slots of %v, and ours at %v with %d of %v",
			theirs.Genesis.UTC(), theirs.SlotsPerEpoch, theirs.SlotLength, ours.Genesis.UTC(), ours.SlotsPerEpoch, ours.SlotLength)
	}
	c.required, c.schedules[n] = &network, theirs.Forks()
	var all []duty.Fork
	for _, other := range c.nodes() {
		for _, f := range c.schedules[other] {
			if i := slices.IndexFunc(all, func(seen duty.Fork) bool { return seen.Version == f.Version }); i >= 0 {
				all[i].Epoch, all[i].Name = min(all[i].Epoch, f.Epoch), cmp.Or(all[i].Name, f.Name)
			} else {
				all = append(all, f)
			}
		}
	}
	ours.SetForks(all)
	c.chain.Store(ours)
	return nil
}

func newChain(g genesis, s spec, forks []fork) (*duty.Chain, error) {
	const wholeSlot = 10_000 // basis points
	slot := cmp.Or(time.Duration(s.SlotMS)*time.Millisecond, time.Duration(s.SlotSeconds)*time.Second)
	part := func(points uint16) time.Duration { return slot / wholeSlot * time.Duration(points) }
	chain := &duty.Chain{
		Genesis:                  time.Unix(int64(g.Time), 0),
		SlotLength:               slot,
		SlotsPerEpoch:            uint64(s.SlotsPerEpoch),
		Deadline:                 cmp.Or(part(s.AggregateDue), slot*2/3),
		ProposalDeadline:         cmp.Or(part(s.AttestationDue), slot/3),
		GenesisValidatorsRoot:    g.ValidatorsRoot,
		GenesisForkVersion:       g.ForkVersion,
		CapellaVersion:           *cmp.Or(s.Capella, &g.ForkVersion),
		AggregatorsPerCommittee:  uint64(s.Aggregators),
		AggregatorsPerSyncSubnet: uint64(s.SyncAggregators),
		SyncCommitteeSize:        uint64(s.SyncSize),
		SyncPeriod:               duty.Epoch(s.SyncPeriod),
	}
	switch {
	case g.Time == 0 || slot == 0 || chain.SlotsPerEpoch == 0:
		return nil, errors.New("it gives no genesis time, slot length or epoch length")
	case chain.ProposalDeadline >= chain.Deadline || chain.Deadline > slot:
		return nil, errors.New("its attestations are not due before its aggregates, within the slot")
	case s.SyncSize != 0 && (s.SyncSize < duty.SyncSubnets || s.SyncPeriod == 0):
		return nil, errors.New("its sync committee is too small, or has no period")
	}
	chain.SetForks(s.schedule(g.ForkVersion, forks))
	return chain, nil
}

// schedule lists forks from the oldest to the newest, whatever order the node gave, and names those that we sign for.
// A change of blob parameters may be listed too. It repeats a version, and changes no signature.
func (s spec) schedule(first duty.Version, forks []fork) []duty.Fork {
	known := []*duty.Version{s.Fulu, s.Electra, s.Deneb, s.Capella, s.Bellatrix, s.Altair, &first}
	age := func(v duty.Version) int { // -1 for one that is newer than all
		return slices.IndexFunc(known, func(k *duty.Version) bool { return k != nil && *k == v })
	}
	names := map[int]string{0: duty.Fulu, 1: duty.Electra}
	var schedule []duty.Fork
	for _, f := range forks {
		if f.Epoch <= maxSlot { // else it has no date yet
			schedule = append(schedule, duty.Fork{Name: names[age(f.Version)], Version: f.Version, Epoch: f.Epoch})
		}
	}
	slices.SortStableFunc(schedule, func(a, b duty.Fork) int { return age(b.Version) - age(a.Version) })
	return schedule
}
