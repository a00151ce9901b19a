package mandate

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Order is what a mandate says. Exactly one field is set.
type Order struct {
	// These open moves, which switches carry out.
	Create  *Create `codec:"1,create"`  // exactly one of these fields is not null or empty, and names at most 256 validators
	Import  *Import `codec:"2,import"`  // whole keys to split
	Reshare []Move  `codec:"3,reshare"` // the next generations, which any earlier shares may deal
	// Imported keys that their owner takes back, with no members. A key that the pool never had is stopped in generation 0.
	Stop []Move `codec:"4,stop"`

	Withdraw []manifest.Digest `codec:"5,withdraw"` // closes the open moves of these validator ids
	GiveUp   []manifest.Digest `codec:"6,give_up"`  // new keys that will get no deposit; no share is erased for it
	Free     []Named           `codec:"7,free"`     // validators that the chain has paid out
	TopUp    []TopUp           `codec:"8,top_up"`   // further deposits that the members may sign

	Policy    *PoolPolicy          `codec:"9,policy"`             // for the pool
	OwnPolicy *ValidatorsPolicy    `codec:"10,validators_policy"` // for some validators
	Vouch     *Vouch               `codec:"11,vouch"`             // frees validators that await their epoch plans
	Retire    []cluster.OperatorID `codec:"12,retire"`            // no new seat for these, even by an open move
	Placement *PlacementChange     `codec:"13,placement"`         // where new seats may go
	Rule      *AutoReplacePolicy   `codec:"14,standing_rule"`     // replaces or withdraws the auto-replace policy
	OpenLane  *OpenLane            `codec:"15,open_lane"`         // a notice, which migrates the pool
	// OwnPolicies is several of OwnPolicy, in order. So validators with different policies can share a record.
	OwnPolicies []ValidatorsPolicy `codec:"103,validators_policies,critical"` // they name at most 256 validators in all

	// These wait for the delay, unless Delay makes it longer.
	Admit             []manifest.OperatorRecord `codec:"16,admit"`              // at most 12 operators, after the delay
	Guardian          *Guardian                 `codec:"17,guardian"`           // the new guardian, after the delay
	Delay             *time.Duration            `codec:"18,delay_ns"`           // the new delay. A shorter one waits for the present one
	WithdrawalAddress *duty.Address             `codec:"19,withdrawal_address"` // a further one, for new validators. It waits for the delay
	Version           *uint32                   `codec:"20,fold_version"`       // a build that lacks it stops reading

	// The notices.
	HotKey *HotKey           `codec:"21,hot_key"`
	Cancel []manifest.Digest `codec:"22,cancel"` // a notice: the digests of at most 48 mandates that wait, or would

	// These take no record, but for the exits of a delegated key.
	Exit     *Exit     `codec:"23,exit"`               // takes a record only if a delegated key signs it
	Ceremony *Ceremony `codec:"100,ceremony,critical"` // takes no record

	Delegate *Delegation  `codec:"101,delegate,critical"` // in place of any earlier one to that key
	Revoke   []SigningKey `codec:"102,revoke,critical"`   // a notice: at most 16 delegated keys, for good
}

// ValidatorsPolicies returns the own policies that the order sets, by either field.
func (o *Order) ValidatorsPolicies() []ValidatorsPolicy {
	if o.OwnPolicy != nil {
		return []ValidatorsPolicy{*o.OwnPolicy}
	}
	return o.OwnPolicies
}

// IsNotice reports whether the order names no previous mandate, and may be sealed by a guardian key.
func (o *Order) IsNotice() bool {
	return o.HotKey != nil || len(o.Cancel) > 0 || len(o.Revoke) > 0 || o.OpenLane != nil
}

// IsChained reports whether the order's mandate names the previous one.
func (o *Order) IsChained() bool { return !o.IsNotice() && o.Exit == nil && o.Ceremony == nil }

// TakesRecord reports whether the guardian's order goes into the log. Any other is shown to the members.
func (o *Order) TakesRecord() bool { return o.Exit == nil && o.Ceremony == nil }

// Move gives a validator's next generation to a list of members.
type Move struct {
	ValidatorID manifest.Digest      `codec:"1,ticket"`     // the validator
	Key         ValidatorKey         `codec:"2,key"`        // zero for a key that is yet to be made
	Generation  uint32               `codec:"3,generation"` // the next one
	Members     []cluster.OperatorID `codec:"4,members"`    // their ids, by place
}

