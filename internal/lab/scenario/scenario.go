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
// Its three switches are off, so that a scenario that does not name them keeps its meaning. Turn on EthereumTimes and
// OwnBlocks to judge votes and blocks as mainnet would (journal/decisions/third-edition.md). Turn on SpareDKGs, which
// has no journal entry, if liars are to keep their seats until duties begin. What they gain was not measured.
type Scenario struct {
	Name           string          `yaml:"name"`
	Seed           uint64          `yaml:"seed"`
	Validators     int             `yaml:"validators"`
	Operators      int             `yaml:"operators"`            // ids 1..Operators
	CommitteeSizes map[int]float64 `yaml:"committee_sizes,flow"` // size: weight
	OperatorSkew   float64         `yaml:"operator_skew"`
	OperatorSets   int             `yaml:"committees"` // 0: one for each validator
	CommitteeSkew  float64         `yaml:"committee_skew"`
	Slots          int             `yaml:"slots"`
	SlotMS         int64           `yaml:"slot_ms"`
	SlotsPerEpoch  int             `yaml:"slots_per_epoch"`
	DeadlineMS     int64           `yaml:"deadline_ms,omitempty"` // of attestations
	EthereumTimes  bool            `yaml:"ethereum_times"`        // see UseEthereumTimes
	BlockMS        [2]int64        `yaml:"block_ms,flow"`         // earliest and latest
	FirstBlockMS   *[2]int64       `yaml:"first_block_ms,flow"`   // in an epoch's first slot; nil: BlockMS
	ImportSpreadMS int64           `yaml:"import_spread_ms"`      // the longest that a node takes to import a block
	EmptyShare     float64         `yaml:"empty_share"`           // of the others' blocks, which never come
	ProposalShare  float64         `yaml:"proposal_share"`
	BlockKB        int             `yaml:"block_kb"`
	BuildMS        int64           `yaml:"build_ms"`                   // how long a beacon node takes to answer a request for a block
	OwnBlocks      bool            `yaml:"own_blocks"`                 // where we owe a proposal, no other block comes
	Dialects       []string        `yaml:"dialects,flow"`              // see Dialect
	SpareDKGs      bool            `yaml:"spare_ceremonies,omitempty"` // Byzantine operators lie in duties only, and not in DKGs
	Joiners        int             `yaml:"joiners,omitempty"`          // the last operators, which the pool has yet to admit
	TPMShare       float64         `yaml:"tpm_share,omitempty"`        // of the operators, which have a TPM
	Network        Network         `yaml:"network"`
	Extras         `yaml:",inline"`
	Events         []Event `yaml:"events"`
}

// Network gives the conditions between operators.
type Network struct {
	RTTMS    [][]float64 `yaml:"rtt_ms,flow"` // between regions
	JitterMS float64     `yaml:"jitter_ms"`   // random extra on each one-way trip

	LossPercent float64 `yaml:"loss_percent"` // see LossShare
	UplinkMbit  float64 `yaml:"uplink_mbit"`  // what one operator can send to all the others together; 0: no limit
}

// Event is something that happens to some operators, or to the chain. Its times are in slots.
type Event struct {
	At      float64  `yaml:"at"`
	For     *float64 `yaml:"for,omitempty"`   // nil: to the end
	Every   *float64 `yaml:"every,omitempty"` // nil: once
	Who     *Who     `yaml:"who,omitempty,flow"`
	Do      Action   `yaml:"do"`
	Details `yaml:",inline"`
}

// Who picks operators. Exactly one field is set.
type Who struct {
	IDs       []uint32 `yaml:"ids,omitempty"`
	Count     *int     `yaml:"count,omitempty"`
	Share     *float64 `yaml:"share,omitempty"`
	Busiest   *int     `yaml:"busiest,omitempty"`
	Region    *int     `yaml:"region,omitempty"`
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
