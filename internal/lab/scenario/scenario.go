// Package scenario reads the YAML file that describes a devnet run, and draws from
// its seed the committees and the faults that the run will have.
package scenario

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const blobKB = 128

// Scenario is the shape of a run. Its YAML keys are a contract with outside checkers.
//
// Its four switches are off, so that a scenario that does not name them keeps its meaning. Turn on EthereumTimes, OwnBlocks
// and OrphanOldParents to judge votes and blocks as mainnet would (journal/decisions/third-edition.md, journal/bugs/M850.md).
// Turn on SpareDKGs, which has no journal entry, if liars are to keep their seats until duties begin.
// What they gain was not measured.
type Scenario struct {
	Name           string          `yaml:"name"`                  // names the run in its report
	Seed           uint64          `yaml:"seed"`                  // gives the committees and every draw
	Validators     int             `yaml:"validators"`            // how many the pool has
	Operators      int             `yaml:"operators"`             // how many there are, with ids from 1
	CommitteeSizes map[int]float64 `yaml:"committee_sizes,flow"`  // the weight with which each size is drawn
	OperatorSkew   float64         `yaml:"operator_skew"`         // operator i gets seats with the weight i^-skew
	OperatorSets   int             `yaml:"committees"`            // how many to draw; 0: one for each validator
	CommitteeSkew  float64         `yaml:"committee_skew"`        // committee i gets validators with the weight i^-skew
	Slots          int             `yaml:"slots"`                 // how many are measured
	SlotMS         int64           `yaml:"slot_ms"`               // the length of a slot
	SlotsPerEpoch  int             `yaml:"slots_per_epoch"`       // the length of an epoch
	DeadlineMS     int64           `yaml:"deadline_ms,omitempty"` // when attestations and proposals are due
	// The wait ends, and a proposal is due, at a third of the slot. Attestations are due at two thirds. Operators get no
	// `deadline` and no `attestation_wait`, and so take both from the chain. Without this key, the wait ends at half of
	// `deadline_ms`.
	EthereumTimes bool `yaml:"ethereum_times"`
	// Another's block comes at a moment drawn from this range: by the wait's end, or with `ethereum_times` by half the slot.
	BlockMS      [2]int64  `yaml:"block_ms,flow"`
	FirstBlockMS *[2]int64 `yaml:"first_block_ms,flow"` // the same for an epoch's first slot, if given
	// Each node imports each block later than it comes, by its own even draw from 0 to this.
	ImportSpreadMS int64 `yaml:"import_spread_ms"`
	// This share of the others' blocks never comes. Their number is that share, rounded up or down, and their slots are
	// drawn.
	EmptyShare    float64 `yaml:"empty_share"`
	ProposalShare float64 `yaml:"proposal_share"` // of the slots, in which a validator of ours proposes
	BlockKB       int     `yaml:"block_kb"`       // the size of a block, without its blobs
	// A node builds on the head that it has when it is asked for a block, and answers this much later.
	BuildMS int64 `yaml:"build_ms"`
	// Where we owe a proposal, no other block comes. The first valid block by the deadline becomes the head, whatever its
	// parent; otherwise the slot stays empty. If an epoch's first slot is empty, the target is the latest block before it.
	OwnBlocks bool     `yaml:"own_blocks"`
	Dialects  []string `yaml:"dialects,flow"`              // operator i's node speaks entry i modulo the length
	SpareDKGs bool     `yaml:"spare_ceremonies,omitempty"` // Byzantine operators lie in duties only, and not in DKGs
	// With own_blocks, the chain orphans a block of ours that skips the canonical block before it. Its slot stays empty,
	// and its duty counts as missed. Without this key such blocks land, and are only counted. In virtual time it is
	// always on.
	OrphanOldParents bool `yaml:"orphan_old_parents,omitempty"`
	// So many of the last operators run from the start, but the pool has not admitted them. The pool then chooses the
	// committees, with each operator's region and one of 12 providers as labels. It needs `--keys dkg`.
	Joiners int `yaml:"joiners,omitempty"`
	// This share of the operators has a TPM, drawn among those that never move. Each is a process of swtpm, whose CPU is not
	// counted. A file stands in for it in virtual time, or where swtpm is not installed.
	TPMShare float64 `yaml:"tpm_share,omitempty"`
	Network  Network `yaml:"network"` // the conditions between operators
	Extras   `yaml:",inline"`
	Events   []Event `yaml:"events"` // the faults
}

// Network gives the conditions between operators.
type Network struct {
	// Round trips between regions, as a matrix. Operator i is in region i modulo their number.
	RTTMS    [][]float64 `yaml:"rtt_ms,flow"`
	JitterMS float64     `yaml:"jitter_ms"` // random extra on each one-way trip

	LossPercent float64 `yaml:"loss_percent"` // of the packets between regions; with one region, of all
	UplinkMbit  float64 `yaml:"uplink_mbit"`  // what one operator can send to all the others together; 0: no limit
}

