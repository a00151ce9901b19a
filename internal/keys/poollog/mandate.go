package poollog

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

const (
	// MaxItems is the most validators that one mandate or entry names.
	MaxItems = 256
	// MaxAdmitted is the most operator records in one mandate.
	MaxAdmitted = 12
	// maxSignatures leaves room for two guardians: a takeover that drops a change of guardian needs both.
	maxSignatures = 2 * manifest.MaxGuardianKeys
)

// Of the old log: signed; that digest also names it. Version 1 has only orders 1 to 17. A mandate that names no dropped
// sharings has version 2.
var mandateFormat = codec.Define("mandate", 3,
	codec.Earlier(1, mandateFromV1), codec.StillWritten(2, mandateFromV2, mandateToV2))

// Mandate is an order that the guardian has signed. No struct in it can gain an optional field, because a build that
// ignored the field would carry out another order than the guardian gave.
type Mandate struct {
	Pool manifest.Digest `codec:"1,pool_id"` // the pool
	// Previous is the last mandate in the log, or the pool's id if there is none. So a mandate is carried out once.
	// Notices and exits stand outside the chain. It holds an exit's limits, and is zero in a notice.
	// But a takeover names its kept entry here, and the next mandate names the takeover.
	// An exit's limits are its last moment, in 8 bytes of big-endian Unix milliseconds, and the first 24 bytes of the hot
	// key that may show it. A takeover by v0.1.0 has zeros here: it closes no open move, and begins no new chain.
	Previous   manifest.Digest     `codec:"2,previous_mandate"`
	Order      `codec:"3,order"`   // what is to be done
	Signatures []GuardianSignature `codec:"4,signatures,unsigned"` // at most 32. A mandate is signed with this list empty
	// Dropped is empty, or has for each move the one sharing that may close it, after a takeover had dropped that.
	Dropped  []manifest.Digest `codec:"5,dropped_sharings"` // a mandate that names none is written in version 2, which lacks this field
	Original codec.Original
}

// The lane has kept these as they were.
type (
	Moment            = mandate.Moment
	PoolPolicy        = mandate.PoolPolicy
	Vouch             = mandate.Vouch
	PlacementChange   = mandate.PlacementChange
	HardLabels        = mandate.HardLabels
	LabelCorrection   = mandate.LabelCorrection
	AutoReplacePolicy = mandate.AutoReplacePolicy
	HotKey            = poolstate.HotKey
	Accuser           = poolstate.Accuser
)

// GuardianSignature is one guardian key's signature on a mandate.
// A mandate to stop keys has one more, their owner's, which only the witnesses judged. Its 96 bytes are the text
// "stopped by owner" and a proof of the sum of those keys, with that text and the mandate's digest as its context.
type GuardianSignature struct {
	Key       manifest.Key       `codec:"1,key"`       // one of the guardian's keys
	Signature manifest.Signature `codec:"2,signature"` // by that key
}

