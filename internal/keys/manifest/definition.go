package manifest

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Layout: A pool's reader key
//
// A pool's reader key is the Ed25519 key whose seed is the SHA-256 of `splitkey reader key` and the pool's id (32).

const (
	// DefaultDelay is how long a new operator or a new guardian waits, unless the pool says otherwise.
	DefaultDelay = 72 * time.Hour
	// MaxDelay bounds the delay. A longer delay holds at once, so without a bound a thief could freeze a pool for
	// good.
	MaxDelay = 30 * 24 * time.Hour
	// MaxGuardianKeys is the most keys in a guardian.
	MaxGuardianKeys = 16
)

// `definition.json` and `pools/*.json`; signed. One whose log begins with version 1 keeps version 2, which v0.3.1 reads.
var poolDefinitionFormat = codec.Define("pool definition", 3, codec.StillWritten(2, definitionFromV2, definitionToV2))

// FoldVersion is the latest version of a pool's log that this build reads.
const FoldVersion = 2

// Guardian is the keys that sign a pool's mandates. Any Threshold of them are its quorum.
type Guardian struct {
	Threshold int   `codec:"1,threshold"` // how many of the keys must sign a mandate
	Keys      []Key `codec:"2,keys"`      // at most 16 Ed25519 keys
}

// Check returns why these keys cannot be the guardian of a pool with this hot key.
func (g Guardian) Check(hotKey Key) error {
	if len(g.Keys) > MaxGuardianKeys || g.Threshold < 1 || g.Threshold > len(g.Keys) {
		return fmt.Errorf("a guardian of %d of %d keys is impossible: it has 1 to %d keys, and needs at least one",
			g.Threshold, len(g.Keys), MaxGuardianKeys)
	}
	for i, key := range g.Keys {
		if key == hotKey {
			return errors.New("a guardian key must differ from the hot key")
		}
		if slices.Contains(g.Keys[:i], key) {
			return fmt.Errorf("the guardian has the key %v twice", key)
		}
	}
	return nil
}

// CheckDelay returns why a pool cannot have this delay.
func CheckDelay(delay time.Duration) error {
	if delay < 0 || delay > MaxDelay {
		return fmt.Errorf("a delay of %v does not lie between 0 and %v", delay, MaxDelay)
	}
	return nil
}

// PoolDefinition is where a pool's log begins. An operator agrees to it when it serves the pool. It never changes: the
// fields from HotKey to Policy only say how the pool began, and later entries replace them.
type PoolDefinition struct {
	Name       string         `codec:"1,name"`               // the pool's name
	Network    duty.Network   `codec:"2,network"`            // the chain
	ChainSpec  duty.ChainSpec `codec:"10,chain_spec"`        // with a genesis time of 0 if the pool is older than its test network
	Withdrawal duty.Address   `codec:"5,withdrawal_address"` // later entries can add others

	HotKey    Key                  `codec:"11,hot_key"`   // the first Ed25519 key that carries out mandates
	Guardian  Guardian             `codec:"12,guardian"`  // the first guardian
	Operators []OperatorRecord     `codec:"13,operators"` // the first operators, who do not wait for the delay
	Witnesses []cluster.OperatorID `codec:"14,witnesses"` // none, unless the pool began with the old log
	Delay     time.Duration        `codec:"15,delay_ns"`  // the first delay
	Policy    Policy               `codec:"16,policy"`    // the first policy
	// FoldVersion is the version with which the log begins, or zero for version 1.
	FoldVersion uint32 `codec:"17,fold_version"`

	Signature Signature `codec:"8,signature,unsigned"` // by `hot_key`. The digest that it signs is the pool's id
	Unknown   codec.Unknown
	Original  codec.Original
}

// ID returns the pool's id. It hashes every operator's record, so keep the result.
func (d PoolDefinition) ID() Digest { return SignedDigest(poolDefinitionFormat, d) }

