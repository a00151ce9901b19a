package virtual_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

func crashWorkers(n *virtual.Network, ids ...uint32) {
	for _, o := range n.Operators(ids...) {
		o.KillWorker()
		o.Start()
	}
}

func TestCrashedWorkersNeedNoViewToSignOn(t *testing.T) {
	t.Parallel()
	const scenario = `{validators: 4, slots_per_epoch: 4, slots: 28, proposal_share: 1, own_blocks: true, events: [
		{at: 1, who: {ids: [4]}, do: kill}, {at: 5, do: execution_down, who: all}]}`
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		n.RunTo(15.99)
		crashWorkers(n, 1, 2, 3)
		n.ExpectAllLanded(17, 28)
	})
}

func TestCrashedWorkersSignOnWhileTheirSwitchIsOverdue(t *testing.T) {
	t.Parallel()
	virtual.Run(t, apart("{at: 8, do: no_finality}"), func(n *virtual.Network) {
		n.RunTo(2)
		n.Pool.DieAtSwitch(moveTo(n, 5, 6, 7, 8))
		n.RunTo(42)
		crashWorkers(n, 1, 2, 3, 4)
		n.ExpectAllLanded(44, 56)
	})
}

func TestARebootedMemberKeepsThePassOfItsPeersPlans(t *testing.T) {
	t.Parallel()
	options := apart("{at: 8, do: no_finality}")
	options.EarlyPool = true // or a seal would pass it
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(2)
		n.Pool.DieAtSwitch(moveTo(n, 5, 6, 7, 8))
		n.RunTo(33)
		restartAll(n, 1)
		n.RunTo(42)
		n.Operator(4).Kill()
		crashWorkers(n, 1)
		n.ExpectAllLanded(44, 56)
	})
}

// The stores are current, so the keepers prove each start.
func TestAProvenStartKeepsNoPassForAVaultFromBeforeTheHandover(t *testing.T) {
	t.Parallel()
	for name, reboots := range map[string]bool{"under the same keepers": false, "after a reboot": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const cutOff = "{at: 41, do: execution_down, who: {ids: [1, 2, 3, 4]}}, {at: 41, do: partition, who: {ids: [5, 6, 7, 8]}}"
			virtual.Run(t, apart(cutOff), func(n *virtual.Network) {
				former, vaults := n.Operators(1, 2, 3, 4), map[*virtual.Operator][]byte{}
				n.RunTo(2)
				for _, o := range former {
					vaults[o] = must(os.ReadFile(filepath.Join(o.Dir, sharedb.File)))
				}
				n.Pool.DieAtSwitch(moveTo(n, 5, 6, 7, 8))
				n.RunTo(42)
				for _, o := range former {
					if reboots {
						o.Kill()
					} else {
						o.KillWorker()
					}
					loseLog(n, o)
					must(0, os.WriteFile(filepath.Join(o.Dir, sharedb.File), vaults[o], 0o600))
				}
				startAll(n, 1, 2, 3, 4)
				n.RunTo(44)
				crashWorkers(n, 1, 2, 3, 4)
				n.RunTo(52)
				for _, o := range former {
					if s := o.Status(); s.ProvenBy != recovery.ByKeeper || s.Uncleared != len(n.Pool.Keys()) {
						n.T.Errorf("operator %d is proven by %q, and has %d uncleared keys", o.ID, s.ProvenBy, s.Uncleared)
					}
				}
			})
		})
	}
}

func TestAWorkerThatIsBackLateAtAHandoverCostsNoEpoch(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M942", `duties of slots \d+ to 47 landed, want all`)
	returnLateAtAHandover(t, 0)
}

func returnLateAtAHandover(t *testing.T, mayCost duty.Epoch) {
	virtual.Run(t, oneSpare(mayMissDuties...), func(n *virtual.Network) {
		n.Operator(4).Kill()
		n.RunTo(1)
		first := n.Pool.DieAtSwitch(replaceFour(5))
		runInto(n, first-1, -0.1)
		n.Operator(3).KillWorker()
		runInto(n, first-1, 3.5)
		n.Operator(3).Start()
		n.ExpectAllLanded(n.StartOf(first+mayCost), 48)
	})
}

// The mark above takes any loss, so this bounds it.
func TestAWorkerThatIsBackLateAtAHandoverCostsOnlyOneEpoch(t *testing.T) {
	t.Parallel()
	returnLateAtAHandover(t, 1)
}

// The reboots cost the period's blocks, and the crashes fall into that gap. The next period begins in slot 16.
func TestCrashesWhileIzarsChainLacksItsBlocksNeedNoVouch(t *testing.T) {
	t.Parallel()
	const scenario = `{validators: 4, slots: 22, slots_per_epoch: 2, gloas_epoch: 0, heze_epoch: 0, izar_epoch: 0,
		own_blocks: true, proposal_share: 1, block_kb: 4, spare_ceremonies: true}`
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(2.4)
		restartAll(n, 1, 2)
		n.RunTo(10.4)
		crashWorkers(n, 1, 2)
		n.ExpectAllLanded(18, 22)
	})
}

func TestNoVouchPassesTheStartCheckOfAStartOrOfTheNext(t *testing.T) {
	t.Parallel()
	const scenario = "{validators: 4, slots_per_epoch: 4, slots: 32, proposal_share: 0, events: [{at: 1, do: execution_down, who: all}]}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(10)
		restartAll(n, 1, 2, 3)
		n.RunTo(13)
		for _, o := range n.Operators(1, 2, 3) {
			must(0, o.Monitor().Vouch(n.T.Context()))
		}
		n.ExpectNoneLanded(16, 22)
		crashWorkers(n, 1, 2, 3)
		n.ExpectNoneLanded(28, 32)
	})
}
