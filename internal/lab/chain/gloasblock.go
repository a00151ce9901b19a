package chain

import (
	"bytes"
	"math/rand/v2"

	"github.com/OffchainLabs/go-bitfield"
	apigloas "github.com/attestantio/go-eth2-client/api/v1/gloas"
	"github.com/attestantio/go-eth2-client/spec/altair"
	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/capella"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/holiman/uint256"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/builders"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
)

const (
	// parentGasLimit is the gas limit of every block's parent.
	parentGasLimit = 60_000_000

	// gasLimitStep is the most by which EIP-1559 lets a gas limit differ from its parent's.
	gasLimitStep = parentGasLimit/1024 - 1

	// votesInBlock is the length of the attestation in each block. It takes more than one subtree to hash.
	votesInBlock = 2048
)

// GloasOrder is what a node needs to build a block under Gloas, besides the query.
type GloasOrder struct {
	Network   ethspec.Network
	Offer     Offer
	GasTarget uint64 // 0: the parent's gas limit
}

// GloasBlock drafts the block that the node builds around an offer. Only a self-built one has an envelope and blobs.
// As with Block, each node builds its own, and all that are under the proposal bait build the same.
func (v View) GloasBlock(q duty.Query, order GloasOrder) (contents *apigloas.BlockContents, bait bool) {
	w := v.world
	parent, seed, bait := v.buildsOn(q.Slot)
	noise := noiseFrom(seed)
	bid := &gloas.ExecutionPayloadBid{
		ParentBlockHash:       parentBlockHash(parent, bait || v.hasPayload(v.ancestor(max(q.Slot, 1)-1))),
		ParentBlockRoot:       phase0.Root(parent),
		BlockHash:             phase0.Hash32(w.root("builder's payload", uint64(q.Slot), order.Offer.Gwei)),
		PrevRandao:            phase0.Root(w.root("randao mix", uint64(q.Slot))),
		FeeRecipient:          bellatrix.ExecutionAddress(q.FeeRecipient),
		GasLimit:              gasLimitTowards(order.GasTarget),
		Slot:                  phase0.Slot(q.Slot),
		BlobKZGCommitments:    w.commitments(seed),
		ExecutionRequestsRoot: builders.RequestsRoot(order.Network, q.Slot, noRequests()),
	}
	if !order.Offer.SelfBuilt {
		bid.BuilderIndex = gloas.BuilderIndex(order.Offer.Builder)
		bid.Value = phase0.Gwei(order.Offer.Gwei)
		bid.ExecutionPayment = phase0.Gwei(order.Offer.PaymentGwei)
		signed := order.Offer.Builder.Sign(order.Network, bid)
		return &apigloas.BlockContents{Block: blockAround(signed, q, noise)}, bait
	}

	payload := buildPayload(bid, w.plan.BlockKB<<10, noise)
	bid.BuilderIndex = ethspec.SelfBuild
	bid.BlockHash = payload.BlockHash
	signed := &gloas.SignedExecutionPayloadBid{Message: bid, Signature: phase0.BLSSignature(ethspec.Infinity)}
	contents = &apigloas.BlockContents{Block: blockAround(signed, q, noise)}
	contents.ExecutionPayloadEnvelope = &gloas.ExecutionPayloadEnvelope{
		Payload:               payload,
		ExecutionRequests:     noRequests(),
		BuilderIndex:          ethspec.SelfBuild,
		BeaconBlockRoot:       builders.BlockRoot(order.Network, contents.Block),
		ParentBeaconBlockRoot: phase0.Root(parent),
	}
	contents.Blobs, contents.KZGProofs = w.blobsOf(q.Slot, bid.BlobKZGCommitments)
	return contents, bait
}

// parentBlockHash returns the execution block that a bid builds on: the parent's payload, or the one before that.
func parentBlockHash(parent duty.Root, onItsPayload bool) phase0.Hash32 {
	if onItsPayload {
		return phase0.Hash32(ethspec.Pair(parent, duty.Root{1}))
	}
	return phase0.Hash32(ethspec.Pair(parent, duty.Root{}))
}

// gasLimitTowards moves the gas limit one step at most. So a bid's gas limit need not be the proposer's target.
func gasLimitTowards(target uint64) uint64 {
	if target == 0 {
		return parentGasLimit
	}
	return min(max(target, parentGasLimit-gasLimitStep), parentGasLimit+gasLimitStep)
}

// noRequests spells out its empty lists, because a nil one would be null in JSON.
func noRequests() *gloas.ExecutionRequests {
	return &gloas.ExecutionRequests{
		Deposits:        []*electra.DepositRequest{},
		Withdrawals:     []*electra.WithdrawalRequest{},
		Consolidations:  []*electra.ConsolidationRequest{},
		BuilderDeposits: []*gloas.BuilderDepositRequest{},
		BuilderExits:    []*gloas.BuilderExitRequest{},
	}
}

