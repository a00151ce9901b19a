// Package income reads what the chain paid some validators for one epoch, and what it took from them.
// It reads only epochs that no reorg can change. What a node cannot say is an error, and never a zero.
package income

import (
	"errors"
	"math/big"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

var (
	// ErrUnsettled means that finality has not yet passed the blocks that decide an epoch's income.
	ErrUnsettled = errors.New("the epoch's income is not final yet")
	// ErrPruned means that the nodes answer, but lack a state, a block or the receipts that an epoch needs.
	// A node that keeps more history can still give that epoch.
	ErrPruned = errors.New("the node lacks that epoch's history")
)

// Epoch is the income of one epoch. Any two readings of it pay the same.
type Epoch struct {
	Epoch duty.Epoch
	// Validators are in order of index. One that owed nothing, and was neither paid nor fined, is left out.
	Validators []Validator
	Proposals  []Proposal // in order of slot, the missed ones too
	// Leak says that the chain was not finalising. It then pays for no attestation, so a right head cannot be told.
	Leak bool
}

// Validator is one validator's duties, and the changes of its balance, in gwei. A penalty is negative.
// Deposits, withdrawals and consolidations are no income. What its fee recipient got is in its Proposal.
type Validator struct {
	Index         duty.ValidatorIndex
	EffectiveGwei uint64 // its effective balance

	Attestation Attestation
	// Each part of an attestation earns a reward or a penalty. Inactivity is the penalty of a leak.
	SourceGwei, TargetGwei, HeadGwei, InactivityGwei int64

	// SyncDue counts the epoch's blocks while it is in the sync committee: an empty slot neither pays nor fines.
	SyncDue, SyncIncluded           int
	SyncRewardGwei, SyncPenaltyGwei int64

	BlocksDue, BlocksIncluded int
	BlockGwei                 int64 // the sum of its proposals' RewardGwei

	// SlashingGwei is the penalty in the epoch of its slashing, or the correlation penalty some 18 days later.
	SlashingGwei int64
}

// AttestationGwei is what its attestation earned, less the penalties.
func (v *Validator) AttestationGwei() int64 {
	return v.SourceGwei + v.TargetGwei + v.HeadGwei + v.InactivityGwei
}

// ConsensusGwei is all that the epoch added to its balance.
func (v *Validator) ConsensusGwei() int64 {
	return v.AttestationGwei() + v.SyncRewardGwei + v.SyncPenaltyGwei + v.BlockGwei + v.SlashingGwei
}

// Attestation says how far the chain counted an attestation.
type Attestation uint8

// The outcomes of an attestation. Each of the last three is better than the one before it.
const (
	NotDue      Attestation = iota // the validator was not active, or was slashed
	Missed                         // it is in no block, or came too late to count
	WrongTarget                    // only its source counted
	WrongHead                      // its head was wrong, or it came too late for the head's reward
	RightHead
)

// Source says who built a proposal's payload.
type Source string

// The sources of a payload. A missed proposal has none.
const (
	Local   Source = "local"   // the proposer's own execution node: the value is the priority fees
	Builder Source = "builder" // an MEV builder, before Gloas: the value is its payment
	Bid     Source = "bid"     // a staked builder, from Gloas on: the value is its bid
)

// Proposal is one block that a validator owed. A missed one has only its slot and its validator.
type Proposal struct {
	Slot      duty.Slot
	Validator duty.ValidatorIndex
	Missed    bool // the final chain has no block in its slot; one may have been orphaned

	Root       duty.Root
	Graffiti   duty.Graffiti // any 32 bytes, which need not be text
	RewardGwei int64         // the consensus reward, which goes to the validator's balance

	Source       Source
	FeeRecipient duty.Address // who got Wei
	Wei          *big.Int     // never nil; over 18.4 ETH it does not fit 64 bits
	// PayloadMissed says that the block is on the chain and its payload is not, which can happen from Gloas on.
	// A local payload then pays nothing. A bid is still paid if enough of its slot's attesters saw the block in time.
	PayloadMissed bool
	// UnprovenGwei has reached the fee recipient, and may be this block's pay. Nothing proves that, so Wei leaves it out.
	UnprovenGwei uint64
}
