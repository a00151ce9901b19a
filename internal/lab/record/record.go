// Package record writes and reads the files that a devnet run leaves behind. Their keys are a
// contract with outside checkers: add freely, but never rename or drop one.
// Times are Unix milliseconds on the devnet's clock, and slots are chain slots.
package record

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// The files of a record, by their names in its folder. See CreatePartials for the rest.
const (
	ScenarioFile = "scenario.yaml" // the scenario as it was run

	ClusterFile Document[Cluster] = "cluster.json" // the clock and the public keys
	RunFile     Document[Run]     = "run.json"     // what only the launcher knows
	ReportFile  Document[Report]  = "report.json"  // the verdict and the figures

	Slots       Lines[Slot]           = "slots.jsonl"       // the canonical chain
	Imports     Lines[Import]         = "imports.jsonl"     // when each node had each block
	Duties      Lines[Duty]           = "duties.jsonl"      // the attestations and proposals owed
	Submissions Lines[Submission]     = "submissions.jsonl" // those that the chain received
	Faults      Lines[scenario.Fault] = "faults.jsonl"      // as they really happened, in Unix time
	Stores      Lines[Store]          = "stores.jsonl"      // the slashing stores after kills; optional
	Successors  Lines[Successor]      = "heirs.jsonl"       // the generations dealt during the run; optional
	Policies    Lines[Policy]         = "policies.jsonl"    // the policies ordered during the run; optional
)

// OperatorDir returns the folder that holds an operator's pid file.
func OperatorDir(dir string, operator uint32) string {
	return filepath.Join(dir, "operators", strconv.FormatUint(uint64(operator), 10))
}

// Cluster holds a run's clock and public keys.
type Cluster struct {
	GenesisMS             int64        `json:"genesis_ms"`
	FirstSlot             duty.Slot    `json:"first_slot"`
	Slots                 int          `json:"slots"`
	SlotMS                int64        `json:"slot_ms"`
	SlotsPerEpoch         int          `json:"slots_per_epoch"`
	DeadlineMS            int64        `json:"deadline_ms"`    // of attestations, before Gloas
	EthereumTimes         bool         `json:"ethereum_times"` // proposals are due at half of that
	MaxRTTMS              int64        `json:"max_rtt_ms"`
	ForkVersion           duty.Version `json:"fork_version"`
	GenesisValidatorsRoot duty.Root    `json:"genesis_validators_root"`
	BlockKB               int          `json:"block_kb"` // with the blobs
	Forks                 []Fork       `json:"forks"`    // in order
	Validators            []Validator  `json:"validators"`
}

// Fork is one of the chain's forks, and the deadline that holds under it.
type Fork struct {
	ethspec.Fork
	DeadlineMS int64 `json:"deadline_ms"`
}

// ClusterDraft is a ClusterFile that lacks only its genesis. A large one takes longer to encode than there is from the
// choice of a genesis to slot 0.
type ClusterDraft []byte

const clusterOpening = `{"genesis_ms":%d`

// DraftCluster encodes all of c but its genesis.
func DraftCluster(c Cluster) (ClusterDraft, error) {
	text, err := json.Marshal(c)
	return bytes.TrimPrefix(text, fmt.Appendf(nil, clusterOpening, c.GenesisMS)), err
}

