package requests

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/izar"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// The limits of a balance cap under Izar, in ether.
const (
	LeastCap = izar.LeastCap
	MostCap  = izar.MostCap

	leastStakeGwei      = LeastCap * deposit.GweiPerEther
	mostCompoundedEther = 2048
	// slackGwei is the least deposit. Less than that over a cap can only be rewards, which are merely paid out.
	slackGwei = deposit.GweiPerEther
)

// Fate is what Izar would do with a validator if it came now.
type Fate string

// The fates. Under the first four, nothing is left to do.
const (
	Crosses      Fate = "crosses"      // it goes on under its leanXMSS key
	Consolidated Fate = "consolidated" // its stake goes to a target, as planned
	// It goes into a validator outside the pool that has the same address.
	MovesOut Fate = "moves_out"
	Leaving  Fate = "leaving" // it is exiting

	NotFinal     Fate = "not_final"    // exited, unless its registration becomes final: wait
	Queued       Fate = "queued"       // exited, unless its request leaves the contract's queue before that closes: wait
	Unregistered Fate = "unregistered" // exited: run `pool izar plan`, `create` and `register`
	// Exited, and its stake is locked for good: change its credentials from type 0x00, with its deposit's withdrawal key.
	NoAddress Fate = "no_address"
	// Registered with a key that the members lack: run `register`, and find out who sent that request.
	WrongKey Fate = "wrong_key"
	// This folder has no certificate of the registered key, so `register` leaves it and its sources alone. If the members
	// have that key, `pool izar create 0xKEY` fetches the certificate.
	UnknownKey Fate = "unknown_key"
	// Its leaves end before the fork: run `plan`, `create` and `register`, which make it a source.
	KeySpent Fate = "key_spent"
	// Two members answer without its key, or no table is left, so nobody can sign for its stake: restore those, or run
	// `plan`, `create` and `register`, which make it a source.
	KeyLost      Fate = "key_lost"
	KeyUnseen    Fate = "key_unseen"     // fewer than three members show that they can sign: see `pool status`
	WrongVRFRoot Fate = "wrong_vrf_root" // it could make no valid block: run `register`
	WrongCap     Fate = "wrong_cap"      // it would take less stake: run `register`
	// It is halted, being stopped, or live elsewhere: run `plan`, `create` and `register`, which make it a source.
	NotSigning Fate = "not_signing"
	// It is stopped, and registered with the key that its members gave up: register another key, or run `pool request exit`.
	Stranded Fate = "stranded"
	// Its stake goes to another withdrawal address: run `register`, and find out who sent that request.
	GivenAway Fate = "given_away"
	// Its stake, and so its income, goes to another customer's validator: run `plan`, `create` and `register`.
	OtherCustomer Fate = "other_customer"
	// Exited, since its target does not cross: run `plan`, `create` and `register`.
	TargetUnfit Fate = "target_unfit"
	// Its stake goes under a key that the members cannot sign with: run `register`, and find out who sent that request.
	TargetUnsigned Fate = "target_key"
	// Exited, since its target is full: run `plan`, `create` and `register`.
	NoRoom Fate = "no_room"
	// Exited, since a source must be active by the fork: give it a key of its own, by `pool izar create 0xKEY`.
	Inactive Fate = "inactive"
	// Exited, since its consolidation is pending at the fork, which finishes only one whose target has a key of its own: run
	// `plan`, `create` and `register`.
	Dropped Fate = "consolidation_dropped"
	// Its first deposit waits in the chain's queue, so it has no index and cannot be registered: run `plan`, `create` and
	// `register` once the chain has it.
	DepositQueued Fate = "deposit_queued"
	// Exited, if a file under `requests/` or `top-ups/` is sent that the chain does not show yet: move that away, or send it
	// and run `plan`, `create` and `register`.
	Unsent Fate = "unsent_file"
	// It is an outside validator, and its stake stays with another program's key: run `plan`, `create` and `register`.
	StaysOutside Fate = "stays_outside"
)

// FateMeaning says what a fate means for a validator, as a phrase that follows its name or a count.
type FateMeaning struct {
	Fate  Fate
	Words string
}

