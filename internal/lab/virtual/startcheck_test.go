package virtual_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// apart has the validators at operators 1 to 4, and four more operators with no seat.
func apart(events string) virtual.Options {
	return virtual.Options{
		Scenario:  "{operators: 8, slots_per_epoch: 8, slots: 64, proposal_share: 0.5, events: [" + events + "]}",
		Committee: []uint32{1, 2, 3, 4},
		Allow:     mayMissDuties,
	}
}

func moveTo(n *virtual.Network, members ...cluster.OperatorID) virtual.Command {
	return func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		return p.Move(ctx, n.Pool.Keys(), members)
	}
}

func restartAll(n *virtual.Network, ids ...uint32) {
	killAll(n, ids...)
	startAll(n, ids...)
}

// removeFromPools removes the files of an operator's pools/ that match a pattern.
func removeFromPools(n *virtual.Network, o *virtual.Operator, pattern string) {
	for _, path := range must(filepath.Glob(filepath.Join(o.Dir, operator.PoolsDir, pattern))) {
		if err := os.Remove(path); err != nil {
			n.T.Fatal(err)
		}
	}
}

// expectUncleared asks operator 1.
func expectUncleared(n *virtual.Network, fix string) {
	n.T.Helper()
	said := strings.Join(n.Operator(1).Status().ConcernLines(), "\n")
	for _, want := range []string{"warning uncleared", fix} {
		if !strings.Contains(said, want) {
			n.T.Errorf("it does not say %q:\n%s", want, said)
		}
	}
}

func TestAPoolOfFourWithOneDeadRestartsFromCold(t *testing.T) {
	t.Parallel()
	for name, stores := range map[string]func(*virtual.Operator){
		"intact": func(*virtual.Operator) {}, "empty": (*virtual.Operator).EmptyStore,
	} {
		t.Run("the stores are "+name, func(t *testing.T) {
			t.Parallel()
			options := virtual.Options{Scenario: "{slots_per_epoch: 8, slots: 72, proposal_share: 1}"}
			virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(2)
				n.Pool.Do(refreshAll)
				n.RunTo(44)
				killAll(n, 1, 2, 3, 4)
				for i, o := range n.Operators(1, 2, 3) {
					n.RunTo(53.8 + float64(i))
					stores(o)
					o.Start()
				}
				n.ExpectAllLanded(56, 72)
			})
		})
	}
}

// Too few members are left for their plans to clear those that restart.
func TestRestartsNeedNoPerson(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		events    string
		meanwhile func(*virtual.Network)
	}{
		"while all other operators are down": {meanwhile: func(n *virtual.Network) { killAll(n, 5, 6, 7, 8) }},
		"cut off from all other operators":   {events: "{at: 1, do: partition, who: {ids: [5, 6, 7, 8]}}"},
		"with no finality":                   {events: "{at: 0, do: no_finality}"},
		"with this epoch's reading alone":    {events: "{at: 25.9, do: execution_down, who: all}"},
		"with every copy of the log lost": {meanwhile: func(n *virtual.Network) {
			for _, o := range n.Operators() {
				if o.Running() {
					o.Kill()
				}
				loseLog(n, o)
			}
			startAll(n, 3, 4)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, apart(c.events), func(n *virtual.Network) {
				n.RunTo(26)
				killAll(n, 1, 2)
				if c.meanwhile != nil {
					c.meanwhile(n)
				}
				startAll(n, 1, 2)
				n.ExpectAllLanded(28, 64)
			})
		})
	}
}

// The pool has no other operators, and the keys have been refreshed.
func TestLostLogsStopNoCommittee(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ dead, lose []uint32 }{
		"two lose theirs":                 {lose: []uint32{1, 2}},
		"one does, beside a dead member":  {dead: []uint32{4}, lose: []uint32{1}},
		"all three do, beside a dead one": {dead: []uint32{4}, lose: []uint32{1, 2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, virtual.Options{Scenario: "{validators: 4, slots_per_epoch: 4, slots: 40}", Allow: mayMissDuties}, func(n *virtual.Network) {
				n.RunTo(2)
				n.Pool.Do(refreshAll)
				n.RunTo(22)
				killAll(n, slices.Concat(c.dead, c.lose)...)
				for _, o := range n.Operators(c.lose...) {
					loseLog(n, o)
				}
				startAll(n, c.lose...)
				n.ExpectAllLanded(24, 40)
			})
		})
	}
}