// Create orders new keys.
type Create struct {
	Scheme      Scheme              `codec:"1,scheme"`                 // 2, for BLS
	Credentials deposit.Credentials `codec:"2,withdrawal_credentials"` // they must lead to one of the pool's withdrawal addresses
	Gwei        uint64              `codec:"3,gwei"`                   // the deposit
	Own         manifest.OwnPolicy  `codec:"4,own_policy"`             // from the start
	Keys        []NewKey            `codec:"5,keys"`                   // the keys to make
}

// NewKey is the move of a key that is yet to be made. Its validator id is random.
type NewKey struct {
	ValidatorID manifest.Digest      `codec:"1,ticket"`  // random
	Members     []cluster.OperatorID `codec:"2,members"` // their ids, by place
}

// Import orders whole keys to be split. For a key that the log has, this is a second import, and Own does not count.
type Import struct {
	Own   manifest.OwnPolicy `codec:"1,own_policy"` // counts only for a key that is new to the log
	Moves []Move             `codec:"2,moves"`      // with the keys' import validator ids. A generation after 0 is a second import
}

// Moves returns the moves of an order to create, import, reshare or stop.
func (o *Order) Moves() (moves []Move) {
	switch {
	case o.Create != nil:
		for _, key := range o.Create.Keys {
			moves = append(moves, Move{ValidatorID: key.ValidatorID, Members: key.Members})
		}
		return moves
	case o.Import != nil:
		return o.Import.Moves
	case len(o.Stop) > 0:
		return o.Stop
	}
	return o.Reshare
}

// WithMoves returns an order of the same kind and terms, for other moves.
func (o Order) WithMoves(moves []Move) Order {
	switch {
	case o.Create != nil:
		create := *o.Create
		create.Keys = nil
		for _, move := range moves {
			create.Keys = append(create.Keys, NewKey{move.ValidatorID, move.Members})
		}
		return Order{Create: &create}
	case o.Import != nil:
		return Order{Import: &Import{o.Import.Own, moves}}
	case len(o.Stop) > 0:
		return Order{Stop: moves}
	}
	return Order{Reshare: moves}
}

// Named names a validator by its validator id, and shows the guardian its key.
type Named struct {
	ValidatorID manifest.Digest `codec:"1,ticket"` // the validator
	Key         ValidatorKey    `codec:"2,key"`    // its key, for the guardian to see
}

// TopUp lets a validator's members sign a further deposit.
type TopUp struct {
	ValidatorID manifest.Digest     `codec:"1,ticket"`                 // names the validator in the log
	Key         ValidatorKey        `codec:"2,key"`                    // the validator's key
	Credentials deposit.Credentials `codec:"3,withdrawal_credentials"` // for a generated key, with the address of its first deposit
	Gwei        uint64              `codec:"4,gwei"`                   // the amount
}

// Deposit returns what the members sign.
func (t TopUp) Deposit() deposit.Message {
	return deposit.Message{PublicKey: t.Key.BLS, Credentials: t.Credentials, Gwei: t.Gwei}
}

// PoolPolicy replaces the pool's policy from an epoch.
type PoolPolicy struct {
	From   duty.Epoch      `codec:"1,from_epoch"` // four or more after its block's. It replaces any change that is due then or later
	Policy manifest.Policy `codec:"2,policy"`     // the whole new policy
}

// ValidatorsPolicy replaces the own policy of some validators from an epoch.
type ValidatorsPolicy struct {
	From       duty.Epoch         `codec:"1,from_epoch"` // as in a policy order
	Own        manifest.OwnPolicy `codec:"2,own_policy"` // replaces the earlier one
	Validators []Named            `codec:"3,validators"` // whose policy it is
}

// Vouch frees the pool's validators from the wait for their plans, in each process whose latest start was before Epoch.
type Vouch struct {
	Epoch duty.Epoch `codec:"1,epoch"` // one that has begun. Only processes that started before it are freed
}

// PlacementChange changes where new seats may go. It moves no seat.
type PlacementChange struct {
	Hard        *HardLabels          `codec:"1,hard"`        // nil leaves the hard labels as they are
	Corrections []LabelCorrection    `codec:"2,corrections"` // at most 256
	Bar         []cluster.OperatorID `codec:"3,bar"`         // at most 256 operators, which keep their seats and gain none
	Lift        []cluster.OperatorID `codec:"4,lift"`        // at most 256 operators, which may gain seats again
}

// HardLabels names, in lower case, the labels of which no value may be on more than f members of a new committee.
type HardLabels struct {
	Keys []string `codec:"1,keys"` // at most 16, in lower case. Before any such order, `provider` alone is hard
}

