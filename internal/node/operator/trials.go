package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
)

// trialTimeout is how long the nodes of a new list may take to show that they can serve.
const trialTimeout = 5 * time.Second

// nodeTrial holds new nodes against what the running worker has.
type nodeTrial struct {
	*operator
	chain   *duty.Chain // nil if it knows none yet
	beacons []beacon.Health
}

func (t nodeTrial) oneServes() bool {
	return slices.ContainsFunc(t.beacons, func(h beacon.Health) bool { return h.Problem == "" && !t.isStuck(h) })
}

// tryChangedNodes refuses new lists of nodes that are worse than those in force.
func (o *operator) tryChangedNodes(ctx context.Context, next, inForce Config) (beaconsChanged bool, notes []string, _ error) {
	sameBeacons, err := o.node.HasNodes(next.Beacon...)
	if err != nil {
		return false, nil, err
	}
	trial := nodeTrial{o, o.Chain(), o.node.Health()}
	ctx, cancel := context.WithTimeout(ctx, trialTimeout)
	defer cancel()
	var beacons sync.WaitGroup
	if !sameBeacons {
		beacons.Go(func() { notes, err = trial.tryNodes(ctx, next, inForce.Beacon) })
	}
	executionErr := trial.tryLogNodes(ctx, next, sameBeacons)
	beacons.Wait()
	return !sameBeacons, notes, cmp.Or(err, executionErr)
}

// tryLogNodes refuses new lists with which the pools' logs would be read less well than with those in force.
func (t nodeTrial) tryLogNodes(ctx context.Context, next Config, sameBeacons bool) error {
	nodes, err := t.executionNodes(next)
	if err != nil || sameBeacons && t.hasExecutionNodes(nodes) {
		return err
	}
	// Unless we know a private chain's id, both lists get it from the new beacon nodes, since those in force may be dead.
	consensus, err := t.newBeaconClient(next.Beacon...)
	if err != nil {
		return err
	}
	if spec := t.pinned.confirmed(); !spec.IsZero() {
		consensus.Require(t.record.Network, spec)
	}
	anew := func(list []*execution.Client) (clients []*execution.Client) {
		for _, node := range list {
			clients = append(clients, node.Anew(consensus, t.logs.Nodes()))
		}
		return clients
	}
	var present logReach
	var inForce sync.WaitGroup
	inForce.Go(func() { present, _ = t.tryLogs(ctx, anew(t.logs.Nodes()), t.node) })
	reach, err := t.tryLogs(ctx, anew(nodes), consensus)
	if inForce.Wait(); reach < present {
		return reach.refusal(err)
	}
	return nil
}

// hasExecutionNodes reports whether those are the ones in force, with the same headers.
func (o *operator) hasExecutionNodes(nodes []*execution.Client) bool {
	return slices.EqualFunc(o.logs.Nodes(), nodes, (*execution.Client).IsSameAs)
}

// logReach is how far some nodes get with the reading of a log.
type logReach int

const (
	noHead logReach = iota // of this epoch or the last
	noProof
	noWitness
	proved
)

func (r logReach) refusal(err error) error {
	if r == noWitness {
		return fmt.Errorf("no beacon node of the new list serves the proof of a pool's log, so keep the present one in beacon: %w", err)
	}
	return fmt.Errorf("no execution node of the new list can serve, so keep the present one in execution: %w", err)
}

// tryLogs returns how far the best of some execution nodes gets, and why none gets further.
func (t nodeTrial) tryLogs(ctx context.Context, nodes []*execution.Client, consensus *beacon.Client) (logReach, error) {
	reaches, errs := make([]logReach, len(nodes)), make([]error, len(nodes))
	fanout.Over(len(errs), len(errs), func(i int) {
		defer nodes[i].Close()
		reaches[i], errs[i] = t.tryLog(ctx, nodes[i], consensus)
	})
	return slices.Max(append(reaches, noHead)), errors.Join(errs...)
}

func (t nodeTrial) tryLog(ctx context.Context, node *execution.Client, consensus *beacon.Client) (logReach, error) {
	head, err := node.Head(ctx)
	if err != nil {
		return noHead, err
	}
	spec := t.pinned.confirmed()
	if spec.IsZero() {
		return proved, nil // there is nothing yet to hold the node against
	}
	clock := anchor.NewClock(spec)
	if !t.isRecent(clock.Epoch(head.Time)) {
		return noHead, fmt.Errorf("execution node %s has had no block since epoch %d", node.Name(), clock.Epoch(head.Time))
	}
	switch err := node.TryProof(ctx, head, consensus.Witnesses(), clock, trialTimeout/3); {
	case err == nil:
		return proved, nil
	case errors.Is(err, execution.ErrNoWitness):
		return noWitness, err
	default:
		return noProof, err
	}
}

