package virtual_test

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/node/tracker"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

func TestAnOperatorKnowsWhenItCanStop(t *testing.T) {
	t.Parallel()
	const epochs = "slots: 48\nslots_per_epoch: 16\nvalidators: 16\n"
	for name, c := range map[string]struct {
		keys    string
		at      float64
		absence time.Duration
		canStop bool
		says    string
	}{
		"too little seen": {"proposal_share: 0", 4.5, time.Minute, false, "not known whether 12 validators would go on"},
		"nothing is near": {"proposal_share: 0", 20.5, time.Minute, true, ""},
		"a proposal":      {"proposal_share: 1", 20.5, 20 * time.Second, false, "one member less. Wait 30s"},
		"an edge":         {"proposal_share: 0", 28.5, time.Minute, false, "its plans. Wait 1m6s"},
		"a long absence":  {"proposal_share: 0", 20.5, time.Hour, true, "no other member stops"},
		"sync duties":     {"proposal_share: 0\nsync_committee: 1", 20.5, time.Minute, true, "1 validator is in the sync"},
		"a dead peer": {
			"proposal_share: 0\n" + event("at: 1, who: {ids: [2]}, do: kill"), 4.5, time.Minute,
			false, "16 validators would stop without us. Wait for these peers: operator-2",
		},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, virtual.Options{Scenario: epochs + c.keys}, func(n *virtual.Network) {
				n.RunTo(c.at)
				advice, err := n.Operator(1).Monitor().CanStop(n.T.Context(), c.absence)
				said := strings.Join(slices.Concat(advice.Against, advice.Notes), "\n")
				if err != nil || advice.CanStop != c.canStop || !strings.Contains(said, c.says) {
					n.T.Errorf("want %v and %q; got %v, the error %v, and:\n%s", c.canStop, c.says, advice.CanStop, err, said)
				}
			})
		})
	}
}

func TestTwoDeadPeersAreNamedAsAbsentInEveryKindOfDuty(t *testing.T) {
	scenario := "slots: 8\nslots_per_epoch: 8\nvalidators: 16\naggregation: true\nsync_committee: 2\n" +
		event("at: 2, for: 4, who: {ids: [3, 4]}, do: kill")
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		// Before slot 0 the chain keeps no sync messages, so a member that is drawn to aggregate them gets a 404.
		n.RunTo(0.5)
		earlier := n.Operator(1).Status().Total.Reasons
		n.RunTo(5.5)
		reasons := n.Operator(1).Status().Total.Reasons
		maps.DeleteFunc(reasons, func(reason tracker.Reason, count int) bool { return count == earlier[reason] })
		if len(reasons) != 1 || reasons[tracker.NoQuorum] == 0 {
			n.T.Errorf("the misses are put down to %v", reasons)
		}
		if log := n.Operator(1).Log(); !strings.Contains(log, "absent=operator-3,operator-4") {
			n.T.Errorf("the log does not name them:\n%s", log)
		}
	})
}

const oneValidator = "{slots: 34, slots_per_epoch: 16, validators: 1, proposal_share: 0}"

func TestAFellowThatHasLostItsNodeCountsForNoStop(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: oneValidator, Allow: mayMissDuties}, func(n *virtual.Network) {
		expectStopAdvice(n, 19.9, 20, true)
		n.Operator(4).Nodes[0].Stop()
		expectStopAdvice(n, 21.9, 32, false)
	})
}

func TestTheLastRelayOfACommitteeMayNotStop(t *testing.T) {
	t.Parallel()
	options := aCommitteeAndSpares(2, 24)
	options.Before, options.Allow = hideTheCommittee, mayMissDuties
	virtual.Run(t, options, func(n *virtual.Network) {
		expect := func(at float64, canStop bool, signing watch.Signing) {
			n.RunTo(at)
			if advice := must(n.Operator(5).Monitor().CanStop(n.T.Context(), time.Hour)); advice.CanStop != canStop {
				n.T.Errorf("in slot %v: %+v", at, advice)
			}
			pool, node := n.Pool.Onlooker()
			defer func() { _ = pool.Close() }()
			report := must(watch.Look(n.T.Context(), must(watch.ReadRoster(n.T.Context(), pool)), node, time.Second))
			if report.Signing[signing] != 8 {
				n.T.Errorf("in slot %v the pool finds %v", at, report.Signing)
			}
		}
		expect(12.5, true, watch.Safe)
		n.Operator(6).Kill()
		expect(14.5, false, watch.Brink)
		n.Operator(6).Start()
		expect(20.5, true, watch.Safe)
	})
}

