package virtual_test

import (
	"flag"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// Makes all 896 runs of journal/decisions/planned-work.md. Off, since they take nine minutes on five cores. Turn it on,
// by `make stops`, after changing how a stop picks its moment.
var everyPhase = flag.Bool("every-phase", false, "stop the committee at every phase of an epoch, as `make stops` does")

// busyChain has an attestation in every slot, and a proposal in every fourth.
const busyChain = "validators: 32\nproposal_share: 0.25\nslots: 100\n"

// stalledChain justifies nothing after the run's first epoch has begun.
const stalledChain = busyChain + "events:\n  - {at: 0, do: no_finality}\n"

// stopPhases returns the moments for a signal, in slots. Epochs begin at 32 and 64.
func stopPhases() []float64 {
	if !*everyPhase {
		return []float64{62.01, 63.925} // the longest wait, and 0.9 s before the edge
	}
	var phases []float64
	for slot := 34.0; slot < 66; slot++ {
		for _, part := range []float64{0.001, 0.1, 0.33, 0.5, 0.67, 0.925, 0.999} {
			phases = append(phases, slot+part)
		}
	}
	return phases
}

func TestACommitteeThatIsStoppedAndStartedLosesOnlyItsAbsenceAndOneSlot(t *testing.T) {
	tier.Also(t, "stops", "-every-phase")
	t.Parallel()
	downTimes := []time.Duration{5 * time.Second}
	if *everyPhase {
		downTimes = append(downTimes, 100*time.Millisecond)
	}
	for finality, text := range map[string]string{"finality": busyChain, "no finality": stalledChain} {
		for _, phase := range stopPhases() {
			for _, down := range downTimes {
				t.Run(fmt.Sprintf("%s, at %v for %v", finality, phase, down), func(t *testing.T) {
					t.Parallel()
					options := virtual.Options{Scenario: text}
					virtual.Run(t, options, func(n *virtual.Network) { stopAndStart(n, phase, down) })
				})
			}
		}
	}
}

func stopAndStart(n *virtual.Network, phase float64, down time.Duration) {
	n.RunTo(phase)
	firstExit, lastStart := math.Inf(1), 0.0
	for _, away := range n.StopAndStart(down, n.Operators()...) {
		firstExit = min(firstExit, away.Exited)
		lastStart = max(lastStart, away.Started)
		if away.Exited > phase+4 {
			n.T.Errorf("an operator exited only at %.3f", away.Exited)
		}
	}
	// The slot in which they exited is whole too, unless they left it before its duties could begin.
	n.ExpectAllLanded(0, max(int(phase)+1, int(math.Ceil(firstExit-0.05))))
	n.ExpectAllLanded(int(lastStart)+2, 100)
}

func TestAStopSaysWhyItWaitsAndGivesUpAfterFourSlots(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "validators: 32\nslots: 40"}
	virtual.Run(t, options, func(n *virtual.Network) {
		o := n.Operator(1)
		n.RunTo(30.5)
		o.CountAsFaulty()
		o.Nodes[0].Stop()
		o.AskToStop()
		n.RunTo(34.4)
		const reason = "until the plans for epoch"
		if !o.Running() {
			n.T.Fatal("the operator did not wait")
		}
		if !strings.Contains(o.Status().Stopping, reason) || strings.Count(o.Log(), reason) != 1 {
			n.T.Errorf("the status says %q, and the log should say %q once", o.Status().Stopping, reason)
		}
		n.RunTo(34.5)
		if o.Running() || o.Err() != nil || !strings.Contains(o.Log(), "waited four slots") {
			n.T.Errorf("four slots after the signal the operator runs, or has not said that it gave up: %v", o.Err())
		}
		o.Stop()
	})
}

func TestAnOperatorWithNothingToWaitForStopsAtOnce(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "operators: 5\nslots: 33", Committee: []uint32{1, 2, 3, 4}}
	virtual.Run(t, options, func(n *virtual.Network) {
		stopsAtOnce := func(o *virtual.Operator) {
			asked := time.Now()
			o.Stop()
			if waited := time.Since(asked); waited > time.Second/2 {
				n.T.Errorf("operator %d waited for %v", o.ID, waited)
			}
		}
		n.RunTo(10.7) // after the slot's duties
		stopsAtOnce(n.Operator(1))

		n.RunTo(31.2)
		stopsAtOnce(n.Operator(5)) // it has no validator

		n.Operator(1).Nodes[0].Stop()
		n.Operator(1).Start()
		stopsAtOnce(n.Operator(1)) // it has not learnt its chain
	})
}

func TestAStopWaitsForTheSlotsAggregatesAndContributions(t *testing.T) {
	t.Parallel()
	// Fresh keys select one position in eight to contribute. Of 32 positions, one run in 25 had none in slot 10.
	options := virtual.Options{Scenario: "validators: 32\nslots: 12\naggregation: true\nsync_committee: 160"}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(10.1)
		var aggregates, contributions atomic.Int32
		for _, o := range n.Operators() {
			o.Nodes[0].Use(countRequests("aggregate_and_proofs", &aggregates))
			o.Nodes[0].Use(countRequests("contribution_and_proofs", &contributions))
		}
		for _, away := range n.StopAndStart(time.Second, n.Operators()...) {
			if away.Exited > 10.75 {
				n.T.Errorf("an operator stayed until %.3f, long after the aggregates", away.Exited)
			}
		}
		if aggregates.Load() == 0 || contributions.Load() == 0 {
			n.T.Errorf("they sent %d aggregates and %d contributions", aggregates.Load(), contributions.Load())
		}
		n.ExpectAllLanded(0, 12) // they were back within the slot, so they lose nothing
	})
}
