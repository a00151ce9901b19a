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

// Layout: A frame
//
// A frame is a tag (1), the sender's clock in milliseconds, and the fields below. Numbers are unsigned varints, and a list
// or a blob follows its count. A committee's id is the first 8 bytes of the SHA-256 of `splitkey committee` with the
// members' ids in their pool (4 each, in rising order), and then their identities (32 each, in the same order).
//
// The kinds of duty are 1 attestation, 2 reveal, 3 proposal, 4 early selection, 5 selection, 6 aggregate, 7 sync message, 8
// sync selection, 9 contribution, 10 registration, 12 payload attestation, 13 proposer preferences, 14 builder auth, 15
// envelope and 16 early reveal. An envelope's message is its slot (8) and its root. The part of 13 is the proposal's slot.
// That of 14 is 16 times that slot, plus the builder's place in the policy. Both add the validator's index times 2³². Under
// Gloas, an aggregate and a block body begin with a mark: eight bytes of 0xff, and `G`, or `H` under Heze and `I` under
// Izar. The block body then has the block's length (4), the block, and any envelope with its blobs.
//
// An instance is the committee's id (8), the slot, the kind of duty, and the part if the kind has parts. A subject is a
// validator index, the end of the validator's key (8) and the generation. Tags 2, 3, 4, 6 and 8 are no longer used.
//
//   - 1, consensus: instance; type (1 propose, 2 prepare, 3 commit, 4 round change, 5 decided); round; digest (32), which
//     in a round change is the fallback that the sender advises, or zero; list of reports; the value as a
//     blob; list of delays. A delay is the sender's clock less the stamp of a member's latest frame, in milliseconds modulo
//     65,536, or 0 for none. A report is the signer, round, prepared round, digest (32), list of digests (32) and signature
//     (64).
//   - 5, report request: none.
//   - 7, confirmation request: list of a subject, a slot and a source.
//   - 16, piece: instance; the size of the whole block body; the piece's index, from 0; its bytes as a blob.
//   - 17, receipt: instance; the index of the piece or the padding.
//   - 18, go-ahead: instance; the outline's SHA-256 (32).
//   - 19, offer: instance; what the sender's own block earns, in Gwei; whether that block is self-built (0 or 1).
//   - 20, partial signatures: instance; the message as a blob; list of a validator index, an uncompressed point (192) and a
//     basis (8). That is the start of the SHA-256 of the signing root and the sender's public share.
//   - 21, reports: the sender's latest epoch; the source that its node names for that epoch, or 0; list of a subject, the
//     lowest source, whether there is a plan (0 or 1), and if so the plan's slot and source.
//   - 22, confirmations: as 7.
//   - 23, padding: instance; an index, from 2,048; any bytes as a blob.
//   - 24, shortfall: instance.
//   - 25, marked first vote: as 27.
//   - 26, second or waiver: as 1, with the type 6 or 7.
//   - 27, first vote or proposal with sightings: as 1; list of a signer's place and a signature (64).
//   - 28, first votes, only to a peer that has announced it: the slot; the kind of duty; the value as a blob; the delay of
//     the receiver's latest frame; list of a committee's id (8), whether the vote is marked (0 or 1), and a list of
//     sightings. A sighting is the signer's place, and either 0 and a signature (64), or n for the frame's nth signature.
//     No committee comes twice. Each vote stands for a frame 25 or 27. But a mark may have no proof, and at most its
//     sender's sighting, if a quorum has sighted the value.
//   - 29, a last vote, only to a peer that has announced it: a subject; an attestation as a blob; its whole signature as a blob.
//   - 32, whether a slot has just begun, only to a peer that has announced it: the slot; a token.
//   - 33, the answer yes to that: as 32.
//   - 34, request for proposals, only to a peer that has announced it: none.
//   - 35, the answer to that: list of a slot, a validator index and the dependent root (32).
//   - 40, coin shares, under Izar: instance; the signing root (32); list of a validator index, a leaf and a share (20).
//     With an empty list, it is a sign of life as a proposal begins.
//   - 41, leanXMSS partials: instance; the message as a blob; list of a validator index, the leaf, the signing root (32),
//     the randomizer (20) and the partial as a blob.
//   - 42, request for words on leaves: the first slot whose word is of use. v0.3.0 drops it as malformed.
//   - 43, word on leaves: subject; the sender's slot; list of the leaves that it has, and has not used. None is a reserve.
//   - 44, word on reserves, only to a peer that has announced it: as 43; list of those that it certifies.
//   - 0x80, key manager: no clock, and one `key manager message` record.
//   - 0x81, a keeper's token, from a peer of v0.3.1, and the answer to one.
//   - 0x82, profile: no clock, and one `profile` record.
//   - 0x83, the view of a start: no clock, and one `start view` record.
//   - 0x84, absence, only to a peer that has announced it: no clock, and one `absence` record.
//   - 0x85, the sender's wall clock and genesis time, only to a peer that has announced it.
//   - 0x86, a hail or its answer, only to a peer that has announced it.
//   - 0x8a, address book: no clock, and one `address book page` record.
//   - 0x92, 0x93, a packet of a detour, only to a peer that has announced them.
//   - 0x94, block for a late node, only to a peer that has announced it: no clock, and one `block for a late node` record.

const (
	// SmallFrame is the most that a frame takes. A block travels in pieces.
	SmallFrame = 64 << 10
	// MaxItems is how many partial signatures or plans go in one frame, which keeps the frame small.
	MaxItems = 256
)

// Frame is a *Consensus, *Votes, a *Partials, a *Piece, a *Receipt, a *GoAhead, a *Padding, a *Shortfall, an *Offer,
// *Coins, *LeafPartials, a *LeafRequest, a *LeafWord, a *ReserveWord, a LendingFrame or a PlanFrame.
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
	case TagVotes:
		return new(Votes)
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
	case TagLastVote:
		return new(LastVote)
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
	case tagLeafRequest:
		return new(LeafRequest)
	case tagLeafWord:
		return new(LeafWord)
	case TagReserveWord:
		return new(ReserveWord)
	case TagSlotQuestion:
		return new(SlotQuestion)
	case tagSlotAnswer:
		return new(SlotAnswer)
	case TagProposalsRequest:
		return new(ProposalsRequest)
	case tagProposals:
		return new(Proposals)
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
