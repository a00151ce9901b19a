package vrf

import (
	"fmt"
	"math"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/vectors"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestPublishedProofsHoldAndNoPartOfOneMayChange(t *testing.T) {
	for _, name := range []string{"devnet", "mpc-key"} {
		file, proof := vectors.XMSS(t, name), new(Proof)
		for i := range proof {
			proof[i] = Node(file.VRFProof[i])
		}
		root, slot := Node(file.VRFRoot), file.VRFSlot
		if !proof.Verify(root, slot) || proof.Verify(root, slot+1) || proof.Verify(root, slot+1<<Depth) {
			t.Errorf("%s: the proof does not hold for just its slot", name)
		}
		for i := range proof {
			changed := *proof
			if changed[i][nodeSize-1]++; changed.Verify(root, slot) {
				t.Errorf("%s: the proof holds with node %d changed", name, i)
			}
		}
	}
}

// The value is from the formula of the specification's compute_vrf_secret, in Python.
func TestASecretIsTheSpecifications(t *testing.T) {
	const want = "a794aec4a7f44a8bf951afdb03d42fdda8139fc45e8340d98a898179a1d8041bb15fda5d79328b49"
	if got := fmt.Sprintf("%x", must(must(New(Seed{}, 5000, 1)).Prove(5000))[0]); got != want {
		t.Errorf("the secret is %s", got)
	}
}

func TestADamagedTreeGivesNoProof(t *testing.T) {
	roots := must(New(Seed{}, 0, 1)).BatchRoots()
	roots[0][0]++
	if _, err := must(Restore(Seed{}, 0, roots)).Prove(0); err == nil {
		t.Error("a damaged tree gave a proof")
	}
	if _, err := Restore(Seed{}, 0, nil); err == nil {
		t.Error("an empty tree was restored")
	}
}

func FuzzATreeCoversItsSlots(f *testing.F) {
	for _, first := range []uint64{0, 1023, 16_312_345, 1<<31 - 1, 1<<Depth - 2050, 1<<Depth - 1, math.MaxUint64} {
		f.Add(first, uint16(2050))
	}
	f.Add(uint64(7), uint16(0))
	f.Fuzz(func(t *testing.T, first uint64, slots uint16) {
		tree, err := New(Seed{1}, first, uint64(slots))
		last := first + uint64(slots) - 1
		if fits := slots > 0 && max(first, last) < 1<<Depth; fits != (err == nil) {
			t.Fatalf("the slots fit: %v, and the error is %v", fits, err)
		} else if !fits {
			return
		}
		restored := must(Restore(Seed{1}, first, tree.BatchRoots()))
		for _, slot := range []uint64{first, (first + last) / 2, last} {
			if !must(restored.Prove(slot)).Verify(tree.Root(), slot) {
				t.Errorf("the proof of slot %d does not hold", slot)
			}
		}
		for _, slot := range []uint64{first - batchSlots, last + batchSlots} {
			if _, err := restored.Prove(slot); err == nil {
				t.Errorf("slot %d has a proof", slot)
			}
		}
	})
}

func BenchmarkTreeOf65536Slots(b *testing.B) {
	for b.Loop() {
		must(New(Seed{}, 0, 1<<16))
	}
}

func BenchmarkProve(b *testing.B) {
	tree := must(New(Seed{}, 0, 1))
	for b.Loop() {
		must(tree.Prove(0))
	}
}
