package izar

import (
	"github.com/attestantio/go-eth2-client/spec/deneb"
)

// THIS FILE IS ALL THAT WE ASSUME OF THE BEACON API UNDER IZAR. That API defines nothing for the fork yet.
//
// We assume that each path, header and field stays as under Heze, but for these:
//
//  1. The configuration has IZAR_FORK_VERSION and IZAR_FORK_EPOCH. Eth-Consensus-Version and "version" say Name.
//  2. A validator keeps its index. From the fork on, its "pubkey" and "proposer_pubkey" are its leanXMSS key, also in
//     lists of duties, and a look-up finds it under that key. We take its BLS key in those answers too.
//     One that registered none has the first 40 bytes of its BLS key. A validator's entry has the specification's
//     "execution_address" and "max_effective_balance", and no "withdrawal_credentials".
//  3. A builder's "pubkey", and each of "builder_pubkeys", is its leanXMSS key: 0x and 80 hex digits.
//  4. Each "signature" is a leanXMSS signature: 0x and 4,528 hex digits. So it is in the JSON of attestations,
//     of proposer preferences, and of a builder's auth. The auth signs the same root as before.
//  5. The request for a block has the slot's VRF proof as randao_reveal: 0x and 2,640 hex digits.
//  6. Blocks and envelopes travel as SSZ only. The answer to that request is a BeaconBlock, or BlockContents if
//     Eth-Execution-Payload-Included is true. We publish a Signed[BeaconBlock], and SignedEnvelopeContents.
//  7. The list of attesters leaves out a validator that is not in the epoch's attesting set.
//  8. Duties of the fork's first two epochs are right from the last slot before the fork on, under a new dependent root.
//
// We ask for no sync duties, payload votes or aggregates, and subscribe to no aggregation.

// Name is the fork's, in the Beacon API.
const Name = "izar"

// BlockContents is a self-built block with its envelope and blobs.
type BlockContents struct {
	Block                    *BeaconBlock
	ExecutionPayloadEnvelope *ExecutionPayloadEnvelope
	KZGProofs                []deneb.KZGProof `ssz-max:"33554432" ssz-size:"?,48"`
	Blobs                    []deneb.Blob     `ssz-max:"4096" ssz-size:"?,131072"`
}

// SignedEnvelopeContents is an envelope as it is published with its blobs.
type SignedEnvelopeContents struct {
	SignedExecutionPayloadEnvelope *Signed[ExecutionPayloadEnvelope]
	KZGProofs                      []deneb.KZGProof `ssz-max:"33554432" ssz-size:"?,48"`
	Blobs                          []deneb.Blob     `ssz-max:"4096" ssz-size:"?,131072"`
}
