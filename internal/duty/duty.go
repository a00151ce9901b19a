package duty

import (
	"fmt"

	"github.com/splitkey/splitkey/internal/bls"
)

// Kind is a kind of duty. Its numbers are part of the wire format.
type Kind uint8

// The kinds of duty.
const (
	KindAttestation Kind = iota + 1
	KindReveal
	KindProposal
)

// traits is all that the pipeline needs to know about a kind.
type traits struct {
	name         string
	domain       byte
	waitsForHead bool
	needs        Kind
	parseMessage func([]byte) (Message, error)
	parseValue   func([]byte) (Value, error) // for kinds that are agreed on
	onlyMessage  func(*Chain, Slot) Message  // for kinds that are not
}

var kinds = map[Kind]traits{
	KindAttestation: attestationTraits,
	KindReveal:      revealTraits,
	KindProposal:    proposalTraits,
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

// Leaderless reports whether sound members mostly have the same value, so that none need propose it.
// They do where it comes from the slot's block; a block of their own, they each build differently.
func (k Kind) Leaderless() bool { return k.WaitsForHead() }

// Agreed reports whether a committee must agree on a value, which it then submits.
func (k Kind) Agreed() bool { return kinds[k].parseValue != nil }

// Needs returns the kind whose signature goes into this kind's Query, if there is one.
func (k Kind) Needs() (Kind, bool) { return kinds[k].needs, kinds[k].needs != 0 }

// OnlyMessage returns the one message that a duty can have, or nil where a committee must agree on one.
func (k Kind) OnlyMessage(c *Chain, s Slot) Message {
	if only := kinds[k].onlyMessage; only != nil {
		return only(c, s)
	}
	return nil
}

// Duty is one signature that one validator owes.
type Duty struct {
	Kind           Kind
	Slot           Slot
	Validator      ValidatorIndex
	CommitteeIndex uint64 // an attester's beacon committee
}

// Message is what a validator signs: an Attestation, a Reveal or a Header.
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

// Value is what a committee agrees on: an Attestation or a Block.
type Value interface {
	Message() Message
	// Bytes is the SSZ encoding, which ParseValue reads. It must not be changed.
	Bytes() []byte
	// Fits returns why the value is not valid for a member with this view.
	Fits(View) error
}

// Query asks a beacon node for a value. Equal queries can share one answer.
type Query struct {
	Kind Kind
	Slot Slot

	// For a proposal only.
	Proposer     ValidatorIndex
	FeeRecipient Address
	Reveal       bls.Signature
}

// NewQuery returns the query for a duty. needed is the signature that Kind.Needs asks for.
func NewQuery(d Duty, feeRecipient Address, needed bls.Signature) Query {
	q := Query{Kind: d.Kind, Slot: d.Slot}
	if d.Kind == KindProposal {
		q.Proposer, q.FeeRecipient, q.Reveal = d.Validator, feeRecipient, needed
	}
	return q
}

// View is what a member knows by itself, and holds other members' values against.
type View struct {
	Query
	Own Value // its beacon node's answer, nil until there is one
}

// Complete reports whether the view is enough to judge a value by. A block is judged by the query alone.
func (v View) Complete() bool { return v.Own != nil || !v.Kind.WaitsForHead() }

// Signed is a duty done.
type Signed struct {
	Duty      Duty
	Value     Value
	Signature bls.Signature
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
	return parse(b)
}

// differs names a field that is not what it should be.
func differs[T comparable](field string, got, want T) error {
	if got != want {
		return fmt.Errorf("%s is %v, not %v", field, got, want)
	}
	return nil
}
