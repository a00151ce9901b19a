package duty

import (
	"errors"
	"fmt"

	"github.com/attestantio/go-eth2-client/spec/gloas"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/heze"
	"github.com/splitkey/splitkey/internal/eth/izar"
)

// Izar is the fork that replaces BLS with leanXMSS. Its payload votes earn nothing, and we have no leaves for them.
const Izar = izar.Name

var izarRules = func() Rules {
	rules := gloasRules
	rules.Name = Izar
	rules.HashBased = true
	rules.ownKinds = []Kind{KindProposerPreferences, KindBuilderAuth, KindEnvelope}
	rules.mark = markStart + "I"
	rules.bids = bidFormat{
		outlineForm:  izarOutlineForm,
		bodyFields:   Root{0x3d, 0x14}, // the places 0, 2 to 5, 10 and 12
		readBlock:    readIzarBlock,
		readEnvelope: readIzarEnvelope,
	}
	return rules
}()

// The chain's limits. The lists' SSZ has none.
const (
	maxIzarAttestations = 16
	maxIzarSignatures   = 576
)

// NewIzarBlock makes a value of an Izar block. Only a self-built one has an envelope and blobs.
func NewIzarBlock(contents *izar.BlockContents) (*BidBlock, error) {
	if contents.Block == nil {
		return nil, errors.New("block: there is none")
	}
	if contents.ExecutionPayloadEnvelope == nil {
		return izarRules.newBidBlock(heze.Wrap(contents.Block), nil)
	}
	envelope, err := izarRules.newEnvelope(heze.Wrap(&izar.SignedEnvelopeContents{
		SignedExecutionPayloadEnvelope: &izar.Signed[izar.ExecutionPayloadEnvelope]{Message: contents.ExecutionPayloadEnvelope},
		KZGProofs:                      contents.KZGProofs,
		Blobs:                          contents.Blobs,
	}))
	if err != nil {
		return nil, err
	}
	return izarRules.newBidBlock(heze.Wrap(contents.Block), envelope)
}

// ParseIzarBlock reads the SSZ of an Izar block with a builder's bid.
func ParseIzarBlock(ssz []byte) (*BidBlock, error) { return izarRules.joinBidBlock(ssz, nil) }

func readIzarBlock(ssz []byte) (blockParts, error) {
	b := new(izar.BeaconBlock)
	if err := heze.Wrap(b).UnmarshalSSZ(ssz); err != nil {
		return blockParts{}, err
	}
	signatures := 0
	for _, attestation := range b.Body.Attestations {
		signatures += len(attestation.Signatures)
	}
	if count := len(b.Body.Attestations); count > maxIzarAttestations || signatures > maxIzarSignatures {
		return blockParts{}, fmt.Errorf("it has %d attestations with %d signatures, and the chain takes %d with %d",
			count, signatures, maxIzarAttestations, maxIzarSignatures)
	}
	bid := b.Body.SignedExecutionPayloadBid
	return blockParts{
		common: &gloas.BeaconBlock{
			Slot: b.Slot, ProposerIndex: b.ProposerIndex, ParentRoot: b.ParentRoot, StateRoot: b.StateRoot,
			Body: &gloas.BeaconBlockBody{
				Graffiti:                  b.Body.Graffiti,
				SignedExecutionPayloadBid: &gloas.SignedExecutionPayloadBid{Message: bid.Message},
			},
		},
		body:   heze.Wrap(b.Body),
		proofs: &hashProofs{b.Body.RANDAOReveal, bid.Signature},
		signedAtLeaf: func(signature *izar.Signature) Container {
			return heze.Wrap(&izar.Signed[izar.BeaconBlock]{Message: b, Signature: *signature})
		},
	}, nil
}

func readIzarEnvelope(ssz []byte) (envelopeParts, error) {
	var contents izar.SignedEnvelopeContents
	if err := heze.Wrap(&contents).UnmarshalSSZ(ssz); err != nil {
		return envelopeParts{}, err
	}
	e := contents.SignedExecutionPayloadEnvelope.Message
	return envelopeParts{
		common: &gloas.ExecutionPayloadEnvelope{
			Payload: e.Payload, BuilderIndex: gloas.BuilderIndex(e.BuilderIndex),
			BeaconBlockRoot: e.BeaconBlockRoot, ParentBeaconBlockRoot: e.ParentBeaconBlockRoot,
		},
		proofs: contents.KZGProofs,
		blobs:  contents.Blobs,
		root:   heze.Wrap(e).HashTreeRoot,
		signedAtLeaf: func(signature *izar.Signature) Container {
			published := contents
			published.SignedExecutionPayloadEnvelope = &izar.Signed[izar.ExecutionPayloadEnvelope]{Message: e, Signature: *signature}
			return heze.Wrap(&published)
		},
	}, nil
}

