// Package izar holds the SSZ containers that the Izar fork changes, and the registration of a leanXMSS key.
// heze.Wrap encodes and hashes them. The message of a signature is xmss.Pad of the signing root of earlier forks.
//
// The Beacon API defines nothing for Izar, so the containers have no JSON, and package duty does not know the fork.
package izar

import (
	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/heze"
)

// Signature is an encoded leanXMSS signature.
type Signature [xmss.SignatureSize]byte

// Signed is each of the specification's containers whose name begins so.
type Signed[T any] struct {
	Message   *T
	Signature Signature
}

// BeaconBlock is a block with an Izar body.
type BeaconBlock struct {
	Slot                  phase0.Slot
	ProposerIndex         phase0.ValidatorIndex
	ParentRoot, StateRoot phase0.Root
	Body                  *BeaconBlockBody
}

// BeaconBlockBody lacks Heze's exits, sync aggregate, changes of credentials and payload votes.
// The other fields keep their places in the Merkle tree.
type BeaconBlockBody struct {
	RANDAOReveal              vrf.Proof                          `ssz-index:"0"`
	Graffiti                  phase0.Root                        `ssz-index:"2"`
	ProposerSlashings         []*ProposerSlashing                `ssz-index:"3" ssz-type:"progressive-list"`
	AttesterSlashings         []*AttesterSlashing                `ssz-index:"4" ssz-type:"progressive-list"`
	Attestations              []*Attestation                     `ssz-index:"5" ssz-type:"progressive-list"`
	SignedExecutionPayloadBid *Signed[gloas.ExecutionPayloadBid] `ssz-index:"10"`
	ParentExecutionRequests   *ExecutionRequests                 `ssz-index:"12"`
}

// ProposerSlashing shows two blocks of one slot.
type ProposerSlashing struct {
	First, Second *Signed[phase0.BeaconBlockHeader]
}

// AttesterSlashing shows two votes that conflict.
type AttesterSlashing struct{ First, Second *IndexedAttestation }

// Attestation has a signature for each attester, since leanXMSS signatures do not add up.
type Attestation struct {
	AggregationBits []byte                  `ssz-index:"0" ssz-type:"progressive-bitlist"`
	Data            *phase0.AttestationData `ssz-index:"1"`
	Signatures      []Signature             `ssz-index:"2" ssz-type:"progressive-list"`
	CommitteeBits   [8]byte                 `ssz-index:"3"`
}

// IndexedAttestation names its attesters.
type IndexedAttestation struct {
	AttestingIndices []uint64                `ssz-index:"0" ssz-type:"progressive-list"`
	Data             *phase0.AttestationData `ssz-index:"1"`
	Signatures       []Signature             `ssz-index:"2" ssz-type:"progressive-list"`
}

// ExecutionRequests adds two lists to Heze's, which deposit for leanXMSS keys.
type ExecutionRequests struct {
	Deposits                 []*electra.DepositRequest              `ssz-index:"0" ssz-type:"progressive-list"`
	Withdrawals              []*electra.WithdrawalRequest           `ssz-index:"1" ssz-type:"progressive-list"`
	Consolidations           []*electra.ConsolidationRequest        `ssz-index:"2" ssz-type:"progressive-list"`
	LegacyBuilderDeposits    []*gloas.BuilderDepositRequest         `ssz-index:"3" ssz-type:"progressive-list"`
	BuilderExits             []*gloas.BuilderExitRequest            `ssz-index:"4" ssz-type:"progressive-list"`
	ValidatorPQRegistrations []*heze.ValidatorPQRegistrationRequest `ssz-index:"5" ssz-type:"progressive-list"`
	BuilderPQRegistrations   []*heze.BuilderPQRegistrationRequest   `ssz-index:"6" ssz-type:"progressive-list"`
	ValidatorDeposits        []*ValidatorDepositRequest             `ssz-index:"7" ssz-type:"progressive-list"`
	BuilderDeposits          []*BuilderDepositRequest               `ssz-index:"8" ssz-type:"progressive-list"`
}

// ValidatorDepositRequest is a deposit for a validator with a leanXMSS key.
type ValidatorDepositRequest struct {
	Key                         xmss.PublicKey
	VRFRoot                     vrf.Node
	ExecutionAddress            bellatrix.ExecutionAddress
	MaxEffectiveBalance, Amount phase0.Gwei
}

// BuilderDepositRequest is a deposit for a builder with a leanXMSS key.
type BuilderDepositRequest struct {
	Key              xmss.PublicKey
	ExecutionAddress bellatrix.ExecutionAddress
	Amount           phase0.Gwei
}

// ExecutionPayloadEnvelope is an envelope with Izar's execution requests.
type ExecutionPayloadEnvelope struct {
	Payload               *gloas.ExecutionPayload `ssz-index:"0"`
	ExecutionRequests     *ExecutionRequests      `ssz-index:"1"`
	BuilderIndex          uint64                  `ssz-index:"2"`
	BeaconBlockRoot       phase0.Root             `ssz-index:"3"`
	ParentBeaconBlockRoot phase0.Root             `ssz-index:"4"`
}
