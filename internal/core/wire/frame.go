// Package wire is the format of the frames that operators send each other.
// The links authenticate the sender and check the format's version.
package wire

import (
	"encoding/binary"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const (
	// SmallFrame is the most that a frame takes, unless it carries a block.
	SmallFrame = 64 << 10
	// BlockFrame is the most that a frame with a block takes.
	BlockFrame = duty.MaxBlock + SmallFrame
	// MaxItems is how many partial signatures or plans go in one frame, which keeps the frame small.
	MaxItems = 256
)

// Frame is a *Consensus, *Partials, *PlanRequest or *Plans.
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
}

// PlanRequest comes from an operator that lacks a plan for an epoch. It asks for the plans of the validators that we both serve.
type PlanRequest struct{ Epoch duty.Epoch }

// Plans answers a PlanRequest. It confirms that the sender follows these plans.
type Plans struct{ Plans []ValidatorPlan }

// ValidatorPlan is one validator's entry in Plans.
type ValidatorPlan struct {
	Validator  duty.ValidatorIndex
	Key        [8]byte // how its public key ends: the index is only a beacon node's word
	Generation uint32
	slashing.Plan
}

// PlanOf returns the entry for one generation of a validator.
func PlanOf(v *cluster.Validator, p slashing.Plan) ValidatorPlan {
	return ValidatorPlan{v.Index, [8]byte(v.PublicKey[len(v.PublicKey)-8:]), v.Generation, p}
}

const (
	tagConsensus   byte = 1
	tagPartials    byte = 2
	tagPlanRequest byte = 3
	tagPlans       byte = 4
)

func (*Consensus) tag() byte   { return tagConsensus }
func (*Partials) tag() byte    { return tagPartials }
func (*PlanRequest) tag() byte { return tagPlanRequest }
func (*Plans) tag() byte       { return tagPlans }

// blank returns an empty frame to decode into, or nil if the tag is unknown.
func blank(tag byte) Frame {
	switch tag {
	case tagConsensus:
		return new(Consensus)
	case tagPartials:
		return new(Partials)
	case tagPlanRequest:
		return new(PlanRequest)
	case tagPlans:
		return new(Plans)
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
}

func (f *Partials) code(c *coder) {
	f.Instance.code(c)
	var message []byte
	if !c.reading {
		message = f.Message.Bytes()
	}
	c.blob(&message)
	if c.reading && c.err == nil {
		f.Message, c.err = duty.ParseMessage(f.Instance.Kind, message)
	}
	list(c, &f.Signatures, MaxItems, func(c *coder, s *PartialSignature) {
		number(c, &s.Validator)
		c.fixed(s.Point[:])
	})
}

func (f *PlanRequest) code(c *coder) { number(c, &f.Epoch) }

func (f *Plans) code(c *coder) {
	list(c, &f.Plans, MaxItems, func(c *coder, p *ValidatorPlan) {
		number(c, &p.Validator)
		c.fixed(p.Key[:])
		number(c, &p.Generation)
		number(c, &p.Slot)
		number(c, &p.Source)
	})
}
