package virtual_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// The pool chooses the committees of a scenario with joiners.
const colouredPool = `
operators: 17
joiners: 1
validators: 24
committee_sizes: {4: 2, 7: 1}
slots_per_epoch: 4
proposal_share: 0
`

func wavesOf(n *virtual.Network) (waves [][]uint32) {
	p, _ := n.Pool.Onlooker()
	defer func() { must(0, p.Close()) }()
	all := must(must(p.Look(n.T.Context())).Waves())
	if len(all.Waves) != 4 || all.Waves[0].Colour == "" {
		n.T.Fatalf("want four colours, got %+v", all)
	}
	for _, wave := range all.Waves {
		var ids []uint32
		for _, o := range wave.Operators {
			if ids = append(ids, uint32(o.ID)); o.Release == "" {
				n.T.Errorf("%s names no release", o.Name)
			}
		}
		waves = append(waves, ids)
	}
	return waves
}

// askAtOnce returns those of some operators that hear yes.
func askAtOnce(n *virtual.Network, ids []uint32) (leavers []uint32) {
	answers := make([]bool, len(ids))
	var all sync.WaitGroup
	for i, id := range ids {
		all.Go(func() { answers[i] = reserve(n, id).CanStop })
	}
	all.Wait()
	for i, id := range ids {
		if answers[i] {
			leavers = append(leavers, id)
		}
	}
	return leavers
}

func TestAWholeWaveHearsYesAtOnceAndNoMemberTooMany(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: colouredPool + "slots: 48"}, func(n *virtual.Network) {
		waves := wavesOf(n)
		for i, wave := range waves {
			n.RunTo(float64(12*i) + 9.5)
			if leavers := askAtOnce(n, wave); !slices.Equal(leavers, wave) {
				n.T.Fatalf("of the wave %v, only %v hear yes", wave, leavers)
			}
			others := slices.Concat(slices.Delete(slices.Clone(waves), i, i+1)...)
			leavers := slices.Concat(wave, askAtOnce(n, others)) // a committee of 7 may spare one more
			for _, v := range n.Pool.Log().InOrder() {
				away := slices.DeleteFunc(slices.Clone(v.Members()), func(id cluster.OperatorID) bool { return !slices.Contains(leavers, uint32(id)) })
				if 3*len(away) >= len(v.Members()) {
					n.T.Errorf("%v of the committee %v hear yes", away, v.Members())
				}
			}
			for _, id := range leavers[len(wave):] {
				must(0, n.Operator(id).Monitor().CancelStop(n.T.Context()))
			}
			n.StopAndStart(13*time.Second, n.Operators(wave...)...)
		}
		n.ExpectAllLanded(0, 48)
	})
}

func TestANewcomerTakesItsLeaversPlaceInTheWaves(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: colouredPool + "slots: 48"}, func(n *virtual.Network) {
		before := wavesOf(n)[2] // by its admission, the newcomer would be in the first
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			must(0, p.Add(ctx, must(manifest.LoadOperatorRecord(n.Operator(17).Dir+"/record.json"))))
			must(0, p.CorrectLabels(ctx, 17, map[string]string{"provider": "its-own"})) // the lab gives it that of operator 6
			return p.Replace(ctx, cluster.OperatorID(before[0]), 17)
		})
		if during := wavesOf(n)[2]; !slices.Contains(during, before[0]) || !slices.Contains(during, 17) {
			n.T.Errorf("while the leaver still signs, the wave is %v", during)
		}
		n.RunTo(47)
		after := wavesOf(n)[2]
		if want := append(before[1:], 17); !slices.Equal(slices.Sorted(slices.Values(after)), slices.Sorted(slices.Values(want))) {
			n.T.Errorf("the wave is %v, want %v", after, want)
		}
	})
}

func TestThePoolSeesEachOperatorsBackupAndItsAge(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: quietEpochs(32)}, func(n *virtual.Network) {
		expect := func(when string, state keyapi.BackupState, least time.Duration) {
			p, node := n.Pool.Onlooker()
			defer func() { must(0, p.Close()) }()
			for _, o := range must(watch.Look(n.T.Context(), must(watch.ReadRoster(n.T.Context(), p)), node, time.Minute)).Operators {
				if o.Backup != state || o.BackupAge < least || o.BackupAge > least+10*time.Minute {
					n.T.Errorf("%s, the backup of %s is %q and %v old", when, o.Name, o.Backup, o.BackupAge)
				}
			}
		}
		n.RunTo(11)
		expect("at first", keyapi.BackupCurrent, 2*time.Minute)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) { return p.Refresh(ctx, nil) })
		expect("after a refresh", keyapi.BackupOutdated, 3*time.Minute)
	})
}