// LabelCorrection overrules an operator's own word on one label. An empty value ends the correction.
type LabelCorrection struct {
	Operator cluster.OperatorID `codec:"1,operator"` // an operator that the pool has admitted
	Key      string             `codec:"2,key"`      // in lower case
	Value    string             `codec:"3,value"`    // counts in place of the operator's own word. An empty one ends the correction
}

// AutoReplacePolicy lets the hot key give the seats of a dead or cheating member to spares.
// A rule with no spares withdraws the one in force.
type AutoReplacePolicy struct {
	Spares []cluster.OperatorID `codec:"1,spares"` // the operators that may get a leaver's seats. With none, the mandate withdraws the rule
	// After is how long each accuser must have seen the member dead, or have known it for a cheat.
	After time.Duration `codec:"2,after_ns"`
	// Pause is the least time from the first fixing of one leaver to the first of another.
	Pause time.Duration `codec:"3,pause_ns"`
}

// OpenLane migrates a pool that began with witnesses: the lane goes on from their log, up to one entry.
type OpenLane struct {
	End       manifest.Digest `codec:"1,last_entry"` // of the old log
	Witnesses []SignedEnd     `codec:"2,witnesses"`  // at least 2f+1
	HotKey    SigningKey      `codec:"3,hot_key"`    // from then on, with the number 0

	// These two judge the imports that were logged with no proof. Nothing in the log tells whether the key's owner chose
	// such a history, or a thief of the hot key.
	Furthest  duty.Epoch        `codec:"4,furthest_epoch"`    // such a history stays if it goes no further than this
	Overruled []manifest.Digest `codec:"5,overruled_tickets"` // of which only proved histories stay

	// Unfinished has the positions of the validators whose last move or stop is logged, and has no certificate. Each
	// becomes a switch of the lane, which the members finish. Validator ids would not fit a notice.
	Unfinished []uint32 `codec:"6,unfinished_positions"` // at most 256, less 8 for each overruled validator id

	// Lineage has the old log's changes of guardian and its takeovers, as package poollog encodes them. It shows a reader
	// with less of that log that the opening is no stranger's.
	Lineage [][]byte `codec:"7,lineage"` // each a `decided entry`, in the order in which they took effect

	// Halted has the positions of the validators that other members may hold than the old log names.
	Halted []uint32 `codec:"8,halted_positions"` // at most 4,096
}

// SignedEnd is a witness's word that it has upgraded, and that its copy of the old log ends in an entry.
type SignedEnd struct {
	Witness   cluster.OperatorID `codec:"1,witness"`   // its id
	Signature manifest.Signature `codec:"2,signature"` // on the vote statement of phase 4 and round 0 for that entry
}

// Guardian names the keys that sign mandates from then on.
type Guardian struct {
	Threshold int          `codec:"1,threshold"` // how many of the keys must sign a mandate
	Keys      []SigningKey `codec:"2,keys"`      // at most 16
}

// GuardianOf returns a guardian as an order names it.
func GuardianOf(guardian manifest.Guardian) *Guardian {
	named := &Guardian{Threshold: guardian.Threshold}
	for _, key := range guardian.Keys {
		named.Keys = append(named.Keys, Ed25519(key))
	}
	return named
}

// Plain undoes GuardianOf.
func (g *Guardian) Plain() manifest.Guardian {
	guardian := manifest.Guardian{Threshold: g.Threshold}
	for _, key := range g.Keys {
		guardian.Keys = append(guardian.Keys, key.Ed25519)
	}
	return guardian
}

// HotKey names the hot key. Of two such orders, the one with the higher number holds.
type HotKey struct {
	// Unix milliseconds, up to its block's time; or one over the present number. The highest holds.
	Number Moment     `codec:"1,number"`
	Key    SigningKey `codec:"2,key"` // the new hot key
}

// Exit lets members sign exits. No record uses it up, and every member gets to see it. So it counts only for one hot
// key, and only for a time.
type Exit struct {
	Validators []Named    `codec:"1,validators"` // those that may exit
	HotKey     SigningKey `codec:"2,hot_key"`    // the only one that may show the mandate
	Until      Moment     `codec:"3,until"`      // its last moment, in Unix milliseconds
}

// Moment is a time in Unix milliseconds.
type Moment uint64

// MomentOf returns a time as a Moment.
func MomentOf(t time.Time) Moment { return Moment(max(t.UnixMilli(), 0)) }

// Time returns the moment as a time.
func (m Moment) Time() time.Time { return time.UnixMilli(int64(m)) }