// Fates has every fate, from the worst to the best.
var Fates = []FateMeaning{
	{GivenAway, "consolidated into a validator with ANOTHER WITHDRAWAL ADDRESS, which would get the stake"},
	{NoAddress, "exited, and THE STAKE LOCKED FOR GOOD: change the credentials from 0x00 to an address first"},
	{WrongKey, "left with ANOTHER KEY than the members hold"},
	{KeyLost, "left with A KEY THAT THE MEMBERS HAVE LOST, unless they restore newer vaults, or the table"},
	{Stranded, "left with A KEY THAT NOBODY SIGNS WITH since the stop: register another key, or run `splitkey pool request exit`"},
	{NotSigning, "left with members that DO NOT SIGN: the key is halted, being stopped, or live elsewhere"},
	{KeyUnseen, "left with a key that may be lost: fewer than three members answer and can sign with it"},
	{KeySpent, "left with a key whose leaves end before the fork"},
	{UnknownKey, "left with a key of which this folder has no certificate"},
	{TargetUnsigned, "consolidated into a validator whose registered key the members cannot sign with"},
	{OtherCustomer, "consolidated into a validator of ANOTHER CUSTOMER, who would get all of the income"},
	{Unregistered, "exited: the chain has no registration"},
	{TargetUnfit, "exited: the target is leaving, or is not registered for itself"},
	{NoRoom, "exited with stake: the target's cap leaves no room for it"},
	{Dropped, "exited with stake: the fork drops a pending consolidation whose target has no key of its own"},
	{Unsent, "exited with stake once the written requests and top-ups are sent: send those and plan again, or move them away"},
	{Inactive, "exited: the chain consolidates only a source that is active by the fork"},
	{DepositQueued, "left out: the first deposit still waits in the chain's queue, and no registration can come before it"},
	{Queued, "exited: the request, or the target's, still waits in the contract's queue"},
	{NotFinal, "exited: the registration, or the target's, is not final yet"},
	{StaysOutside, "left OUTSIDE THE POOL: the key that is registered, or the target's, is another program's"},
	{WrongVRFRoot, "left with another VRF root than the members', and so with no valid block"},
	{WrongCap, "left with another balance cap than the plan's"},
	{MovesOut, "consolidated into a validator outside the pool, with the same withdrawal address"},
	{Leaving, "on the way out already"},
	{Consolidated, "consolidated into a validator of the pool"},
	{Crosses, "kept, with the certified leanXMSS key"},
}

func (f Fate) words() string {
	return Fates[slices.IndexFunc(Fates, func(m FateMeaning) bool { return m.Fate == f })].Words
}

// IsWell reports whether the fate needs nobody's action.
func (f Fate) IsWell() bool {
	return f == Crosses || f == Consolidated || f == MovesOut || f == Leaving
}

// Exits reports whether the fork would exit the validator while it still has stake.
func (f Fate) Exits() bool {
	return f == Queued || f == NotFinal || f == Unregistered || f == NoAddress || f == TargetUnfit || f == NoRoom || f == Inactive || f == Dropped ||
		f == Unsent
}

// Verdict is one validator's fate.
type Verdict struct {
	Key     tbls.PublicKey       `json:"pubkey"`
	Index   duty.ValidatorIndex  `json:"index"`
	Fate    Fate                 `json:"fate"`
	Target  *duty.ValidatorIndex `json:"target_index,omitempty"` // of a consolidation
	Outside bool                 `json:"outside,omitempty"`      // the pool does not run it
	// Place is that of its last request in the contract's queue, from 1 on. It is 0 once the latest block has taken that.
	Place *uint64 `json:"queue_place,omitempty"`
	// Unbacked are the members that show no backup of their part of its key, if fewer than three show one.
	Unbacked []cluster.OperatorID `json:"unbacked,omitempty"`
}

// Count sums a forecast up.
type Count struct {
	Epoch     *duty.Epoch  `json:"epoch"`      // of the fork; nil while it has no date
	WouldExit int          `json:"would_exit"` // with stake
	Troubled  int          `json:"troubled"`   // those, and all others that need somebody's action
	Fates     map[Fate]int `json:"fates"`
}

// Forecast is what Izar would do with each validator of a pool.
type Forecast struct {
	Count
	NotOnChain int       `json:"not_on_chain"`
	Queue      *Queue    `json:"queue,omitempty"`
	Validators []Verdict `json:"validators"` // by index; then unlisted sources with their targets' addresses, and stranded ones
}

