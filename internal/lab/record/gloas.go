package record

import (
	"fmt"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// The files of Gloas. They are empty or absent unless the scenario has that fork.
const (
	Payloads       Lines[Payload]  = "payloads.jsonl"        // when each slot's payload came, if it did
	PayloadImports Lines[Import]   = "payload_imports.jsonl" // when each node had each payload
	Envelopes      Lines[Envelope] = "envelopes.jsonl"       // the self-built envelopes that the nodes received
	Offers         Lines[Offer]    = "offers.jsonl"          // what each node could have earned
)

// Payload is the moment at which the payload of a measured slot's block came. A payload that never came has no line.
type Payload struct {
	Slot   duty.Slot `json:"slot"`
	CameMS int64     `json:"came_ms"`
}

// Bid is the bid in a block.
type Bid struct {
	Builder     uint64 `json:"builder"`      // 0 if the block is self-built
	SelfBuilt   bool   `json:"self_built"`   // the proposer then owes the envelope
	Gwei        uint64 `json:"gwei"`         // the bid's value, which the chain enforces
	PaymentGwei uint64 `json:"payment_gwei"` // its execution payment, which the chain does not enforce
	PaymentMade bool   `json:"payment_made"` // the builder is honest, and revealed its payload
}

// Envelope is a self-built envelope that the chain received, refused or not.
type Envelope struct {
	AtMS         int64        `json:"at_ms"`
	Block        duty.Root    `json:"block"`
	Root         duty.Root    `json:"root"` // of the envelope
	Signature    Hex          `json:"signature"`
	FeeRecipient duty.Address `json:"fee_recipient"` // of its payload
	Gwei         uint64       `json:"gwei"`          // what the payload pays: 0 unless a beacon node built it
	Blobs        int          `json:"blobs"`
	Flaw         string       `json:"flaw,omitempty"` // why the node refused it
}

// Offer is the most that one member's beacon node could have earned the pool with a proposal, under the pool's policy.
// The chain works it out whether or not the member asked.
type Offer struct {
	Slot     duty.Slot `json:"slot"`
	Operator uint32    `json:"operator"`
	AtMS     int64     `json:"at_ms"` // when the member first asked for the block, or else the slot's start
	Gwei     uint64    `json:"gwei"`
}

// GloasReport is the audit's account of the duties and the fees under Gloas.
type GloasReport struct {
	PayloadAttestations Group `json:"payload_attestations"`
	Preferences         Group `json:"proposer_preferences"` // with no latency
	BuilderAuths        Group `json:"builder_auths"`        // likewise; one for each proposal and listed builder
	Envelopes           Group `json:"envelopes"`            // latency runs from the block's landing

	// OwnViewLanded counts the eligible payload attestations for which a threshold of the healthy members' nodes had
	// the same data at the payload's deadline. Only these land if each member signs its own view.
	OwnViewLanded int `json:"own_view_landed"`

	// Of the attestations that landed from committees whose nodes left no doubt about the payload of the head.
	StatusVotes   int `json:"status_votes"`
	WrongStatuses int `json:"wrong_statuses"`

	// Of the eligible proposals that landed, and whose preferences were eligible too.
	BuilderBlocks   int    `json:"builder_blocks"`
	SelfBuiltBlocks int    `json:"self_built_blocks"`
	EarnedGwei      uint64 `json:"earned_gwei"`
	OfferedGwei     uint64 `json:"offered_gwei"` // to the median honest member

	MissedGwei uint64 `json:"missed_gwei"` // offered for such proposals that did not land
	PaidOthers int    `json:"paid_others"` // blocks and envelopes that pay another than the fee recipient
}

// Fees says in one sentence what the pool's blocks earned.
func (g *GloasReport) Fees() string {
	if g.OfferedGwei == 0 {
		return fmt.Sprintf("no block counts towards the earnings; %d paid somebody else", g.PaidOthers)
	}
	percent := 100 * float64(g.EarnedGwei) / float64(g.OfferedGwei)
	return fmt.Sprintf("%d builders' blocks and %d self-built ones earned %.2f%% of the median honest member's offer; "+
		"%d paid somebody else", g.BuilderBlocks, g.SelfBuiltBlocks, percent, g.PaidOthers)
}