// Event is something that happens to some operators, or to the chain. Its times are in slots.
type Event struct {
	At    float64  `yaml:"at"`                 // when it begins
	For   *float64 `yaml:"for,omitempty"`      // how long it lasts; absent: to the end
	Every *float64 `yaml:"every,omitempty"`    // how often it repeats; absent: once
	Who   *Who     `yaml:"who,omitempty,flow"` // absent for an event of the whole chain
	Do    Action   `yaml:"do"`                 // the action
	// The other ends of a `cut` or a `flap`: as `who`, but neither `busiest` nor `tolerated`. They are drawn anew for
	// each operator, among the others. A `flap` takes all by default.
	Peers   *Who `yaml:"peers,omitempty,flow"`
	Details `yaml:",inline"`
}

// Who picks operators, by exactly one key. It may also be the word `all`, or `tolerated`: as many as leave each
// committee with at most f members that are picked or Byzantine.
type Who struct {
	IDs       []uint32 `yaml:"ids,omitempty"`     // these operators
	Count     *int     `yaml:"count,omitempty"`   // so many, drawn
	Share     *float64 `yaml:"share,omitempty"`   // this share of them, drawn
	Busiest   *int     `yaml:"busiest,omitempty"` // so many with the most seats
	Region    *int     `yaml:"region,omitempty"`  // those of one region
	All       bool     `yaml:"-"`
	Tolerated bool     `yaml:"-"`
}

// Default returns the scenario of an empty file.
func Default() *Scenario {
	return &Scenario{
		Name:           "tidewell",
		Seed:           1,
		Validators:     40000,
		Operators:      600,
		CommitteeSizes: map[int]float64{4: 5, 7: 1},
		Slots:          64,
		SlotMS:         12000,
		SlotsPerEpoch:  32,
		DeadlineMS:     4000,
		ProposalShare:  1,
		BlockKB:        128,
		Dialects:       []string{DialectDistance},
		Network:        Network{RTTMS: [][]float64{{0}}},
		Events:         []Event{},
	}
}

// UseEthereumTimes makes attestations due at two thirds of the slot, and proposals at one third. SlotMS must be set.
func (s *Scenario) UseEthereumTimes() {
	s.EthereumTimes = true
	s.DeadlineMS = s.SlotMS * 2 / 3
}

// WaitMS returns how far into a slot attesters wait for its block.
func (s *Scenario) WaitMS() int64 { return s.DeadlineMS / 2 }

// ProposalDeadlineMS returns how far into a slot its proposal is due.
func (s *Scenario) ProposalDeadlineMS() int64 {
	if s.EthereumTimes {
		return s.WaitMS()
	}
	return s.DeadlineMS
}

// BlockRangeMS returns how far into a slot another's block comes, at the earliest and at the latest.
func (s *Scenario) BlockRangeMS(firstOfEpoch bool) (earliest, latest int64) {
	if firstOfEpoch && s.FirstBlockMS != nil {
		return s.FirstBlockMS[0], s.FirstBlockMS[1]
	}
	return s.BlockMS[0], s.BlockMS[1]
}

// OperatorIDs returns the id of every operator, rising, in a new slice.
func (s *Scenario) OperatorIDs() []uint32 {
	ids := make([]uint32, s.Operators)
	for i := range ids {
		ids[i] = uint32(i + 1)
	}
	return ids
}

// BlockWithBlobsKB returns the size of a whole proposal.
func (s *Scenario) BlockWithBlobsKB() int { return s.BlockKB + s.Blobs*blobKB }

// MS converts a number of slots to milliseconds.
func (s *Scenario) MS(slots float64) int64 { return int64(math.Round(slots * float64(s.SlotMS))) }

// EndMS is the end of the last measured slot, from the start of the first.
func (s *Scenario) EndMS() int64 { return int64(s.Slots) * s.SlotMS }

// Region returns the region that an operator is in.
func (n Network) Region(operator uint32) int { return int(operator) % len(n.RTTMS) }

// OneWay returns the delay from one operator to another, before jitter.
func (n Network) OneWay(from, to uint32) time.Duration {
	return time.Duration(n.RTTMS[n.Region(from)][n.Region(to)] / 2 * float64(time.Millisecond))
}

// DrawOneWay returns the delay of one trip from one operator to another, with its jitter.
func (n Network) DrawOneWay(from, to uint32) time.Duration {
	return n.OneWay(from, to) + time.Duration(rand.Float64()*n.JitterMS*float64(time.Millisecond))
}

// LossShare returns the share of the packets from one operator to another that are lost.
// Packets are lost between regions, and not inside one. With only one region, every path loses them.
func (n Network) LossShare(from, to uint32) float64 {
	if len(n.RTTMS) > 1 && n.Region(from) == n.Region(to) {
		return 0
	}
	return n.LossPercent / 100
}

// RealPackets reports whether the scenario's network can be made only of real packets.
func (s *Scenario) RealPackets() bool {
	hasNAT := slices.ContainsFunc(s.Events, func(e Event) bool { return e.Do == NAT })
	return s.Network.LossPercent > 0 || s.Network.UplinkMbit > 0 || hasNAT
}

// MaxRTTMS returns the longest that a round trip can take, jitter included.
func (n Network) MaxRTTMS() int64 {
	return int64(math.Ceil(slices.Max(slices.Concat(n.RTTMS...)) + 2*n.JitterMS))
}
