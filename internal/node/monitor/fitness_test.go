package monitor

import (
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/node/keymanager"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

func TestAnOperatorIsNotSoundIfItMayFailUnseen(t *testing.T) {
	for name, harm := range map[string]func(*fixed){
		"a handover":       func(f *fixed) { f.EndingShares = 1 },
		"a full disk":      func(f *fixed) { f.DiskFull = true },
		"a stuck node":     func(f *fixed) { f.Beacons[0].Head = 65 },
		"an unread log":    func(f *fixed) { f.Logs = []logkeeper.Health{{Problem: "refused"}} },
		"a stale log":      func(f *fixed) { f.Logs = []logkeeper.Health{{HeadEpoch: new(duty.Epoch)}} },
		"a twin":           func(f *fixed) { f.Links.SelfTwinReporters = append(f.Links.SelfTwinReporters, 2, 3) },
		"a lost TPM":       func(f *fixed) { f.Stamps.TPMFault = "it hangs" },
		"an omitted key":   func(f *fixed) { f.Omitted = 1 },
		"a missing list":   func(f *fixed) { f.MissingLists = "sync committee" },
		"an unknown fork":  forkAt(3),
		"a forgotten pool": func(f *fixed) { f.ForgottenPools = make([]manifest.Digest, 1) },
	} {
		f := healthy(t)
		if harm(f); f.Fitness().Sound {
			t.Errorf("with %s it is sound", name)
		}
	}
}

// The operator has started in epoch 2, and its key's next period begins in epoch 8.
func TestAStartCountsIfItsPeriodSpansTheFork(t *testing.T) {
	for _, c := range []struct {
		fork              duty.Epoch
		lacksKey, isSound bool
	}{{7, false, false}, {8, false, true}, {8, true, false}, {100, true, true}} {
		f := healthy(t)
		f.Chain.SetForks([]duty.Fork{{Name: duty.Heze}, {Name: duty.Izar, Version: duty.Version{9}, Epoch: c.fork}})
		f.Cluster.Validators()[0].Izar = &cluster.IzarKey{Layout: txmss.Layout{Leaves: 1024}}
		if c.lacksKey {
			f.IzarKeys = []keymanager.IzarTrouble{{Why: "its table is missing"}}
		}
		if f.Fitness().Sound != c.isSound {
			t.Errorf("want %+v", c)
		}
	}
}

func TestASetbackNamesItsPeers(t *testing.T) {
	f := healthy(t)
	f.Records = map[id]manifest.OperatorRecord{2: {Name: "bob"}}
	disagreeIn(5, 40)(f)
	if problems := f.review().Problems; len(problems) != 1 || !strings.Contains(problems[0].Text, "bob") {
		t.Errorf("%+v", problems)
	}
}
