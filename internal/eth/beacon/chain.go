package beacon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

var (
	// ErrNoGenesis means that the node is up, but its chain has not begun.
	ErrNoGenesis = errors.New("genesis is not known yet")
	// ErrWrongNetwork means that every node is on another network.
	ErrWrongNetwork = errors.New("wrong network")
	// ErrNoChainSpec means that Require was not called.
	ErrNoChainSpec = errors.New("nobody has confirmed this network's chain spec")

	errOtherChain   = errors.New("it is not used")
	errOtherNetwork = errors.New("it is on another network")
)

type genesis struct {
	Time           uint32       `json:"genesis_time,string"`
	ValidatorsRoot duty.Root    `json:"genesis_validators_root"`
	ForkVersion    duty.Version `json:"genesis_fork_version"`
}

// spec holds what we use of the node's configuration.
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
	Gloas     *duty.Version `json:"GLOAS_FORK_VERSION"`
	Heze      *duty.Version `json:"HEZE_FORK_VERSION"`
	Izar      *duty.Version `json:"IZAR_FORK_VERSION"`

	dated      []fork // every fork to which the configuration gives an epoch
	blobLimits []duty.Limit
}

// Claim is what one node says that its chain is.
type Claim struct {
	Network duty.Network
	Spec    duty.ChainSpec

	forks      []duty.Fork
	blobLimits []duty.Limit
}

// Require fixes the client's chain, and must come before any request but ReadClaims.
// A node of another network is not used. Nor is a node by which slots or epochs begin at other times.
// What a node says of the rest of the chain spec is ignored.
// The chain has no forks yet, so after a repeat each node must show its own again.
func (c *Client) Require(network duty.Network, spec duty.ChainSpec) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.nodes() {
		n.update(func(h *health) { h.admitted = false })
	}
	c.hasAwaited.Store(false)
	c.spec = spec
	c.chain.Store(duty.NewChain(network, spec))
}

// ReadClaims returns what the nodes say of their chain, for a person to confirm. It fails if two nodes differ,
// or if none answers.
func (c *Client) ReadClaims(ctx context.Context) (Claim, error) { return c.readClaims(ctx, time.Hour) }

// readClaims gives the other nodes a grace after the first answer.
func (c *Client) readClaims(ctx context.Context, grace time.Duration) (Claim, error) {
	nodes := c.nodes()
	claims := make([]Claim, len(nodes))
	errs := fanout.Briefly(ctx, len(nodes), grace, func(ctx context.Context, i int) (err error) {
		claims[i], err = nodes[i].readClaim(ctx)
		return err
	}, nil)
	first := slices.Index(errs, nil)
	if first < 0 {
		return Claim{}, errors.Join(errs...)
	}
	for i, other := range claims {
		if errs[i] == nil && (other.Network != claims[first].Network || other.Spec != claims[first].Spec) {
			return Claim{}, fmt.Errorf("beacon nodes %s and %s differ on the network or its chain spec: ask each alone",
				nodes[first].name, nodes[i].name)
		}
	}
	return claims[first], nil
}

// TakeNodesWord is Require with whatever the nodes claim. It is only for a caller that signs nothing.
func (c *Client) TakeNodesWord(ctx context.Context) error {
	claim, err := c.readClaims(ctx, time.Second) // each node must show the same again before it is used
	if err == nil {
		c.Require(claim.Network, claim.Spec)
	}
	return err
}

// Chain returns the chain that Require has fixed, once a node has agreed with it and named its forks.
// It is the same chain every time, and Reexamine keeps its forks current.
func (c *Client) Chain(ctx context.Context) (*duty.Chain, error) {
	c.awaitAllNodes(ctx)
	chain, err := ask(ctx, c, func(context.Context, *node) (*duty.Chain, error) { return c.chain.Load(), nil })
	mayBeOurs := func(n *node) bool { return !errors.Is(n.snapshot().problem, errOtherNetwork) }
	if err != nil && !slices.ContainsFunc(c.nodes(), mayBeOurs) {
		return nil, fmt.Errorf("%w: %w", ErrWrongNetwork, err)
	}
	return chain, err
}

// TakeAnyNodesForks is for a caller that acts on the forks at once, and signs no duty. A fork then counts if any node has
// named it, since the others may not be upgraded, and Chain waits for all of them. Call it before any request.
func (c *Client) TakeAnyNodesForks() { c.takesAnyFork = true }