func (o *outlook) fate(s *Stake) Fate {
	switch r, standing := o.registered[s.Index], o.StandingAtFork(s.Evidence); {
	case o.isPendingAtFork(s) && !o.isTarget(o.heir(s)):
		return Dropped
	case o.isPendingAtFork(s) && o.leftOver(s):
		return NoRoom
	case s.Status.Leaving() && s.hasAddress():
		return Leaving
	case !s.hasAddress():
		return NoAddress
	case r == nil:
		return Unregistered
	case r.Target != s.Index:
		return o.sourcesFate(s, r)
	case s.IsOutside:
		return StaysOutside
	case standing == survey.Lost:
		return KeyLost
	case standing == survey.Spent:
		return KeySpent
	case standing.IsBarred():
		return NotSigning
	case s.XMSS == nil:
		return UnknownKey
	case r.Key != s.XMSS.Key:
		return WrongKey
	case standing == survey.Unseen:
		return KeyUnseen
	case r.Slot > o.FinalSlot && r.Slot != queuedSlot:
		return NotFinal
	case r.VRFRoot != s.XMSS.VRFRoot:
		return WrongVRFRoot
	case o.capEther != 0 && r.CapEther != o.capEther:
		return WrongCap
	case r.Slot > o.FinalSlot:
		return Queued
	}
	return Crosses
}

func (o *outlook) sourcesFate(s *Stake, r *beacon.PQRegistration) Fate {
	target := o.stake(r.Target)
	isOurs := find(o.Stakes, r.Target) != nil && !target.IsOutside
	written := r.Slot
	if o.isTarget(target) {
		written = max(written, o.registered[r.Target].Slot)
	}
	switch {
	case target.Credentials.Address() != s.Credentials.Address():
		return GivenAway
	case !o.isTarget(target):
		return TargetUnfit
	case o.stoppedKeys[o.registered[r.Target].Key], isOurs && (!o.hasLiveKey(target) || target.XMSS.Key != o.registered[r.Target].Key):
		return TargetUnsigned
	case isOurs && find(o.Stakes, s.Index) != nil && o.customersFromFork(target) != o.customersFromFork(s):
		return OtherCustomer
	case !isOurs && s.IsOutside:
		return StaysOutside
	case o.leftOver(s):
		return NoRoom
	case written > o.FinalSlot && written == queuedSlot:
		return Queued
	case written > o.FinalSlot:
		return NotFinal
	case s.Activation > o.Izar:
		return Inactive
	case !isOurs:
		return MovesOut
	}
	return Consolidated
}

// Forecast holds each registration against the pool's certificates. A cap of zero means that any cap will do.
func (c *Chain) Forecast(capEther uint16) Forecast {
	f := Forecast{Count: Count{Fates: map[Fate]int{}}, NotOnChain: c.Unknown + len(c.Unlisted), Queue: c.Queue(0)}
	if c.Izar != Undated {
		f.Epoch = &c.Izar
	}
	o, isAtRisk := c.play(capEther), map[duty.ValidatorIndex]bool{}
	if len(c.written) > 0 {
		for _, h := range harmsBetween(c, c.withWritten()) {
			isAtRisk[h.Stake.Index] = isAtRisk[h.Stake.Index] || h.Loss == Exited
		}
	}
	counted := slices.DeleteFunc(c.all(), func(s *Stake) bool { return !o.counts(s) && !isAtRisk[s.Index] })
	f.Validators = make([]Verdict, len(counted))
	for i, s := range counted {
		fate := o.fate(s)
		if isAtRisk[s.Index] && (fate.IsWell() || !o.counts(s)) {
			fate = Unsent
		}
		f.Validators[i] = Verdict{Key: s.Key, Index: s.Index, Fate: fate, Outside: s.IsOutside || i >= len(c.Stakes)}
		if r := o.registered[s.Index]; r != nil && r.Target != s.Index {
			f.Validators[i].Target = &r.Target
		}
		if place, isQueued := c.places[s.Index]; isQueued {
			f.Validators[i].Place = &place
		}
		if o.isTarget(s) && c.hasLiveKey(s) && len(s.Members)-len(s.XMSSUnbacked) < txmss.Threshold {
			f.Validators[i].Unbacked = s.XMSSUnbacked
		}
		f.Fates[fate]++
		if fate.Exits() {
			f.WouldExit++
		}
		if !fate.IsWell() {
			f.Troubled++
		}
	}
	for _, s := range c.Stranded() {
		f.Validators = append(f.Validators, Verdict{Key: s.Key, Index: s.Index, Fate: Stranded})
		f.Fates[Stranded]++
		f.Troubled++
	}
	if c.Queued > 0 {
		f.Fates[DepositQueued], f.Troubled = c.Queued, f.Troubled+c.Queued
	}
	return f
}
