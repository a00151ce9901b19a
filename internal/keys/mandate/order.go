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
	Create  *Create `codec:"1,create"`
	Import  *Import `codec:"2,import"`
	Reshare []Move  `codec:"3,reshare"`
	Stop    []Move  `codec:"4,stop"` // imported keys, with no members

	Withdraw []manifest.Digest `codec:"5,withdraw"` // closes the open moves of these validator ids
	GiveUp   []manifest.Digest `codec:"6,give_up"`  // new keys that will get no deposit; no share is erased for it
	Free     []Named           `codec:"7,free"`     // validators that the chain has paid out
	TopUp    []TopUp           `codec:"8,top_up"`

	Policy    *PoolPolicy          `codec:"9,policy"`
	OwnPolicy *ValidatorsPolicy    `codec:"10,validators_policy"`
	Vouch     *Vouch               `codec:"11,vouch"`
	Retire    []cluster.OperatorID `codec:"12,retire"` // no new seat for these, even by an open move
	Placement *PlacementChange     `codec:"13,placement"`
	Rule      *AutoReplacePolicy   `codec:"14,standing_rule"`
	OpenLane  *OpenLane            `codec:"15,open_lane"`
	// OwnPolicies is several of OwnPolicy, in order. So validators with different policies can share a record.
	OwnPolicies []ValidatorsPolicy `codec:"103,validators_policies,critical"`

	// These wait for the delay, unless Delay makes it longer.
	Admit             []manifest.OperatorRecord `codec:"16,admit"`
	Guardian          *Guardian                 `codec:"17,guardian"`
	Delay             *time.Duration            `codec:"18,delay_ns"`
	WithdrawalAddress *duty.Address             `codec:"19,withdrawal_address"` // a further one
	Version           *uint32                   `codec:"20,fold_version"`       // a build that lacks it stops reading

	// The notices.
	HotKey *HotKey           `codec:"21,hot_key"`
	Cancel []manifest.Digest `codec:"22,cancel"` // mandates that wait for the delay, or would

	// These take no record, but for the exits of a delegated key.
	Exit     *Exit     `codec:"23,exit"`
	Ceremony *Ceremony `codec:"100,ceremony,critical"`

	Delegate *Delegation  `codec:"101,delegate,critical"`
	Revoke   []SigningKey `codec:"102,revoke,critical"` // a notice: delegated keys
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
	ValidatorID manifest.Digest      `codec:"1,ticket"`
	Key         ValidatorKey         `codec:"2,key"` // zero for a key that is yet to be made
	Generation  uint32               `codec:"3,generation"`
	Members     []cluster.OperatorID `codec:"4,members"`
}

// Create orders new keys.
type Create struct {
	Scheme      Scheme              `codec:"1,scheme"`
	Credentials deposit.Credentials `codec:"2,withdrawal_credentials"`
	Gwei        uint64              `codec:"3,gwei"`
	Own         manifest.OwnPolicy  `codec:"4,own_policy"`
	Keys        []NewKey            `codec:"5,keys"`
}

// NewKey is the move of a key that is yet to be made. Its validator id is random.
type NewKey struct {
	ValidatorID manifest.Digest      `codec:"1,ticket"`
	Members     []cluster.OperatorID `codec:"2,members"`
}

// Import orders whole keys to be split. For a key that the log has, this is a second import, and Own does not count.
type Import struct {
	Own   manifest.OwnPolicy `codec:"1,own_policy"`
	Moves []Move             `codec:"2,moves"`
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
	ValidatorID manifest.Digest `codec:"1,ticket"`
	Key         ValidatorKey    `codec:"2,key"`
}

// TopUp lets a validator's members sign a further deposit.
type TopUp struct {
	ValidatorID manifest.Digest     `codec:"1,ticket"`
	Key         ValidatorKey        `codec:"2,key"`
	Credentials deposit.Credentials `codec:"3,withdrawal_credentials"`
	Gwei        uint64              `codec:"4,gwei"`
}

// Deposit returns what the members sign.
func (t TopUp) Deposit() deposit.Message {
	return deposit.Message{PublicKey: t.Key.BLS, Credentials: t.Credentials, Gwei: t.Gwei}
}

// PoolPolicy replaces the pool's policy from an epoch.
type PoolPolicy struct {
	From   duty.Epoch      `codec:"1,from_epoch"`
	Policy manifest.Policy `codec:"2,policy"`
}

