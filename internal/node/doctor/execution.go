package doctor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/monotonic"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
	"github.com/splitkey/splitkey/internal/node/monitor"
)

// executionReading is what one execution node said.
type executionReading struct {
	head, final execution.Block
	err         error
}

// executionNodes asks each node for all that an operator needs of it. Duties go on without one, so its fault is only a warning.
func (e *exam) executionNodes(ctx context.Context) {
	consensus, err := beacon.NewWith(beacon.Seams{Sockets: e.Sockets, Monotonic: monotonic.Now}, e.Config.Beacon...)
	if err != nil || e.record.ChainSpec().IsZero() {
		return // the check of the beacon nodes has said so
	}
	consensus.AwaitExecution()
	consensus.Require(e.record.Network, e.record.ChainSpec())
	nodes, err := e.Config.ExecutionNodes(e.record.Network, consensus, e.Sockets)
	if err != nil {
		e.note(Failure, "Set execution to a node's URL.", "%v", err)
		return
	}
	readings := make([]executionReading, len(nodes))
	fanout.Over(len(nodes), len(nodes), func(i int) { readings[i] = e.readExecution(ctx, consensus, nodes[i]) })
	clock := anchor.NewClock(e.record.ChainSpec())
	for i, r := range readings {
		if reach := clock.Reach(r.final.Time); r.err == nil && reach+anchor.MostFinalityLag < clock.Epoch(r.head.Time) {
			r.err = e.explainOldFinal(ctx, consensus, nodes[i], reach)
		}
		if errors.Is(r.err, execution.ErrNoWitness) {
			e.note(Failure, failCure, "no pool's log can be read, since %v", r.err)
		} else if r.err != nil {
			e.note(Warning, monitor.FixOf(logkeeper.CauseOf(r.err)), "%v", r.err)
		} else {
			e.note(Healthy, "", "%s has the contract, its head is in epoch %d, and it has finalised up to epoch %d",
				nodes[i].Name(), clock.Epoch(r.head.Time), clock.Reach(r.final.Time))
		}
	}
}

// explainOldFinal returns nil only if the chain itself does not finalise, which is no fault of the execution node's.
func (e *exam) explainOldFinal(ctx context.Context, consensus *beacon.Client, node *execution.Client, reach duty.Epoch) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	checkpoint, err := consensus.Finalized(ctx)
	if err != nil {
		return fmt.Errorf("execution node %s has finalised only up to epoch %d, and %w", node.Name(), reach, err)
	}
	return logkeeper.CheckFinality(node, reach, checkpoint)
}

func (e *exam) readExecution(ctx context.Context, consensus *beacon.Client, node *execution.Client) (r executionReading) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer node.Close()
	if r.head, r.err = node.Head(ctx); r.err != nil {
		return r
	}
	spec := e.record.ChainSpec()
	epoch := time.Duration(spec.SlotMS) * time.Duration(spec.SlotsPerEpoch) * time.Millisecond
	if age := time.Since(anchor.NewClock(spec).Moment(r.head.Time)); age > 2*epoch && r.head.Time > 0 {
		r.err = fmt.Errorf("execution node %s has had no block for %v", node.Name(), age.Round(time.Second))
		return r
	}
	r.err = node.TryProof(ctx, r.head, consensus.Witnesses(), anchor.NewClock(spec), timeout/4)
	if isTold := errors.Is(r.err, execution.ErrNoWitness) && !e.hasBeaconNode; r.err != nil && !isTold {
		return r
	}
	if _, r.err = node.LatestTip(ctx, anchor.Lane{}); r.err != nil {
		return r
	}
	if r.err = node.ProbeEvents(ctx, r.head); r.err == nil {
		r.final, r.err = node.Finalized(ctx)
	}
	return r
}

// executionHasFork reports whether the first execution node is known to have dated its half of a coming fork.
// The beacon nodes' own execution clients need not be those that we can ask.
func (e *exam) executionHasFork(ctx context.Context, by reading, fork duty.Fork) bool {
	nodes, err := e.Config.ExecutionNodes(e.record.Network, by.client, e.Sockets)
	if err != nil || fork.Name != duty.Gloas && fork.Name != duty.Heze {
		return err == nil // the check of the execution nodes names an error
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer nodes[0].Close()
	clock := anchor.NewClock(e.record.ChainSpec())
	has, err := nodes[0].ForksAt(ctx, clock.BlockTime(clock.FirstSlot(fork.Epoch)))
	if err != nil {
		e.note(Warning, forkCure, "%s: it is not known whether the execution node has its half of this fork: %v", fork.Name, err)
		_, isPublic := e.record.Network.Known()
		return !isPublic && errors.Is(err, execution.ErrForksUntold) // a private network dates both halves in its own genesis
	}
	if !has {
		e.note(Failure, forkCure, "%s: execution node %s has not scheduled its half of this fork", fork.Name, nodes[0].Name())
	}
	return has
}
