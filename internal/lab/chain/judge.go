package chain

import (
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Offence is a ground for slashing.
type Offence string

// The offences of the consensus specification.
const (
	DoubleProposal Offence = "double proposal"
	DoubleVote     Offence = "double vote"
	SurroundVote   Offence = "surround vote"
)

// Judge keeps all that each validator ever signed, and holds each new message against all of it. On purpose it
// shares no rule with the operators' slashing protection or with the audit. The zero value is ready for use.
type Judge struct {
	histories map[duty.ValidatorIndex][]signedMessage
	slashed   []duty.ValidatorIndex // sorted
}

// signedMessage keeps only what the slashing rules look at.
type signedMessage struct {
	root           duty.Root
	proposal       bool
	slot           duty.Slot
	source, target duty.Epoch
}

// Hear takes a message that a validator is proven to have signed, and returns its offence, or "" if there is none.
func (j *Judge) Hear(validator duty.ValidatorIndex, m duty.Message) Offence {
	var now signedMessage
	switch m := m.(type) {
	case duty.Attestation:
		now = signedMessage{root: m.Root(), source: m.Source.Epoch, target: m.Target.Epoch}
	case duty.Header:
		now = signedMessage{root: m.Root(), proposal: true, slot: m.Slot}
	default:
		return ""
	}
	past := j.histories[validator]
	if !slices.Contains(past, now) {
		if j.histories == nil {
			j.histories = map[duty.ValidatorIndex][]signedMessage{}
		}
		j.histories[validator] = append(past, now)
	}
	for _, earlier := range past {
		if offence := conflict(earlier, now); offence != "" {
			if at, known := slices.BinarySearch(j.slashed, validator); !known {
				j.slashed = slices.Insert(j.slashed, at, validator)
			}
			return offence
		}
	}
	return ""
}

// Slashed returns the validators with an offence, in order.
func (j *Judge) Slashed() []duty.ValidatorIndex { return slices.Clone(j.slashed) }

func conflict(a, b signedMessage) Offence {
	switch {
	case a.root == b.root || a.proposal != b.proposal:
		return ""
	case a.proposal:
		if a.slot == b.slot {
			return DoubleProposal
		}
	case a.target == b.target:
		return DoubleVote
	case a.source < b.source && b.target < a.target, b.source < a.source && a.target < b.target:
		return SurroundVote
	}
	return ""
}
