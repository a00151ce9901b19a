package virtual_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// izarSeats has four validators under Izar at operators 1 to 4, and two spares. A period has 32 slots.
func izarSeats(more string) virtual.Options {
	const scenario = "{operators: 6, validators: 4, slots_per_epoch: 4, gloas_epoch: 0, heze_epoch: 0, izar_epoch: 0, "
	return virtual.Options{Scenario: scenario + more + "}", Committee: []uint32{1, 2, 3, 4}}
}

func moveIzarKeysTo(members ...cluster.OperatorID) virtual.Command {
	return func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		return p.Move(ctx, nil, members)
	}
}

func tablesOf(o *virtual.Operator) []string {
	paths, _ := filepath.Glob(filepath.Join(o.Dir, izarkey.Dir, "*.table"))
	return paths
}

func expectIzarParts(n *virtual.Network, id uint32, want int) {
	n.T.Helper()
	o := n.Operator(id)
	if keys, tables := len(o.Shares().IzarKeys()), len(tablesOf(o)); keys != want || tables != want {
		n.T.Fatalf("in slot %.0f operator %d has %d leanXMSS keys and %d tables, want %d", n.Now(), id, keys, tables, want)
	}
}

func expectIzarConcern(n *virtual.Network, id uint32, name string) {
	n.T.Helper()
	warnings := must(n.Operator(id).Overview(time.Minute)).Warnings
	if !slices.ContainsFunc(warnings, func(c monitor.Concern) bool { return string(c.Name) == name }) {
		n.T.Errorf("operator %d has the concerns %+v, want %s", id, warnings, name)
	}
}

func expectMoveRefused(n *virtual.Network, why string, members ...cluster.OperatorID) {
	n.T.Helper()
	generations := n.Pool.Log().InOrder()[0].NextGeneration()
	outcome, err := n.Pool.Try(moveIzarKeysTo(members...))
	if said := fmt.Sprint(outcome, err); !strings.Contains(said, why) || n.Pool.Log().InOrder()[0].NextGeneration() != generations {
		n.T.Fatalf("the move to %v gave %s, want %q", members, said, why)
	}
}

func TestIzarKeysFollowTwoReplacements(t *testing.T) {
	t.Parallel()
	virtual.Run(t, izarSeats("slots: 100, proposal_share: 0"), func(n *virtual.Network) {
		n.RunTo(2)
		expectMoveRefused(n, "one new member at a time", 1, 2, 5, 6)
		n.Pool.Do(moveIzarKeysTo(1, 2, 3, 5))
		expectIzarParts(n, 5, 4)
		runEpochs(n, 4)
		expectIzarParts(n, 4, 0)
		expectMoveRefused(n, "may never have two", 2, 3, 4, 5)

		n.Operator(1).Kill()
		n.Pool.Do(moveIzarKeysTo(2, 3, 5, 6))
		expectIzarParts(n, 6, 4)
		runEpochs(n, 2)
		n.Operator(3).Kill() // from here on, every signature needs both newcomers
		if n.Now() > 90 {
			n.T.Fatalf("the moves took until slot %.0f", n.Now())
		}
		n.ExpectAllLanded(0, 99)
		expectIzarConcern(n, 6, "izar_key_renewal")
		if troubles := n.Operator(6).Status().IzarKeys; len(troubles) != 4 || !troubles[0].Renew {
			n.T.Errorf("after leavers from two seats, the status has %+v", troubles)
		}
	})
}

func TestIzarKeysWaitForTheNewcomersTable(t *testing.T) {
	t.Parallel()
	virtual.Run(t, izarSeats("slots: 60, proposal_share: 0"), func(n *virtual.Network) {
		obstacle := filepath.Join(n.Operator(5).Dir, izarkey.Dir)
		if err := os.WriteFile(obstacle, nil, 0o600); err != nil {
			n.T.Fatal(err)
		}
		n.RunTo(2)
		first := n.Pool.DieAtSwitch(moveIzarKeysTo(1, 2, 3, 5))
		n.RunTo(float64(n.StartOf(first + 2)))
		if limits, troubles := len(n.Operator(1).Shares().Limits), n.Operator(5).Status().IzarKeys; limits > 0 || len(troubles) != 4 {
			n.T.Fatalf("with no table at the newcomer, %d validators were handed over, and its status has %+v", limits, troubles)
		}
		expectIzarConcern(n, 5, "izar_key_lacking")
		if err := os.Remove(obstacle); err != nil {
			n.T.Fatal(err)
		}
		runEpochs(n, 5)
		n.Operator(4).Kill()
		n.Operator(1).Kill()
		n.ExpectAllLanded(0, 59)
	})
}