// Save writes the ClusterFile into a record's folder.
func (d ClusterDraft) Save(dir string, genesis time.Time) error {
	text := slices.Concat(fmt.Appendf(nil, clusterOpening, genesis.UnixMilli()), d, []byte("\n"))
	// It appears whole, since whoever watches a run waits for it.
	path := filepath.Join(dir, string(ClusterFile))
	if err := os.WriteFile(path+".new", text, 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// Chain returns the run's clock and signing domains.
func (c *Cluster) Chain() *duty.Chain {
	return &duty.Chain{
		Genesis:               time.UnixMilli(c.GenesisMS),
		SlotLength:            time.Duration(c.SlotMS) * time.Millisecond,
		SlotsPerEpoch:         uint64(c.SlotsPerEpoch),
		Deadline:              time.Duration(c.DeadlineMS) * time.Millisecond,
		GenesisForkVersion:    c.ForkVersion,
		GenesisValidatorsRoot: c.GenesisValidatorsRoot,
	}
}

// Network returns what the run's signatures are for.
func (c *Cluster) Network() ethspec.Network {
	n := ethspec.Network{ValidatorsRoot: c.GenesisValidatorsRoot, SlotsPerEpoch: c.SlotsPerEpoch}
	for _, f := range c.Forks {
		n.Forks = append(n.Forks, f.Fork)
	}
	if len(n.Forks) == 0 {
		n.Forks = []ethspec.Fork{{Version: c.ForkVersion}}
	}
	return n
}

// StartMS returns the moment at which a slot begins.
func (c *Cluster) StartMS(s duty.Slot) int64 { return c.GenesisMS + int64(s)*c.SlotMS }

// DueMS returns the deadline of a slot's attestations.
func (c *Cluster) DueMS(s duty.Slot) int64 { return c.StartMS(s) + c.deadlineIn(s) }

// deadlineIn returns the deadline under a slot's fork.
func (c *Cluster) deadlineIn(s duty.Slot) int64 {
	deadline := c.DeadlineMS
	for _, f := range c.Forks {
		if f.Epoch <= duty.Epoch(s)/duty.Epoch(c.SlotsPerEpoch) {
			deadline = f.DeadlineMS
		}
	}
	return deadline
}

// WaitEndMS returns the moment at which attesters stop waiting for a slot's block.
func (c *Cluster) WaitEndMS(s duty.Slot) int64 { return c.StartMS(s) + c.deadlineIn(s)/2 }

// DutyDueMS returns the deadline of a slot's duties of one kind.
func (c *Cluster) DutyDueMS(k Kind, s duty.Slot) int64 {
	if k == Proposal && c.EthereumTimes {
		return c.WaitEndMS(s)
	}
	return c.DueMS(s)
}

// Validator is one validator's keys. The share of Operators[k] is the polynomial's value at x = k + 1.
type Validator struct {
	Index     duty.ValidatorIndex `json:"index"`
	PublicKey tbls.PublicKey      `json:"pubkey"`
	Operators []uint32            `json:"operators"`
	Shares    []tbls.PublicKey    `json:"shares"`

	FeeRecipient duty.Address `json:"fee_recipient,omitzero"` // in a run with extras
}

// Successor is a validator's keys after a resharing during the run.
type Successor struct {
	Validator
	FromEpoch duty.Epoch `json:"from_epoch"`
	// Generation is zero in a record that does not number them. A generation that was dealt again comes more than once.
	Generation uint32 `json:"generation,omitempty"`
}

// DealtAgain reports whether two sharings are of one generation, to the same members. The shares of both sign in all
// of that generation's epochs, since each member has one slashing store for them.
func (s Successor) DealtAgain(other Successor) bool {
	return s.Index == other.Index && s.Generation > 0 && s.Generation == other.Generation && slices.Equal(s.Operators, other.Operators)
}

// Policy is what a pool has ordered for a validator during the run, from an epoch on.
type Policy struct {
	Validator    duty.ValidatorIndex `json:"validator"`
	FromEpoch    duty.Epoch          `json:"from_epoch"`
	FeeRecipient duty.Address        `json:"fee_recipient"`
	Graffiti     string              `json:"graffiti,omitempty"` // empty leaves the choice to the operators
	Builder      bool                `json:"builder"`
}

// Slot is a measured slot of the canonical chain.
type Slot struct {
	Slot        duty.Slot  `json:"slot"`
	BlockAtMS   int64      `json:"block_at_ms"` // when attestations opened
	Head        *duty.Root `json:"head"`        // nil if the slot's block was ours, and had not landed by then
	Block       *duty.Root `json:"block"`       // the slot's own block, orphaned or not; nil if none came
	CameMS      *int64     `json:"came_ms"`     // when that block came or landed
	Parent      duty.Root  `json:"parent"`      // the canonical block before this slot
	Target      duty.Root  `json:"target"`
	SourceEpoch duty.Epoch `json:"source_epoch"`
	// Latecomer says that the proposer joined during the run. The record leaves out the duties of such validators.
	Latecomer bool `json:"latecomer,omitempty"`
}

// Orphaned reports whether the slot had a block, which the canonical chain left out.
func (s Slot) Orphaned() bool { return s.Block != nil && s.Head != nil && *s.Head != *s.Block }

// Import is the moment at which an operator's beacon node imported the block of a measured slot.
type Import struct {
	Slot     duty.Slot `json:"slot"`
	Operator uint32    `json:"operator"`
	AtMS     int64     `json:"at_ms"`
	// If the node was handed the block: when it would have imported it by its late gossip.
	GossipMS int64 `json:"gossip_ms,omitempty"`
}

// Duty is one that the canonical chain issued, and did not withdraw before its slot.
type Duty struct {
	Kind      Kind                `json:"kind"`
	Validator duty.ValidatorIndex `json:"validator"`
	Slot      duty.Slot           `json:"slot"`
}

// Store is a look at an operator's slashing store on disk, after a kill that
// left the disk intact or cut its power, and before the operator starts again.
type Store struct {
	AtMS       int64             `json:"at_ms"`
	Operator   uint32            `json:"operator"`
	Watermarks []StoredWatermark `json:"floors"` // a validator that is left out may sign anything
}

// StoredWatermark is the lowest source, target and proposal slot that a store still lets a validator sign.
type StoredWatermark struct {
	Validator duty.ValidatorIndex `json:"validator"`
	Source    duty.Epoch          `json:"source"`
	Target    duty.Epoch          `json:"target"`
	Slot      duty.Slot           `json:"slot"`
}
