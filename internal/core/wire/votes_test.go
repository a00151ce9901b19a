package wire_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/allocation"
)

func votes() *wire.Votes {
	own, other := [64]byte{8, 63: 9}, [64]byte{7}
	return &wire.Votes{Slot: 70, Kind: duty.KindAttestation, Value: attestation.Bytes(), Delay: 300, Votes: []wire.FirstVote{
		{Committee: cluster.CommitteeID{1}, Sightings: []qbft.Sighting{{Signer: 2, Signature: own}}},
		{Committee: cluster.CommitteeID{2}, Marked: true, Sightings: []qbft.Sighting{{Signer: 3, Signature: other}, {Signature: own}}},
	}}
}

func TestVotesStandForOneFirstVoteInEachCommitteeThatTheyName(t *testing.T) {
	f := votes()
	each := slices.Collect(f.Each())
	for k, vote := range each {
		want := wire.Instance{Committee: f.Votes[k].Committee, Slot: 70, Kind: duty.KindAttestation}
		if vote.Instance != want || vote.Marked != (k == 1) || vote.Digest != qbft.DigestOf(f.Value) || vote.Round != 1 {
			t.Errorf("vote %d is %+v", k, vote)
		}
	}
	if id, found := wire.InstanceOfVote(wire.Encode(stamp, f)); len(each) != 2 || !found || id.Slot != 70 || id.Kind != f.Kind {
		t.Errorf("%d votes, about %+v", len(each), id)
	}
}

func TestAFullFrameOfVotesHasEachSignatureOnceAndNamesNoCommitteeTwice(t *testing.T) {
	f := votes()
	for len(f.Votes) < wire.MaxVotes {
		proof := slices.Repeat(f.Votes[0].Sightings, 5)
		f.Votes = append(f.Votes, wire.FirstVote{Committee: cluster.CommitteeID{1, byte(len(f.Votes))}, Marked: true, Sightings: proof})
	}
	encoded := checkRoundTrip(t, stamp, f)
	allocation.Check(t, encoded, func() { _, _, _ = wire.Decode(encoded) })
	if copies := bytes.Count(encoded, f.Votes[0].Sightings[0].Signature[:]); copies != 1 {
		t.Errorf("a signature comes %d times", copies)
	}
	encoded[len(encoded)-1] = 3
	checkMalformed(t, "a signature that the frame lacks", encoded)
	f.Votes[9].Committee = f.Votes[1].Committee
	checkMalformed(t, "a committee twice", wire.Encode(stamp, f))
}
