package wire_test

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	stored "github.com/splitkey/splitkey/internal/lab/samples"
)

func TestSampleFrames(t *testing.T) {
	watermark := wire.ValidatorWatermark{Validator: 300, Key: [8]byte{1, 7: 2}, Generation: 3, Watermark: duty.Watermark{Source: 4, Target: 5, Slot: 6}}
	for name, want := range map[string]wire.Frame{
		"consensus":          consensus(1, 2, attestation.Bytes()),
		"partial-signatures": partials(attestation, 2),
		"watermark-request":  &wire.Ask{Slot: 70},
		"watermark-response": &wire.Answer{Slot: 70, Final: true, Watermarks: []wire.ValidatorWatermark{watermark}},
		"clock-probe":        &wire.Probe{ClockWasSet: true},
		"clock-echo":         &wire.Echo{Probed: stamp.Add(-time.Second)},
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
