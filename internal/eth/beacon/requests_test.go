package beacon

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/allocation"
)

// hezeState returns a state that the executable specification (consensus-specs at 96c24f0) has encoded, in its minimal
// preset. Validator 2 has registered a key, validator 1 is consolidated into it, and a builder has registered too.
func hezeState() []byte { return ok(os.ReadFile("testdata/heze-state.ssz")) }

const minimalHistoricalSlots = 64

func TestAStateGivesItsRegistrationsUnlessItIsCutShort(t *testing.T) {
	filled := func(b byte) [40]byte { return [40]byte(bytes.Repeat([]byte{b}, 40)) }
	want := []PQRegistration{
		{Validator: 2, Key: filled(5), VRFRoot: filled(6), Target: 2, CapEther: 8192, Slot: 77}, {Validator: 1, Target: 2, Slot: 77},
	}
	const buildersBytes = 96
	state := hezeState()
	for length := len(state); length >= 0; length -= 1 + (len(state)-length)/400 {
		got, err := readPQRegistrations(bytes.NewReader(state[:length]), minimalHistoricalSlots)
		if whole := length >= len(state)-buildersBytes; whole && !slices.Equal(got, want) || !whole && (err == nil || got != nil) {
			t.Fatalf("%d of %d bytes give %v, %v", length, len(state), got, err)
		}
	}
}

func FuzzPQRegistrations(f *testing.F) {
	f.Add(hezeState())
	f.Fuzz(func(t *testing.T, state []byte) {
		allocation.Check(t, state, func() { _, _ = readPQRegistrations(bytes.NewReader(state), minimalHistoricalSlots) })
	})
}
