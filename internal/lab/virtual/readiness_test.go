package virtual_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/doctor"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// An operator looks at itself once in a slot. Each setback here comes just after that look.
func TestAnOperatorTakesItsWordBackSoonAfterASetback(t *testing.T) {
	t.Parallel()
	for name, setback := range map[string]func(*virtual.Network){
		"its clock is set": func(n *virtual.Network) { n.Operator(1).SetClock(time.Minute) },
		"its node stops":   func(n *virtual.Network) { n.Operator(1).Nodes[0].Stop() },
		"its links end": func(n *virtual.Network) {
			for _, o := range n.Operators(2, 3, 4) {
				o.Kill()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, virtual.Options{Scenario: "{slots: 4, validators: 1, proposal_share: 0}"}, func(n *virtual.Network) {
				o := n.Operator(1)
				n.RunTo(3.7)
				if !o.Status().Profile.Sound {
					n.T.Fatal("a healthy operator does not say that it is sound")
				}
				setback(n)
				n.RunTo(3.95)
				if o.Status().Profile.Sound {
					n.T.Error("three seconds later, it still says that it is sound")
				}
			})
		})
	}
}

// The nodes stay up and in sync, and fail only on one path, from slot 4 to slot 24.
func TestAnOperatorThatLandsNothingIsNotReady(t *testing.T) {
	t.Parallel()
	refuse := func(code int) func(http.ResponseWriter, *http.Request) {
		return func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "no", code) }
	}
	hang := func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }
	listNone := func(w http.ResponseWriter, _ *http.Request) {
		const root = "0x0000000000000000000000000000000000000000000000000000000000000000"
		_, _ = w.Write([]byte(`{"dependent_root":"` + root + `","execution_optimistic":false,"data":[]}`))
	}
	for name, c := range map[string]struct {
		who      []uint32
		path     string
		answer   func(http.ResponseWriter, *http.Request)
		problems string // any of them; a node that gives no vote names no source either, which shows after an epoch's first slot
	}{
		"no vote to sign":  {[]uint32{1}, "/attestation_data", refuse(http.StatusInternalServerError), "nothing_signed duties_unknown"},
		"no answer":        {[]uint32{1}, "/attestation_data", hang, "nothing_signed duties_unknown"},
		"no vote is taken": {[]uint32{1, 2, 3, 4}, "/pool/attestations", refuse(http.StatusForbidden), "nothing_signed"},
		"no attesters":     {[]uint32{1, 2, 3, 4}, "/duties/attester", listNone, "duties_unknown"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const scenario = "{slots: 36, slots_per_epoch: 4, validators: 4, proposal_share: 0}"
			virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
				var mended atomic.Bool
				n.RunTo(3.9)
				for _, o := range n.Operators(c.who...) {
					o.Nodes[0].Use(virtual.On(c.path, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
						if mended.Load() {
							next.ServeHTTP(w, r)
						} else {
							c.answer(w, r)
						}
					}))
				}
				for at := 16.8; at < 23; at++ {
					n.RunTo(at)
					for _, o := range n.Operators(c.who...) {
						status := o.Status()
						if !slices.ContainsFunc(status.Problems, func(p monitor.Concern) bool { return strings.Contains(c.problems, string(p.Name)) }) {
							n.T.Errorf("in slot %v operator %d says %q: %q", at, o.ID, status.Verdict, status.ConcernLines())
						}
					}
				}
				pool, node := n.Pool.Onlooker()
				defer func() { _ = pool.Close() }()
				report := must(watch.Look(n.T.Context(), must(watch.ReadRoster(n.T.Context(), pool)), node, time.Second))
				if able, _ := report.CanSign(); (able > 0) != (len(c.who) == 1) {
					n.T.Errorf("pool status: %q, and %d validators can sign", report.Headline, able)
				}

				n.RunTo(23.9)
				mended.Store(true)
				n.RunTo(35.8)
				for _, o := range n.Operators() {
					if status := o.Status(); !status.Ready {
						n.T.Errorf("with its node fixed, operator %d says %q", o.ID, status.ConcernLines())
					}
				}
			})
		})
	}
}

// Three members are too slow. One of those lies, and the fourth hears nobody, so no member has over f accusers.
func TestACommitteeThatSignsNothingIsNotShownToSign(t *testing.T) {
	t.Parallel()
	const scenario = `{slots: 20, slots_per_epoch: 4, validators: 4, proposal_share: 0, events: [
		{at: 0, who: {ids: [3]}, do: lie, how: stall}, {at: 4.5, who: {ids: [1, 3, 4]}, do: slow, delay_ms: 9000}]}`
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.ExpectNoneLanded(8, 16)
		n.RunTo(16.8)
		pool, node := n.Pool.Onlooker()
		defer func() { _ = pool.Close() }()
		report := must(watch.Look(n.T.Context(), must(watch.ReadRoster(n.T.Context(), pool)), node, time.Second))
		if able, _ := report.CanSign(); able > 0 {
			n.T.Errorf("pool status: %q, and %d validators can sign", report.Headline, able)
		}
	})
}

