package ethspec

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/heze"
	"github.com/splitkey/splitkey/internal/lab/vectors"
)

func TestHezeRootsAreTheExecutableSpecifications(t *testing.T) {
	n := Network{SlotsPerEpoch: 32, Forks: []Fork{{}, {Heze, duty.Version{8}, vectors.HezeSampleEpoch}}}
	_ = n.ValidatorsRoot.UnmarshalText([]byte("0x4b363db94e286120d76eb905340fdd4e54bfe9f06bf33ff6cf5ad27f511bfe95"))
	var block heze.BeaconBlock
	for i, sample := range vectors.SpecSamples(t, Heze) {
		var root, signingRoot duty.Root
		var err error
		switch sample.Type {
		case "BeaconBlock":
			block = heze.BeaconBlock{}
			err = heze.Wrap(&block).UnmarshalSSZ(sample.SSZ)
			root = HezeBlockRoot(&block)
			signingRoot = n.SigningRoot(BeaconProposer, n.epochOf(duty.Slot(block.Slot)), root)
		case "ExecutionPayloadEnvelope":
			var envelope heze.ExecutionPayloadEnvelope
			err = heze.Wrap(&envelope).UnmarshalSSZ(sample.SSZ)
			root = HezeEnvelopeRoot(&envelope)
			signingRoot = n.Envelope(duty.Slot(block.Slot), root)
		default:
			continue
		}
		if err != nil || root != sample.Root || signingRoot != sample.SigningRoot {
			t.Errorf("sample %d, a %s, differs: %v", i, sample.Type, err)
		}
	}
}