// WithLatestFold returns a new definition with the latest version of the log, if each of its operators says that it reads that.
func (d PoolDefinition) WithLatestFold() PoolDefinition {
	if !d.HasOldLog() && !slices.ContainsFunc(d.Operators, func(r OperatorRecord) bool { return !r.ReadsLatestFold() }) {
		d.FoldVersion = FoldVersion
	}
	return d
}

// SpecWithGenesis returns the pool's chain spec. A pool that makes a test network's first validators is older than
// that network's genesis time, and its definition has none. Each operator then goes by the time that it has confirmed
// itself.
func (d PoolDefinition) SpecWithGenesis(confirmed uint32) duty.ChainSpec {
	spec := d.ChainSpec
	spec.GenesisTime = cmp.Or(spec.GenesisTime, confirmed)
	return spec
}

// ReaderKey returns the key with which anybody who knows a pool's id may call its operators. Such a caller can read
// the log, and pass on what the guardian or the witnesses have signed.
func ReaderKey(pool Digest) ed25519.PrivateKey {
	seed := sha256.Sum256(append([]byte("splitkey reader key"), pool[:]...))
	return ed25519.NewKeyFromSeed(seed[:])
}

// Sign returns the definition with its hot key and signature.
func (d PoolDefinition) Sign(hotKey ed25519.PrivateKey) (PoolDefinition, error) {
	d.Original = "" // a new signature is on this build's version
	d.HotKey = KeyOf(hotKey)
	d.Signature = Sign(hotKey, d.ID())
	return d, d.Verify()
}

// Verify returns why a definition is malformed, or not as its pool signed it.
func (d PoolDefinition) Verify() error { return d.verify(d.ID(), false) }

func (d PoolDefinition) verify(id Digest, wasVerified bool) error {
	if !d.HotKey.Signed(id, d.Signature) {
		return errors.New("the definition is not as its pool signed it: ask for a new copy")
	}
	if err := cmp.Or(d.CheckTerms(), d.Guardian.Check(d.HotKey)); err != nil {
		return err
	}
	check := OperatorRecord.Verify
	if wasVerified {
		check = OperatorRecord.checkForm
	}
	faults := make([]error, len(d.Operators))
	fanout.Cores(len(faults), func(i int) { faults[i] = d.checkRecord(d.Operators[i], check) })
	operators, taken := Roster{}, map[any]bool{}
	for i, record := range d.Operators {
		if faults[i] == nil && (taken[record.ID] || taken[record.Identity] || taken[record.Name]) {
			faults[i] = operators.CheckFree(record)
		}
		if faults[i] != nil {
			return faults[i]
		}
		taken[record.ID], taken[record.Identity], taken[record.Name] = true, true, true
		operators[record.ID] = record
	}
	if len(operators) < len(d.Operators) {
		return errors.New("it lists an operator twice")
	}
	if _, err := operators.Committee(d.Witnesses); err != nil && d.HasOldLog() {
		return fmt.Errorf("its witnesses: %w", err)
	}
	return nil
}

// HasOldLog reports whether the pool began with a log that witnesses decided. Its lane follows on from that log.
func (d PoolDefinition) HasOldLog() bool { return len(d.Witnesses) > 0 }

// CheckTerms is the part of Verify that needs no key and no operator.
func (d PoolDefinition) CheckTerms() error {
	if d.Withdrawal == (duty.Address{}) {
		return errors.New("the withdrawal address is zero, which would burn the stake")
	}
	if d.FoldVersion != 0 && (d.FoldVersion == 1 || d.HasOldLog()) {
		return fmt.Errorf("its log cannot begin with version %d", d.FoldVersion)
	}
	if err := d.SpecWithGenesis(1).Check(); err != nil {
		return err
	}
	if d.Network.Spec(d.ChainSpec) != d.ChainSpec {
		return errors.New("its chain spec is not the one that is built in for its network")
	}
	return cmp.Or(CheckName(d.Name), CheckDelay(d.Delay), d.Policy.Check(d.ChainSpec))
}