// awaitAllNodes waits only once for each Require, and leaves half of ctx's time to the caller.
func (c *Client) awaitAllNodes(ctx context.Context) {
	patience := 3 * time.Second
	if !c.takesAnyFork || len(c.nodes()) == 1 || c.hasAwaited.Swap(true) {
		return
	}
	if deadline, bounded := ctx.Deadline(); bounded {
		patience = min(patience, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	c.Reexamine(ctx)
}

// furthestForks returns what that node has said which names the most forks that have come, and then the most in all.
// A node that has since fallen silent counts too. A tie goes to the one given.
func (c *Client) furthestForks(furthest health, present duty.Epoch) health {
	count := func(h health, upTo duty.Epoch) int {
		versions := map[duty.Version]bool{} // a change of blob parameters repeats one
		for _, f := range h.forks {
			if f.Epoch <= upTo {
				versions[f.Version] = true
			}
		}
		return len(versions)
	}
	for _, n := range c.nodes() {
		seen := n.snapshot()
		if cmp.Or(count(seen, present)-count(furthest, present), count(seen, maxSlot)-count(furthest, maxSlot)) > 0 {
			furthest = seen
		}
	}
	return furthest
}

// ForkSource is what PresentChain asks of a Client.
type ForkSource interface {
	Chain(context.Context) (*duty.Chain, error)
	CurrentSlot(context.Context) (Slots, error)
	HeadSlot() duty.Slot
}

// PresentChain is Chain for whatever the forks decide. A node that was not upgraded lacks a fork, and is stuck after it.
// So this fails unless a node in sync has a block of this epoch, or of the last few slots.
func PresentChain(ctx context.Context, nodes ForkSource) (*duty.Chain, error) {
	chain, err := nodes.Chain(ctx)
	if err != nil {
		return nil, err
	}
	present, _ := chain.SlotAt(time.Now())
	if _, err := nodes.CurrentSlot(ctx); err != nil {
		return nil, err
	}
	if head := nodes.HeadSlot(); head+maxHeadAge < present && chain.EpochOf(head) < chain.EpochOf(present) {
		return nil, fmt.Errorf("the beacon node's head is of slot %d, and this is slot %d: it may be stuck, so name another", head, present)
	}
	return chain, nil
}

// admit returns why a node may not be used. It has to show its chain again after each loss of contact.
func (c *Client) admit(ctx context.Context, n *node) error {
	if n.snapshot().admitted {
		return nil
	}
	return c.examine(ctx, n)
}

// Reexamine reads each node's chain and forks again, so that a wrong or old schedule does not last.
// Follow calls it once an epoch, and so must any other lasting user. Other requests report a node's failures.
func (c *Client) Reexamine(ctx context.Context) {
	nodes := c.nodes()
	fanout.Over(len(nodes), len(nodes), func(i int) { _ = c.examine(ctx, nodes[i]) })
}

// examine holds a node's chain against ours, and reads the node's forks.
func (c *Client) examine(ctx context.Context, n *node) error {
	losses := n.snapshot().losses
	claim, err := n.readClaim(ctx)
	if err != nil {
		return err
	}
	defer c.chooseForks()
	if err := c.checkClaim(claim); err != nil {
		err = fmt.Errorf("beacon node %s: %w: %w", n.name, errOtherChain, err)
		n.distrust(err)
		n.update(func(h *health) { h.clock = ClockReading{} })
		return err
	}
	n.update(func(h *health) {
		h.admitted = h.admitted || h.losses == losses
		h.forks, h.blobLimits = claim.forks, claim.blobLimits
	})
	return nil
}

func (n *node) readClaim(ctx context.Context) (Claim, error) {
	r := request{path: "/eth/v1/beacon/genesis"}
	g, err := callForData[genesis](ctx, n, r)
	if refusedWith(err, http.StatusNotFound) {
		return Claim{}, n.failed(r, ErrNoGenesis)
	} else if err != nil {
		return Claim{}, err
	}
	forks, err := callForData[[]fork](ctx, n, request{path: "/eth/v1/config/fork_schedule"})
	if err != nil {
		return Claim{}, err
	}
	r = request{path: "/eth/v1/config/spec"}
	s, err := callForData[spec](ctx, n, r)
	if err != nil {
		return Claim{}, err
	}
	claim, err := newClaim(g, s, forks)
	if err != nil {
		return Claim{}, n.failed(r, err)
	}
	return claim, nil
}

// checkClaim returns how a node's chain differs from ours.
func (c *Client) checkClaim(theirs Claim) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	chain := c.chain.Load()
	if chain == nil {
		return ErrNoChainSpec
	}
	switch {
	case theirs.Network.GenesisValidatorsRoot != chain.GenesisValidatorsRoot:
		return fmt.Errorf("%w: %v, not %v",
			errOtherNetwork, theirs.Network.GenesisValidatorsRoot, chain.GenesisValidatorsRoot)
	case theirs.Network.GenesisForkVersion != chain.GenesisForkVersion:
		return fmt.Errorf("its genesis fork version is %v, not %v",
			theirs.Network.GenesisForkVersion, chain.GenesisForkVersion)
	case !theirs.Spec.CountsSlotsLike(c.spec):
		return fmt.Errorf("it has %s, and our chain spec has %s", theirs.Spec.Timing(), c.spec.Timing())
	}
	return nil
}

func newClaim(g genesis, s spec, forks []fork) (Claim, error) {
	claim := Claim{
		Network: duty.Network{GenesisValidatorsRoot: g.ValidatorsRoot, GenesisForkVersion: g.ForkVersion},
		Spec: duty.ChainSpec{
			GenesisTime:              g.Time,
			SlotMS:                   cmp.Or(s.SlotMS, 1000*uint32(s.SlotSeconds)),
			SlotsPerEpoch:            s.SlotsPerEpoch,
			AttestationDue:           cmp.Or(s.AttestationDue, duty.UsualAttestationDue),
			AggregateDue:             cmp.Or(s.AggregateDue, duty.UsualAggregateDue),
			AggregatorsPerCommittee:  s.Aggregators,
			AggregatorsPerSyncSubnet: s.SyncAggregators,
			SyncCommitteeSize:        s.SyncSize,
			SyncPeriod:               s.SyncPeriod,
			CapellaVersion:           *cmp.Or(s.Capella, &g.ForkVersion),
		},
		forks:      s.schedule(g.ForkVersion, s.withUnlisted(forks)),
		blobLimits: s.blobLimits,
	}
	return claim, claim.Spec.Check()
}
