package wire_test

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	stored "github.com/splitkey/splitkey/internal/lab/samples"
)

func TestSampleFrames(t *testing.T) {
	plan := wire.ValidatorPlan{Validator: 300, Key: [8]byte{1, 7: 2}, Generation: 3, Plan: slashing.Plan{Slot: 70, Source: 4}}
	for name, want := range map[string]wire.Frame{
		"consensus":          consensus(1, 2, attestation.Bytes()),
		"partial-signatures": partials(attestation, 2),
		"plan-request":       &wire.PlanRequest{Epoch: 5},
		"plans":              &wire.Plans{Plans: []wire.ValidatorPlan{plan}},
	} {
		got, sent, err := wire.Decode(stored.Same(t, fmt.Sprintf("%s.v%d.bin", name, p2p.Version), wire.Encode(stamp, want)))
		if err != nil || !sent.Equal(stamp) || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v at %v, and the error %v", name, got, sent, err)
		}
	}
	// A QBFT report's signature covers the instance's name.
	name := instance(duty.KindAttestation).Name(duty.Network{GenesisValidatorsRoot: duty.Root{9, 31: 10}})
	stored.Same(t, fmt.Sprintf("instance-name.v%d.bin", p2p.Version), name)
}
