package ethspec

import (
	"crypto/rand"
	"maps"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/heze"
	"github.com/splitkey/splitkey/internal/lab/vectors"
)

func decodedRoot[T any](t *testing.T, encoded []byte, rootOf func(*T) duty.Root) duty.Root {
	object := new(T)
	if err := heze.Wrap(object).UnmarshalSSZ(encoded); err != nil {
		t.Fatal(err)
	}
	return rootOf(object)
}

func TestIzarsRootsAreTheExecutableSpecifications(t *testing.T) {
	for i, sample := range vectors.SpecSamples(t, Izar) {
		if sample.Type == "BeaconBlock" && decodedRoot(t, sample.SSZ, IzarBlockRoot) != sample.Root ||
			sample.Type == "ExecutionPayloadEnvelope" && decodedRoot(t, sample.SSZ, IzarEnvelopeRoot) != sample.Root {
			t.Errorf("sample %d, a %s, differs", i, sample.Type)
		}
	}
}

func TestEachSlotTakesOnlyItsOwnForksScheme(t *testing.T) {
	n := Network{SlotsPerEpoch: 4, Forks: []Fork{{}, IzarFrom(1)}}
	root := duty.Root{1}
	short, _ := tbls.GenerateKey(rand.Reader)
	long, _ := xmss.NewKey([32]byte{2}, 2)
	keys := Keys{short.PublicKey(), long.PublicKey()}
	bls := short.Sign(tbls.Hash(root[:]))
	hashed, _ := long.Sign(1, xmss.Pad(root))
	want := map[Claim]bool{
		n.ClaimIn(3, keys, root, bls[:]):                 true,
		n.ClaimIn(3, keys, root, hashed.Bytes()):         false,
		n.ClaimIn(4, keys, root, bls[:]):                 false,
		n.ClaimIn(4, keys, root, nil):                    false,
		n.ClaimIn(4, keys, root, hashed.Bytes()):         true,
		n.ClaimIn(4, keys, duty.Root{2}, hashed.Bytes()): false,
	}
	if got := Verify(slices.Collect(maps.Keys(want)), 1); !maps.Equal(got, want) {
		t.Errorf("valid: %v", slices.Collect(maps.Values(got)))
	}
}
