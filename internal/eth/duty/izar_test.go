package duty

import (
	"encoding/hex"
	"testing"

	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/heze"
	"github.com/splitkey/splitkey/internal/eth/izar"
	"github.com/splitkey/splitkey/internal/lab/vectors"
)

func TestIzarsSamplesHaveOurRootsAndSigningRoots(t *testing.T) {
	mainnet, _ := hex.DecodeString("4b363db94e286120d76eb905340fdd4e54bfe9f06bf33ff6cf5ad27f511bfe95")
	for i, sample := range vectors.SpecSamples(t, "izar") {
		kind := map[string]struct {
			object interface {
				UnmarshalSSZ([]byte) error
				MarshalSSZ() ([]byte, error)
				HashTreeRoot() ([32]byte, error)
			}
			domain domainType
		}{
			"AttestationData":          {new(phase0.AttestationData), attesterDomain},
			"PayloadAttestationData":   {new(gloas.PayloadAttestationData), payloadAttesterDomain},
			"ProposerPreferences":      {new(gloas.ProposerPreferences), preferencesDomain},
			"BeaconBlock":              {heze.Wrap(new(izar.BeaconBlock)), proposerDomain},
			"ExecutionPayloadEnvelope": {heze.Wrap(new(izar.ExecutionPayloadEnvelope)), envelopeDomain},
		}[sample.Type]
		if err := kind.object.UnmarshalSSZ(sample.SSZ); err != nil {
			t.Fatalf("%s %d: %v", sample.Type, i, err)
		}
		if encoded, err := kind.object.MarshalSSZ(); string(encoded) != string(sample.SSZ) {
			t.Errorf("%s %d is encoded otherwise: %v", sample.Type, i, err)
		}
		root, err := kind.object.HashTreeRoot()
		signed := merkle(root, computeDomain(kind.domain, Version{9}, Root(mainnet)))
		if root != sample.Root || signed != sample.SigningRoot {
			t.Errorf("%s %d has the root %x and the signing root %x: %v", sample.Type, i, root, signed, err)
		}
	}
}

// The roots that members sign are computed from outlines, and not by the SSZ library.
func TestIzarsSampleBlocksHaveTheRootsOfTheirOutlines(t *testing.T) {
	blocks := 0
	for i, sample := range vectors.SpecSamples(t, "izar") {
		if sample.Type != "BeaconBlock" {
			continue
		}
		block, err := ParseIzarBlock(sample.SSZ)
		if err != nil {
			t.Fatalf("block %d: %v", i, err)
		}
		outline := must(ParseValue(KindProposal, block.Outline().Bytes()))
		if root := outline.Message().Root(); root != sample.Root || must(parseBidBody(block.Bytes())).Message().Root() != root {
			t.Errorf("block %d has the root %x", i, root)
		}
		for cut := range len(outline.Bytes()) - len(must(block.Bid().MarshalSSZ())) {
			if _, err := ParseValue(KindProposal, outline.Bytes()[:cut]); err == nil {
				t.Fatalf("%d bytes pass for an outline", cut)
			}
		}
		blocks++
	}
	if blocks == 0 {
		t.Fatal("there is no sample of a block")
	}
}

func TestAnIzarBlockNeedsItsProposersRevealAndItsBuildersSignature(t *testing.T) {
	c := &Chain{SlotsPerEpoch: 32}
	c.SetForks([]Fork{{Name: Izar}})
	reveals, builder := must(vrf.New(vrf.Seed{1}, 0, 16)), must(xmss.NewKey([32]byte{2}, 2))
	bid := &gloas.ExecutionPayloadBid{Slot: 5, BuilderIndex: 3, BlockHash: phase0.Hash32{1}}
	signature := must(builder.Sign(1, xmss.Pad(merkle(must(bid.HashTreeRoot()), c.domain(KindEnvelope, 0)))))
	blockWith := func(revealed uint64) *BidBlock {
		return must(NewIzarBlock(&izar.BlockContents{Block: &izar.BeaconBlock{Slot: 5, Body: &izar.BeaconBlockBody{
			RANDAOReveal:              *must(reveals.Prove(revealed)),
			SignedExecutionPayloadBid: &izar.Signed[gloas.ExecutionPayloadBid]{Message: bid, Signature: izar.Signature(signature.Bytes())},
			ParentExecutionRequests:   new(izar.ExecutionRequests),
		}}}))
	}
	root := reveals.Root()
	view := View{Query: Query{Kind: KindProposal, Slot: 5, Fork: Izar, Builder: true, VRFRoot: &root}}
	if err := blockWith(5).Fits(view); err != nil {
		t.Error(err)
	}
	if blockWith(6).Fits(view) == nil {
		t.Error("another slot's reveal fits")
	}
	if view.VRFRoot = nil; blockWith(5).Fits(view) == nil {
		t.Error("a reveal fits with no root to check it by")
	}
	for key, holds := range map[xmss.PublicKey]bool{builder.PublicKey(): true, {1}: false} {
		staked := StakedBuilders{3: {Key: BuilderKeyOf(key), BalanceGwei: builderReserve}}
		if err := blockWith(5).outline.checkBuilder(c, staked, ""); (err == nil) != holds {
			t.Errorf("with the builder's own key: %v; the bid's check gives %v", holds, err)
		}
	}
}
