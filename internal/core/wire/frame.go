// Package wire is the format of the frames that operators send each other.
// The links authenticate the sender and check the format's version.
package wire

import (
	"encoding/binary"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const (
	// SmallFrame is the most that a frame takes. A block travels in pieces.
	SmallFrame = 64 << 10
	// MaxItems is how many partial signatures or plans go in one frame, which keeps the frame small.
	MaxItems = 256
)

// Frame is a *Consensus, a *Partials, a *Piece, a *Receipt, a *GoAhead, a *Padding, a *Shortfall, an *Offer,
// *Coins, *LeafPartials or a PlanFrame.
type Frame interface {
	// code writes or reads the frame's fields, so that the two directions cannot disagree.
	code(*coder)
	tag() byte
}

// Instance names one run of consensus, and the signing that follows it.
// Validators with the same operators share it.
type Instance struct {
	Committee cluster.CommitteeID
	Slot      duty.Slot
	Kind      duty.Kind
	Part      uint64 // see duty.Duty.Part
}

// InstanceOf returns the instance in which a committee does a duty.
func InstanceOf(c *cluster.Committee, d duty.Duty) Instance {
	return Instance{c.ID, d.Slot, d.Kind, d.Part()}
}

// Name is what the instance's reports are signed for.
func (id Instance) Name(network duty.Network) []byte {
	name := append(network.GenesisValidatorsRoot[:], id.Committee[:]...)
	name = append(binary.BigEndian.AppendUint64(name, uint64(id.Slot)), byte(id.Kind))
	if id.Kind.Parted() {
		name = binary.BigEndian.AppendUint64(name, id.Part)
	}
	return name
}

// Consensus is a QBFT message.
type Consensus struct {
	Instance Instance
	qbft.Message
	Delays []Delay // of each member's latest frame to the sender, by the members' places
}

// Partials are the sender's partial signatures on one message.
type Partials struct {
	Instance   Instance
	Message    duty.Message
	Signatures []PartialSignature
}

// PartialSignature is a partial signature for one validator.
type PartialSignature struct {
	Validator duty.ValidatorIndex
	Point     tbls.Point
	Basis     Basis
}

const (
	tagConsensus           byte = 1
	tagReportRequest       byte = 5
	tagConfirmationRequest byte = 7
	tagPiece               byte = 16
	tagReceipt             byte = 17
	tagGoAhead             byte = 18
	tagOffer               byte = 19
	tagPartials            byte = 20
	tagReports             byte = 21
	tagConfirmations       byte = 22
	tagPadding             byte = 23
	tagShortfall           byte = 24
	tagMarked              byte = 25
	tagRelease             byte = 26
	tagSighted             byte = 27
)

func (*Partials) tag() byte            { return tagPartials }
func (*ReportRequest) tag() byte       { return tagReportRequest }
func (*Reports) tag() byte             { return tagReports }
func (*Confirmations) tag() byte       { return tagConfirmations }
func (*ConfirmationRequest) tag() byte { return tagConfirmationRequest }

// blank returns an empty frame to decode into, or nil if the tag is unknown.
func blank(tag byte) Frame {
	switch tag {
	case tagConsensus, tagRelease:
		return new(Consensus)
	case tagMarked:
		return &Consensus{Message: qbft.Message{Marked: true}}
	case tagSighted:
		return &Consensus{Message: qbft.Message{Sightings: []qbft.Sighting{}}}
	case tagPartials:
		return new(Partials)
	case tagReportRequest:
		return new(ReportRequest)
	case tagReports:
		return new(Reports)
	case tagConfirmationRequest:
		return new(ConfirmationRequest)
	case tagConfirmations:
		return new(Confirmations)
	case tagPiece:
		return new(Piece)
	case tagReceipt:
		return new(Receipt)
	case tagGoAhead:
		return new(GoAhead)
	case tagPadding:
		return new(Padding)
	case tagShortfall:
		return new(Shortfall)
	case tagCoins:
		return new(Coins)
	case tagLeafPartials:
		return new(LeafPartials)
	case tagOffer:
		return new(Offer)
	}
	return nil
}

// maxMembers is the largest committee.
const maxMembers = 13

func (id *Instance) code(c *coder) {
	c.fixed(id.Committee[:])
	number(c, &id.Slot)
	number(c, &id.Kind)
	if id.Kind.Parted() {
		number(c, &id.Part)
	}
}

func codeReport(c *coder, r *qbft.RoundChangeReport) {
	number(c, &r.Signer)
	number(c, &r.Round)
	number(c, &r.Prepared)
	codeDigest(c, &r.Digest)
	list(c, &r.Voted, uint64(qbft.MaxRound), codeDigest)
	c.fixed(r.Signature[:])
}

func codeDigest(c *coder, d *qbft.Digest) { c.fixed(d[:]) }

func (f *Consensus) code(c *coder) {
	f.Instance.code(c)
	number(c, &f.Type)
	number(c, &f.Round)
	codeDigest(c, &f.Digest)
	list(c, &f.Reports, maxMembers, codeReport)
	c.blob(&f.Value)
	list(c, &f.Delays, maxMembers, number)
	f.codeSightings(c)
}

func codePartialSignature(c *coder, s *PartialSignature) {
	number(c, &s.Validator)
	c.fixed(s.Point[:])
	c.fixed(s.Basis[:])
}

func (f *Partials) code(c *coder) {
	f.Instance.code(c)
	codeMessage(c, f.Instance.Kind, &f.Message)
	list(c, &f.Signatures, MaxItems, codePartialSignature)
}

func codeMessage(c *coder, kind duty.Kind, field *duty.Message) {
	var message []byte
	if !c.reading {
		message = (*field).Bytes()
	}
	c.blob(&message)
	if c.reading && c.err == nil {
		*field, c.err = duty.ParseMessage(kind, message)
	}
}
