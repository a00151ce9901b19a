package record

import (
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/heze"
)

// The files of Izar. They are absent unless the scenario has that fork.
const (
	XMSSKeys  Lines[XMSSKey]  = "xmss_keys.jsonl" // each certified leanXMSS key
	Crossings Lines[Crossing] = "crossings.jsonl" // what the fork made of each validator

	// UsesDir has a file of Use for each process, named as those of PartialsDir are.
	UsesDir = "uses"
)

// XMSSKey is a validator's leanXMSS key, as its makers certified it.
type XMSSKey struct {
	Validator duty.ValidatorIndex `json:"validator"`
	Key       heze.Bytes40        `json:"xmss_pubkey"`
	VRFRoot   heze.Bytes40        `json:"vrf_root"`
	Anchor    duty.Epoch          `json:"anchor_epoch"` // in which its first period begins
	Leaves    uint32              `json:"leaves"`
	Width     uint16              `json:"lane_width"` // each lane's leaves in a period
}

// Crossing is what the fork made of one validator.
type Crossing struct {
	Validator duty.ValidatorIndex `json:"validator"`
	Key       heze.Bytes40        `json:"xmss_pubkey"`
	Gwei      uint64              `json:"balance_gwei"` // after the consolidations
	Exited    bool                `json:"exited"`       // it had no final registration of its own
}

// Use is a leanXMSS partial of any kind of duty, as its sender released it.
type Use struct {
	AtMS       int64               `json:"at_ms"`
	From       uint32              `json:"from"`
	Kind       string              `json:"kind"`
	Slot       duty.Slot           `json:"slot"`
	Validator  duty.ValidatorIndex `json:"validator"`
	Leaf       uint32              `json:"leaf"`
	Root       duty.Root           `json:"signing_root"`
	Randomizer Hex                 `json:"randomizer"`
	Partial    duty.Root           `json:"partial_sha256"`
	Release    string              `json:"release,omitempty"` // of the sender; those before v0.5.0 name none
}

// IzarReport is the audit's account of the fork, and of the duties under it.
type IzarReport struct {
	Keys         int    `json:"keys"`          // validators that crossed
	Exited       int    `json:"exited"`        // and those that did not
	StakedGwei   uint64 `json:"staked_gwei"`   // of the former
	StrandedGwei uint64 `json:"stranded_gwei"` // of the latter: no consolidation has moved it

	Attestations Group `json:"attestations"`
	Proposals    Group `json:"proposals"`
	// A member that starts beside a faulty one signs no block until the key's next period. That makes a proposal possible, and not eligible.
	PossibleProposals       int `json:"possible_proposals"`
	LandedPossibleProposals int `json:"landed_possible_proposals"`

	Partials int `json:"partials"`    // that members released who were never Byzantine
	Leaves   int `json:"used_leaves"` // that those are for
}