func TestIzarKeysAreRepairedAfterALostVaultOrTable(t *testing.T) {
	t.Parallel()
	virtual.Run(t, izarSeats("slots: 52, proposal_share: 0.1"), func(n *virtual.Network) {
		n.RunTo(2)
		lost, damaged := n.Operator(1), n.Operator(2)
		lost.Kill()
		err := must(operator.OpenShareDB(lost.Dir, passwordOf(lost))).Update(func(c *sharedb.Contents) bool {
			for key := range c.Validators.Keys {
				c.Change(key, func(v *sharedb.ValidatorShares) { v.Izar = nil })
			}
			return true
		})
		path := tablesOf(damaged)[0]
		sound, _ := os.ReadFile(path)
		spoilt := bytes.Clone(sound)
		spoilt[len(spoilt)/2] ^= 1
		tree := strings.TrimSuffix(tablesOf(damaged)[1], "table") + "tree"
		if err := errors.Join(err, os.RemoveAll(filepath.Join(lost.Dir, izarkey.Dir)), os.WriteFile(path, spoilt, 0o600)); err != nil {
			n.T.Fatal(err)
		}
		lost.Start()
		n.RunTo(14)
		expectIzarParts(n, 1, 4)
		if err := errors.Join(os.WriteFile(tree, sound[:5000], 0o600), os.Remove(tablesOf(lost)[2])); err != nil {
			n.T.Fatal(err)
		}
		n.RunTo(21)
		damaged.Restart(time.Second)
		n.RunTo(32)
		if mended, _ := os.ReadFile(path); !bytes.Equal(mended, sound) {
			n.T.Error("the damaged table is still there")
		}
		n.Operator(4).Kill() // from here on, every signature needs both repaired members
		n.ExpectAllLanded(32, 51)
	})
}

func TestIzarKeysSignBlocksAgainInThePeriodAfterAMove(t *testing.T) {
	t.Parallel()
	virtual.Run(t, izarSeats("slots: 48, proposal_share: 0.12"), func(n *virtual.Network) {
		n.RunTo(1)
		n.Pool.Do(moveIzarKeysTo(1, 2, 3, 5))
		n.RunTo(31)
		n.Operator(1).Kill()
		if landed := n.Landed(32, 47); landed.Landed != landed.Owed || landed.Owed <= 15 {
			n.T.Errorf("of 15 attestations and some blocks, %+v", landed)
		}
	})
}

func expectPoolsCases(n *virtual.Network, cause watch.Cause, want int) watch.Finding {
	n.T.Helper()
	finding, _ := poolsFinding(n, cause)
	if len(finding.Cases) != want {
		n.T.Errorf("in slot %.0f, %s has the cases %+v, want %d", n.Now(), cause, finding.Cases, want)
	}
	return finding
}

// With the leaver down, the handover does not wait for the newcomer.
func TestAMoveIsNotDoneWhileItsNewcomerLacksAnIzarKey(t *testing.T) {
	t.Parallel()
	options := izarSeats("slots: 64, proposal_share: 0")
	options.Allow = mayMissDuties
	virtual.Run(t, options, func(n *virtual.Network) {
		obstacle := filepath.Join(n.Operator(5).Dir, izarkey.Dir)
		must(0, os.WriteFile(obstacle, nil, 0o600))
		n.RunTo(1)
		n.Operator(4).Kill()
		for run := range 2 {
			if outcome, err := n.Pool.Try(replaceFourWithFive); outcome.Done > 0 || !strings.Contains(fmt.Sprint(outcome), "cannot sign under Izar yet") {
				n.T.Errorf("run %d gave %v and %v", run, outcome, err)
			}
		}
		expectPoolsCases(n, "izar_key_lacking", 1)
		expectPoolsCases(n, "izar_key_lost", 0)
		n.Operator(1).Kill()
		runEpochs(n, 1)
		if finding := expectPoolsCases(n, "izar_key_lacking", 1); finding.Stopped != 4 {
			n.T.Errorf("beside a dead member, that stops %d validators", finding.Stopped)
		}
		n.Operator(1).Start()
		must(0, os.Remove(obstacle))
		n.Pool.Do(replaceFourWithFive)
		expectIzarParts(n, 5, 4)
		expectPoolsCases(n, "izar_key_lacking", 0)
	})
}

func TestAMoveWithNoBeaconNodeStillAwaitsTheIzarKey(t *testing.T) {
	t.Parallel()
	options := izarSeats("slots: 64, proposal_share: 0")
	options.Allow = mayMissDuties
	virtual.Run(t, options, func(n *virtual.Network) {
		must(0, os.WriteFile(filepath.Join(n.Operator(5).Dir, izarkey.Dir), nil, 0o600))
		n.RunTo(1)
		n.Operator(4).Kill()
		pool := n.Pool.Copy() // which has not made the keys
		must(0, os.RemoveAll(filepath.Join(pool.Dir, izarkey.Dir)))
		outcome, err := pool.Try(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			p.Beacon = nil
			return replaceFourWithFive(ctx, p)
		})
		if !strings.Contains(fmt.Sprint(outcome), "cannot sign under Izar yet") {
			n.T.Errorf("the move gave %v and %v", outcome, err)
		}
	})
}
