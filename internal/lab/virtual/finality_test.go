package virtual_test

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// In the tests of this file the chain does not finalise, so only the lowest-source rule's reports or a vouch can free a member.

const noFinality = `
slots: 160
validators: 16
proposal_share: 0
events:
  - {at: 1, for: 200, do: no_finality}`

// nameHighestSource has some operators' nodes name the latest source there can be, as on a bad chain that finalises.
// They do so for the votes of slots 64 to 95, which are one epoch. The operators count as faulty until end is called.
func nameHighestSource(n *virtual.Network, ids ...uint32) (end func()) {
	epoch := uint64(n.Chain.EpochOf(n.Slot(64)))
	badChain := virtual.Edit("/validator/attestation_data", func(answer virtual.Object) {
		data := answer["data"].(virtual.Object)
		if data["target"].(virtual.Object)["epoch"] == fmt.Sprint(epoch) {
			data["source"].(virtual.Object)["epoch"] = fmt.Sprint(epoch - 1)
		}
	})
	return misinform(n, badChain, ids...)
}

func misinform(n *virtual.Network, lie virtual.Middleware, ids ...uint32) (end func()) {
	var ends []func()
	for _, o := range n.Operators(ids...) {
		ends = append(ends, o.Nodes[0].Use(lie), o.CountAsFaulty())
	}
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

func vouch(n *virtual.Network, id uint32) error { return n.Operator(id).Monitor().Vouch(n.T.Context()) }

func TestTwoNodesThatNameAHigherSourceForAnEpochCostOnlyThatEpoch(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: noFinality}, func(n *virtual.Network) {
		n.RunTo(63.9)
		end := nameHighestSource(n, 1, 2)
		n.ExpectNoneLanded(64, 96)
		end()
		n.ExpectAllLanded(96, 160)
	})
}

func TestAMisledMemberThatRestartsGoesBackByTheOthersReports(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: noFinality}, func(n *virtual.Network) {
		n.RunTo(63.9)
		end := nameHighestSource(n, 1, 2)
		n.RunTo(80.5)
		n.Operator(1).Restart(time.Second)
		n.RunTo(96)
		end()
		n.RunTo(99.9)
		n.Operator(4).Kill() // from here on, every signature needs the restarted member
		n.ExpectAllLanded(96, 160)
	})
}

func TestTwoMisledMembersThatRestartTogetherAreFreedByAVouch(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: noFinality}, func(n *virtual.Network) {
		n.RunTo(63.9)
		end := nameHighestSource(n, 1, 2)
		n.RunTo(80.5)
		for _, o := range n.Operators(1, 2) {
			o.Restart(time.Second)
		}
		n.RunTo(96)
		end()
		n.ExpectNoneLanded(96, 110)
		n.RunTo(110.9)
		if err := vouch(n, 1); err != nil {
			n.T.Fatal(err)
		}
		n.ExpectAllLanded(111, 160)
	})
}

func TestARestartedMemberLearnsTheSourceFromPlansThatDifferInTheSlot(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: noFinality}, func(n *virtual.Network) {
		// Operator 2's node moves each attester of the third epoch to another slot of that epoch.
		path := fmt.Sprint("/duties/attester/", uint64(n.Chain.EpochOf(n.Slot(64))))
		otherSlots := virtual.Edit(path, func(answer virtual.Object) {
			for _, entry := range answer["data"].([]any) {
				attester := entry.(virtual.Object)
				slot, _ := strconv.ParseUint(attester["slot"].(string), 10, 64)
				attester["slot"] = fmt.Sprint(slot ^ 1)
			}
		})
		end := misinform(n, otherSlots, 2)
		n.RunTo(80.5)
		restarted := n.Operator(1)
		restarted.Kill()
		restarted.EmptyStore()
		restarted.Start()
		n.RunTo(95.9)
		end()
		n.Operator(4).Kill() // from here on, every signature needs the restarted member
		n.ExpectAllLanded(96, 160)
	})
}

func TestAVouchIsRefusedForAStoreThatIsNewerThanTheShares(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: noFinality}, func(n *virtual.Network) {
		// These shares came while the operator ran. Its store remembers that, though it has recorded no vote yet.
		n.Operator(3).Restart(time.Second)
		n.RunFor(3 * time.Second)
		if err := vouch(n, 3); err != nil {
			n.T.Errorf("a store that has seen its shares come: %v", err)
		}

		n.RunTo(80.5)
		n.Operator(2).Kill()
		emptied := n.Operator(1)
		emptied.Kill()
		emptied.EmptyStore()
		emptied.Start()
		n.RunFor(9 * time.Second)
		for range 2 { // nor does a restart make the store any older
			if err := vouch(n, 1); err == nil || !strings.Contains(err.Error(), "refused for 16 validators") {
				n.T.Errorf("a store that was created empty: got %v", err)
			}
			emptied.Restart(time.Second)
			n.RunFor(9 * time.Second)
		}
		n.ExpectNoneLanded(81, 160)
	})
}