// A line that is not needed is kept for two minutes, or ten slots.
func TestARetiredOperatorRelaysIfNobodyElseCan(t *testing.T) {
	t.Parallel()
	options := aCommitteeAndSpares(1, 32)
	options.Before = hideTheCommittee
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(2)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Replace(ctx, 5, 0)
		})
		n.ExpectAllLanded(0, 30)
		n.Pool.Do(refreshAll)
	})
}

// The open operators make short lines, to ask the hidden ones.
func TestOpenOperatorsAreNobodysDependents(t *testing.T) {
	t.Parallel()
	options := aCommitteeAndSpares(4, 16)
	options.Before = hideTheCommittee
	virtual.Run(t, options, func(n *virtual.Network) {
		for at := 4.0; at < 16; at += 0.05 {
			n.RunTo(at)
			if names := n.Operator(5).Status().Reach.Dependents; len(names) > 0 {
				n.T.Fatalf("in slot %v the dependents are %v", at, names)
			}
		}
	})
}

// expectStopAdvice asks operator 1 in each of some slots. The absence is so long that no epoch's edge speaks against it.
func expectStopAdvice(n *virtual.Network, from, until float64, want bool) {
	n.T.Helper()
	for at := from; at < until; at++ {
		n.RunTo(at)
		if advice := must(n.Operator(1).Monitor().CanStop(n.T.Context(), time.Hour)); advice.CanStop != want {
			n.T.Errorf("in slot %v: %+v", at, advice)
		}
	}
}

func refreshFirstKey(n *virtual.Network, without ...cluster.OperatorID) {
	n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		return p.With(coordinator.Options{Without: without}).Refresh(ctx, n.Pool.Keys()[:1])
	})
}

func TestNoStopIsFreeBesideAMemberThatLacksOneShare(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		validators int
		brink      bool // the votes show which validator it is
	}{
		"it has a slot to itself": {4, true},
		"it shares its slot":      {12, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := fmt.Sprintf("{slots: 72, slots_per_epoch: 4, validators: %d, proposal_share: 0}", c.validators)
			virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
				expectStopAdvice(n, 4.8, 6, true)
				n.Operator(4).Kill()
				refreshFirstKey(n, 4)
				n.Operator(4).Start()
				expectStopAdvice(n, 21.8, 36, false)
				for at := 36.8; c.brink && at < 40; at++ {
					n.RunTo(at)
					warnings := n.Operator(1).Status().Warnings
					if !slices.ContainsFunc(warnings, func(c monitor.Concern) bool { return c.Name == "brink" }) {
						n.T.Errorf("in slot %v the warnings are %+v", at, warnings)
					}
				}
				refreshFirstKey(n)
				expectStopAdvice(n, 68.8, 71, true)
			})
		})
	}
}

func TestARestartedOperatorDoesNotTakeAnUnseenPeerForWell(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 34, slots_per_epoch: 16, validators: 1, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.Operator(4).Nodes[0].Stop()
		for _, at := range []float64{2.1, 18.1} {
			n.RunTo(at)
			n.Operator(1).Restart(time.Second)
			expectStopAdvice(n, at+0.7, at+15, false)
		}
	})
}

func TestAStopIsJudgedByTheCommitteeThatComesNext(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 32, slots_per_epoch: 4, operators: 5, validators: 1, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Committee: []uint32{1, 2, 3, 4}}, func(n *virtual.Network) {
		expectStopAdvice(n, 4.8, 5, true)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Move(ctx, n.Pool.Keys(), []cluster.OperatorID{1, 2, 3, 5})
		})
		n.Operator(5).Kill()
		expectStopAdvice(n, 18.8, 31, false)
	})
}

func TestAFellowThatHasRestartedCountsOnlyOnceItIsSeenAgain(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 34, slots_per_epoch: 16, validators: 1, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		expectStopAdvice(n, 19.9, 20, true)
		n.Operator(4).Nodes[0].Stop()
		n.Operator(4).Restart(100 * time.Millisecond)
		expectStopAdvice(n, 20.8, 32, false)
	})
}

