// Package heze holds the containers that the Heze fork changes, in SSZ and in the Beacon API's JSON.
// go-eth2-client has none of them. Those that Heze leaves alone are that library's for Gloas.
package heze

import (
	"github.com/attestantio/go-eth2-client/spec/altair"
	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/capella"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"
)

// BeaconBlock is a block with a Heze body.
type BeaconBlock struct {
	Slot          phase0.Slot           `json:"slot"`
	ProposerIndex phase0.ValidatorIndex `json:"proposer_index"`
	ParentRoot    phase0.Root           `json:"parent_root"`
	StateRoot     phase0.Root           `json:"state_root"`
	Body          *BeaconBlockBody      `json:"body"`
}

// BeaconBlockBody lacks Gloas's eth1_data and deposits (EIP-8015). The other fields keep their places in the Merkle tree.
type BeaconBlockBody struct {
	RANDAOReveal              phase0.BLSSignature                   `json:"randao_reveal" ssz-index:"0"`
	Graffiti                  phase0.Root                           `json:"graffiti" ssz-index:"2"`
	ProposerSlashings         []*phase0.ProposerSlashing            `json:"proposer_slashings" ssz-index:"3" ssz-type:"progressive-list"`
	AttesterSlashings         []*gloas.AttesterSlashing             `json:"attester_slashings" ssz-index:"4" ssz-type:"progressive-list"`
	Attestations              []*gloas.Attestation                  `json:"attestations" ssz-index:"5" ssz-type:"progressive-list"`
	VoluntaryExits            []*phase0.SignedVoluntaryExit         `json:"voluntary_exits" ssz-index:"7" ssz-type:"progressive-list"`
	SyncAggregate             *altair.SyncAggregate                 `json:"sync_aggregate" ssz-index:"8"`
	BLSToExecutionChanges     []*capella.SignedBLSToExecutionChange `json:"bls_to_execution_changes" ssz-index:"9" ssz-type:"progressive-list"`
	SignedExecutionPayloadBid *gloas.SignedExecutionPayloadBid      `json:"signed_execution_payload_bid" ssz-index:"10"`
	PayloadAttestations       []*gloas.PayloadAttestation           `json:"payload_attestations" ssz-index:"11" ssz-type:"progressive-list"`
	ParentExecutionRequests   *ExecutionRequests                    `json:"parent_execution_requests" ssz-index:"12"`
}

// ExecutionRequests adds two lists to Gloas's, which register post-quantum keys (EIP-8483).
type ExecutionRequests struct {
	Deposits                 []*electra.DepositRequest         `json:"deposits" ssz-index:"0" ssz-type:"progressive-list"`
	Withdrawals              []*electra.WithdrawalRequest      `json:"withdrawals" ssz-index:"1" ssz-type:"progressive-list"`
	Consolidations           []*electra.ConsolidationRequest   `json:"consolidations" ssz-index:"2" ssz-type:"progressive-list"`
	BuilderDeposits          []*gloas.BuilderDepositRequest    `json:"builder_deposits" ssz-index:"3" ssz-type:"progressive-list"`
	BuilderExits             []*gloas.BuilderExitRequest       `json:"builder_exits" ssz-index:"4" ssz-type:"progressive-list"`
	ValidatorPQRegistrations []*ValidatorPQRegistrationRequest `json:"validator_pq_registrations" ssz-index:"5" ssz-type:"progressive-list"`
	BuilderPQRegistrations   []*BuilderPQRegistrationRequest   `json:"builder_pq_registrations" ssz-index:"6" ssz-type:"progressive-list"`
}

// MaxPQRegistrations is how many registrations of each kind a payload may have.
const MaxPQRegistrations = 1024

// ValidatorPQRegistrationRequest is a record of the validators' registration contract.
type ValidatorPQRegistrationRequest struct {
	SourceAddress   bellatrix.ExecutionAddress `json:"source_address"`
	ValidatorPubkey phase0.BLSPubKey           `json:"validator_pubkey"`
	PQData          Bytes80                    `json:"pq_data"`
	SweepThreshold  uint16                     `json:"sweep_threshold,string"`
}

// BuilderPQRegistrationRequest is a record of the builders' registration contract.
type BuilderPQRegistrationRequest struct {
	SourceAddress bellatrix.ExecutionAddress `json:"source_address"`
	BuilderPubkey phase0.BLSPubKey           `json:"builder_pubkey"`
	PQData        Bytes40                    `json:"pq_data"`
}

type (
	// Bytes80 is a validator's post-quantum material.
	Bytes80 [80]byte
	// Bytes40 is a builder's.
	Bytes40 [40]byte
)

// ExecutionPayloadEnvelope is an envelope with Heze's execution requests.
type ExecutionPayloadEnvelope struct {
	Payload               *gloas.ExecutionPayload `json:"payload" ssz-index:"0"`
	ExecutionRequests     *ExecutionRequests      `json:"execution_requests" ssz-index:"1"`
	BuilderIndex          uint64                  `json:"builder_index,string" ssz-index:"2"`
	BeaconBlockRoot       phase0.Root             `json:"beacon_block_root" ssz-index:"3"`
	ParentBeaconBlockRoot phase0.Root             `json:"parent_beacon_block_root" ssz-index:"4"`
}

// SignedBeaconBlock is a block as it is published.
type SignedBeaconBlock struct {
	Message   *BeaconBlock        `json:"message"`
	Signature phase0.BLSSignature `json:"signature"`
}

// SignedExecutionPayloadEnvelope is an envelope as it is published with no blobs.
type SignedExecutionPayloadEnvelope struct {
	Message   *ExecutionPayloadEnvelope `json:"message"`
	Signature phase0.BLSSignature       `json:"signature"`
}

// BlockContents is a self-built block as a node gives it.
type BlockContents struct {
	Block                    *BeaconBlock              `json:"block"`
	ExecutionPayloadEnvelope *ExecutionPayloadEnvelope `json:"execution_payload_envelope"`
	KZGProofs                []deneb.KZGProof          `json:"kzg_proofs" ssz-max:"33554432" ssz-size:"?,48"`
	Blobs                    []deneb.Blob              `json:"blobs" ssz-max:"4096" ssz-size:"?,131072"`
}

// SignedExecutionPayloadEnvelopeContents is an envelope as it is published with its blobs.
type SignedExecutionPayloadEnvelopeContents struct {
	SignedExecutionPayloadEnvelope *SignedExecutionPayloadEnvelope `json:"signed_execution_payload_envelope"`
	KZGProofs                      []deneb.KZGProof                `json:"kzg_proofs" ssz-max:"33554432" ssz-size:"?,48"`
	Blobs                          []deneb.Blob                    `json:"blobs" ssz-max:"4096" ssz-size:"?,131072"`
}
