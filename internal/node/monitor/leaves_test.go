package monitor

import (
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func startedUnderIzar(f *fixed) {
	f.Chain.SetForks([]duty.Fork{{Name: duty.Izar}})
	f.Cluster.Validators()[0].Izar = &cluster.IzarKey{Layout: txmss.Layout{Leaves: 1024}}
}

func TestAStartUnderIzarIsWarnedOfUntilTheNextPeriod(t *testing.T) {
	f := healthy(t)
	startedUnderIzar(f)
	for slot, want := range map[duty.Slot]bool{f.Chain.FirstSlot(8) - 1: true, f.Chain.FirstSlot(8): false} {
		f.Slot, f.Now = slot, f.Chain.Start(slot)
		if _, probe := f.get("/readyz"); strings.Contains(probe, "or epoch 8 begins") != want {
			t.Errorf("in slot %d, want the warning: %v; /readyz says %s", slot, want, probe)
		}
	}
}

func TestRegainedLeavesEndTheWarning(t *testing.T) {
	f := healthy(t)
	startedUnderIzar(f)
	f.HasEachLane = true
	if _, probe := f.get("/readyz"); strings.Contains(probe, "lacks leaves") {
		t.Errorf("/readyz says %s", probe)
	}
}
