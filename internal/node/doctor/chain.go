package doctor

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/monotonic"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/monitor"
)

// reading is what one beacon node said.
type reading struct {
	name            string
	client          *beacon.Client
	chain           *duty.Chain
	slot            duty.Slot
	date            time.Time     // its Date header; zero if it sent none
	offset          time.Duration // how far its clock is ahead of ours; 0 if it showed the same second
	untrusted       bool          // its URL turns its clock off
	health          beacon.Health
	asked, answered time.Time
	err             error
	noLiveness      bool // it refuses liveness requests
}

// readNode asks one beacon node alone, so that a fallback node cannot hide that node's fault.
// A node that is out of sync may only be executing the slot's payload, for which a request waits half of its time at most.
func (e *exam) readNode(ctx context.Context, url string) reading {
	r := e.readNodeWithin(ctx, url, timeout)
	if beacon.IsOutOfSync(r.err) {
		r = e.readNodeWithin(ctx, url, timeout+2*time.Duration(e.record.ChainSpec().SlotMS)*time.Millisecond)
	}
	return r
}

func (e *exam) readNodeWithin(ctx context.Context, url string, timeout time.Duration) (r reading) {
	node, err := beacon.NewWith(beacon.Seams{Sockets: e.Sockets, Monotonic: monotonic.Now}, url)
	if err != nil {
		return reading{err: err}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	node.Require(e.record.Network, e.record.ChainSpec())
	node.AwaitExecution()
	r.client = node
	r.name = node.Health()[0].Address
	if r.chain, r.err = node.Chain(ctx); r.err != nil {
		return r
	}
	r.asked = time.Now()
	clocks, err := node.ReadClocks(ctx)
	if r.answered, r.err = time.Now(), err; err == nil {
		r.health = node.Health()[0]
		for _, clock := range clocks { // there is none if the answer came from a cache
			r.date = clock.Date
			r.untrusted = clock.Untrusted
		}
		r.offset = r.measureOffset(ctx)
		r.slot, _ = r.chain.SlotAt(r.answered)
		r.noLiveness = errors.Is(node.ProbeLiveness(ctx, r.chain.EpochOf(r.slot)), beacon.ErrNoLiveness)
	}
	return r
}

// beaconNodes returns the readings of those that are healthy.
func (e *exam) beaconNodes(ctx context.Context) (healthy []reading) {
	if len(e.Config.Beacon) == 0 {
		e.note(Failure, "Set beacon to a node's URL.", "none is named")
	}
	if e.record.ChainSpec().IsZero() {
		e.note(Failure, "Run `splitkey chain-spec confirm`.",
			"nobody has confirmed the chain spec to hold the nodes against")
		return nil
	}
	readings := make([]reading, len(e.Config.Beacon))
	fanout.Over(len(readings), len(readings), func(i int) { readings[i] = e.readNode(ctx, e.Config.Beacon[i]) })
	healthy = slices.DeleteFunc(slices.Clone(readings), func(r reading) bool { return r.err != nil })
	for _, r := range readings {
		e.nodeNames = append(e.nodeNames, r.name)
		switch {
		case errors.Is(r.err, beacon.ErrWrongNetwork):
			e.note(Failure, "Point beacon at a node of this operator's network.", "%v", r.err)
		case r.err != nil && len(healthy) > 0 && e.operatorSays("node_unusable", r.name):
		case r.err != nil && len(healthy) > 0:
			e.note(Warning, "Fix or remove it. Another node serves meanwhile.", "%v", r.err)
		case r.err != nil:
			e.note(Failure, "Check the URL, that the node runs with its HTTP API on, "+
				"and that it and its execution client are in sync.", "%v", r.err)
		case r.stuck():
			e.noteStuck(r, healthy)
		default:
			e.judgeNode(r, healthy[0])
		}
	}
	e.liveness(healthy)
	return healthy
}

// stuck goes by the node's own clock, since ours may be the one that is wrong.
func (r reading) stuck() bool {
	present, _ := r.chain.SlotAt(r.answered.Add(r.offset))
	return r.health.Stuck(r.chain, present)
}

// noteStuck is for a node that says it is in sync, and has an old head. That is a failure unless another node serves.
func (e *exam) noteStuck(r reading, healthy []reading) {
	const found = "%s has had no block since slot %d, and this is slot %d"
	switch {
	case !slices.ContainsFunc(healthy, func(other reading) bool { return !other.stuck() }):
		e.note(Failure, beacon.StuckCure, found, r.name, r.health.Head, r.slot)
	case !e.operatorSays("node_unusable", r.name):
		e.note(Warning, beacon.StuckCure, found, r.name, r.health.Head, r.slot)
	}
}

// liveness names the nodes that cannot serve a doppelganger check.
func (e *exam) liveness(healthy []reading) {
	const fix = "To run that check, " + beacon.LivenessAdvice + "."
	const found = "%s refuses liveness requests, which the doppelganger check of an imported key needs"
	answered := slices.ContainsFunc(healthy, func(r reading) bool { return !r.noLiveness })
	for _, r := range healthy {
		switch {
		case !r.noLiveness:
		case answered:
			e.note(Healthy, "", "%s refuses liveness requests. Another node answers them", r.name)
		default:
			e.note(Warning, fix, found, r.name)
		}
	}
}

// judgeNode checks a healthy node's chain. The operator goes by the forks of the first healthy node.
func (e *exam) judgeNode(r, first reading) {
	const forksAhead = 7 * 225 // a week of Ethereum's epochs
	epoch := r.chain.EpochOf(r.slot)
	if r.health.OtherForks || r.chain.ForkAt(epoch+forksAhead).Version != first.chain.ForkAt(epoch+forksAhead).Version {
		if !e.operatorSays("node_forks_differ", r.name) {
			e.noteConcern(Warning, monitor.OtherForks(r.name))
		}
		return
	}
	if err := r.chain.CheckFork(epoch); err != nil {
		e.note(Failure, "Upgrade splitkey.", "%v", err)
	} else if fork, found := r.chain.UnknownFork(epoch); found {
		if !e.operatorSays("fork_ahead", "") && !e.operatorSays("unknown_fork", "") {
			e.noteConcern(Warning, monitor.ComingFork(r.chain, fork))
		}
	} else if err := e.Config.SetDeadlines(r.chain); err != nil {
		e.note(Failure, "Lower that setting, or leave it out.", "%v", err)
	} else {
		e.note(Healthy, "", "%s is in sync at slot %d, and answered in %v",
			r.name, r.health.Head, r.answered.Sub(r.asked).Round(time.Millisecond/10))
	}
}
