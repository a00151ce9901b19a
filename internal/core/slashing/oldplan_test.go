package slashing_test

import (
	"os"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/lab/samples"
)

// v0.1.0 has written this store. It planned with no start check, so also from a disk that had lost its signing limit.
func TestAPlanOfAReleaseWithNoClearingEndsNoDoubt(t *testing.T) {
	stored, err := os.ReadFile("testdata/slashing-store.v3.bin")
	if err != nil {
		t.Fatal(err)
	}
	fs := memdisk.New()
	if err := disk.Replace(fs, slashing.File, stored); err != nil {
		t.Fatal(err)
	}
	store, err := slashing.Open(fs, slashing.Owner{Network: duty.Root{1, 31: 2}, Identity: [32]byte{3, 31: 4}})
	if err != nil {
		t.Fatal(err)
	}
	guard := slashing.NewGuard(store, decimalChain)
	v := &cluster.Validator{Operators: members, PublicKey: tbls.PublicKey{10, 47: 11}}
	v.Pool, v.Generation = [32]byte{1}, 16
	if _, written := guard.Written(v); !written {
		t.Fatal("the store has no plan")
	}
	guard.SetView(v.Pool, slashing.View{Agreed: shared.Agreed, Ended: map[cluster.GenerationID]bool{v.GenerationID(): true}})
	if guard.Cleared(v) {
		t.Error("it is cleared, although the view shows a successor")
	}
}

func TestAPlanOfAReleaseWithNoClearingCountsForItsEpochOnlyOnceWeAreCleared(t *testing.T) {
	fs := memdisk.New()
	if err := disk.Replace(fs, slashing.File, samples.Stored(t, "slashing-store.v3.bin", nil)); err != nil {
		t.Fatal(err)
	}
	v := &cluster.Validator{Operators: members, PublicKey: tbls.PublicKey{10, 47: 11}}
	v.Pool, v.Generation = [32]byte{1}, 16
	start := func() *slashing.Guard {
		store, err := slashing.Open(fs, slashing.Owner{Network: duty.Root{1, 31: 2}, Identity: [32]byte{3, 31: 4}})
		if err != nil {
			t.Fatal(err)
		}
		return slashing.NewGuard(store, decimalChain)
	}
	start() // which writes the store anew
	guard := start()
	old, _ := guard.Written(v)
	epoch := decimalChain.EpochOf(old.Slot)
	if _, planned := guard.Plan(v, epoch); planned {
		t.Error("it counts before the start check")
	}
	guard.SetView(v.Pool, shared)
	if _, planned := guard.Plan(v, epoch); !planned {
		t.Error("it does not count after the start check")
	}

	next := slashing.Plan{Slot: decimalChain.FirstSlot(epoch + 1), Source: epoch}
	if !guard.WritePlan(v, next) || guard.Commit() != nil {
		t.Fatal("the next plan is not written")
	}
	if _, planned := start().Plan(v, epoch+1); !planned {
		t.Error("a plan of this release does not count after a start")
	}
}
