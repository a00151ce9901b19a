package devnet

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// OpenSyncPeriod is how many epochs an open chain's sync committee serves: few, so that new validators soon get in.
const OpenSyncPeriod = 2

// OpenChain is a chain that belongs to no run. It starts with no validator, and takes deposits while it runs.
type OpenChain struct {
	Listen           string
	Slot             time.Duration
	SlotsPerEpoch    int
	ActivationEpochs int
	WithdrawalEpochs int // zero is as on Ethereum
	Delays           chain.Delays
	AllDuties        bool   // not only attestations and plain blocks
	IzarEpochs       int    // if above zero, Heze holds from the start, and Izar so many epochs later
	Record           string // the folder for what it received; none if empty
	Out              io.Writer
}

// Serve runs the chain until ctx ends, and prints a line for each slot in which something was owed.
func (o OpenChain) Serve(ctx context.Context) (held bool, err error) {
	if o.Slot < 100*time.Millisecond || o.Slot > time.Minute || o.SlotsPerEpoch < 1 || o.SlotsPerEpoch > 1024 || o.ActivationEpochs < chain.Lookahead {
		return false, fmt.Errorf("give a slot of 100ms to 1m, 1 to 1024 slots an epoch, and at least %d epochs for an activation", chain.Lookahead)
	}
	if o.Record == "" {
		if o.Record, err = os.MkdirTemp("", "devnet-chain-"); err != nil {
			return false, err
		}
		defer func() { _ = os.RemoveAll(o.Record) }()
	}
	if err := os.MkdirAll(o.Record, 0o755); err != nil {
		return false, err
	}
	listener, err := net.Listen("tcp", o.Listen)
	if err != nil {
		return false, err
	}
	cfg := chain.Config{Plan: o.Plan(), Cluster: new(cluster.Cluster), Dir: o.Record, ActivationEpochs: o.ActivationEpochs}
	cfg.WithdrawalEpochs, cfg.Delays = max(o.WithdrawalEpochs, 0), o.Delays
	network := &cfg.Cluster.Network
	network.GenesisForkVersion = ethspec.GenesisVersion
	_, _ = rand.Read(network.GenesisValidatorsRoot[:]) // never fails
	held = true
	cfg.OnSlot = func(slot chain.SlotStats, slashed int) {
		if held = slashed == 0; slot.Attestations.Owed+slot.Proposals.Owed > 0 {
			say(o.Out, "%s", slotLine(cfg.Plan, slot, slashed))
		}
	}

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var starter sync.WaitGroup
	starter.Go(func() {
		// The chain is under way by the time it is announced, since genesis moves up to a whole second.
		_, startErr := chain.NewClient(listener.Addr().String()).Start(ctx, time.Now().Add(-time.Second))
		claim, claimErr := readClaim(ctx, sockets.TCP, listener.Addr().String())
		if err := cmp.Or(startErr, claimErr); err != nil {
			say(o.Out, "The chain could not start: %v", err)
			stop()
			return
		}
		say(o.Out, "Beacon API at http://%s\nGenesis validators root %v, genesis fork version %v\n"+
			"Chain spec %s\nSlots of %v, %d an epoch. Stop with Ctrl-C",
			listener.Addr(), network.GenesisValidatorsRoot, network.GenesisForkVersion,
			manifest.Fingerprint(claim.Network, claim.Spec), o.Slot, o.SlotsPerEpoch)
	})
	err = chain.Serve(ctx, listener, cfg)
	stop()
	starter.Wait()
	return held, err
}

// Plan has Ethereum's proportions: attestations are due when aggregation starts, two thirds into the slot.
func (o OpenChain) Plan() *scenario.Plan {
	s := scenario.Default()
	s.Validators, s.Slots, s.BlockKB = 0, 1<<27, 16
	s.SlotMS, s.DeadlineMS, s.SlotsPerEpoch = o.Slot.Milliseconds(), o.Slot.Milliseconds()*2/3, o.SlotsPerEpoch
	if o.AllDuties {
		s.Extras = scenario.Extras{Aggregation: true, SyncCommittee: 16, SyncPeriodEpochs: OpenSyncPeriod, BuilderShare: 0.5, Blobs: 1}
	}
	if o.IzarEpochs > 0 {
		s.GloasEpoch, s.HezeEpoch, s.IzarEpoch = new(0), new(0), &o.IzarEpochs
	}
	return &scenario.Plan{Scenario: *s}
}
