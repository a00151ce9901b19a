package beacon

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/splitkey/splitkey/internal/duty"
)

// ErrNoGenesis means that the node is up, but its chain has not begun.
var ErrNoGenesis = errors.New("beacon node: genesis is not known yet")

type genesis struct {
	Time           uint32       `json:"genesis_time,string"`
	ValidatorsRoot duty.Root    `json:"genesis_validators_root"`
	ForkVersion    duty.Version `json:"genesis_fork_version"`
}

// spec holds what we use of the node's configuration. The narrow types keep arithmetic on time from overflowing.
type spec struct {
	SlotMS         uint32        `json:"SLOT_DURATION_MS,string"`
	SlotSeconds    uint16        `json:"SECONDS_PER_SLOT,string"`
	SlotsPerEpoch  uint16        `json:"SLOTS_PER_EPOCH,string"`
	CapellaVersion duty.Version  `json:"CAPELLA_FORK_VERSION"`
	FuluVersion    *duty.Version `json:"FULU_FORK_VERSION"`
}

type fork struct {
	Version duty.Version `json:"current_version"`
	Epoch   duty.Epoch   `json:"epoch,string"`
}

type syncing struct {
	Head     duty.Slot `json:"head_slot,string"`
	Distance duty.Slot `json:"sync_distance,string"`
}

// Chain returns the node's network, with Deadline left zero.
func (c *Client) Chain(ctx context.Context) (*duty.Chain, error) {
	g, err := get[genesis](ctx, c, request{path: "/eth/v1/beacon/genesis"})
	if refusedWith(err, http.StatusNotFound) {
		return nil, ErrNoGenesis
	} else if err != nil {
		return nil, err
	}
	s, err := get[spec](ctx, c, request{path: "/eth/v1/config/spec"})
	if err != nil {
		return nil, err
	}
	forks, err := get[[]fork](ctx, c, request{path: "/eth/v1/config/fork_schedule"})
	if err != nil {
		return nil, err
	}
	return newChain(g, s, forks)
}

func newChain(g genesis, s spec, forks []fork) (*duty.Chain, error) {
	chain := &duty.Chain{
		Genesis:               time.Unix(int64(g.Time), 0),
		SlotLength:            cmp.Or(time.Duration(s.SlotMS)*time.Millisecond, time.Duration(s.SlotSeconds)*time.Second),
		SlotsPerEpoch:         uint64(s.SlotsPerEpoch),
		GenesisValidatorsRoot: g.ValidatorsRoot,
		GenesisForkVersion:    g.ForkVersion,
		CapellaVersion:        s.CapellaVersion,
	}
	if g.Time == 0 || chain.SlotLength == 0 || chain.SlotsPerEpoch == 0 {
		return nil, errors.New("beacon node: it gives no genesis time, slot length or epoch length")
	}
	schedule := []duty.Fork{{Version: g.ForkVersion}}
	for _, f := range forks {
		known := duty.Fork{Version: f.Version, Epoch: f.Epoch}
		if s.FuluVersion != nil && f.Version == *s.FuluVersion {
			known.Name = duty.Fulu
		}
		schedule = append(schedule, known)
	}
	chain.SetForks(schedule)
	return chain, nil
}

// CurrentSlot returns the slot that the node's own clock shows.
func (c *Client) CurrentSlot(ctx context.Context) (duty.Slot, error) {
	s, err := c.syncing(ctx)
	return s.Head + s.Distance, err
}

func (c *Client) syncing(ctx context.Context) (syncing, error) {
	r := request{path: "/eth/v1/node/syncing"}
	s, err := get[syncing](ctx, c, r)
	if s.Head > maxSlot || s.Distance > maxSlot {
		return syncing{}, r.failed(errors.New("the slot is out of range"))
	}
	return s, err
}

// maxSlot lies centuries ahead on any real chain.
const maxSlot = 1 << 32