func (t nodeTrial) isRecent(epoch duty.Epoch) bool {
	return t.chain == nil || !t.chain.Start(t.chain.FirstSlot(epoch+2)).Before(t.Now())
}

// tryNodes refuses a list of beacon nodes that would stop the signing. It returns a note on each node that fails.
func (t nodeTrial) tryNodes(ctx context.Context, next Config, inForce []string) (notes []string, _ error) {
	errs := make([]error, len(next.Beacon))
	fanout.Over(len(errs), len(errs), func(i int) { errs[i] = t.tryNode(ctx, next.Beacon[i]) })
	for i, err := range errs {
		harmful := errors.Is(err, beacon.ErrWrongNetwork) || errors.Is(err, errNodeClock)
		if harmful && !slices.Contains(inForce, next.Beacon[i]) {
			return nil, err
		}
		if err != nil {
			notes = append(notes, fmt.Sprintf("a listed node cannot serve now, and we keep trying it: %v", err))
		}
	}
	if t.oneServes() && !slices.Contains(errs, nil) {
		const advice = "keep the present node listed until a new one is in sync"
		return nil, fmt.Errorf("no node of the new list can serve, so %s: %w", advice, errors.Join(errs...))
	}
	return notes, nil
}

var errNodeClock = errors.New("such a node stops the signing; check the time service on both machines")

// tryNode returns why a node cannot serve now. It uses a client of its own, so that the trial leaves no trace.
func (t nodeTrial) tryNode(ctx context.Context, address string) error {
	node, err := t.newBeaconClient(address)
	if err != nil {
		return err
	}
	spec := t.pinned.spec.Load()
	if spec == nil {
		return nil // there is nothing yet to hold the node against
	}
	node.Require(t.record.Network, *spec)
	if _, err := node.Chain(ctx); err != nil {
		return err
	}
	asked := t.Now()
	readings, err := node.ReadClocks(ctx) // a node that is not in sync still tells the time
	answered := t.Now()
	for _, r := range readings {
		if r.Contradicts(asked, answered, 2*t.config.MaxClockSkew) {
			return fmt.Errorf("beacon node %s shows %s, and our clock %s: %w", node.Health()[0].Address,
				r.Date.UTC().Format(time.DateTime), answered.UTC().Format(time.DateTime), errNodeClock)
		}
		if offset, vetoes := t.findVeto(ctx, node, r, asked, answered); vetoes {
			return fmt.Errorf("the clock of beacon node %s is off by %v or more: %w", node.Health()[0].Address,
				offset.Abs().Round(10*time.Millisecond), errNodeClock)
		}
	}
	if health := node.Health()[0]; err == nil && t.isStuck(health) {
		return fmt.Errorf("beacon node %s has had no block since slot %d", health.Address, health.Head)
	}
	return err
}

func (t nodeTrial) isStuck(node beacon.Health) bool {
	chain := t.chain
	if chain == nil {
		return false
	}
	present, _ := chain.SlotAt(t.Now())
	return node.Stuck(chain, present)
}

// findVeto reports whether the clock of a client's only node would have a veto, given a first reading.
// A Date header is cut to the second. So a node that has shown another second than ours is read for a second more.
func (t nodeTrial) findVeto(ctx context.Context, node *beacon.Client, r beacon.ClockReading, asked, answered time.Time,
) (offset time.Duration, vetoes bool) {
	const pause = 20 * time.Millisecond
	if r.LeastOffset(asked, answered) == 0 {
		return 0, false
	}
	for until := time.Now().Add(time.Second + 2*pause); ; {
		// The readings may all miss the node's tick by a pause, and the running operator's need not.
		offset = r.LeastOffset(asked, answered)
		if recovery.ClockAt(0, "", offset+pause).Vetoes || recovery.ClockAt(0, "", offset-pause).Vetoes {
			return offset, true
		}
		if time.Now().After(until) || !wait.Sleep(ctx, pause) {
			return 0, false
		}
		before := t.Now()
		if readings, _ := node.ReadClocks(ctx); len(readings) > 0 && readings[0].Answered != r.Answered {
			r, asked, answered = readings[0], before, t.Now()
		}
	}
}
