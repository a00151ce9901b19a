package record

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/hextext"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Kind is a kind of duty that can be slashed.
type Kind string

// The kinds of duty in a record.
const (
	Attestation Kind = "attestation"
	Proposal    Kind = "proposal"
)

// KindOf returns the record's name for a kind of duty, or false if records leave that kind out.
func KindOf(k duty.Kind) (Kind, bool) {
	return Kind(k.String()), k == duty.KindAttestation || k == duty.KindProposal
}

// UnmarshalText refuses unknown kinds.
func (k *Kind) UnmarshalText(text []byte) error {
	if *k = Kind(text); *k != Attestation && *k != Proposal {
		return fmt.Errorf("the kind %.40q is neither %s nor %s", text, Attestation, Proposal)
	}
	return nil
}

// Submission is an attestation or a block that the chain received, refused or not.
type Submission struct {
	AtMS      int64               `json:"at_ms"`
	Kind      Kind                `json:"kind"`
	Validator duty.ValidatorIndex `json:"validator"`
	Message   duty.Message        `json:"message"` // a duty.Attestation or a duty.Header
	Signature Hex                 `json:"signature"`
	Verdict   string              `json:"verdict"`

	// By is the operator whose node it reached, and ReachedMS is when. The node's own faults can put AtMS later.
	// Both are 0 for a node that is no operator's.
	By        uint32 `json:"by,omitempty"`
	ReachedMS int64  `json:"reached_ms,omitempty"`
}

// Partial is a partial signature as it came off a link, before any check.
type Partial struct {
	AtMS      int64               `json:"at_ms"`
	From      uint32              `json:"from"`
	Kind      Kind                `json:"kind"`
	Validator duty.ValidatorIndex `json:"validator"`
	Message   duty.Message        `json:"message"` // nil if the receiver never learnt it
	Signature Hex                 `json:"signature"`

	SentMS int64  `json:"sent_ms,omitempty"` // when it left the sender; only with real packets
	To     uint32 `json:"to,omitempty"`      // only in the sender's own notes, from which SentMS is taken

	StoodMS int64 `json:"stood_ms,omitempty"` // how long the receiver had just stood still
}

// anyMessage has the fields of both kinds of message, so that a line is parsed in one pass.
type anyMessage struct {
	duty.Attestation
	Proposer   duty.ValidatorIndex `json:"proposer_index,string"`
	ParentRoot duty.Root           `json:"parent_root"`
	StateRoot  duty.Root           `json:"state_root"`
	BodyRoot   duty.Root           `json:"body_root"`
}

func (m *anyMessage) as(k Kind) duty.Message {
	switch {
	case m == nil:
		return nil
	case k == Proposal:
		return duty.Header{Slot: m.Slot, Proposer: m.Proposer, ParentRoot: m.ParentRoot, StateRoot: m.StateRoot, BodyRoot: m.BodyRoot}
	}
	return m.Attestation
}

// UnmarshalJSON gives the message the type that its kind calls for.
func (s *Submission) UnmarshalJSON(text []byte) error {
	type plain Submission
	line := struct {
		*plain
		Message *anyMessage `json:"message"`
	}{plain: (*plain)(s)}
	err := json.Unmarshal(text, &line)
	s.Message = line.Message.as(s.Kind)
	return err
}

// UnmarshalJSON gives the message the type that its kind calls for.
func (p *Partial) UnmarshalJSON(text []byte) error {
	type plain Partial
	line := struct {
		*plain
		Message *anyMessage `json:"message"`
	}{plain: (*plain)(p)}
	err := json.Unmarshal(text, &line)
	p.Message = line.Message.as(p.Kind)
	return err
}

// Hex is bytes of any length, since a record also holds what Byzantine operators sent.
type Hex []byte

// MarshalText writes 0x hex.
func (h Hex) MarshalText() ([]byte, error) { return hextext.Encode(h), nil }

// UnmarshalText reads 0x hex.
func (h *Hex) UnmarshalText(text []byte) error {
	digits, prefixed := bytes.CutPrefix(text, []byte("0x"))
	decoded, err := hex.AppendDecode(nil, digits)
	if !prefixed || err != nil {
		return fmt.Errorf("%.40q is not 0x hex", text)
	}
	*h = decoded
	return nil
}