// hashProofs is what an Izar block has in the place of two BLS signatures.
type hashProofs struct {
	reveal       vrf.Proof
	bidSignature izar.Signature // zero if the block is self-built
}

const hashProofsSize = len(vrf.Proof{})*len(vrf.Node{}) + xmss.SignatureSize

// append adds nothing for a block of an earlier fork, whose proofs are nil.
func (p *hashProofs) append(b []byte) []byte {
	if p == nil {
		return b
	}
	return append(p.reveal.Append(b), p.bidSignature[:]...)
}

func parseHashProofs(b *[hashProofsSize]byte) *hashProofs {
	p, rest := new(hashProofs), b[:]
	for i := range p.reveal {
		rest = rest[copy(p.reveal[i][:], rest):]
	}
	p.bidSignature = izar.Signature(rest)
	return p
}

func (p *hashProofs) roots() (reveal, bidSignature Root) {
	nodes := make([]Root, len(p.reveal))
	for i := range nodes {
		nodes[i] = treeRoot(chunksOf(p.reveal[i][:]), 2)
	}
	return treeRoot(nodes, 64), treeRoot(chunksOf(p.bidSignature[:]), 128)
}

// BuilderKeyOf returns a builder's leanXMSS key as policies and StakedBuilders have it: with eight zeros after it.
func BuilderKeyOf(key xmss.PublicKey) (padded tbls.PublicKey) {
	copy(padded[:], key[:])
	return padded
}

// HashBasedBuilderKey is the inverse of BuilderKeyOf. It reports false for a BLS key, and for none.
func HashBasedBuilderKey(padded tbls.PublicKey) (key xmss.PublicKey, ok bool) {
	key = xmss.PublicKey(padded[:])
	return key, key != xmss.PublicKey{} && BuilderKeyOf(key) == padded
}

// bidVerifier returns a function that reports whether a builder has signed the bid, whose signing root this is.
func (o *BidOutline) bidVerifier(root Root) func(tbls.PublicKey) bool {
	if o.proofs == nil {
		digest := tbls.Hash(root[:])
		return func(key tbls.PublicKey) bool { return tbls.Verify(key, digest, o.fields.BidSignature) }
	}
	signature := must(xmss.ParseSignature(o.proofs.bidSignature[:]))
	return func(padded tbls.PublicKey) bool {
		key, ok := HashBasedBuilderKey(padded)
		return ok && key.Verify(xmss.Pad(root), signature)
	}
}

func (o *BidOutline) bidIsSigned() bool {
	if o.proofs == nil {
		return o.fields.BidSignature != noSignature
	}
	return o.proofs.bidSignature != izar.Signature{}
}

func (o *BidOutline) checkReveal(v View) error {
	switch {
	case o.proofs == nil:
		return differs("RANDAO reveal", o.fields.RandaoReveal, v.RandaoReveal)
	case v.VRFRoot == nil || !o.proofs.reveal.Verify(*v.VRFRoot, uint64(v.Slot)):
		return errors.New("the RANDAO reveal is not the proposer's for this slot")
	}
	return nil
}

// WithLeafSignature is WithSignature for a block of Izar.
func (b *BidBlock) WithLeafSignature(signature *izar.Signature) Container {
	return b.parts.signedAtLeaf(signature)
}

// WithLeafSignature is WithSignature for an envelope of Izar.
func (e *Envelope) WithLeafSignature(signature *izar.Signature) Container {
	return e.parts.signedAtLeaf(signature)
}

// CheckScheme returns an error if a block or an envelope has the form of one scheme, and a signature of the other.
// That takes a change of the forks' schedule in the middle of its duty.
func (s Signed) CheckScheme() error {
	hashBased := s.LeafSignature != nil
	switch v := s.Value.(type) {
	case *BidBlock:
		hashBased = v.parts.signedAtLeaf != nil
	case *Envelope:
		hashBased = v.parts.signedAtLeaf != nil
	}
	if hashBased != (s.LeafSignature != nil) {
		return fmt.Errorf("the %v was built under another fork than it was signed under", s.Duty.Kind)
	}
	return nil
}