func loseLog(n *virtual.Network, o *virtual.Operator) {
	for _, suffix := range []string{"*.records", "*.final", "*.state"} {
		removeFromPools(n, o, suffix)
	}
}

func TestARestartedCommitteeWaitsForViewsAndSaysSo(t *testing.T) {
	t.Parallel()
	for down, says := range map[string]string{
		"3, 4": "no view of the log of pool devnet: operator-3, operator-4",
		"1, 2": "It has no view of the log",
	} {
		t.Run(down, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, apart("{at: 0, for: 31, do: execution_down, who: {ids: ["+down+"]}}"), func(n *virtual.Network) {
				n.RunTo(10)
				restartAll(n, 1, 2, 3, 4)
				n.ExpectAllLanded(12, 16) // by the plans on their disks
				n.ExpectNoneLanded(16, 28)
				expectUncleared(n, says)
				n.ExpectAllLanded(32, 64)
			})
		})
	}
}

func TestPeersPlansClearAMemberThatHasNoLog(t *testing.T) {
	t.Parallel()
	virtual.Run(t, apart(""), func(n *virtual.Network) {
		n.RunTo(10)
		killAll(n, 1, 5, 6, 7, 8)
		removeFromPools(n, n.Operator(1), "*")
		startAll(n, 1)
		n.RunTo(20)
		killAll(n, 4)
		n.ExpectAllLanded(21, 64)
	})
}

// Three former members have vaults from before a move, and have lost the pool's folder. Nobody who knows better is left.
func TestMembersThatKnowNoPoolSignNothing(t *testing.T) {
	tier.Quick(t)
	t.Parallel()
	virtual.Run(t, apart(""), func(n *virtual.Network) {
		restore := takeImages(n, 1, 2, 3)
		n.Pool.Do(moveTo(n, 5, 6, 7, 8))
		n.RunTo(40)
		killAll(n, 1, 2, 3, 4, 5, 6, 7, 8)
		restore()
		for _, o := range n.Operators(1, 2, 3) {
			removeFromPools(n, o, "*")
		}
		startAll(n, 1, 2, 3)
		n.ExpectNoneLanded(41, 63)
		expectUncleared(n, "splitkey serve")
	})
}

// Operator 1 is away during the move, and its peers are gone when it is back. It has never met the new members.
func TestAFormerMemberGetsTheCertificateFromTheMembersThatTheLogNames(t *testing.T) {
	t.Parallel()
	virtual.Run(t, apart(""), func(n *virtual.Network) {
		killAll(n, 1)
		n.Pool.Do(moveTo(n, 5, 6, 7, 8))
		n.RunTo(40)
		killAll(n, 2, 3, 4)
		startAll(n, 1)
		n.RunTo(50)
		for key, v := range n.Operator(1).Shares().Validators.All {
			if v.Newest().Generation != 1 {
				n.T.Errorf("it has no certificate of the move of %v", key)
			}
		}
	})
}

// The members keep running, and their execution nodes are down while the fee recipient changes.
func TestACommitteeThatKeepsRunningGetsAPolicyThatItHasMissed(t *testing.T) {
	t.Parallel()
	virtual.Run(t, apart(""), func(n *virtual.Network) {
		setFaults := func(fault ledger.Fault) {
			for _, id := range firstFour {
				n.Ledger.SetFault(id, fault)
			}
		}
		setFaults(ledger.Fault{Down: true})
		var from duty.Epoch
		after := duty.Address{0xfe, 0xe5}
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (_ *report.Outcome, err error) {
			from, err = p.SetPolicy(ctx, 0, func(policy *manifest.Policy) { policy.FeeRecipient = after })
			return nil, err
		})
		setFaults(ledger.Fault{})
		n.RunTo(float64(n.Chain.FirstSlot(from) - n.Slot(0) - 1))
		for _, o := range n.Operators(firstFour...) {
			for _, v := range o.Shares().Validators.All {
				if !slices.ContainsFunc(v.Policies, func(c duty.PolicyChange) bool { return c.Policy.FeeRecipient == after }) {
					n.T.Fatalf("operator %d lacks the policy as it begins", o.ID)
				}
			}
		}
	})
}