// ValidatorsPolicy replaces the own policy of some validators from an epoch.
type ValidatorsPolicy struct {
	From       duty.Epoch         `codec:"1,from_epoch"`
	Own        manifest.OwnPolicy `codec:"2,own_policy"`
	Validators []Named            `codec:"3,validators"`
}

// Vouch frees the pool's validators from the fence, in each process whose latest start was before Epoch.
type Vouch struct {
	Epoch duty.Epoch `codec:"1,epoch"`
}

// PlacementChange changes where new seats may go. It moves no seat.
type PlacementChange struct {
	Hard        *HardLabels          `codec:"1,hard"` // nil leaves the hard labels as they are
	Corrections []LabelCorrection    `codec:"2,corrections"`
	Bar         []cluster.OperatorID `codec:"3,bar"`
	Lift        []cluster.OperatorID `codec:"4,lift"`
}

// HardLabels names, in lower case, the labels of which no value may be on more than f members of a new committee.
type HardLabels struct {
	Keys []string `codec:"1,keys"`
}

// LabelCorrection overrules an operator's own word on one label. An empty value ends the correction.
type LabelCorrection struct {
	Operator cluster.OperatorID `codec:"1,operator"`
	Key      string             `codec:"2,key"` // in lower case
	Value    string             `codec:"3,value"`
}

// AutoReplacePolicy lets the hot key give the seats of a dead or cheating member to spares.
// A rule with no spares withdraws the one in force.
type AutoReplacePolicy struct {
	Spares []cluster.OperatorID `codec:"1,spares"`
	// After is how long each accuser must have seen the member dead, or have known it for a cheat.
	After time.Duration `codec:"2,after_ns"`
	// Pause is the least time from the first fixing of one leaver to the first of another.
	Pause time.Duration `codec:"3,pause_ns"`
}

// OpenLane migrates a pool that began with witnesses: the lane goes on from their log, up to one entry.
type OpenLane struct {
	End       manifest.Digest `codec:"1,last_entry"`
	Witnesses []SignedEnd     `codec:"2,witnesses"` // at least 2f+1
	HotKey    SigningKey      `codec:"3,hot_key"`

	// These two judge the imports that were logged with no proof. Nothing in the log tells whether the key's owner chose
	// such a history, or a thief of the hot key.
	Furthest  duty.Epoch        `codec:"4,furthest_epoch"`    // that an import can have chosen so far
	Overruled []manifest.Digest `codec:"5,overruled_tickets"` // of which only proved histories stay

	// Unfinished has the positions of the validators whose last move or stop is logged, and has no certificate. Each
	// becomes a switch of the lane, which the members finish. Validator ids would not fit a notice.
	Unfinished []uint32 `codec:"6,unfinished_positions"`

	// Lineage has the old log's changes of guardian and its takeovers, as package poollog encodes them. It shows a reader
	// with less of that log that the opening is no stranger's.
	Lineage [][]byte `codec:"7,lineage"`

	// Halted has the positions of the validators that other members may hold than the old log names.
	Halted []uint32 `codec:"8,halted_positions"`
}

// SignedEnd is a witness's word that it has upgraded, and that its copy of the old log ends in an entry.
type SignedEnd struct {
	Witness   cluster.OperatorID `codec:"1,witness"`
	Signature manifest.Signature `codec:"2,signature"`
}

// Guardian names the keys that sign mandates from then on.
type Guardian struct {
	Threshold int          `codec:"1,threshold"`
	Keys      []SigningKey `codec:"2,keys"`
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
	Number Moment     `codec:"1,number"`
	Key    SigningKey `codec:"2,key"`
}

// Exit lets members sign exits. No record uses it up, and every member gets to see it. So it counts only for one hot
// key, and only for a time.
type Exit struct {
	Validators []Named    `codec:"1,validators"`
	HotKey     SigningKey `codec:"2,hot_key"`
	Until      Moment     `codec:"3,until"`
}

// Moment is a time in Unix milliseconds.
type Moment uint64

// MomentOf returns a time as a Moment.
func MomentOf(t time.Time) Moment { return Moment(max(t.UnixMilli(), 0)) }

// Time returns the moment as a time.
func (m Moment) Time() time.Time { return time.UnixMilli(int64(m)) }
