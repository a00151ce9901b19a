package accounts

import (
	"encoding/json"
	"fmt"
	"math/big"
	"strconv"

	"github.com/splitkey/splitkey/internal/pool/income"
)

// Column names one of the Figures. The numbers are stored, so a new one needs a new version of the sheet.
type Column int

// The columns: first the counts, and then the amounts. A penalty is negative.
const (
	AttestationsDue Column = iota
	AttestationsMissed
	AttestationsWrongTarget
	AttestationsWrongHead
	AttestationsHeadUnknown // a chain that does not finalise pays for no head
	SyncDue
	SyncMissed
	BlocksDue
	BlocksMissed
	BlocksLocal
	BlocksBuilder
	BlocksBid
	PayloadsMissed

	AttestationReward
	AttestationPenalty
	InactivityPenalty
	SyncReward
	SyncPenalty
	BlockReward
	SlashingPenalty

	// Each block's value is rounded down to gwei, so that every grouping has the same sum. RemainderWei has the rest.
	LocalValue
	BuilderValue
	BidValue
	RemainderWei

	columns
)

var columnNames = [columns]string{
	"attestations_due", "attestations_missed", "attestations_wrong_target", "attestations_wrong_head",
	"attestations_head_unknown", "sync_due", "sync_missed",
	"blocks_due", "blocks_missed", "blocks_local", "blocks_builder", "blocks_bid", "payloads_missed",
	"attestation_reward_gwei", "attestation_penalty_gwei", "inactivity_penalty_gwei",
	"sync_reward_gwei", "sync_penalty_gwei", "block_reward_gwei", "slashing_penalty_gwei",
	"fees_gwei", "builder_payments_gwei", "bids_gwei", "remainder_wei",
}

// BlockSource has the columns of the blocks from one source.
type BlockSource struct {
	Source        income.Source
	Blocks, Value Column
}

// BlockSources lists every source.
var BlockSources = []BlockSource{
	{income.Local, BlocksLocal, LocalValue},
	{income.Builder, BlocksBuilder, BuilderValue},
	{income.Bid, BlocksBid, BidValue},
}

// Figures are duties and income, by Column.
type Figures [columns]int64

// Consensus returns what went to the validators' balances, less the penalties, in gwei.
func (f *Figures) Consensus() int64 { return sum(f[AttestationReward:LocalValue]) }

// Execution returns what went to the fee recipients, in gwei.
func (f *Figures) Execution() int64 { return sum(f[LocalValue:RemainderWei]) }

// Total returns all income, in gwei.
func (f *Figures) Total() int64 { return f.Consensus() + f.Execution() }

// Due counts the duties of all kinds.
func (f *Figures) Due() int64 { return f[AttestationsDue] + f[SyncDue] + f[BlocksDue] }

// Missed counts the missed duties of all kinds.
func (f *Figures) Missed() int64 { return f[AttestationsMissed] + f[SyncMissed] + f[BlocksMissed] }

func sum(values []int64) (total int64) {
	for _, value := range values {
		total += value
	}
	return total
}

// shownNames names what shown returns.
var shownNames = append(columnNames[:columns:columns], "consensus_gwei", "execution_gwei", "total_gwei")

// shown returns the columns, and then their sums.
func (f *Figures) shown() []int64 {
	return append(f[:columns:columns], f.Consensus(), f.Execution(), f.Total())
}

// MarshalJSON writes each amount as a string of digits, since many readers round a large number.
func (f Figures) MarshalJSON() ([]byte, error) {
	text := make([]byte, 0, 1024)
	for i, value := range f.shown() {
		text = append(append(append(text, `,"`...), shownNames[i]...), `":`...)
		if Column(i) < AttestationReward {
			text = strconv.AppendInt(text, value, 10)
		} else {
			text = append(strconv.AppendInt(append(text, '"'), value, 10), '"')
		}
	}
	text[0] = '{'
	return append(text, '}'), nil
}