// CheckRecord returns why an operator with this record cannot serve the pool.
func (d PoolDefinition) CheckRecord(record OperatorRecord) error {
	return d.checkRecord(record, OperatorRecord.Verify)
}

func (d PoolDefinition) checkRecord(record OperatorRecord, check func(OperatorRecord) error) error {
	if err := check(record); err != nil {
		return err
	}
	if record.Network != d.Network {
		return fmt.Errorf("%s is on another network than the pool", record.Name)
	}
	return CheckSameSpec(record, d)
}

// LoadPoolDefinition reads and verifies a definition.
func LoadPoolDefinition(path string) (PoolDefinition, error) {
	return loadVerified(path, poolDefinitionFormat)
}

// ReloadPoolDefinition is LoadPoolDefinition for a reader that may have verified the definition before, as wasVerified
// tells by the pool's id. The id covers the founders' signatures, so those are then not checked again.
// The caller must not change what the result's slices and maps hold.
func ReloadPoolDefinition(path string, wasVerified func(pool Digest) bool) (_ PoolDefinition, id Digest, _ error) {
	decoded, err := loadWith(path, poolDefinitionFormat.Kind, decodeOnce)
	if err != nil {
		return PoolDefinition{}, Digest{}, err
	}
	if err := decoded.definition.verify(decoded.id, wasVerified(decoded.id)); err != nil {
		return PoolDefinition{}, Digest{}, fmt.Errorf("%s: %w", path, err)
	}
	return *decoded.definition, decoded.id, nil
}

// lastDecoded spares a start its second reading and hashing of a definition, which grow with its founders.
var lastDecoded atomic.Pointer[decodedDefinition]

type decodedDefinition struct {
	textHash, id Digest
	definition   *PoolDefinition
}

func decodeOnce(text []byte) (*decodedDefinition, error) {
	hash := Digest(sha256.Sum256(text))
	if last := lastDecoded.Load(); last != nil && last.textHash == hash {
		return last, nil
	}
	definition, err := poolDefinitionFormat.DecodeText(text)
	if err != nil {
		return nil, err
	}
	decoded := &decodedDefinition{hash, definition.ID(), definition}
	lastDecoded.Store(decoded)
	return decoded, nil
}

// ParsePoolDefinition verifies and returns the definition in a text form that came from a stranger.
func ParsePoolDefinition(text []byte) (PoolDefinition, error) {
	definition, err := poolDefinitionFormat.DecodeText(text)
	if err != nil {
		return PoolDefinition{}, err
	}
	return *definition, definition.Verify()
}

// Text returns the text form, which Save writes.
func (d PoolDefinition) Text() []byte { return poolDefinitionFormat.EncodeText(&d) }

// Roster holds the records of one pool's operators.
type Roster map[cluster.OperatorID]OperatorRecord

// RosterOf returns the roster of these records.
func RosterOf(records []OperatorRecord) Roster {
	roster := Roster{}
	for _, record := range records {
		roster[record.ID] = record
	}
	return roster
}

// CheckFree fails if another operator of the roster has a record's id, identity or name.
func (r Roster) CheckFree(record OperatorRecord) error {
	for _, other := range r {
		clashes := other.ID == record.ID || other.Identity == record.Identity || other.Name == record.Name
		if clashes && other.Member() != record.Member() {
			return fmt.Errorf("%s (id %d) has the name, id or identity of the pool's operator %s (id %d); "+
				"ask for a record with another", record.Name, record.ID, other.Name, other.ID)
		}
	}
	return nil
}

// Committee returns the committee of these operators.
func (r Roster) Committee(ids []cluster.OperatorID) (Committee, error) {
	committee := make(Committee, len(ids))
	for place, id := range ids {
		record, known := r[id]
		if !known {
			return nil, fmt.Errorf("the pool has not admitted operator %d", id)
		}
		committee[place] = record.Member()
	}
	return committee, committee.Check()
}