// buildPayload fills a bid's payload with random transactions until it has about the size asked for.
func buildPayload(bid *gloas.ExecutionPayloadBid, size int, noise func(int) []byte) *gloas.ExecutionPayload {
	payload := &gloas.ExecutionPayload{
		ParentHash:      bid.ParentBlockHash,
		FeeRecipient:    bid.FeeRecipient,
		StateRoot:       phase0.Root(noise(32)),
		PrevRandao:      bid.PrevRandao,
		BlockNumber:     uint64(bid.Slot),
		GasLimit:        bid.GasLimit,
		BaseFeePerGas:   uint256.NewInt(1e9),
		Transactions:    []bellatrix.Transaction{},
		Withdrawals:     []*capella.Withdrawal{},
		BlockAccessList: noise(64),
		SlotNumber:      uint64(bid.Slot),
	}
	for room := size - payload.SizeSSZ(); room > offsetBytes; room -= transactionBytes {
		payload.Transactions = append(payload.Transactions, noise(min(room, transactionBytes)-offsetBytes))
	}
	payload.BlockHash = builders.BlockHash(payload)
	return payload
}

// blockAround makes a block that holds a bid. It holds an attestation too, which Gloas hashes in a new way.
func blockAround(bid *gloas.SignedExecutionPayloadBid, q duty.Query, noise func(int) []byte) *gloas.BeaconBlock {
	votes := &gloas.Attestation{
		AggregationBits: append(noise(votesInBlock/8), 1), // the last bit marks the list's end
		Data:            &phase0.AttestationData{Source: new(phase0.Checkpoint), Target: new(phase0.Checkpoint)},
		Signature:       phase0.BLSSignature(noise(len(tbls.Signature{}))),
		CommitteeBits:   bitfield.NewBitvector64(),
	}
	return &gloas.BeaconBlock{
		Slot:          phase0.Slot(q.Slot),
		ProposerIndex: phase0.ValidatorIndex(q.Proposer),
		ParentRoot:    bid.Message.ParentBlockRoot,
		StateRoot:     phase0.Root(noise(32)),
		Body: &gloas.BeaconBlockBody{
			RANDAOReveal:              phase0.BLSSignature(q.RandaoReveal),
			ETH1Data:                  &phase0.ETH1Data{BlockHash: make([]byte, 32)},
			Graffiti:                  q.Graffiti,
			ProposerSlashings:         []*phase0.ProposerSlashing{},
			AttesterSlashings:         []*gloas.AttesterSlashing{},
			Attestations:              []*gloas.Attestation{votes},
			Deposits:                  []*phase0.Deposit{},
			VoluntaryExits:            []*phase0.SignedVoluntaryExit{},
			SyncAggregate:             &altair.SyncAggregate{SyncCommitteeBits: bitfield.NewBitvector512()},
			BLSToExecutionChanges:     []*capella.SignedBLSToExecutionChange{},
			SignedExecutionPayloadBid: bid,
			PayloadAttestations:       []*gloas.PayloadAttestation{},
			ParentExecutionRequests:   noRequests(),
		},
	}
}

// commitments makes up the commitments to a block's blobs.
func (w *World) commitments(seed duty.Root) []deneb.KZGCommitment {
	commitments := make([]deneb.KZGCommitment, w.plan.Blobs)
	for i := range commitments {
		root := ethspec.Pair(seed, ethspec.Number(uint64(i)))
		copy(commitments[i][:], root[:])
	}
	return commitments
}

// noiseFrom returns a source of random bytes that depend only on a seed.
func noiseFrom(seed duty.Root) func(n int) []byte {
	random := rand.NewChaCha8(seed)
	return func(n int) []byte {
		b := make([]byte, n)
		_, _ = random.Read(b) // never fails
		return b
	}
}

// bidFlaw returns why process_execution_payload_bid refuses a block, or "".
func (w *World) bidFlaw(network ethspec.Network, b *gloas.BeaconBlock, signature []byte) string {
	bid, slot := b.Body.SignedExecutionPayloadBid.Message, duty.Slot(b.Slot)
	parent := duty.Root(b.ParentRoot)
	builder := builders.Builder(bid.BuilderIndex)
	switch {
	case bid.Slot != b.Slot || bid.ParentBlockRoot != b.ParentRoot:
		return "its bid is for another slot or parent"
	case bid.ParentBlockHash != parentBlockHash(parent, true) && bid.ParentBlockHash != parentBlockHash(parent, false):
		return "its bid builds on an unknown execution block"
	case duty.Root(bid.PrevRandao) != w.root("randao mix", uint64(b.Slot)):
		return "its bid has another RANDAO mix"
	case builder == ethspec.SelfBuild && (bid.Value != 0 || !bytes.Equal(signature, network.NoSignature(slot))):
		return "its bid is self-built, but has a value or a signature"
	case builder == ethspec.SelfBuild:
		return ""
	case builder >= builders.Count:
		return "its bid is of no builder"
	case bid.Value > builders.BalanceGwei:
		return "its builder cannot cover its bid"
	case !network.ClaimIn(slot, ethspec.Keys{BLS: builder.Key(), XMSS: builder.XMSSKey()}, network.Bid(bid), signature).True():
		return "its bid's signature is not that builder's"
	}
	return ""
}
