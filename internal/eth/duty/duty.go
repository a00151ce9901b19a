package duty

import (
	"fmt"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/eth/izar"
)

// Kind is a kind of duty. Its numbers are part of the wire format.
type Kind uint8

// The kinds of duty. A new kind takes a number that was never used: frames and signed names hold these.
const (
	KindAttestation    Kind = 1
	KindRandaoReveal   Kind = 2
	KindProposal       Kind = 3
	KindEarlySelection Kind = 4
	KindSelection      Kind = 5
	KindAggregate      Kind = 6
	KindSyncMessage    Kind = 7
	KindSyncSelection  Kind = 8
	KindContribution   Kind = 9
	KindRegistration   Kind = 10

	KindPayloadAttestation  Kind = 12
	KindProposerPreferences Kind = 13
	KindBuilderAuth         Kind = 14
	KindEnvelope            Kind = 15
	KindEarlyReveal         Kind = 16
)

// traits is all that the pipeline needs to know about a kind.
type traits struct {
	name   string
	domain domainType
	phase  phase

	// Each of these is explained at the method that reads it.
	slashable    bool
	waitsForHead bool
	leaderless   bool
	forEveryNode bool // it is submitted without being agreed on
	needs        Kind
	sumsUp       Kind
	part         func(Duty) uint64

	parseMessage func([]byte) (Message, error)
	parseValue   func([]byte) (Value, error)                // for kinds that are agreed on
	parseBody    func([]byte) (Outlined, error)             // for those of them whose values are outlines
	onlyMessage  func(*Chain, Duty, ProposerConfig) Message // for kinds that are not
}

// kinds has a place for every number, so that one from outside is never out of range.
var kinds = [256]traits{
	KindAttestation:    attestationTraits,
	KindRandaoReveal:   randaoRevealTraits,
	KindProposal:       proposalTraits,
	KindEarlySelection: earlySelectionTraits,
	KindSelection:      selectionTraits,
	KindAggregate:      aggregateTraits,
	KindSyncMessage:    syncMessageTraits,
	KindSyncSelection:  syncSelectionTraits,
	KindContribution:   contributionTraits,
	KindRegistration:   registrationTraits,
	KindEarlyReveal:    earlyRevealTraits,

	KindPayloadAttestation:  payloadAttestationTraits,
	KindProposerPreferences: proposerPreferencesTraits,
	KindBuilderAuth:         builderAuthTraits,
	KindEnvelope:            envelopeTraits,
}

// Kinds returns every kind of duty.
func Kinds() (known []Kind) {
	for number := range kinds {
		if Kind(number).Known() {
			known = append(known, Kind(number))
		}
	}
	return known
}

// Known reports whether k is a kind of duty at all.
func (k Kind) Known() bool { return kinds[k].name != "" }

