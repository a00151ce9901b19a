// Package interop runs real operators on a private chain of Prysm and geth, harms two of them, and judges
// the run by what a beacon node reports. It finds those programs on PATH, and neither downloads nor builds them.
//
// A beacon node checks little of what its own API is given, and all that comes to it by gossip.
// So the operators have one node, and the results are read from others. Most operators reach theirs through a proxy that answers as Teku does.
//
// A second kind of run gives each operator a node of its own, and compares rewards: see runBesidePlainClients.
// A third puts a pool's log on the chain, record by record: see runLife.
package interop

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

const (
	validators    = 128
	ourValidators = 56 // those below this index: 44% of the stake, and validator 0, who proposes all of epochs 0 and 1
	absentees     = 8  // the last ones, which nobody runs, so that some slots have no block
	slotsPerEpoch = 32
	graceSlots    = 4 // after the last epoch, for its attestations to be included
)

var errNotReady = errors.New("the validators were not ready by genesis: is the machine very busy?")

// Options say what to run.
type Options struct {
	Dir      string // must not exist yet
	Splitkey string // the program
	Epochs   int
	Slot     time.Duration
	// GloasEpoch, unless it is 0, is when the private chain forks to Gloas.
	GloasEpoch int
	// Control gives our keys to a second Prysm client instead, to show what this machine allows at best.
	Control bool
	// Simulated runs Prysm's client against the simulated chain, and nothing else.
	Simulated bool
	// Leave moves validators from Prysm's client to a pool and back, on the simulated chain.
	Leave bool
	// Life deploys the contracts, and takes a pool through its changes, with restored disks.
	Life bool
	// Lags gives each of four operators a beacon node of its own, which hears the chain so much late.
	// The run then harms nobody, and compares our rewards with those of Prysm's client.
	Lags []time.Duration
	// Jitter is the most that is added to a lag. It is drawn for each node and slot.
	Jitter time.Duration
	Out    io.Writer
}

// A holder is whatever runs our validators.
type holder interface {
	// start has the validators ready to sign.
	start(ctx context.Context) error
	// plan returns what befalls them in a run of so many slots, and who exits.
	plan(slots duty.Slot) (steps []step, exits []index)
	// finish returns what else there is to report after that run.
	finish(ctx context.Context, e *evidence) []finding
}

// A step happens in the middle of its slot, when the attestations are on their way.
type step struct {
	slot duty.Slot
	what string
	do   func(ctx context.Context) error
}

// Run runs the chain, prints its findings, and reports whether all of them are good.
func Run(ctx context.Context, o Options) (passed bool, err error) {
	if o.Epochs < 1 || o.Slot < 2*time.Second || o.Slot%time.Second != 0 {
		return false, errors.New("run one epoch or more, with slots of whole seconds and 2s at least")
	}
	if len(o.Lags) > 0 && (len(o.Lags) != committeeSize || o.Epochs < 3) {
		return false, fmt.Errorf("give %d lags, one for each member, and run three epochs or more", committeeSize)
	}
	if o.GloasEpoch < 0 || o.GloasEpoch >= o.Epochs || o.GloasEpoch > 0 && (o.Simulated || o.Leave) {
		return false, errors.New("give Gloas an epoch within the run, and neither --simulated nor --leave")
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	s, err := newSite(o, fail)
	if err != nil {
		return false, err
	}
	defer s.close()

	test := run
	switch {
	case o.Life:
		test = runLife
	case o.Leave:
		test = runLeaving
	case o.Simulated:
		test = runSimulated
	case len(o.Lags) > 0:
		test = runBesidePlainClients
	}
	findings, err := test(ctx, o, s)
	if err != nil {
		return false, cmp.Or(context.Cause(ctx), err)
	}
	fmt.Fprintln(o.Out)
	for _, f := range findings {
		fmt.Fprintln(o.Out, f)
	}
	return !slices.ContainsFunc(findings, func(f finding) bool { return f.verdict == failed }), nil
}

func run(ctx context.Context, o Options, s *site) ([]finding, error) {
	net, err := startNetwork(ctx, s, o)
	if err != nil {
		return nil, err
	}
	var keys holder = &operators{network: net, program: o.Splitkey}
	if o.Control {
		keys = control{net}
	}
	if err := keys.start(ctx); err != nil {
		return nil, err
	}
	if net.client, err = net.startClient(ctx, clientName, net.judge, ourValidators, validators-absentees, otherFeeRecipient); err != nil {
		return nil, err
	}
	if time.Now().After(net.genesis) {
		return nil, errNotReady
	}
	s.say("Ready %v before genesis: %d epochs of %v slots, with %d of %d validators ours",
		time.Until(net.genesis).Round(time.Second), o.Epochs, o.Slot, ourValidators, validators)

	e := &evidence{slots: duty.Slot(o.Epochs * slotsPerEpoch)}
	steps, exits := keys.plan(e.slots)
	if err := play(ctx, net, steps, e); err != nil {
		return nil, err
	}
	if err := e.gather(ctx, net); err != nil {
		return nil, err
	}
	return append(e.judge(exits), keys.finish(ctx, e)...), nil
}

// play takes the chain from genesis to the end of the grace slots.
func play(ctx context.Context, net *network, steps []step, e *evidence) error {
	end := e.slots + graceSlots
	group, ctx := errgroup.WithContext(ctx)
	listening, stopListening := context.WithCancel(ctx)
	defer stopListening()
	group.Go(func() error { return e.listen(listening, net.judge) })
	group.Go(func() error { return sendTraffic(ctx, net, e.slots) })
	group.Go(func() error {
		for _, step := range steps {
			if err := net.reach(ctx, step.slot); err != nil {
				return err
			}
			net.site.say("slot %3d: %s", step.slot, step.what)
			if err := step.do(ctx); err != nil {
				return fmt.Errorf("%s: %w", step.what, err)
			}
		}
		return nil
	})
	group.Go(func() error {
		defer stopListening()
		return net.follow(ctx, net.judge, end)
	})
	return group.Wait()
}

// follow prints a node's progress until the middle of the last slot, and says when this machine stalls.
func (n *network) follow(ctx context.Context, at node, last duty.Slot) error {
	ctx, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	go n.reportStalls(ctx)
	for slot := last % 8; slot <= last; slot += 8 {
		if err := n.reach(ctx, slot); err != nil {
			return err
		}
		head, finalised, err := at.progress(ctx)
		if err != nil {
			return err
		}
		n.site.say("slot %3d: head %d, finalised epoch %d", slot, head, finalised)
	}
	return nil
}

// control is Prysm's client with our keys, on the operators' node.
type control struct{ net *network }

func (c control) start(ctx context.Context) error {
	_, err := c.net.startClient(ctx, "control", c.net.home, 0, ourValidators, ourFeeRecipient)
	return err
}

func (control) plan(duty.Slot) ([]step, []index) { return nil, nil }

func (control) finish(context.Context, *evidence) []finding { return nil }
