package wire_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/allocation"
)

var (
	stamp       = time.UnixMilli(1_800_000_000_123)
	attestation = duty.Attestation{Slot: 70, Head: duty.Root{1}, Source: duty.Checkpoint{Epoch: 1}, Target: duty.Checkpoint{Epoch: 2}}
)

func instance(k duty.Kind) wire.Instance {
	return wire.Instance{Committee: cluster.CommitteeID{1, 7: 8}, Slot: 70, Kind: k}
}

func partials(m duty.Message, count int) *wire.Partials {
	signature := wire.PartialSignature{Validator: math.MaxUint64, Point: tbls.Point{1, 191: 2}, Basis: wire.Basis{3, 7: 4}}
	return &wire.Partials{Instance: instance(m.Kind()), Message: m, Signatures: slices.Repeat([]wire.PartialSignature{signature}, count)}
}

func consensus(reports, votes int, value []byte) *wire.Consensus {
	report := qbft.RoundChangeReport{Signer: 12, Round: 3, Prepared: 2, Digest: qbft.Digest{31: 1}, Signature: [64]byte{63: 2}}
	for i := range votes {
		report.Voted = append(report.Voted, qbft.Digest{31: byte(i)})
	}
	m := qbft.Message{Type: qbft.RoundChange, Round: 3, Digest: qbft.Digest{9, 31: 4}, Value: value}
	for range reports {
		m.Reports = append(m.Reports, report)
	}
	return &wire.Consensus{Instance: instance(duty.KindAttestation), Message: m, Delays: []wire.Delay{0, 1, 140, 65535}}
}

// longestPlan takes the most bytes that a plan can.
var longestPlan = wire.ValidatorPlan{
	Subject: wire.Subject{Validator: math.MaxUint64, Key: [8]byte{7: 1}, Generation: math.MaxUint32},
	Plan:    slashing.Plan{Slot: math.MaxUint64 - 1, Source: math.MaxUint64 - 2},
}

func plans(count int) *wire.Confirmations {
	return &wire.Confirmations{Plans: slices.Repeat([]wire.ValidatorPlan{longestPlan}, count)}
}

func planReports(count int) *wire.Reports {
	report := wire.PlanReport{Subject: longestPlan.Subject, LowestSource: math.MaxUint64, Planned: true, Plan: longestPlan.Plan}
	return &wire.Reports{Epoch: 3, NodeSource: 2, Reports: slices.Repeat([]wire.PlanReport{report}, count)}
}

func samples() []wire.Frame {
	return []wire.Frame{
		&wire.Consensus{Instance: instance(duty.KindProposal), Message: qbft.Message{Type: qbft.Commit, Round: 1, Digest: qbft.Digest{31: 1}}},
		consensus(3, 2, attestation.Bytes()),
		votes(),
		partials(attestation, 2),
		partials(duty.Header{Slot: 70, Proposer: 5, BodyRoot: duty.Root{3}}, 1),
		partials(duty.RandaoReveal{Epoch: 2}, 1),
		&wire.ReportRequest{},
		planReports(2),
		&wire.Reports{Reports: []wire.PlanReport{{LowestSource: 1}}},
		&wire.ConfirmationRequest{Plans: plans(1).Plans},
		&wire.Confirmations{},
		plans(2),
		&wire.Piece{Instance: instance(duty.KindProposal), BodySize: 300, Index: 2, Bytes: []byte("pay")},
		&wire.Receipt{Instance: instance(duty.KindProposal), Index: 2},
		&wire.Offer{Instance: instance(duty.KindProposal), Offer: duty.Offer{Gwei: 1 << 63, SelfBuilt: true}},
		&wire.Padding{Instance: instance(duty.KindProposal), Index: wire.MaxPieces, Bytes: []byte{0}},
		&wire.Shortfall{Instance: instance(duty.KindProposal)},
		&wire.GoAhead{Instance: instance(duty.KindProposal), Outline: qbft.Digest{31: 1}},
	}
}

func checkRoundTrip(t *testing.T, sent time.Time, f wire.Frame) []byte {
	t.Helper()
	encoded := wire.Encode(sent, f)
	got, gotSent, err := wire.Decode(encoded)
	if err != nil || !reflect.DeepEqual(got, f) || !gotSent.Equal(sent) {
		t.Fatalf("%+v at %v came back as %+v at %v, error %v", f, sent, got, gotSent, err)
	}
	return encoded
}