func (k Kind) String() string {
	if !k.Known() {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return kinds[k].name
}

// WaitsForHead reports whether the duty opens with the slot's block rather than with the slot.
func (k Kind) WaitsForHead() bool { return kinds[k].waitsForHead }

// Observed reports whether the value is what the member's own node has seen of the slot's block or its payload.
func (k Kind) Observed() bool { return k.WaitsForHead() || k == KindPayloadAttestation }

// Slashable reports whether two signatures of this kind can conflict.
func (k Kind) Slashable() bool { return kinds[k].slashable }

// Leaderless reports whether healthy members mostly have the same value, so that the first round needs no leader.
// That holds for a value that comes from what the network has seen. It does not hold for a block, which each member builds differently.
func (k Kind) Leaderless() bool { return kinds[k].leaderless }

// Agreed reports whether a committee must agree on a value.
func (k Kind) Agreed() bool { return kinds[k].parseValue != nil }

// Submitted reports whether the signature goes to the beacon node. Any other only leads to a further duty.
func (k Kind) Submitted() bool { return k.Agreed() || kinds[k].forEveryNode }

// Needs returns the kind whose signature goes into this kind's Query, if there is one.
func (k Kind) Needs() (Kind, bool) { return kinds[k].needs, kinds[k].needs != 0 }

// SumsUp returns the kind whose messages this kind aggregates, if there is one.
func (k Kind) SumsUp() (Kind, bool) { return kinds[k].sumsUp, kinds[k].sumsUp != 0 }

// Parted reports whether a committee can have several messages of this kind in one slot.
func (k Kind) Parted() bool { return kinds[k].part != nil }

// Duty is one signature that one validator owes.
type Duty struct {
	Kind      Kind
	Slot      Slot
	Validator ValidatorIndex

	CommitteeIndex   uint64 // an attester's or aggregator's beacon committee; for a sync selection or contribution, the subnet
	CommitteeLength  uint64 // of that beacon committee
	CommitteesAtSlot uint64
	Subnets          uint8 // for a sync message, bit i: the validator has a place in subnet i

	// Proposer preferences and a builder auth are made ahead of their proposal. Slot is when they are made.
	// For a builder auth, CommitteeIndex is the builder's place in the policy's list.
	ProposalSlot  Slot
	DependentRoot Root // of the list of proposers, for a proposal and its preferences, from Gloas on
}

// PolicySlot returns the slot whose policy the duty follows.
func (d Duty) PolicySlot() Slot { return max(d.Slot, d.ProposalSlot) }

// As returns the duty of another kind that goes with d.
func (d Duty) As(k Kind) Duty {
	d.Kind = k
	return d
}

// Part tells apart the duties of one committee, slot and kind that cannot share a message.
func (d Duty) Part() uint64 {
	if part := kinds[d.Kind].part; part != nil {
		return part(d)
	}
	return 0
}

// OnlyMessage returns the one message that a duty can have, or nil where consensus must settle that.
func (d Duty) OnlyMessage(c *Chain, config ProposerConfig) Message {
	if only := kinds[d.Kind].onlyMessage; only != nil {
		return only(c, d, config)
	}
	return nil
}

// Message is what a validator signs. Two can be compared with ==.
type Message interface {
	Kind() Kind
	Root() Root
	// SignedIn returns the epoch whose fork the signature is for.
	SignedIn(*Chain) Epoch
	// Bytes is the SSZ encoding, which ParseMessage reads.
	Bytes() []byte
	// Check returns why the message may not be signed for this duty, whatever was signed before.
	Check(*Chain, Duty) error
}

// Value is what a committee agrees on: a block's outline, or for other kinds the message itself.
// A block is a Value too: see Outlined.
type Value interface {
	Message() Message
	// Bytes is what ParseValue reads, or for a Outlined value ParseBody. It must not be changed.
	Bytes() []byte
	// Fits returns why the value is not valid for a member with this view.
	Fits(View) error
}

// Query asks a beacon node for a value. Equal queries can share one answer.
type Query struct {
	Kind Kind
	Slot Slot

	// For an attestation only.
	SeparatePayload bool // as in the fork's Rules

	// For a proposal only.
	Proposer     ValidatorIndex
	FeeRecipient Address
	Promised     Address // the fee recipient of the first preferences that we signed for the slot, or zero
	RandaoReveal tbls.Signature
	Graffiti     Graffiti
	Builder      bool            // a builder's block or bid will do
	Builders     *[]AskedBuilder // nil if the node is to ask none. It is a pointer so that queries can be compared
	MinBidGwei   uint64
	PolicySince  Epoch  // 0 if builders cannot have heard of another fee recipient
	Fork         string // its name, which says what a block holds
	// Under Izar, a block's reveal is checked against the proposer's root. The driver adds our own proof as it asks.
	VRFRoot  *vrf.Node
	VRFProof *vrf.Proof

	// For an aggregate or a contribution only.
	Aggregator     ValidatorIndex
	Proof          tbls.Signature
	CommitteeIndex uint64
	About          Root // of the attestation data, or the head that the sync messages are for
}

// NewQuery returns the query for a duty. needed is the signature that Kind.Needs asks for,
// and about the root of the message that Kind.SumsUp does.
func (c *Chain) NewQuery(d Duty, config ProposerConfig, needed tbls.Signature, about Root) Query {
	q := Query{Kind: d.Kind, Slot: d.Slot}
	switch d.Kind {
	case KindAttestation:
		q.SeparatePayload = c.RulesAt(d.Slot).SeparatePayload
	case KindProposal:
		q.Proposer = d.Validator
		q.FeeRecipient = config.FeeRecipient
		q.RandaoReveal = needed
		q.Graffiti = config.Graffiti
		q.Builder = config.Builder
		q.MinBidGwei = config.MinBidGwei
		q.PolicySince = config.Since
		q.Fork = c.ForkAt(c.EpochOf(d.Slot)).Name
	case KindAggregate, KindContribution:
		q.Aggregator, q.Proof, q.CommitteeIndex, q.About = d.Validator, needed, d.CommitteeIndex, about
	}
	return q
}

// Signed is a duty done.
type Signed struct {
	Duty      Duty
	Message   Message
	Value     Value // nil for a kind that is not agreed on, but for an envelope
	Signature tbls.Signature
	Builder   *ListedBuilder // whom a builder auth is for
	// LeafSignature takes the place of Signature under Izar.
	LeafSignature *izar.Signature

	// Timeless has it submitted even after the duty's deadline. The honest engine never asks for that.
	Timeless bool
}

// ParseMessage reads a message from untrusted bytes.
func ParseMessage(k Kind, b []byte) (Message, error) {
	if !k.Known() {
		return nil, fmt.Errorf("unknown %v", k)
	}
	return kinds[k].parseMessage(b)
}

// ParseValue reads a value from untrusted bytes, and may keep them.
func ParseValue(k Kind, b []byte) (Value, error) {
	parse := kinds[k].parseValue
	if parse == nil {
		return nil, fmt.Errorf("%v has no value to agree on", k)
	}
	value, err := parse(b)
	if err != nil {
		return nil, err // and never a nil pointer of the value's type, which would pass for a value
	}
	return value, nil
}

// differs names a field that is not what it should be.
func differs[T comparable](field string, got, want T) error {
	if got != want {
		return fmt.Errorf("%s is %v, not %v", field, got, want)
	}
	return nil
}
