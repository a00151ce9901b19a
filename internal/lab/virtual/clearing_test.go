//go:build unported

package virtual_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// apart has the validators at operators 1 to 4. nameWitnesses makes the other four the witnesses.
func apart(events string) virtual.Options {
	return virtual.Options{
		Scenario:  "{operators: 8, slots_per_epoch: 8, slots: 56, proposal_share: 0.5, events: [" + events + "]}",
		Committee: []uint32{1, 2, 3, 4},
		Allow:     mayMissDuties,
	}
}

func nameWitnesses(n *virtual.Network) {
	n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		return nil, p.SetWitnesses(ctx, []cluster.OperatorID{5, 6, 7, 8})
	})
}

// expectUncleared asks operator 1.
func expectUncleared(n *virtual.Network, fix string) {
	n.T.Helper()
	status := n.Operator(1).Status()
	said := strings.Join(status.ConcernLines(), "\n")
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
			options := virtual.Options{Scenario: "{slots_per_epoch: 8, slots: 48, proposal_share: 1}"}
			virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(2)
				n.Pool.Do(refreshAll)
				n.RunTo(20)
				killAll(n, 1, 2, 3, 4)
				for i, o := range n.Operators(1, 2, 3) {
					n.RunTo(29.8 + float64(i))
					stores(o)
					o.Start()
				}
				n.ExpectAllLanded(32, 48)
			})
		})
	}
}

func TestARestartedCommitteeWaitsForItsWitnessesAndSaysSo(t *testing.T) {
	t.Parallel()
	virtual.Run(t, apart(""), func(n *virtual.Network) {
		nameWitnesses(n)
		n.RunTo(10)
		killAll(n, 1, 2, 3, 4, 7, 8)
		startAll(n, 1, 2, 3, 4)
		n.ExpectAllLanded(12, 16) // by the plans on their disks
		n.ExpectNoneLanded(16, 28)
		expectUncleared(n, "1 more of these witnesses answer: operator-7, operator-8")
		n.RunTo(31.5)
		startAll(n, 7)
		n.ExpectAllLanded(32, 56)
	})
}

// The lab's cuts must fall on the calls to the witnesses too, at either end.
func TestAMemberDoesNotHearWitnessesThatAreCutOff(t *testing.T) {
	t.Parallel()
	for _, who := range []string{"1, 2, 3, 4", "5, 6, 7, 8"} {
		t.Run(who, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, apart("{at: 9, for: 22, do: partition, who: {ids: ["+who+"]}}"), func(n *virtual.Network) {
				nameWitnesses(n)
				n.RunTo(10)
				killAll(n, 1, 2, 3, 4)
				startAll(n, 1, 2, 3, 4)
				n.ExpectNoneLanded(16, 30)
				n.ExpectAllLanded(33, 56)
			})
		})
	}
}

func TestFellowsClearAMemberThatHasNoWitnessesAndNoLog(t *testing.T) {
	t.Parallel()
	virtual.Run(t, apart(""), func(n *virtual.Network) {
		nameWitnesses(n)
		n.RunTo(10)
		killAll(n, 1, 5, 6, 7, 8)
		if err := os.RemoveAll(filepath.Join(n.Operator(1).Dir, operator.PoolsDir)); err != nil {
			n.T.Fatal(err)
		}
		startAll(n, 1)
		n.RunTo(20)
		killAll(n, 4)
		n.ExpectAllLanded(21, 56)
	})
}

// Three former members have vaults from before a move, and have lost the pool's folder. Nobody who knows better is left.
func TestMembersThatKnowNoWitnessesSignNothing(t *testing.T) {
	t.Parallel()
	virtual.Run(t, apart(""), func(n *virtual.Network) {
		nameWitnesses(n)
		restored := n.Operators(1, 2, 3)
		images := []virtual.Backup{restored[0].BackUp(), restored[1].BackUp(), restored[2].BackUp()}
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Move(ctx, n.Pool.Keys(), []cluster.OperatorID{5, 6, 7, 8})
		})
		n.RunTo(20)
		killAll(n, 1, 2, 3, 4, 5, 6, 7, 8)
		for i, o := range restored {
			o.RestoreAll(images[i])
			if err := os.RemoveAll(filepath.Join(o.Dir, operator.PoolsDir)); err != nil {
				n.T.Fatal(err)
			}
		}
		startAll(n, 1, 2, 3)
		n.ExpectNoneLanded(21, 50)
		expectUncleared(n, "splitkey serve")
	})
}

