package chain

import (
	"cmp"
	"slices"
	"sync"
	"time"

	apielectra "github.com/attestantio/go-eth2-client/api/v1/electra"
	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
)

// builderAddress takes the fees of a builder's block, as is usual. The builder then pays the proposer.
var builderAddress = bellatrix.ExecutionAddress{0xb1, 0xd0}

// relayLead is how far ahead of its clock a relay lets a registration's timestamp be.
const relayLead = 10 * time.Second

// builder is the one block builder behind all nodes.
type builder struct {
	mu            sync.Mutex
	registrations map[tbls.PublicKey][]registration // unchecked
	payloads      map[duty.Root]duty.Address        // whom each one that it offered pays, by the root of its header
}

type registration struct {
	claim        ethspec.Claim
	feeRecipient duty.Address
	timestamp    int64
}

// register reports whether the registration is new. Every member sends it, every epoch.
func (b *builder) register(e ethspec.Extra) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := registration{ethspec.Claim{Key: e.Key, Root: e.Root, Signature: e.Signature}, e.FeeRecipient, e.Timestamp}
	if slices.Contains(b.registrations[e.Key], r) {
		return false
	}
	b.registrations[e.Key] = append(b.registrations[e.Key], r)
	return true
}

// bid returns a block with the builder's payload in place of the node's, or nil if its proposer has not registered.
func (b *builder) bid(proposer tbls.PublicKey, block *electra.BeaconBlock, now time.Time) *apielectra.BlindedBeaconBlock {
	b.mu.Lock()
	defer b.mu.Unlock()
	newestFirst := b.registrations[proposer]
	slices.SortStableFunc(newestFirst, func(a, b registration) int { return cmp.Compare(b.timestamp, a.timestamp) })
	i := slices.IndexFunc(newestFirst, func(r registration) bool { return r.timestamp <= now.Add(relayLead).Unix() && r.claim.True() })
	if i < 0 {
		return nil
	}
	blinded := blind(block, builderAddress)
	b.payloads[ethspec.RootOf(blinded.Body.ExecutionPayloadHeader)] = newestFirst[i].feeRecipient
	return blinded
}

// blind returns a block with a header in place of its payload.
func blind(block *electra.BeaconBlock, coinbase bellatrix.ExecutionAddress) *apielectra.BlindedBeaconBlock {
	body, payload := block.Body, block.Body.ExecutionPayload
	header := &deneb.ExecutionPayloadHeader{
		FeeRecipient: coinbase, BlockNumber: payload.BlockNumber, GasLimit: payload.GasLimit,
		BaseFeePerGas: payload.BaseFeePerGas, BlockHash: payload.BlockHash, TransactionsRoot: phase0.Root(payload.BlockHash),
	}
	return &apielectra.BlindedBeaconBlock{
		Slot: block.Slot, ProposerIndex: block.ProposerIndex, ParentRoot: block.ParentRoot, StateRoot: block.StateRoot,
		Body: &apielectra.BlindedBeaconBlockBody{
			RANDAOReveal: body.RANDAOReveal, ETH1Data: body.ETH1Data, Graffiti: body.Graffiti,
			ProposerSlashings: body.ProposerSlashings, AttesterSlashings: body.AttesterSlashings, Attestations: body.Attestations,
			Deposits: body.Deposits, VoluntaryExits: body.VoluntaryExits, SyncAggregate: body.SyncAggregate,
			ExecutionPayloadHeader: header, BLSToExecutionChanges: body.BLSToExecutionChanges,
			BlobKZGCommitments: body.BlobKZGCommitments, ExecutionRequests: body.ExecutionRequests,
		},
	}
}

// pays returns whom a payload pays, if the builder has it.
func (b *builder) pays(header *deneb.ExecutionPayloadHeader) (to duty.Address, known bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	to, known = b.payloads[ethspec.RootOf(header)]
	return to, known
}
