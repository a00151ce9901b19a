package builders

import (
	apigloas "github.com/attestantio/go-eth2-client/api/v1/gloas"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/izar"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
)

// xmssSecret derives the key anew each time, so all of a builder's bids share a leaf. Its key is no secret anyway.
func (b Builder) xmssSecret() *xmss.SecretKey {
	key, err := xmss.NewKey([32]byte{0: 0xb1, 31: byte(b)}, 2)
	if err != nil {
		panic(err) // a key can have two leaves
	}
	return key
}

// XMSSKey returns the key that the builder has registered for Izar.
func (b Builder) XMSSKey() xmss.PublicKey { return b.xmssSecret().PublicKey() }

// IzarContents returns a draft in Izar's types, with its proposer's reveal. The draft's envelope gets the new block's root.
func IzarContents(n ethspec.Network, draft *apigloas.BlockContents, reveal *vrf.Proof) *izar.BlockContents {
	b := draft.Block
	contents := &izar.BlockContents{KZGProofs: draft.KZGProofs, Blobs: draft.Blobs, Block: &izar.BeaconBlock{
		Slot: b.Slot, ProposerIndex: b.ProposerIndex, ParentRoot: b.ParentRoot, StateRoot: b.StateRoot,
		Body: &izar.BeaconBlockBody{
			RANDAOReveal: *reveal, Graffiti: b.Body.Graffiti,
			SignedExecutionPayloadBid: izarBid(n, b.Body.SignedExecutionPayloadBid),
			ParentExecutionRequests:   izarRequests(b.Body.ParentExecutionRequests),
		},
	}}
	for _, votes := range b.Body.Attestations {
		signatures := make([]izar.Signature, 2)
		copy(signatures[1][:], votes.Signature[:])
		contents.Block.Body.Attestations = append(contents.Block.Body.Attestations,
			&izar.Attestation{AggregationBits: []byte{0b1101}, Data: votes.Data, Signatures: signatures})
	}
	if e := draft.ExecutionPayloadEnvelope; e != nil {
		e.BeaconBlockRoot = phase0.Root(ethspec.IzarBlockRoot(contents.Block))
		contents.ExecutionPayloadEnvelope = IzarEnvelope(e)
	}
	return contents
}

// IzarEnvelope returns a draft's envelope in Izar's types.
func IzarEnvelope(e *gloas.ExecutionPayloadEnvelope) *izar.ExecutionPayloadEnvelope {
	return &izar.ExecutionPayloadEnvelope{
		Payload: e.Payload, ExecutionRequests: izarRequests(e.ExecutionRequests), BuilderIndex: uint64(e.BuilderIndex),
		BeaconBlockRoot: e.BeaconBlockRoot, ParentBeaconBlockRoot: e.ParentBeaconBlockRoot,
	}
}

// izarBid has the builder that signed a draft's bid sign it by leanXMSS. A self-built bid's signature stays zero.
func izarBid(n ethspec.Network, draft *gloas.SignedExecutionPayloadBid) *izar.Signed[gloas.ExecutionPayloadBid] {
	signed := &izar.Signed[gloas.ExecutionPayloadBid]{Message: draft.Message}
	if draft.Signature == phase0.BLSSignature(ethspec.Infinity) {
		return signed
	}
	for b := range Count {
		if b.Sign(n, draft.Message).Signature == draft.Signature {
			signature, _ := b.xmssSecret().Sign(1, xmss.Pad(n.Bid(draft.Message))) // a new key has spent no leaf
			signed.Signature = izar.Signature(signature.Bytes())
		}
	}
	return signed
}

// izarRequests adds a deposit of each kind, so that an operator that drops either list signs a wrong root.
func izarRequests(draft *gloas.ExecutionRequests) *izar.ExecutionRequests {
	return &izar.ExecutionRequests{
		Deposits: draft.Deposits, Withdrawals: draft.Withdrawals, Consolidations: draft.Consolidations,
		LegacyBuilderDeposits: draft.BuilderDeposits, BuilderExits: draft.BuilderExits,
		ValidatorDeposits: []*izar.ValidatorDepositRequest{{Key: xmss.PublicKey{1, 39: 2}, VRFRoot: vrf.Node{39: 3}, Amount: 4}},
		BuilderDeposits:   []*izar.BuilderDepositRequest{{Key: xmss.PublicKey{5, 39: 6}, Amount: 7}},
	}
}
