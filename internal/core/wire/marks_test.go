package wire_test

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	stored "github.com/splitkey/splitkey/internal/lab/samples"
)

func TestAnOlderPeerGetsVotesWithoutTheirMarks(t *testing.T) {
	vote := func(kind qbft.Type, marked bool, sightings ...qbft.Sighting) wire.Frame {
		m := qbft.Message{Type: kind, Round: 1, Marked: marked, Digest: qbft.Digest{7}, Sightings: sightings}
		return &wire.Consensus{Instance: instance(duty.KindAttestation), Message: m}
	}
	own, other := qbft.Sighting{Signer: 1, Signature: [64]byte{8, 63: 9}}, qbft.Sighting{Signer: 3}
	plain := wire.Encode(stamp, vote(qbft.Prepare, false))
	if first := wire.FirstVersion(plain); first != 0 {
		t.Errorf("a plain vote needs version %d", first)
	}
	for name, c := range map[string]struct {
		frame wire.Frame
		older []byte
	}{
		"marked-vote":  {vote(qbft.Prepare, true, own, other), plain},
		"second":       {vote(qbft.Second, false), nil},
		"sighted-vote": {vote(qbft.Prepare, false, own), plain},
		"waiver":       {vote(qbft.Waive, false), nil},
	} {
		encoded := stored.Same(t, name+".v11.bin", wire.Encode(stamp, c.frame))
		if got := wire.Unmarked(encoded); wire.FirstVersion(encoded) != wire.MarksVersion || !bytes.Equal(got, c.older) {
			t.Errorf("%s: an older peer gets %x, want %x", name, got, c.older)
		}
		if got, _, err := wire.Decode(encoded); err != nil || !reflect.DeepEqual(got, c.frame) {
			t.Errorf("%s: a newer peer then gets %+v, and the error %v", name, got, err)
		}
	}
}

func TestSampleSighting(t *testing.T) {
	network := duty.Network{GenesisValidatorsRoot: duty.Root{1}}
	stored.Same(t, "sighting.v11.bin", wire.Sighted(network, duty.KindAttestation, qbft.Digest{7}))
}
