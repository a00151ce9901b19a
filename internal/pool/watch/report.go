package watch

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/requests"
)

// Report is how the pool stands at one moment. It never changes.
type Report struct {
	// VouchFrom, unless it is zero, is the first epoch in which a vouch would free every member that awaits its plan.
	VouchFrom duty.Epoch `json:"vouch_from,omitempty"`
	Overview
	Operators  []Operator  `json:"operators"`  // worst first
	Validators []Validator `json:"validators"` // worst first
	// Departed are the validators that were stopped or freed. No other part of the report counts them.
	Departed []report.Departed `json:"departed,omitempty"`
	// CustomersProblem says why no validator names its customer.
	CustomersProblem string `json:"customers_problem,omitempty"`
}

// Overview is the part of a Report that does not list every validator and operator.
type Overview struct {
	Pool     string    `json:"pool"`
	Time     time.Time `json:"time"`
	Clock    *Clock    `json:"clock,omitempty"` // nil before genesis
	Verdict  Verdict   `json:"verdict"`
	Headline string    `json:"headline"`
	Findings []Finding `json:"findings"` // worst first

	Signing map[Signing]int `json:"signing"`
	Status  map[Status]int  `json:"status"`
	// These are nil while they are not known.
	Gwei       *uint64         `json:"balance_gwei,omitempty"`
	Votes      *Votes          `json:"votes,omitempty"` // of VotesEpoch
	VotesEpoch *duty.Epoch     `json:"votes_epoch,omitempty"`
	Izar       *requests.Count `json:"izar,omitempty"` // while that fork is ahead

	Log      report.LogSummary `json:"log"`
	Planned  int               `json:"planned"`
	Mandated int               `json:"mandated"`
	Rule     []string          `json:"standing_rule,omitempty"` // what that rule is doing, in words
}

// Clock is the chain's time, by our own clock.
type Clock struct {
	Slot      duty.Slot  `json:"slot"`
	Epoch     duty.Epoch `json:"epoch"`
	GenesisMS int64      `json:"genesis_ms"`
	SlotMS    int64      `json:"slot_ms"`
	EpochMS   int64      `json:"epoch_ms"`
}

// Verdict is a Report in one word.
type Verdict string

// The verdicts, worst first.
const (
	VerdictBad     Verdict = "bad"     // validators cannot sign, or some finding is critical
	VerdictUnknown Verdict = "unknown" // we could not see all that we must
	VerdictLook    Verdict = "look"    // all can sign, and some finding is a warning
	VerdictWell    Verdict = "well"
)

// Signing says whether a validator's members can sign for it.
type Signing string

// The states of signing.
const (
	Stopped Signing = "stopped"
	Unknown Signing = "unknown" // too few members are known to be ready, and too few are known to fail
	Brink   Signing = "brink"   // it can sign, but cannot be shown to survive one more failure
	Safe    Signing = "safe"
	New     Signing = "new"   // it need not sign yet: its key is still being made, or was imported before it is active
	Ended   Signing = "ended" // it has exited or been slashed, has no seat in a sync committee, and need never sign again
)

// Signings lists those states, worst first.
var Signings = []Signing{Stopped, Unknown, Brink, Safe, New, Ended}

// Status says where a validator is in its life on the chain.
type Status string

// The statuses.
const (
	Slashed       Status = "slashed"
	StatusUnknown Status = "unknown"
	NotDeposited  Status = "not_deposited"
	DepositQueued Status = "deposit_queued"
	Pending       Status = "pending"
	Active        Status = "active"
	Exiting       Status = "exiting"
	Exited        Status = "exited"
)

// Statuses lists them all.
var Statuses = []Status{Active, Exiting, Pending, DepositQueued, NotDeposited, Exited, Slashed, StatusUnknown}

// Validator is how one validator stands.
type Validator struct {
	PublicKey  tbls.PublicKey       `json:"pubkey"`
	Index      *duty.ValidatorIndex `json:"index,omitempty"`
	Customer   string               `json:"customer,omitempty"` // in the present epoch
	Status     Status               `json:"status"`
	Gwei       *uint64              `json:"balance_gwei,omitempty"`
	Vote       Vote                 `json:"vote,omitempty"` // in the report's VotesEpoch
	Signing    Signing              `json:"signing"`
	Generation uint32               `json:"generation"`
	// FromEpoch is the first in which its present members may attest: after its handover, or after its import's check and
	// the latest history that was imported.
	FromEpoch duty.Epoch `json:"from_epoch"`
	Ready     int        `json:"members_ready"`
	Members   []Member   `json:"members"`
	Causes    []Cause    `json:"causes,omitempty"` // of the findings that count this validator
}

