package duty

import (
	"testing"

	apigloas "github.com/attestantio/go-eth2-client/api/v1/gloas"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/gloas"

	"github.com/splitkey/splitkey/internal/eth/heze"
	"github.com/splitkey/splitkey/internal/lab/vectors"
)

// withEnvelope joins the SSZ of a fork's block and of its envelope.
func withEnvelope(t *testing.T, fork string, block, envelope []byte) *BidBlock {
	t.Helper()
	if fork == Heze {
		c := heze.BlockContents{Block: new(heze.BeaconBlock), ExecutionPayloadEnvelope: new(heze.ExecutionPayloadEnvelope)}
		noError(t, heze.Wrap(c.Block).UnmarshalSSZ(block))
		noError(t, heze.Wrap(c.ExecutionPayloadEnvelope).UnmarshalSSZ(envelope))
		return must(NewHezeBlock(&c))
	}
	c := apigloas.BlockContents{Block: new(gloas.BeaconBlock), ExecutionPayloadEnvelope: new(gloas.ExecutionPayloadEnvelope)}
	noError(t, c.Block.UnmarshalSSZ(block))
	noError(t, c.ExecutionPayloadEnvelope.UnmarshalSSZ(envelope))
	return must(NewSelfBuiltBlock(&c))
}

// Each value is also taken as another member would, from its bytes.
func TestRootsAreTheExecutableSpecifications(t *testing.T) {
	mainnet := knownNetworks[0]
	c := NewChain(mainnet.Network, mainnet.Spec)
	c.SetForks(append(mainnet.Forks[:3:3], Fork{Heze, Version{8}, vectors.HezeSampleEpoch}))
	simple := map[string]Kind{
		"AttestationData": KindAttestation, "PayloadAttestationData": KindPayloadAttestation,
		"ProposerPreferences": KindProposerPreferences,
	}
	for fork, parseBlock := range map[string]func([]byte) (*BidBlock, error){Gloas: ParseBidBlock, Heze: ParseHezeBlock} {
		samples := vectors.SpecSamples(t, fork)
		for i, sample := range samples {
			var messages []Message
			switch sample.Type {
			case "AggregateAndProof":
				var a electra.AggregateAndProof
				noError(t, a.UnmarshalSSZ(sample.SSZ))
				ours := must(NewAggregate(fork, &a))
				messages = []Message{ours, must(ParseValue(KindAggregate, ours.Bytes())).Message()}
			case "BeaconBlock":
				ours := must(parseBlock(sample.SSZ))
				messages = []Message{ours.Message(), must(ParseValue(KindProposal, ours.outline.Bytes())).Message()}
			case "ExecutionPayloadEnvelope":
				both := must(ParseBody(KindProposal, withEnvelope(t, fork, samples[i-1].SSZ, sample.SSZ).Bytes())).(*BidBlock)
				messages = []Message{both.Envelope().Message(), both.outline.Envelope()}
			default:
				messages = []Message{must(ParseMessage(simple[sample.Type], sample.SSZ))}
			}
			for _, m := range messages {
				if m.Root() != sample.Root || c.SigningRoot(m) != sample.SigningRoot {
					t.Errorf("%s: sample %d, a %s, differs", fork, i, sample.Type)
				}
			}
		}
	}
}