// UnmarshalJSON reads what MarshalJSON writes.
func (f *Figures) UnmarshalJSON(text []byte) error {
	var named map[string]json.Number
	if err := json.Unmarshal(text, &named); err != nil {
		return err
	}
	for i, name := range columnNames {
		var err error
		if f[i], err = named[name].Int64(); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

// UnknownCause is the cause of a miss that nobody has explained.
const UnknownCause = "unknown"

// Row is some figures, and the causes of their misses.
type Row struct {
	Figures Figures `json:"figures"`
	// Causes counts missed duties. Only a report's rows have UnknownCause.
	Causes map[string]int64 `json:"missed_by_cause"`
}

// add adds another row, or with a sign of -1 takes it off.
func (r *Row) add(other *Row, sign int64) {
	for i, value := range &other.Figures {
		r.Figures[i] += sign * value
	}
	if len(other.Causes) == 0 {
		return
	}
	for cause, count := range other.Causes {
		r.blame(cause, sign*count)
	}
}

func (r *Row) blame(cause string, count int64) {
	if r.Causes == nil {
		r.Causes = map[string]int64{}
	}
	if r.Causes[cause] += count; r.Causes[cause] == 0 {
		delete(r.Causes, cause)
	}
}

// explained counts the misses that have a cause.
func (r *Row) explained() (misses int64) {
	for _, count := range r.Causes {
		misses += count
	}
	return misses
}

// countUnknown gives UnknownCause to each miss that has no other.
func (r *Row) countUnknown() { r.blame(UnknownCause, r.Figures.Missed()-r.explained()) }

// figuresOf returns one validator's epoch, but for its blocks' payloads.
func figuresOf(v *income.Validator, isLeak bool) (f Figures) {
	if v.Attestation != income.NotDue {
		f[AttestationsDue] = 1
	}
	switch {
	case v.Attestation == income.Missed:
		f[AttestationsMissed] = 1
	case v.Attestation == income.WrongTarget:
		f[AttestationsWrongTarget] = 1
	case v.Attestation == income.WrongHead && isLeak:
		f[AttestationsHeadUnknown] = 1
	case v.Attestation == income.WrongHead:
		f[AttestationsWrongHead] = 1
	}
	for _, gwei := range [...]int64{v.SourceGwei, v.TargetGwei, v.HeadGwei} {
		f[AttestationReward] += max(gwei, 0)
		f[AttestationPenalty] += min(gwei, 0)
	}
	f[InactivityPenalty], f[SlashingPenalty] = v.InactivityGwei, v.SlashingGwei
	f[SyncDue], f[SyncMissed] = int64(v.SyncDue), int64(v.SyncDue-v.SyncIncluded)
	f[SyncReward], f[SyncPenalty] = v.SyncRewardGwei, v.SyncPenaltyGwei
	f[BlocksDue], f[BlocksMissed] = int64(v.BlocksDue), int64(v.BlocksDue-v.BlocksIncluded)
	f[BlockReward] = v.BlockGwei
	return f
}

// mostGwei is more ether than there is. No block pays that, and a few that did would overflow a sum.
const mostGwei = 2e17

// addPayload adds the payload of a block that is on the chain.
func (f *Figures) addPayload(p *income.Proposal) error {
	gwei, rest := new(big.Int).QuoRem(p.Wei, big.NewInt(1e9), new(big.Int))
	if p.Wei.Sign() < 0 || gwei.Cmp(big.NewInt(mostGwei)) > 0 {
		return fmt.Errorf("the block of slot %d cannot have paid %v wei", p.Slot, p.Wei)
	}
	if p.PayloadMissed {
		f[PayloadsMissed]++
	}
	for _, s := range BlockSources {
		if s.Source == p.Source {
			f[s.Blocks]++
			f[s.Value] += gwei.Int64()
			f[RemainderWei] += rest.Int64()
			return nil
		}
	}
	return fmt.Errorf("the block of slot %d has the unknown source %q", p.Slot, p.Source)
}
