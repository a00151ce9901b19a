package virtual_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// sparse is a chain that gives no start a view once finality has stopped in a slot.
func sparse(from, slots int) virtual.Options {
	const scenario = "{slots_per_epoch: 8, slots: %d, own_blocks: true, proposal_share: 0.25, empty_share: 0.9, events: [{at: %d, do: no_finality}]}"
	return virtual.Options{Scenario: fmt.Sprintf(scenario, slots, from), Allow: mayMissDuties}
}

func expectPassBySeal(n *virtual.Network, want bool, ids ...uint32) {
	n.T.Helper()
	for _, o := range n.Operators(ids...) {
		if verdicts := o.Status().StartCheck; len(verdicts) != 1 || strings.Contains(verdicts[0].Verdict, "sealed") != want {
			n.T.Errorf("in slot %.1f the start check of operator %d stands at %+v", n.Now(), o.ID, verdicts)
		}
	}
}

func TestRestartsOnASparseChainWithoutFinalityCostOnlyTheTimeAway(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sparse(0, 64), func(n *virtual.Network) {
		for _, wave := range []struct {
			at  float64
			ids []uint32
		}{{34, []uint32{1, 2}}, {42.5, []uint32{1, 2, 3, 4}}} {
			n.RunTo(wave.at)
			killAll(n, wave.ids...)
			n.RunTo(wave.at + 2)
			startAll(n, wave.ids...)
			n.ExpectAllLanded(int(wave.at)+3, int(wave.at)+8)
			expectPassBySeal(n, true, wave.ids...)
		}
		n.Operator(4).Stop()
		n.ExpectAllLanded(51, 64)
	})
}

// The pool proposes every block. The first restarts cost the period's blocks, and so finality. The next period begins in slot 16.
func TestRebootsWhileIzarsChainLacksItsBlocksFindTheirSeals(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Allow: mayMissDuties, Scenario: `{validators: 4, slots: 22, slots_per_epoch: 2,
  gloas_epoch: 0, heze_epoch: 0, izar_epoch: 0, own_blocks: true, proposal_share: 1, block_kb: 4, spare_ceremonies: true,
  events: [{at: 4, do: no_finality}]}`}
	virtual.Run(t, options, func(n *virtual.Network) {
		for _, slot := range []float64{2.4, 10.8} {
			n.RunTo(slot)
			restartAll(n, 1, 2)
		}
		n.RunTo(13)
		expectPassBySeal(n, true, 1, 2)
		n.ExpectAllLanded(16, 22)
	})
}

func upgrade(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
	return nil, p.Upgrade(ctx)
}

// An image of v0.3.1 could hand a key over in a sealed epoch.
func TestAnEarlyPoolGetsSealsOnlyOnceItHasUpgraded(t *testing.T) {
	t.Parallel()
	for _, upgrades := range []bool{false, true} {
		options := sparse(56, 96)
		options.EarlyPool = true
		options.Scenario = strings.Replace(options.Scenario, "empty_share: 0.9", "empty_share: 0.8", 1)
		virtual.Run(t, options, func(n *virtual.Network) {
			n.RunTo(1)
			if upgrades {
				n.Operator(4).Stop()
				if _, err := n.Pool.Try(upgrade); err == nil || !strings.Contains(err.Error(), "operator-4 run an earlier release or do not answer") {
					n.T.Errorf("beside a silent operator, the upgrade gives %v", err)
				}
				n.Operator(4).Start()
				n.RunTo(n.Now() + 1)
				n.Pool.Do(upgrade)
				records := n.Pool.Log().Records
				if n.Pool.Do(upgrade); n.Pool.Log().Records != records || n.Now() > 52 {
					n.T.Errorf("by slot %.1f, a second upgrade has written %d records", n.Now(), n.Pool.Log().Records-records)
				}
			}
			n.RunTo(52)
			reader, node := n.Pool.Onlooker()
			findings := must(watch.Look(n.T.Context(), must(watch.ReadRoster(n.T.Context(), reader)), node, time.Minute)).Findings
			if must(0, reader.Close()); strings.Contains(fmt.Sprint(findings), "upgrade_due") == upgrades {
				n.T.Errorf("the pool's status has %+v", findings)
			}
			n.RunTo(90)
			restartAll(n, 1, 2)
			n.RunTo(93)
			expectPassBySeal(n, upgrades, 1, 2)
		})
	}
}

// sealTheHandoversEpoch has the former members' nodes name an old source from slot 16 to 26.
// It returns their images of that time.
func sealTheHandoversEpoch(n *virtual.Network) map[*virtual.Operator]virtual.Backup {
	n.RunTo(2)
	n.Pool.DieAtSwitch(moveTo(n, 5, 6, 7, 8))
	n.RunTo(15.9)
	backups, removes := map[*virtual.Operator]virtual.Backup{}, []func(){}
	for _, o := range n.Operators(1, 2, 3, 4) {
		removes = append(removes, o.Nodes[0].Use(justifying(n.Chain.EpochOf(n.Slot(16))-2)))
	}
	n.RunTo(26.9)
	for i, o := range n.Operators(1, 2, 3, 4) {
		backups[o] = o.BackUp()
		removes[i]()
	}
	return backups
}

func withOldSources(events string) virtual.Options {
	options := apart(events)
	options.Allow = []audit.Rule{audit.Liveness, audit.WrongSource}
	return options
}

func TestASealPutsAHandoverOffByOneEpoch(t *testing.T) {
	t.Parallel()
	virtual.Run(t, withOldSources(""), func(n *virtual.Network) {
		sealTheHandoversEpoch(n)
		n.RunTo(31.9)
		expectLimits(n, 0, 1, 2, 3, 4)
		n.ExpectAllLanded(32, 56)
		expectWatermark(n, n.Operator(5), 1, n.Chain.EpochOf(n.Slot(40)))
	})
}

// If a seal refused no limit, both generations would sign from slot 32 on.
func TestARestoredSealPassesNobodyWhoHasHandedOver(t *testing.T) {
	t.Parallel()
	virtual.Run(t, withOldSources("{at: 29.4, do: partition, who: {ids: [5, 6, 7, 8]}}"), func(n *virtual.Network) {
		backups := sealTheHandoversEpoch(n)
		n.RunTo(29.5)
		for _, o := range n.Operators(1, 2, 3, 4) {
			o.Kill()
			o.RestoreAll(backups[o])
			loseLog(n, o)
		}
		startAll(n, 1, 2, 3, 4)
		n.ExpectAllLanded(32, 48)
	})
}
