// Package tracker says how each duty ended, why, and through whose fault. It judges the engine's
// duty traces, and remembers a bounded number of them. docs/reference/outcomes.md has the catalogue.
package tracker

import (
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Outcome is how a duty ended for this operator. No operator sees whether a block then included it.
type Outcome string

// The outcomes.
const (
	Submitted Outcome = "submitted" // our beacon node accepted the whole signature
	Signed    Outcome = "signed"    // we released our partial; others collect, so we cannot see what came of it
	Missed    Outcome = "missed"    // we did not do our part, though the others may have done without us
)

// Conduct is how a member did in a duty, as seen from here.
type Conduct string

// The kinds of conduct.
const (
	Present  Conduct = "present"
	Late     Conduct = "late"     // it spoke only in the last quarter of the time, or its partial never came
	Absent   Conduct = "absent"   // nothing came from it
	Lying    Conduct = "lying"    // it sent what no honest member can: a false partial, or a vote with a false proof
	Unjudged Conduct = "unjudged" // the member is this operator, or we took no part
)

// Faults lists the kinds of conduct that count against a member.
var Faults = []Conduct{Absent, Late, Lying}

// Phase is a stretch of a duty's way.
type Phase string

// Phases lists the phases in their order, each with the event that ends it.
var Phases = [...]Phase{
	// The slot's block is here, or we wait no longer. For a proposal: the slot has begun, and the RANDAO reveal is signed.
	"wait",
	// Our beacon node has given us a value.
	"fetch",
	// The committee has decided.
	"agree",
	// The slashing store is synced, and our partial signature is released.
	"sign",
	// We have the whole signature. Only collectors get this far.
	"collect",
	// Our beacon node has accepted it.
	"submit",
}

// Duty is one duty's end and timeline. Its times are milliseconds from the start of its slot.
type Duty struct {
	Slot      duty.Slot           `json:"slot"`
	Kind      string              `json:"kind"`
	Validator duty.ValidatorIndex `json:"validator"`
	Outcome   Outcome             `json:"outcome"`
	Reason    Reason              `json:"reason,omitempty"`
	Detail    string              `json:"detail,omitempty"` // the error behind the reason. It may quote a beacon node
	DueMS     float64             `json:"due_ms"`
	Round     int                 `json:"round"` // of consensus; 0 if we never joined
	Steps     []Step              `json:"steps"`
	Members   []Member            `json:"members"`
	Payload   *Payload            `json:"payload,omitempty"` // of a decided block
}

// Step is the time that a duty spent in a phase.
type Step struct {
	Phase      Phase   `json:"phase"`
	FromMS     float64 `json:"from_ms"`
	ToMS       float64 `json:"to_ms"`
	Unfinished bool    `json:"unfinished,omitempty"` // the duty got no further
}

// Member is one member's part in a duty.
type Member struct {
	ID        cluster.OperatorID `json:"id"`
	Conduct   Conduct            `json:"conduct"`
	HeardMS   float64            `json:"heard_ms,omitempty"`   // its first message
	PartialMS float64            `json:"partial_ms,omitempty"` // only a collector is sure to get one
}

// Tally counts duties by their outcome.
type Tally struct {
	Submitted int            `json:"submitted"`
	Signed    int            `json:"signed"`
	Missed    int            `json:"missed"`
	Reasons   map[Reason]int `json:"reasons,omitempty"`
}

// Slot sums up the duties of a slot whose deadline has passed. A slot with no duty has none.
type Slot struct {
	Slot duty.Slot `json:"slot"`
	Tally
	SlowestMS float64 `json:"slowest_ms"` // when we were done with its last attestation
	Released  int     `json:"-"`          // partials of our own. A collector can submit without one
	// Unsynced counts the duties for which our store was too slow.
	// A collector can finish those with the others' partials.
	Unsynced int `json:"-"`
}

// Latency is how long a phase took, over the attestations that are remembered.
type Latency struct {
	Phase Phase   `json:"phase"`
	Count int     `json:"count"`
	P50MS float64 `json:"p50_ms"`
	P99MS float64 `json:"p99_ms"`
	MaxMS float64 `json:"max_ms"`
}

// ConductCounts is how a peer has done of late, in the attestations that we shared.
type ConductCounts struct {
	Duties int `json:"duties"`
	Absent int `json:"absent"`
	Late   int `json:"late"`
	Lies   int `json:"lies"` // in duties of any kind
}
