package poolstate

import (
	"iter"
	"reflect"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Version is the latest version of the fold that this build has. A pool begins with the one that its definition names.
const Version = manifest.FoldVersion

// State is what a lane's first records fold to. Nothing in it ever changes, and nobody may change what it points to:
// each record makes a new State, which shares nearly all with this one.
type State struct {
	Definition *manifest.PoolDefinition
	Pool       manifest.Digest // the pool's id
	Lane       lane.Lane
	Progress
	Terms

	spec  duty.ChainSpec // with the genesis time, if the reader knows that
	chain *duty.Chain    // nil if it does not
	old   OldLog         // nil once Opened

	verifier    *Verifier // may be nil
	unexplained bool      // see Unexplained

	// firstUnreadable is the record after the one that has raised the version from 1, void or not. It is nil until then.
	firstUnreadable *Progress

	validators validators
	cancelled  set          // mandates
	revoked    set          // delegated keys
	counted    set          // bodies, by their hashes
	charged    set          // see chargeOf
	spent      table[int64] // of each hot key's allowance
}

// Progress says how far the fold has come. Void records count here too.
type Progress struct {
	Records uint64         `codec:"1,records"` // void ones too
	Word    anchor.Word    `codec:"2,word"`    // after the last
	Time    mandate.Moment `codec:"3,time"`    // the start of that record's slot, in Unix milliseconds; or 0
}

// Terms is all that the log says of the pool as a whole.
type Terms struct {
	Version uint32 `codec:"1,fold_version"` // the definition's, until a mandate raises it
	// OldEnd is the last entry of the old log, or zero for a pool that began on the chain.
	OldEnd manifest.Digest `codec:"2,old_log_end"`
	// Opened says that the lane is the pool's log. Until then, the state is that of the reader's own copy of the old log.
	Opened      bool            `codec:"3,opened"`
	LastMandate manifest.Digest `codec:"4,last_mandate"` // the last chained one, or the pool's id

	Guardian      manifest.Guardian `codec:"5,guardian"`       // the one in force
	GuardianSince anchor.Word       `codec:"6,guardian_since"` // just after the record that put it in force, or zero
	HotKey        HotKey            `codec:"7,hot_key"`        // the one in force
	Delay         time.Duration     `codec:"8,delay_ns"`       // the one in force
	Waiting       []Waiting         `codec:"9,waiting"`        // oldest first; a cancelled one is gone

	Operators  manifest.Roster             `codec:"10,operators"`     // all that were ever admitted
	Retired    map[cluster.OperatorID]bool `codec:"11,retired"`       // those that get no new seat
	Latecomers []cluster.OperatorID        `codec:"12,latecomers"`    // those beside the definition's, by first admission
	Placement  Placement                   `codec:"13,placement"`     // where new seats may go
	Rule       *RuleInForce                `codec:"14,standing_rule"` // nil unless one is in force

	Policies       []mandate.PoolPolicy `codec:"15,policies"`        // by epoch; the first is from epoch 0
	Vouched        duty.Epoch           `codec:"16,vouched"`         // the latest epoch that a vouch has named
	AddedAddresses []duty.Address       `codec:"17,added_addresses"` // the withdrawal addresses beside the definition's
	ValidatorIDs   int                  `codec:"18,tickets"`         // how many the log has had

	Delegations []Delegated `codec:"100,delegations,critical"` // oldest first; a revoked one is gone
}

// HotKey is the key that seals the pool's records. A higher number replaces a lower.
type HotKey struct {
	Number mandate.Moment `codec:"1,number"` // Unix milliseconds. The highest holds
	Key    manifest.Key   `codec:"2,key"`    // the hot key
}

// New returns the state of a pool with no records. The definition must have been verified.
// For a pool that may have an old log, use poollog.Begin.
//
// The genesis time counts only if the definition has none. It is then the one that the reader has confirmed, or zero.
// With zero the fold stops at the first record after genesis, so begin it again once the time is confirmed.
func New(definition manifest.PoolDefinition, genesis uint32) (*State, error) {
	if definition.HasOldLog() {
		return nil, ErrOldLog
	}
	return newState(definition, genesis, FirstTerms(&definition)), nil
}

// FirstTerms returns the terms with which a pool began.
func FirstTerms(definition *manifest.PoolDefinition) Terms {
	return Terms{
		Version:     max(definition.FoldVersion, 1),
		Opened:      !definition.HasOldLog(),
		LastMandate: definition.ID(),
		Guardian:    definition.Guardian,
		HotKey:      HotKey{Key: definition.HotKey},
		Delay:       definition.Delay,
		Operators:   manifest.RosterOf(definition.Operators),
		Policies:    []mandate.PoolPolicy{{Policy: definition.Policy}},
	}
}

func newState(definition manifest.PoolDefinition, genesis uint32, terms Terms) *State {
	s := &State{Definition: &definition, Pool: definition.ID(), Terms: terms, spec: definition.SpecWithGenesis(genesis)}
	s.Lane, s.validators.index = lane.Of(s.Pool), newIndex()
	if s.spec.GenesisTime != 0 {
		s.chain = duty.NewChain(definition.Network, s.spec)
	}
	return s
}

// clone returns a state whose fields may be replaced. What they point to is still shared.
func (s *State) clone() *State { return new(*s) }

// checkReadable fails if no further record can be judged, whatever its time.
func (s *State) checkReadable() error {
	if s.Halted() {
		return ErrVersion
	}
	return nil
}

// Halted reports whether the pool has raised its log to a version that this build lacks. Apply then fails.
func (s *State) Halted() bool { return s.Version > Version }

// Chain returns the pool's chain, which counts slots and epochs and has no forks. It is nil with no genesis time.
func (s *State) Chain() *duty.Chain { return s.chain }

// Genesis returns the genesis time by which the state was folded, or zero.
func (s *State) Genesis() uint32 { return s.spec.GenesisTime }

// EpochLength returns that of the pool's chain, even with no genesis time.
func (s *State) EpochLength() time.Duration {
	return time.Duration(s.spec.SlotMS) * time.Millisecond * time.Duration(s.spec.SlotsPerEpoch)
}

// blockTime returns the Time that a record would have if its slot began now.
func (s *State) blockTime(now time.Time) mandate.Moment {
	if s.chain == nil || now.Before(s.chain.Genesis) {
		return 0
	}
	return mandate.MomentOf(now)
}

func (s *State) epochAt(at mandate.Moment) duty.Epoch {
	if s.chain == nil {
		return 0
	}
	slot, _ := s.chain.SlotAt(at.Time())
	return s.chain.EpochOf(slot)
}

// EpochAt returns the epoch of a time. It is zero before genesis, and with no genesis time.
func (s *State) EpochAt(now time.Time) duty.Epoch { return s.epochAt(mandate.MomentOf(now)) }

// Arrival is zero for an operator of the definition. It counts the others from 1, in the order of their admission.
func (s *State) Arrival(id cluster.OperatorID) int { return slices.Index(s.Latecomers, id) + 1 }

// Admitted reports whether an operator is the pool's, and not retired.
func (t *Terms) Admitted(id cluster.OperatorID) bool {
	_, known := t.Operators[id]
	return known && !t.Retired[id]
}

// SharesOperatorsWith reports whether no admission or retirement lies between two states. The other may be nil.
func (s *State) SharesOperatorsWith(other *State) bool {
	same := func(a, b any) bool { return reflect.ValueOf(a).Pointer() == reflect.ValueOf(b).Pointer() }
	return other != nil && same(s.Operators, other.Operators) && same(s.Retired, other.Retired)
}

// Serving reports whether an operator is admitted, or is retired and still has a seat.
func (s *State) Serving(id cluster.OperatorID) bool {
	if s.Retired[id] {
		for range s.Seats(id) {
			return true
		}
	}
	return s.Admitted(id)
}

// Validator returns the validator with this validator id, or nil.
func (s *State) Validator(validatorID manifest.Digest) *Validator {
	return s.validators.get(validatorID)
}

// Count returns how many validators the log has, with those that have left or are yet to be made.
func (s *State) Count() int { return s.validators.count }

// Validators yields all validators, in the order of their first mandates. It leaves none unpacked that was packed.
func (s *State) Validators() iter.Seq[*Validator] {
	return s.Like(func(*Validator) bool { return true })
}

// Like yields the validators that pass a test, and unpacks no page that has none. The test must not look at a validator's
// validator id, position, key, members or sharings.
func (s *State) Like(test func(*Validator) bool) iter.Seq[*Validator] {
	return func(yield func(*Validator) bool) {
		for number := range s.validators.pages.size {
			if c := s.validators.page(number).Load(); c.packed != nil && c.packed.shelf == nil && c.overridden == 0 && !c.packed.page.has(test) {
				continue
			}
			for _, v := range s.validators.whole(number) {
				if v != nil && test(v) && !yield(v) {
					return
				}
			}
		}
	}
}

// InOrder is Validators as a list. Those of a snapshot stay unpacked, so a second call costs little.
func (s *State) InOrder() []*Validator {
	all := make([]*Validator, 0, s.Count())
	for position := range s.validators.pages.size * pageSize {
		if v := s.validators.at(position); v != nil {
			all = append(all, v)
		}
	}
	return all
}

// Seats yields the validators whose newest generation lists an operator.
func (s *State) Seats(id cluster.OperatorID) iter.Seq[*Validator] {
	return func(yield func(*Validator) bool) {
		for v := range s.Concerning(s.Operators[id].Identity) {
			if v.HasSeats() && slices.Contains(v.Members(), id) && !yield(v) {
				return
			}
		}
	}
}