// Member is how one member of a committee stands.
type Member struct {
	ID      cluster.OperatorID `json:"id"`
	Trouble Cause              `json:"trouble,omitempty"` // why it cannot be counted on
}

// Operator is how one operator stands, over all of its seats.
type Operator struct {
	ID      cluster.OperatorID `json:"id"`
	Name    string             `json:"name"`
	Release string             `json:"release,omitempty"`
	TPM     bool               `json:"tpm"`               // its record names one, so a reboot does not lock it out
	Trouble Cause              `json:"trouble,omitempty"` // the one that costs it most seats
	Seats   int                `json:"seats"`
	// Backup is its own word on its last backup: current, outdated, missing or needless. It is left out if it does not tell.
	Backup    keyapi.BackupState `json:"backup,omitempty"`
	BackupAge time.Duration      `json:"backup_age_ns"` // in whole minutes; 0 unless it tells of one
	// Rehearsed names the forks for which it says that its nodes have passed the rehearsal of `splitkey doctor`.
	Rehearsed []string `json:"rehearsed,omitempty"`
	// Failing counts the seats in which it cannot be counted on. Stopped counts those whose validators have stopped.
	Failing int `json:"seats_failing"`
	Stopped int `json:"seats_stopped"`
	// These count its validators' votes, which are the work of whole committees.
	VotesOwed   int `json:"votes_owed"`
	VotesMissed int `json:"votes_missed"`
}

// Finding is one thing that is amiss, with all the places where it is.
type Finding struct {
	Cause      Cause    `json:"cause"`
	Severity   Severity `json:"severity"`
	Title      string   `json:"title"`
	Fix        string   `json:"fix"`
	Validators int      `json:"validators"`
	Stopped    int      `json:"stopped"` // those of its validators that cannot sign, for this cause among others
	Cases      []Case   `json:"cases"`   // worst first
}

// Case is one place where something is amiss.
type Case struct {
	Operator   cluster.OperatorID `json:"operator,omitempty"`
	Text       string             `json:"text"`
	Validators int                `json:"validators"`
	Stopped    int                `json:"stopped"`
}

// Severity says how soon a person should act.
type Severity string

// The severities, worst first.
const (
	Critical Severity = "critical"
	Warning  Severity = "warning"
	Note     Severity = "note"
)

var severities = []Severity{Critical, Warning, Note}

// CanSign returns how many validators can sign, and how many may yet have to.
func (o *Overview) CanSign() (able, of int) {
	able = o.Signing[Safe] + o.Signing[Brink]
	return able, able + o.Signing[Stopped] + o.Signing[Unknown]
}

// Err says which validators cannot sign, or cannot be shown to. It is nil if all can.
func (r *Report) Err() error {
	able, of := r.CanSign()
	switch {
	case r.Signing[Stopped] > 0:
		return fmt.Errorf("%d of %s cannot sign", r.Signing[Stopped], validators(of))
	case able < of:
		return fmt.Errorf("it is not known whether %d of %s can sign", of-able, validators(of))
	case r.blind():
		return errors.New("it is not known which validators the pool has")
	}
	return nil
}

// blind reports whether the pool may seem to have no validators only because its log could not be read.
func (r *Report) blind() bool { return !r.hasValidators() && r.has(logBehind) }

func (r *Report) hasValidators() bool {
	return slices.ContainsFunc(Signings, func(s Signing) bool { return r.Signing[s] > 0 })
}

func (v Validator) lacksMember() bool { return v.Signing != Ended && v.Ready < len(v.Members) }

func (r *Report) has(k *kind) bool {
	return slices.ContainsFunc(r.Findings, func(f Finding) bool { return f.Cause == k.cause })
}

// MembersInOrder reports whether every member is ready, and no work on keys is left.
func (r *Report) MembersInOrder() bool {
	return r.hasValidators() && !slices.ContainsFunc(r.Validators, Validator.lacksMember) &&
		!slices.ContainsFunc([]*kind{willStop, retired, unfinished, unerased, unusedShares}, r.has)
}
