package duty

import (
	"encoding/hex"
	"testing"

	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/eth/heze"
	"github.com/splitkey/splitkey/internal/eth/izar"
	"github.com/splitkey/splitkey/internal/lab/vectors"
)

func TestIzarsSamplesHaveOurRootsAndSigningRoots(t *testing.T) {
	mainnet, _ := hex.DecodeString("4b363db94e286120d76eb905340fdd4e54bfe9f06bf33ff6cf5ad27f511bfe95")
	for i, sample := range vectors.SpecSamples(t, "izar") {
		kind := map[string]struct {
			object interface {
				UnmarshalSSZ([]byte) error
				MarshalSSZ() ([]byte, error)
				HashTreeRoot() ([32]byte, error)
			}
			domain domainType
		}{
			"AttestationData":          {new(phase0.AttestationData), attesterDomain},
			"PayloadAttestationData":   {new(gloas.PayloadAttestationData), payloadAttesterDomain},
			"ProposerPreferences":      {new(gloas.ProposerPreferences), preferencesDomain},
			"BeaconBlock":              {heze.Wrap(new(izar.BeaconBlock)), proposerDomain},
			"ExecutionPayloadEnvelope": {heze.Wrap(new(izar.ExecutionPayloadEnvelope)), envelopeDomain},
		}[sample.Type]
		if err := kind.object.UnmarshalSSZ(sample.SSZ); err != nil {
			t.Fatalf("%s %d: %v", sample.Type, i, err)
		}
		if encoded, err := kind.object.MarshalSSZ(); string(encoded) != string(sample.SSZ) {
			t.Errorf("%s %d is encoded otherwise: %v", sample.Type, i, err)
		}
		root, err := kind.object.HashTreeRoot()
		signed := merkle(root, computeDomain(kind.domain, Version{9}, Root(mainnet)))
		if root != sample.Root || signed != sample.SigningRoot {
			t.Errorf("%s %d has the root %x and the signing root %x: %v", sample.Type, i, root, signed, err)
		}
	}
}