func checkMalformed(t *testing.T, what string, b []byte) {
	t.Helper()
	if f, _, err := wire.Decode(b); f != nil || !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("%s: got frame %T and error %v", what, f, err)
	}
}

func TestEveryFrameRoundTrips(t *testing.T) {
	for _, f := range samples() {
		checkRoundTrip(t, stamp, f)
	}
	checkRoundTrip(t, time.UnixMilli(-1), &wire.ReportRequest{}) // a clock that was never set must still be able to say so
}

func TestFullestFramesAreSmall(t *testing.T) {
	piece := &wire.Piece{BodySize: duty.MaxBlock, Index: wire.MaxPieces - 1, Bytes: make([]byte, wire.MaxPiece)}
	if size := len(checkRoundTrip(t, stamp, piece)); size > wire.SmallFrame || wire.SmallFrame > p2p.MaxFrame {
		t.Errorf("a full piece takes %d bytes, and the links carry %d", size, p2p.MaxFrame)
	}
	for _, f := range []wire.Frame{consensus(13, int(qbft.MaxRound), attestation.Bytes()), partials(attestation, wire.MaxItems), plans(wire.MaxItems), planReports(wire.MaxItems)} {
		if size := len(checkRoundTrip(t, stamp, f)); size > wire.SmallFrame {
			t.Errorf("a full %T takes %d bytes", f, size)
		}
	}
}

func TestCutOrPaddedFramesAreMalformed(t *testing.T) {
	for _, f := range samples() {
		encoded := wire.Encode(stamp, f)
		for length := range encoded {
			checkMalformed(t, "cut", encoded[:length])
		}
		checkMalformed(t, "padded", append(encoded, 0))
	}
}

func TestHostileFramesAreMalformed(t *testing.T) {
	mislabelled, unknown := partials(attestation, 1), partials(attestation, 1)
	mislabelled.Instance.Kind, unknown.Instance.Kind = duty.KindRandaoReveal, 200
	for what, f := range map[string]wire.Frame{
		"too many reports":        consensus(14, 0, nil),
		"too many votes":          consensus(1, int(qbft.MaxRound)+1, nil),
		"too many partials":       partials(attestation, wire.MaxItems+1),
		"too many plan reports":   planReports(wire.MaxItems + 1),
		"too many plans":          plans(wire.MaxItems + 1),
		"message of another kind": mislabelled,
		"message of no kind":      unknown,
	} {
		checkMalformed(t, what, wire.Encode(stamp, f))
	}

	bare := wire.Encode(stamp, consensus(0, 0, nil))
	checkMalformed(t, "tag 0", append([]byte{0}, bare[1:]...))
	checkMalformed(t, "tag 200", append([]byte{200}, bare[1:]...))
	checkMalformed(t, "a value longer than the frame", binary.AppendUvarint(slices.Clone(bare[:len(bare)-1]), math.MaxUint64))
	checkMalformed(t, "round 259, which a byte would read as 3", bytes.Replace(bare, []byte{4, 3, 9}, []byte{4, 0x83, 2, 9}, 1))
}

func TestInstanceNamesDiffer(t *testing.T) {
	base, network := instance(duty.KindAttestation), duty.Network{}
	committee, slot := base, base
	committee.Committee[7]++
	slot.Slot += 1 << 32
	for what, name := range map[string][]byte{
		"network":   base.Name(duty.Network{GenesisValidatorsRoot: duty.Root{31: 1}}),
		"committee": committee.Name(network),
		"slot":      slot.Name(network),
		"kind":      instance(duty.KindProposal).Name(network),
	} {
		if bytes.Equal(name, base.Name(network)) {
			t.Errorf("a report would count for another %s", what)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, frame := range samples() {
		f.Add(wire.Encode(stamp, frame))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		allocation.Check(t, b, func() { _, _, _ = wire.Decode(b) })
		frame, sent, err := wire.Decode(b)
		if err != nil {
			checkMalformed(t, "refused", b)
		} else if again := checkRoundTrip(t, sent, frame); len(again) > len(b) {
			t.Fatalf("%d bytes grew to %d", len(b), len(again))
		}
	})
}
