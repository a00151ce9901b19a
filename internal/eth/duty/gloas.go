package duty

import (
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/gloas"
)

// Gloas is the fork that takes the payload out of the block (EIP-7732), by the Beacon API's name.
const Gloas = "gloas"

var gloasRules = Rules{
	Name:              Gloas,
	deadlineShare:     7500,
	payloadDue:        5000,
	ProposerLookahead: true,
	SeparatePayload:   true,
	ownKinds:          []Kind{KindPayloadAttestation, KindProposerPreferences, KindBuilderAuth, KindEnvelope},
	mark:              markStart + "G",
	aggregateRoot:     gloasAggregateRoot,
}

// gloasAggregateRoot hashes an aggregate as a progressive container (EIP-7688). Its SSZ is the same as before.
func gloasAggregateRoot(a *electra.AggregateAndProof) ([32]byte, error) {
	progressive := gloas.AggregateAndProof{
		AggregatorIndex: a.AggregatorIndex,
		Aggregate: &gloas.Attestation{
			AggregationBits: a.Aggregate.AggregationBits,
			Data:            a.Aggregate.Data,
			Signature:       a.Aggregate.Signature,
			CommitteeBits:   a.Aggregate.CommitteeBits,
		},
		SelectionProof: a.SelectionProof,
	}
	return progressive.HashTreeRoot()
}