func TestANodeThatNamesAnOldSourceThroughTwoSlotsSpoilsNoPlan(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{File: "../../../scenarios/found/old-source.yaml"}, func(*virtual.Network) {})
}

func TestAMemberThatStartsAfterASlotsDeadlineAdoptsBeforeTheNextSlot(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "slots: 12"}, func(n *virtual.Network) {
		n.RunTo(10.7)
		emptied := n.Operator(1)
		emptied.Kill()
		emptied.EmptyStore()
		emptied.Start()
		n.RunTo(10.99)
		if log := emptied.Log(); !strings.Contains(log, "caught up") {
			n.T.Errorf("it has not caught up:\n%s", log)
		}
	})
}

// reportTap keeps the plans that an operator last reported to operator 4.
type reportTap struct {
	p2p.Links
	mu    sync.Mutex
	plans []wire.ValidatorPlan
}

func (l *reportTap) Send(to p2p.ID, encoded []byte) {
	frame, _, _ := wire.Decode(encoded)
	if reports, ok := frame.(*wire.Reports); ok && to == 4 {
		l.mu.Lock()
		l.plans = nil
		for _, r := range reports.Reports {
			l.plans = append(l.plans, wire.ValidatorPlan{Subject: r.Subject, Plan: r.Plan})
		}
		l.mu.Unlock()
	}
	l.Links.Send(to, encoded)
}

// Without finality, operator 1's node names too high a source for one epoch. No other member follows that plan.
// Operator 4 asks operator 1 to confirm it, and falls silent. From the next epoch on only operator 4 is faulty.
func TestOneRequestForAConfirmationLocksNoCommitteeOut(t *testing.T) {
	t.Parallel()
	taps := map[uint32]*reportTap{1: {}, 4: {}}
	tapLinks := func(n *virtual.Network) {
		for id, tap := range taps {
			n.Operator(id).Seams = func(seams *operator.Seams) {
				open := seams.Links
				seams.Links = func(config p2p.Config, handler p2p.Handler) (_ p2p.Links, err error) {
					tap.Links, err = open(config, handler)
					return tap, err
				}
			}
		}
	}
	virtual.Run(t, virtual.Options{Scenario: noFinality, Before: tapLinks}, func(n *virtual.Network) {
		n.RunTo(63.9)
		end := nameHighestSource(n, 1)

		n.RunTo(70.5)
		taps[4].Send(1, wire.Encode(time.Now(), &wire.ReportRequest{}))
		n.RunFor(time.Second)
		taps[1].mu.Lock()
		request := &wire.ConfirmationRequest{Plans: taps[1].plans}
		taps[1].mu.Unlock()
		taps[4].Send(1, wire.Encode(time.Now(), request))
		n.RunFor(time.Second)
		n.Operator(4).Kill()

		n.RunTo(96)
		end()
		n.ExpectAllLanded(98, 160)
	})
}

// Without finality, one member is dead and another is away over an epoch's edge. The dead one's return would not help.
func TestTheStatusSaysWhatEndsAFenceBesideADeadMember(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: noFinality}, func(n *virtual.Network) {
		n.RunTo(60)
		n.Operator(4).Kill()
		n.RunTo(63.9)
		n.Operator(1).Restart(30 * time.Second)
		n.RunTo(100)
		overview, err := n.Operator(1).Monitor().Overview(n.T.Context())
		if err != nil {
			n.T.Fatal(err)
		}
		var fix string
		for _, problem := range overview.Problems {
			if strings.Contains(problem.Text, "for an epoch plan") {
				fix = problem.Fix
			}
		}
		for _, want := range []string{"operator-4", "comes back with no plan either", "only finality or a vouch helps"} {
			if !strings.Contains(fix, want) {
				n.T.Errorf("want %q, got %q", want, fix)
			}
		}
		if err := vouch(n, 1); err != nil {
			n.T.Fatal(err)
		}
		n.ExpectAllLanded(102, 130)
	})
}

// Operator 4 asks for confirmations of whatever is reported to it, and reports what it likes. It signs nothing from slot 96 on.
func TestALiarCannotBindAMemberThatAloneIsMisled(t *testing.T) {
	t.Parallel()
	const liar = "\n  - {at: 0, who: {ids: [4]}, do: lie, how: false_history}"
	virtual.Run(t, virtual.Options{Scenario: noFinality + liar}, func(n *virtual.Network) {
		n.RunTo(63.9)
		end := nameHighestSource(n, 1, 4)
		n.RunTo(96)
		end()
		n.Operator(4).Kill()
		n.ExpectAllLanded(98, 160)
	})
}