// Order is what a mandate says. Exactly one field is set.
type Order struct {
	Create   *Create           `codec:"1,create"`   // exactly one of these fields is not null or empty, and names at most 256 validators
	Import   *Import           `codec:"2,import"`   // whole keys to split
	Reshare  []Move            `codec:"3,reshare"`  // the generations to deal
	Withdraw []manifest.Digest `codec:"4,withdraw"` // closes the open moves of these validator ids
	GiveUp   []manifest.Digest `codec:"5,give_up"`  // new keys that will get no deposit; no share is erased for it

	Policy    *PoolPolicy          `codec:"6,policy"`            // for the pool
	OwnPolicy *ValidatorsPolicy    `codec:"7,validators_policy"` // for some validators
	Vouch     *Vouch               `codec:"8,vouch"`             // frees validators that await their epoch plans
	Witnesses []cluster.OperatorID `codec:"9,witnesses"`         // the new witnesses, by id
	Retire    []cluster.OperatorID `codec:"10,retire"`           // no new seat for these, even by an open move

	Rule *AutoReplacePolicy `codec:"25,standing_rule"` // replaces or withdraws the auto-replace policy

	// These wait for the delay, unless Delay makes it longer.
	Admit    []manifest.OperatorRecord `codec:"11,admit"`    // at most 12 operators, after the delay
	Guardian *manifest.Guardian        `codec:"12,guardian"` // the new guardian, after the delay
	Delay    *time.Duration            `codec:"13,delay_ns"` // the new delay. A shorter one waits for the present one

	// The notices.
	HotKey   *HotKey           `codec:"14,hot_key"`
	Cancel   []manifest.Digest `codec:"15,cancel"`   // mandates that wait for the delay
	Takeover *Takeover         `codec:"16,takeover"` // a notice

	Exit []tbls.PublicKey `codec:"17,exit"` // validators' keys. An exit takes no entry

	Placement *PlacementChange `codec:"18,placement"` // where new seats may go

	Stop              []Stop        `codec:"19,stop"`               // imported keys that their owner takes back
	Free              []Named       `codec:"20,free"`               // validators that the chain has paid out
	TopUp             []TopUp       `codec:"21,top_up"`             // further deposits that the members may sign
	WithdrawalAddress *duty.Address `codec:"22,withdrawal_address"` // a further one, which waits for the delay
}

// Move gives one generation of one validator to a list of members.
type Move struct {
	ValidatorID manifest.Digest      `codec:"1,ticket"`     // the validator
	PublicKey   tbls.PublicKey       `codec:"2,pubkey"`     // zero for a key that is yet to be made
	Generation  uint32               `codec:"3,generation"` // the one to deal
	Members     []cluster.OperatorID `codec:"4,members"`    // their ids, by place
}

// Create orders new keys. Their validator ids are random.
type Create struct {
	Credentials deposit.Credentials `codec:"1,withdrawal_credentials"` // they must lead to one of the pool's withdrawal addresses
	Gwei        uint64              `codec:"2,gwei"`                   // the deposit
	Own         manifest.OwnPolicy  `codec:"3,own_policy"`             // from the start
	Moves       []Move              `codec:"4,moves"`                  // with random validator ids
}

// Import orders whole keys to be split. Own counts only for a key that the log does not have yet.
type Import struct {
	Own   manifest.OwnPolicy `codec:"1,own_policy"` // counts only for a key that is new to the log
	Moves []Move             `codec:"2,moves"`      // with the keys' import validator ids
}

// ValidatorsPolicy replaces the own policy of some validators from an epoch.
type ValidatorsPolicy struct {
	From       duty.Epoch         `codec:"1,from_epoch"` // as in a policy order
	Own        manifest.OwnPolicy `codec:"2,own_policy"` // replaces the earlier one
	Validators []Named            `codec:"3,validators"` // whose policy it is
}

// Named names a validator by its validator id, and shows the guardian its key.
type Named struct {
	ValidatorID manifest.Digest `codec:"1,ticket"` // the validator
	PublicKey   tbls.PublicKey  `codec:"2,pubkey"` // its key, for the guardian to see
}

// Takeover continues the log after one of its entries, with other witnesses. A higher number overrules a lower.
type Takeover struct {
	Number     Moment               `codec:"1,number"`      // Unix milliseconds. The highest holds
	KeptHeight uint64               `codec:"2,kept_height"` // of the last entry that is kept
	Kept       manifest.Digest      `codec:"3,kept_entry"`  // that entry's digest
	HotKey     manifest.Key         `codec:"4,hot_key"`     // from then on
	Witnesses  []cluster.OperatorID `codec:"5,witnesses"`   // from then on, by id. They also endorse the takeover
}

// IsNotice reports whether the order holds as soon as an operator has it.
func (o *Order) IsNotice() bool { return o.HotKey != nil || len(o.Cancel) > 0 || o.Takeover != nil }

