package virtual_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/doctor"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// stopServingPools does what `splitkey serve --stop` does, for each of the operator's pools.
func stopServingPools(n *virtual.Network, o *virtual.Operator) {
	for _, path := range manifest.Files(filepath.Join(o.Dir, operator.PoolsDir)) {
		if err := os.Rename(path, path+logkeeper.StoppedSuffix); err != nil {
			n.T.Fatal(err)
		}
	}
}

func TestAMemberThatStopsServingHoldsUpNoPeersRestart(t *testing.T) {
	t.Parallel()
	const scenario = "{slots_per_epoch: 4, slots: 40, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(8.9)
		stopServingPools(n, n.Operator(1))
		n.RunTo(12.9)
		n.Operator(4).Kill()
		n.ExpectAllLanded(16, 20)
		n.RunTo(21.9)
		n.Operator(2).KillWorker()
		n.Operator(2).Start()
		n.ExpectAllLanded(28, 40)
	})
}

func TestALostDefinitionFailsTheDoctor(t *testing.T) {
	t.Parallel()
	const scenario = "{slots_per_epoch: 4, slots: 12, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		o := n.Operator(1)
		saysSo := func(f doctor.Finding) bool {
			return f.Verdict == doctor.Failure && strings.Contains(f.Found, "definition is gone")
		}
		n.RunTo(2.9)
		if stopServingPools(n, o); slices.ContainsFunc(o.Doctor(), saysSo) {
			n.T.Error("the doctor takes a stopped pool's definition for lost")
		}
		if err := os.RemoveAll(filepath.Join(o.Dir, operator.PoolsDir)); err != nil {
			n.T.Fatal(err)
		}
		if findings := o.Doctor(); !slices.ContainsFunc(findings, saysSo) {
			n.T.Errorf("the doctor finds %+v", findings)
		}
	})
}
