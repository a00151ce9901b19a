package doctor

import (
	"context"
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

// executionNodes asks each node for all that an operator needs of it. Duties go on without one, so a fault is only a warning.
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
		if r.err != nil {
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
	if r.err = tryProof(ctx, consensus, node, r.head, anchor.NewClock(spec)); r.err != nil {
		return r
	}
	if r.err = node.ProbeEvents(ctx, r.head); r.err == nil {
		r.final, r.err = node.Finalized(ctx)
	}
	return r
}

// tryProof has a node prove a lane as the log keeper does. With no beacon node's word, of which their own check tells,
// it takes the node's head.
func tryProof(ctx context.Context, consensus *beacon.Client, node *execution.Client, at execution.Block, clock anchor.Clock) error {
	hearing, cancel := context.WithTimeout(ctx, timeout/2)
	defer cancel()
	by, _, unheard := execution.Hear(hearing, consensus.Witnesses(), false, timeout/4)
	var err error
	if unheard == nil {
		at, _, err = node.Vouched(ctx, at, by, clock)
	}
	if err == nil {
		_, err = node.ProveTip(ctx, anchor.Lane{}, at)
	}
	return err
}