// Operator 1 is away during the move, and its fellows are gone when it is back. It has never met the new members.
func TestAFormerMemberGetsTheCertificateFromTheMembersThatTheLogNames(t *testing.T) {
	t.Parallel()
	virtual.Run(t, apart(""), func(n *virtual.Network) {
		nameWitnesses(n)
		killAll(n, 1)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Move(ctx, n.Pool.Keys(), []cluster.OperatorID{5, 6, 7, 8})
		})
		n.RunTo(20)
		killAll(n, 2, 3, 4)
		startAll(n, 1)
		n.RunTo(30)
		for key, v := range n.Operator(1).Shares().Validators {
			if v.Newest().Generation != 1 {
				n.T.Errorf("it has no certificate of the move of %v", key)
			}
		}
	})
}

func TestATakeoverLeavesInDoubtOnlyThoseWithNoPlanSince(t *testing.T) {
	t.Parallel()
	takeOver := func(n *virtual.Network) {
		options := coordinator.TakeoverOptions{Cost: vault.Light, Confirm: func([]poollog.Decided) error { return nil }}
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			_, err := p.TakeOver(ctx, options) // this pool has no delay
			return nil, err
		})
	}
	for name, planned := range map[string]bool{"a plan since": true, "no plan since": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := virtual.Options{Scenario: "{slots_per_epoch: 8, slots: 48}", Allow: mayMissDuties}
			virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(2)
				takeOver(n)
				next := 8
				if planned {
					next += 8
				}
				n.RunTo(float64(next) - 0.5)
				killAll(n, 1, 2, 3, 4)
				startAll(n, 1, 2, 3)
				if !planned {
					n.ExpectNoneLanded(next, next+10)
					expectUncleared(n, "splitkey pool refresh")
					startAll(n, 4)
					n.Pool.Do(refreshAll)
					next += 24
				}
				n.ExpectAllLanded(next, next+8)
			})
		})
	}
}

// The members keep running, and are cut off from the witnesses and the pool while the fee recipient changes.
func TestACommitteeThatKeepsRunningGetsAPolicyThatItHasMissed(t *testing.T) {
	t.Parallel()
	virtual.Run(t, apart("{at: 2, for: 4, do: partition, who: {ids: [1, 2, 3, 4]}}"), func(n *virtual.Network) {
		nameWitnesses(n)
		n.RunTo(3)
		var from duty.Epoch
		after := duty.Address{0xfe, 0xe5}
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (_ *report.Outcome, _ error) {
			dial := p.Dial
			p.Dial = func(ctx context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (*keyapi.Conn, error) {
				if to.ID <= 4 {
					return nil, errors.New("it is cut off")
				}
				return dial(ctx, to, key)
			}
			var err error
			from, err = p.SetPolicy(ctx, 0, func(policy *manifest.Policy) { policy.FeeRecipient = after })
			return nil, err
		})
		if !saysPolicyIsLacking(n) {
			n.T.Error("the pool's status does not say that the members lack the policy")
		}
		n.RunTo(float64(n.Chain.FirstSlot(from) - n.Slot(0) - 1))
		for _, o := range n.Operators(1, 2, 3, 4) {
			for _, v := range o.Shares().Validators {
				if !slices.ContainsFunc(v.Policies, func(c duty.PolicyChange) bool { return c.Policy.FeeRecipient == after }) {
					n.T.Fatalf("operator %d lacks the policy as it begins", o.ID)
				}
			}
		}
		if saysPolicyIsLacking(n) {
			n.T.Error("the pool's status still says that the members lack the policy")
		}
	})
}

func saysPolicyIsLacking(n *virtual.Network) bool {
	pool, node := n.Pool.Onlooker()
	defer func() { _ = pool.Close() }()
	report := must(watch.Look(n.T.Context(), must(watch.ReadRoster(n.T.Context(), pool)), node, 5*time.Second))
	return slices.ContainsFunc(report.Findings, func(f watch.Finding) bool { return f.Cause == "policy_lacking" })
}

// Every copy of the log is lost, but for the pool's. The vaults have seen entries that no witness shows.
func TestMembersWaitForALogThatTheirVaultsHaveSeenMoreOf(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{slots_per_epoch: 8, slots: 40}", Allow: mayMissDuties}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			_, err := p.SetPolicy(ctx, 0, func(policy *manifest.Policy) { policy.FeeRecipient = duty.Address{1} })
			return nil, err
		})
		n.RunTo(4)
		killAll(n, 1, 2, 3, 4)
		for _, o := range n.Operators() {
			if err := os.Remove(must(filepath.Glob(filepath.Join(o.Dir, operator.PoolsDir, "*.log")))[0]); err != nil {
				n.T.Fatal(err)
			}
		}
		startAll(n, 1, 2, 3, 4)
		n.ExpectNoneLanded(8, 20)
		expectUncleared(n, "have lost entries")
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) { return p.Resume(ctx) })
		n.ExpectAllLanded(24, 40)
	})
}
