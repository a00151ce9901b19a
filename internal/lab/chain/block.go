package chain

import (
	"math/rand/v2"
	"slices"

	"github.com/OffchainLabs/go-bitfield"
	"github.com/attestantio/go-eth2-client/api/v1/fulu"
	"github.com/attestantio/go-eth2-client/spec/altair"
	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/capella"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/holiman/uint256"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

const (
	transactionBytes = 1 << 10
	cellsPerBlob     = 128 // since Fulu, each has a proof
	offsetBytes      = 4   // what SSZ spends on each item of a list
)

// Block returns the block that the node builds for a query, which it does not check. Each node builds its own.
// Under the proposal bait all build the same, and another one at each announcement.
func (v View) Block(q duty.Query) (block *duty.Block, bait bool, err error) {
	w := v.world
	parent, seed, bait := v.buildsOn(q.Slot)
	contents := buildBlock(q, parent, seed, w.plan.BlockKB<<10)
	contents.Block.Body.BlobKZGCommitments = w.commitments(seed)
	contents.Blobs, contents.KZGProofs = w.blobsOf(q.Slot, contents.Block.Body.BlobKZGCommitments)
	block, err = duty.NewBlock(contents)
	return block, bait, err
}

// buildsOn returns the parent of the block that the node builds for a slot, and the seed of that block's contents.
func (v View) buildsOn(s duty.Slot) (parent, seed duty.Root, bait bool) {
	w := v.world
	if !v.baits(scenario.BaitProposal) {
		return w.rootOn(v.branch(), v.ancestor(max(s, 1)-1)), w.root("block", uint64(s), uint64(v.operator)), false
	}
	offer := min((v.at-w.Start(v.slot))/w.offerInterval(v.slot), offersPerDeadline-1)
	return w.Head(max(s, 1) - 1), w.root("bait block", uint64(s), uint64(v.slot), uint64(offer)), true
}

// blobsOf stands in for KZG: it makes a blob and its proofs from the commitment, so that no others fit.
func (w *World) blobsOf(s duty.Slot, commitments []deneb.KZGCommitment) ([]deneb.Blob, []deneb.KZGProof) {
	each := 1
	if w.epochOf(s) >= w.fulu() {
		each = cellsPerBlob
	}
	blobs, proofs := make([]deneb.Blob, len(commitments)), make([]deneb.KZGProof, each*len(commitments))
	for i, commitment := range commitments {
		random := rand.NewChaCha8([32]byte(commitment[:]))
		_, _ = random.Read(blobs[i][:]) // never fails
		for k := range each {
			_, _ = random.Read(proofs[i*each+k][:])
		}
	}
	return blobs, proofs
}

// areBlobsOf reports whether blobs and proofs are those of some commitments.
func (w *World) areBlobsOf(
	s duty.Slot, commitments []deneb.KZGCommitment, blobs []deneb.Blob, proofs []deneb.KZGProof,
) bool {
	if len(commitments) != len(blobs) {
		return false
	}
	trueBlobs, trueProofs := w.blobsOf(s, commitments)
	return slices.Equal(blobs, trueBlobs) && slices.Equal(proofs, trueProofs)
}

// buildBlock fills a block with random transactions until it has about the size asked for.
func buildBlock(q duty.Query, parent, seed duty.Root, size int) *fulu.BlockContents {
	noise := noiseFrom(seed)
	payload := &deneb.ExecutionPayload{
		FeeRecipient:  bellatrix.ExecutionAddress(q.FeeRecipient),
		BlockNumber:   uint64(q.Slot),
		GasLimit:      60_000_000,
		BaseFeePerGas: uint256.NewInt(1e9),
		BlockHash:     phase0.Hash32(noise(32)),
		Transactions:  []bellatrix.Transaction{},
		Withdrawals:   []*capella.Withdrawal{},
	}
	contents := &fulu.BlockContents{
		Block: &electra.BeaconBlock{
			Slot:          phase0.Slot(q.Slot),
			ProposerIndex: phase0.ValidatorIndex(q.Proposer),
			ParentRoot:    phase0.Root(parent),
			StateRoot:     phase0.Root(noise(32)),
			// Empty lists are spelt out, because a nil one would be null in JSON.
			Body: &electra.BeaconBlockBody{
				RANDAOReveal:          phase0.BLSSignature(q.RandaoReveal),
				Graffiti:              q.Graffiti,
				ETH1Data:              &phase0.ETH1Data{BlockHash: make([]byte, 32)},
				ProposerSlashings:     []*phase0.ProposerSlashing{},
				AttesterSlashings:     []*electra.AttesterSlashing{},
				Attestations:          []*electra.Attestation{},
				Deposits:              []*phase0.Deposit{},
				VoluntaryExits:        []*phase0.SignedVoluntaryExit{},
				SyncAggregate:         &altair.SyncAggregate{SyncCommitteeBits: bitfield.NewBitvector512()},
				ExecutionPayload:      payload,
				BLSToExecutionChanges: []*capella.SignedBLSToExecutionChange{},
				BlobKZGCommitments:    []deneb.KZGCommitment{},
				ExecutionRequests: &electra.ExecutionRequests{
					Deposits:       []*electra.DepositRequest{},
					Withdrawals:    []*electra.WithdrawalRequest{},
					Consolidations: []*electra.ConsolidationRequest{},
				},
			},
		},
	}
	for room := size - contents.SizeSSZ(); room > offsetBytes; room -= transactionBytes {
		payload.Transactions = append(payload.Transactions, noise(min(room, transactionBytes)-offsetBytes))
	}
	return contents
}