// IsChained reports whether the order's mandate names the previous one, and takes an ordinary entry.
func (o *Order) IsChained() bool { return !o.IsNotice() && len(o.Exit) == 0 }

// Moves returns the moves of an order to create, import, reshare or stop.
func (o *Order) Moves() []Move {
	switch {
	case o.Create != nil:
		return o.Create.Moves
	case o.Import != nil:
		return o.Import.Moves
	case len(o.Stop) > 0:
		return movesOf(o.Stop)
	}
	return o.Reshare
}

func (o *Order) checkShape() error {
	set := countTrue(
		o.Create != nil, o.Import != nil, len(o.Reshare) > 0, len(o.Withdraw) > 0, len(o.GiveUp) > 0,
		o.Policy != nil, o.OwnPolicy != nil, o.Vouch != nil, len(o.Witnesses) > 0, len(o.Retire) > 0,
		o.Rule != nil, len(o.Admit) > 0, o.Guardian != nil, o.Delay != nil,
		o.HotKey != nil, len(o.Cancel) > 0, o.Takeover != nil, len(o.Exit) > 0,
		o.Placement != nil,
		len(o.Stop) > 0, len(o.Free) > 0, len(o.TopUp) > 0, o.WithdrawalAddress != nil,
	)
	if set != 1 {
		return fmt.Errorf("a mandate has one order, and this has %d", set)
	}
	items := max(len(o.Moves()), len(o.Withdraw), len(o.GiveUp), len(o.Retire), len(o.Cancel), len(o.Exit))
	items = max(items, len(o.Free), len(o.TopUp))
	if o.OwnPolicy != nil {
		items = len(o.OwnPolicy.Validators)
	}
	if o.Rule != nil && len(o.Rule.Spares) > MaxItems {
		return fmt.Errorf("an auto-replace policy names at most %d spares", MaxItems)
	}
	if items > MaxItems || len(o.Admit) > MaxAdmitted {
		return fmt.Errorf("a mandate names at most %d validators, or admits %d operators", MaxItems, MaxAdmitted)
	}
	return nil
}

func countTrue(conditions ...bool) (count int) {
	for _, holds := range conditions {
		if holds {
			count++
		}
	}
	return count
}

// Digest names the mandate, whoever has signed it so far.
func (m *Mandate) Digest() manifest.Digest { return manifest.SignedDigest(mandateFormat, *m) }

// Sign adds one guardian key's signature.
func (m *Mandate) Sign(guardian ed25519.PrivateKey) {
	key := manifest.KeyOf(guardian)
	others := slices.DeleteFunc(slices.Clone(m.Signatures), func(s GuardianSignature) bool { return s.Key == key })
	m.Signatures = append(others, GuardianSignature{key, manifest.Sign(guardian, m.Digest())})
}

// Verify fails unless the mandate is well formed, and the quorum of this pool's guardian has signed it.
func (m *Mandate) Verify(pool manifest.Digest, guardian manifest.Guardian) error {
	if m.Pool != pool {
		return errors.New("the mandate is for another pool")
	}
	if err := m.checkShape(); err != nil {
		return err
	}
	if len(m.Exit) == 0 && m.IsChained() == (m.Previous == manifest.Digest{}) && !m.beginsChain() {
		return errors.New("only a notice or an exit names no previous mandate")
	}
	if len(m.Signatures) > maxSignatures {
		return fmt.Errorf("a mandate has at most %d signatures", maxSignatures)
	}
	digest := m.Digest()
	signed := 0
	for _, key := range guardian.Keys {
		byKey := func(s GuardianSignature) bool { return s.Key == key && key.Signed(digest, s.Signature) }
		if slices.ContainsFunc(m.Signatures, byKey) {
			signed++
		}
	}
	if signed < guardian.Threshold {
		return fmt.Errorf("%w: it has %d of the %d signatures that it needs", mandate.ErrNoQuorum, signed, guardian.Threshold)
	}
	return nil
}
