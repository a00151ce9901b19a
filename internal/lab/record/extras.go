package record

import (
	"encoding/json"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
)

// The files of the extra duties. They are empty or absent unless the scenario asks for some.
const (
	Committees Lines[Committee] = "committees.jsonl" // who sat where, in each beacon committee and sync subnet
	Selections Lines[Selection] = "selections.jsonl" // each member's selection proof
	Extras     Lines[Extra]     = "extras.jsonl"     // the unslashable messages that the chain received
	Blocks     Lines[Block]     = "blocks.jsonl"     // what the blocks' headers do not show
)

// Committee is a beacon committee, a subnet of the sync committee or a payload committee, in one measured slot.
type Committee struct {
	Kind    ethspec.Kind     `json:"kind"` // an aggregate, a contribution or a payload attestation
	Slot    duty.Slot        `json:"slot"`
	Index   uint64           `json:"index"`
	Length  int              `json:"length"`
	Members []ethspec.Member `json:"members"` // ours; in a subnet a validator can have several
}

// Selection is a member's selection proof, which the launcher makes from the shares after the run.
// Nothing else can tell whether a validator that sent no aggregate owed one.
type Selection struct {
	Kind      ethspec.Kind        `json:"kind"`
	Slot      duty.Slot           `json:"slot"`
	Committee uint64              `json:"committee"`
	Validator duty.ValidatorIndex `json:"validator"`
	Proof     tbls.Signature      `json:"proof"`
}

// Extra is a signed message that cannot be slashed, as it reached the chain, refused or not.
type Extra struct {
	AtMS       int64           `json:"at_ms"`
	Kind       ethspec.Kind    `json:"kind"`
	Signed     json.RawMessage `json:"signed"`               // in the Beacon API's JSON
	Subscribed bool            `json:"subscribed,omitempty"` // some node had been asked to join the subnet for it
	Flaw       string          `json:"flaw,omitempty"`       // why the node refused it at once
	Verdict    string          `json:"verdict"`
}

// Block is what the header of a block in Submissions does not show.
type Block struct {
	Root         duty.Root    `json:"root"`
	FeeRecipient duty.Address `json:"fee_recipient"` // of a blinded block: whom the builder pays
	Graffiti     duty.Root    `json:"graffiti"`
	Blinded      bool         `json:"blinded"`
	Blobs        int          `json:"blobs"`
	Bid          *Bid         `json:"bid,omitempty"`  // under Gloas
	Flaw         string       `json:"flaw,omitempty"` // why no network would take it
}

// ExtrasReport is the audit's account of the extra duties.
type ExtrasReport struct {
	SyncMessages  Group `json:"sync_messages"`
	Aggregates    Group `json:"aggregates"`
	Contributions Group `json:"contributions"`
	Registrations Group `json:"registrations"` // one for each validator, with no latency

	BlindedBlocks int `json:"blinded_blocks"` // of those that landed
	Blobs         int `json:"blobs"`
}

// Group counts the duties of one kind.
type Group struct {
	Owed           int     `json:"owed"`
	Landed         int     `json:"landed"`
	Eligible       int     `json:"eligible"`
	LandedEligible int     `json:"landed_eligible"`
	Stressed       int     `json:"stressed"`
	LandedStressed int     `json:"landed_stressed"`
	Subscribed     int     `json:"subscribed"` // of those that landed
	Latency        Latency `json:"latency_ms"` // of the eligible ones
}
