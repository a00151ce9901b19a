package wire_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// pins has the start of the SHA-256 of each tag's pinned frame. A line never changes, unless its tag is retired.
var pins = map[byte]string{
	1:  "ae70f14992cbc124",
	5:  "4ee28fc166bee666",
	7:  "df5c5f51a41121a0",
	16: "2de7f53e6c675a77",
	17: "9e867da6f2af1f32",
	18: "37c555ce52a03594",
	19: "298511645eb71ed2",
	20: "b120940c7e1a43c8",
	21: "1cafeccb10e37dbe",
	22: "f8e1215d30d16d53",
	23: "834201b14337cf00",
	24: "bc672369d617703c",
	25: "627c0ffe9e6fc50c",
	26: "ddac2c1794bd22c9",
	27: "6f7db778cbe4021a",
	28: "83c570fa594b84ca",
	29: "069cc3ded143d0b1",
	32: "7abde4b639344ee8",
	33: "e5fb4457feb7f76d",
	34: "ce15b25869f79c6b",
	35: "f23770daa3c81a51",
	40: "3888854d319dc3cf",
	41: "ca0affb3b68deb7f",
	42: "9692b81213c6c779",
	43: "7f7043e5d3bc4d27",
	44: "c27293142445564b",
}

// pinned returns a frame of each tag, with every field set.
func pinned() []wire.Frame {
	proposal, subject := instance(duty.KindProposal), longestPlan.Subject
	vote := func(kind qbft.Type, marked bool, sightings ...qbft.Sighting) wire.Frame {
		f := consensus(0, 0, []byte{5})
		f.Type, f.Marked, f.Sightings = kind, marked, sightings
		return f
	}
	sighting := qbft.Sighting{Signer: 1, Signature: [64]byte{8, 63: 9}}
	return []wire.Frame{
		consensus(3, 2, attestation.Bytes()),
		&wire.ReportRequest{},
		&wire.ConfirmationRequest{Plans: plans(1).Plans},
		&wire.Piece{Instance: proposal, BodySize: 300, Index: 2, Bytes: []byte("pay")},
		&wire.Receipt{Instance: wire.Instance{Slot: 70, Kind: duty.KindAggregate, Part: 3}, Index: 2},
		&wire.GoAhead{Instance: proposal, Outline: qbft.Digest{31: 1}},
		&wire.Offer{Instance: proposal, Offer: duty.Offer{Gwei: 1 << 63, SelfBuilt: true}},
		partials(attestation, 2),
		planReports(2),
		plans(2),
		&wire.Padding{Instance: proposal, Index: wire.MaxPieces, Bytes: []byte{0}},
		&wire.Shortfall{Instance: proposal},
		vote(qbft.Prepare, true, sighting),
		vote(qbft.Second, false),
		vote(qbft.Prepare, false, sighting),
		votes(),
		&wire.Coins{Instance: proposal, Root: duty.Root{4}, Shares: []wire.CoinShare{{Validator: 5, Leaf: 6, Share: [20]byte{7}}}},
		&wire.LeafPartials{Instance: instance(duty.KindAttestation), Message: attestation, Partials: []wire.LeafPartial{
			{Validator: 5, Leaf: 6, Root: duty.Root{7}, Randomizer: [20]byte{8}, Share: []byte{9}},
		}},
		&wire.LastVote{Subject: subject, Vote: attestation, Signature: []byte{9}},
		&wire.SlotQuestion{Slot: 70, Token: 1 << 40},
		&wire.SlotAnswer{Slot: 70, Token: 1 << 40},
		&wire.ProposalsRequest{},
		&wire.Proposals{Duties: []duty.Duty{{Kind: duty.KindProposal, Slot: 70, Validator: 5, DependentRoot: duty.Root{6}}}},
		&wire.LeafRequest{Slot: 70},
		&wire.LeafWord{Subject: subject, LeafWord: slashing.LeafWord{Slot: 70, Unused: []uint32{9, 300}}},
		&wire.ReserveWord{Subject: subject, ReserveWord: slashing.ReserveWord{
			LeafWord: slashing.LeafWord{Slot: 70, Unused: []uint32{9, 300}}, Certified: []uint32{300},
		}},
	}
}

// A build that changed a frame and kept its tag would link to older builds, which would take it for Byzantine.
func TestEachTagKeepsItsLayout(t *testing.T) {
	got := map[byte]string{}
	for _, f := range pinned() {
		encoded := checkRoundTrip(t, stamp, f)
		got[encoded[0]] = fmt.Sprintf("%.8x", sha256.Sum256(encoded))
	}
	for i := range 256 {
		switch tag := byte(i); {
		case wire.Reads(tag) && got[tag] == "":
			t.Errorf("add a frame with the tag %d to pinned", tag)
		case got[tag] != "" && pins[tag] == "":
			t.Errorf("add this line to pins: %d: %q,", tag, got[tag])
		case got[tag] != pins[tag]:
			t.Errorf("the frame with the tag %d has changed or gone. Give a changed frame a new tag: see CONTRIBUTING.md", tag)
		}
	}
}

func TestOnlyTheTagsThatCameAfterV031AreAnnounced(t *testing.T) {
	ofV031 := []byte{1, 5, 7, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 40, 41, 42, 43}
	retired := []byte{2, 3, 4, 6, 8}
	announced := wire.NewTags(0x80, 0x82, 0x83, 0x8a, 0xf0)
	for i := range 256 {
		tag := byte(i)
		if want := tag == 0xf0 || wire.Reads(tag) && !slices.Contains(ofV031, tag); slices.Contains(announced, tag) != want {
			t.Errorf("the tag %d: want announced to be %v", tag, want)
		}
		if wire.Reads(tag) && (slices.Contains(retired, tag) || tag >= 0x80) {
			t.Errorf("the tag %d is retired, or kept for the operator's own frames", tag)
		}
	}
}