// A dead member is replaced, one validator after the other.
func TestNoMemberClaimsASetbackWhileADeadOneIsReplaced(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 40, slots_per_epoch: 4, operators: 5, validators: 3, events: [{at: 0.5, who: {ids: [4]}, do: kill}]}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Committee: []uint32{1, 2, 3, 4}}, func(n *virtual.Network) {
		for slot := 1; slot < 39; slot++ {
			n.RunTo(max(n.Now()+0.1, float64(slot)+0.8))
			for _, o := range n.Operators(1, 2, 3, 5) {
				if problems := o.Status().Problems; len(problems) > 0 {
					n.T.Errorf("in slot %d operator %d has the problems %+v", slot, o.ID, problems)
				}
			}
			if slot%5 == 1 && slot/5 < 3 {
				n.Pool.DieAtSwitch(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
					return p.With(coordinator.Options{Without: []cluster.OperatorID{4}}).Move(ctx, n.Pool.Keys()[slot/5:][:1], []cluster.OperatorID{1, 2, 3, 5})
				})
			}
		}
	})
}

// A member keeps to the target of its first node, so a sound fallback node does not make up for a stuck one.
func TestMembersWhoseFirstNodesAreStuckAreNotReady(t *testing.T) {
	const scenario = "{slots: 44, slots_per_epoch: 8, validators: 16, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(2.9)
		for _, o := range n.Operators(1, 2) {
			spare := o.AddNode()
			o.Configure(func(c *operator.Config) { c.Beacon = append(c.Beacon, spare.URL) })
			must(o.Reload())
			stick(n, o.Nodes[0], n.Slot(2))
		}
		n.ExpectNoneLanded(16, 40)
		n.RunTo(40.9)

		if code, _ := n.Operator(1).Get("/readyz"); code == http.StatusOK {
			n.T.Error("/readyz answers 200")
		}
		pool, node := n.Pool.Onlooker()
		defer func() { _ = pool.Close() }()
		report, _ := watch.Look(n.T.Context(), must(watch.ReadRoster(n.T.Context(), pool)), node, time.Second)
		if report.Signing[watch.Safe] > 0 {
			n.T.Errorf("pool status: %q, with %d validators safe", report.Headline, report.Signing[watch.Safe])
		}
	})
}

// stick has a node get no block after a slot. As Prysm does when it has lost its peers, the node goes on saying
// is_syncing=false, with a sync_distance that grows.
func stick(n *virtual.Network, node *virtual.Node, head duty.Slot) {
	node.Use(virtual.Edit("/node/syncing", func(answer virtual.Object) {
		present, _ := n.Chain.SlotAt(time.Now())
		dataOf(answer)["head_slot"] = fmt.Sprint(head)
		dataOf(answer)["sync_distance"] = fmt.Sprint(present - head)
	}))
	node.Use(virtual.Edit("/attestation_data", func(answer virtual.Object) {
		data, oldHead := dataOf(answer), duty.Root{0x01, 0xd}.String()
		data["beacon_block_root"] = oldHead
		data["target"].(virtual.Object)["root"] = oldHead
		data["source"].(virtual.Object)["epoch"] = fmt.Sprint(n.Chain.EpochOf(head) - 1)
	}))
	node.Use(virtual.On("/events", func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	}))
	node.Stop()
	node.Start()
}

// Two members of four have one node each, and both nodes are stuck. No attestation lands for eight epochs.
func TestMembersWhoseNodesAreStuckAreNotReady(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 76, slots_per_epoch: 8, validators: 16, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(2.9)
		for _, o := range n.Operators(1, 2) {
			stick(n, o.Nodes[0], n.Slot(2))
		}
		n.ExpectNoneLanded(8, 72)
		n.RunTo(72.9)

		o := n.Operator(1)
		if code, _ := o.Get("/readyz"); code == http.StatusOK {
			n.T.Errorf("/readyz answers 200, and the only node's head is %d slots old", n.Slot(72)-o.Status().Beacons[0].Head)
		}
		findings := o.Doctor()
		for _, f := range findings {
			if f.Verdict == doctor.Healthy && strings.Contains(f.Found, "is in sync") {
				n.T.Errorf("doctor: %s: %s. That node's head is of slot %d", f.Verdict, f.Found, n.Slot(2))
			}
		}
		if doctor.Failures(findings) == 0 {
			n.T.Error("doctor exits 0")
		}

		pool, node := n.Pool.Onlooker()
		defer func() { _ = pool.Close() }()
		roster, err := watch.ReadRoster(n.T.Context(), pool)
		if err != nil {
			n.T.Fatal(err)
		}
		if report, _ := watch.Look(n.T.Context(), roster, node, time.Second); report.Err() == nil {
			n.T.Errorf("pool status exits 0: %q, with %d validators safe", report.Headline, report.Signing[watch.Safe])
		}
	})
}