// The peer's new link comes up after its vote, and before we settle that duty at the slot's end.
func TestAFellowThatRestartsInTheSlotOfItsVoteCountsOnlyOnceItIsSeenAgain(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 34, slots_per_epoch: 16, validators: 1, proposal_share: 0}"
	for _, slot := range []float64{16, 17, 18, 19} { // the vote is in one of these
		virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
			n.RunTo(slot + 0.6)
			n.Operator(4).Nodes[0].Stop()
			n.Operator(4).Restart(100 * time.Millisecond)
			expectStopAdvice(n, 20.8, 32, false)
		})
	}
}

// Operator 2 is dead, so every validator needs operator 1, which has just been restarted and signs from the next slot.
func TestAnOperatorThatIsStartingKnowsThatItCannotStop(t *testing.T) {
	options := virtual.Options{Scenario: "slots: 12\nproposal_share: 0\n" + event("at: 1, who: {ids: [2]}, do: kill")}
	virtual.Run(t, options, func(n *virtual.Network) {
		o := n.Operator(1)
		n.RunTo(4.1)
		o.Restart(time.Second)
		for _, at := range []float64{4.6, 5.6} {
			n.RunTo(at)
			advice, err := o.Monitor().CanStop(n.T.Context(), time.Hour)
			if err != nil || advice.CanStop {
				n.T.Errorf("in slot %v the operator may be away for an hour: %+v, %v", at, advice, err)
			}
		}
	})
}

// docs/operator.md: a reload changes nothing if a new node's clock "would stop the signing".
func TestAReloadRefusesASpareWhoseClockWouldHaveAVeto(t *testing.T) {
	virtual.Run(t, virtual.Options{Scenario: "slots: 8", Allow: mayMissDuties}, func(n *virtual.Network) {
		o := n.Operator(1)
		spare := o.AddNode()
		spare.SetClock(1500 * time.Millisecond)
		o.Configure(func(c *operator.Config) { c.Beacon = append(c.Beacon, spare.URL) })
		n.RunTo(2.5)
		n.RunFor(200 * time.Millisecond)
		outcome, err := o.Reload()
		n.RunTo(6.5)
		if status := o.Status(); !status.Ready {
			n.T.Errorf("the reload said %+v and %v. Four slots later: %s", outcome, err, status.ConcernLines()[0])
		}
	})
}

// docs/pool.md: "Of a node's URL it tells only the domain". Some hosted nodes have the customer's secret in the host.
func TestARefusalDoesNotTellThePoolOurNodesHost(t *testing.T) {
	virtual.Run(t, virtual.Options{Scenario: shortEpochs, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(2.5)
		for _, o := range n.Operators(1, 2) {
			o.Nodes[0].Use(virtual.On("/attestation_data", func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
				http.Error(w, "account alice@example.org is over its quota", http.StatusTooManyRequests)
			}))
		}
		outcome, err := n.Pool.Try(refreshAll)
		if told := fmt.Sprint(outcome, err); strings.Contains(told, strings.TrimPrefix(n.Operator(1).Nodes[0].URL, "http://")) {
			n.T.Errorf("the pool was told: %s", told)
		}
	})
}

// The node takes every attestation, and refuses every sync message.
func TestAnAcceptedAttestationIsNotCountedAsMissed(t *testing.T) {
	options := virtual.Options{Scenario: "{slots: 8, slots_per_epoch: 8, validators: 16, sync_committee: 8, proposal_share: 0}", Allow: mayMissDuties}
	virtual.Run(t, options, func(n *virtual.Network) {
		o := n.Operator(1)
		o.Nodes[0].Use(virtual.On("/pool/sync_committees", func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			http.Error(w, "no", http.StatusInternalServerError)
		}))
		n.RunTo(7.9)
		for line := range strings.Lines(o.Metrics()) {
			if strings.HasPrefix(line, `splitkey_duties_total{kind="attestation",outcome="missed"}`) && !strings.HasSuffix(line, " 0\n") {
				n.T.Error(line)
			}
		}
	})
}