// The nodes of two members of four follow a branch of their own, which has new blocks. Nothing lands for four epochs.
func TestMembersOnAnotherBranchAreNotShownToSign(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 44, slots_per_epoch: 8, validators: 16, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(2.9)
		for _, o := range n.Operators(1, 2) {
			o.Nodes[0].Use(virtual.Edit("/attestation_data", func(answer virtual.Object) {
				data, other := dataOf(answer), duty.Root{0xb2}.String()
				data["beacon_block_root"] = other
				data["target"].(virtual.Object)["root"] = other
			}))
		}
		n.ExpectNoneLanded(8, 40)
		n.RunTo(40.9)

		if code, _ := n.Operator(1).Get("/readyz"); code == http.StatusOK {
			n.T.Error("/readyz answers 200")
		}
		pool, node := n.Pool.Onlooker()
		defer func() { _ = pool.Close() }()
		report, _ := watch.Look(n.T.Context(), must(watch.ReadRoster(n.T.Context(), pool)), node, time.Second)
		if report.Signing[watch.Safe] > 0 {
			n.T.Errorf("pool status: %q, with %d validators safe", report.Headline, report.Signing[watch.Safe])
		}
	})
}

var otherBranch = virtual.Edit("/attestation_data", func(answer virtual.Object) {
	data, other := dataOf(answer), duty.Root{0xb2}.String()
	data["beacon_block_root"] = other
	data["target"].(virtual.Object)["root"] = other
})

// One member's node is on another branch for three epochs. Only that member is in doubt, and only for so long.
func TestOneMemberOnAnotherBranchIsNotCountedOnUntilItIsBack(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 44, slots_per_epoch: 8, validators: 16, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		expect := func(want watch.Signing, readiness int) {
			pool, node := n.Pool.Onlooker()
			defer func() { _ = pool.Close() }()
			report, _ := watch.Look(n.T.Context(), must(watch.ReadRoster(n.T.Context(), pool)), node, time.Second)
			own, _ := n.Operator(1).Get("/readyz")
			peers, _ := n.Operator(2).Get("/readyz")
			if report.Signing[want] != 16 || own != readiness || peers != http.StatusOK {
				n.T.Errorf("pool status: %v, want all %s; /readyz answers %d, and %d at a peer", report.Signing, want, own, peers)
			}
		}
		n.RunTo(2.9)
		end := n.Operator(1).Nodes[0].Use(otherBranch)
		n.RunTo(26.9)
		expect(watch.Brink, http.StatusServiceUnavailable)
		end()
		n.RunTo(36.9)
		expect(watch.Safe, http.StatusOK)
	})
}

// poolsFinding does what `pool status` does. It returns one cause's finding or the zero one, and the command's error.
func poolsFinding(n *virtual.Network, cause watch.Cause) (watch.Finding, error) {
	pool, node := n.Pool.Onlooker()
	defer func() { _ = pool.Close() }()
	seen := must(watch.Look(n.T.Context(), must(watch.ReadRoster(n.T.Context(), pool)), node, 5*time.Second))
	for _, finding := range seen.Findings {
		if finding.Cause == cause {
			return finding, seen.Err()
		}
	}
	return watch.Finding{}, seen.Err()
}

func TestThePoolsStatusNamesTheCureForMembersInDoubt(t *testing.T) {
	t.Parallel()
	const events = "{at: 8, for: 26, do: execution_down, who: {ids: [1, 2]}}"
	options := virtual.Options{Scenario: "{slots_per_epoch: 8, slots: 48, events: [" + events + "]}", Allow: mayMissDuties}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(26)
		restartAll(n, 1, 2)
		n.RunTo(32.5)
		if f, err := poolsFinding(n, "uncleared"); err == nil || f.Stopped == 0 || !strings.Contains(f.Fix, "execution node") {
			n.T.Errorf("validators cannot sign, and the status (%v) does not name the node that ends that: %+v", err, f)
		}
		n.ExpectAllLanded(40, 48)
	})
}

func TestThePoolsStatusNamesMembersThatLackAPolicy(t *testing.T) {
	t.Parallel()
	const events = "{at: 1, for: 43, do: execution_down, who: {ids: [4]}}"
	virtual.Run(t, virtual.Options{Scenario: "{slots_per_epoch: 8, slots: 48, proposal_share: 0, events: [" + events + "]}"}, func(n *virtual.Network) {
		n.RunTo(2)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			_, err := p.SetPolicy(ctx, 0, func(policy *manifest.Policy) { policy.Graffiti = "new" })
			return nil, err
		})
		n.RunTo(42)
		if f, _ := poolsFinding(n, "policy_lacking"); len(f.Cases) != 1 || !strings.Contains(f.Cases[0].Text, "operator-4") {
			n.T.Errorf("the status does not say that operator 4 lacks the policy: %+v", f)
		}
		n.RunTo(47)
		if f, _ := poolsFinding(n, "policy_lacking"); len(f.Cases) > 0 {
			n.T.Errorf("the status still says: %+v", f)
		}
	})
}
