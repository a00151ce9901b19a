package coordinator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// The contents of a pool's folder. Only KeyFile is secret.
const (
	DefinitionFile = "definition.json"
	ClusterFile    = "cluster.json"
	KeyFile        = "pool.vault"
	RegistryFile   = "registry.json"
	DepositsDir    = "deposits" // holds N/deposit_data.json for each deposit batch
	EvidenceDir    = "evidence" // holds what Byzantine operators have signed

	keyKind, guardianKind = "pool", "guardian"
)

// DefaultTimeout is how long an operator may take over a small request.
const DefaultTimeout = 15 * time.Second

// Beacon is what a pool asks of a beacon node.
type Beacon interface {
	Chain(context.Context) (*duty.Chain, error)
	CurrentSlot(context.Context) (beacon.Slots, error)
	Justified(ctx context.Context, present duty.Epoch) (duty.Epoch, error)
	Validators(context.Context, []tbls.PublicKey) (map[tbls.PublicKey]beacon.ValidatorState, error)
}

// Pool is a pool's folder, unlocked. It is not safe for concurrent use.
type Pool struct {
	Beacon  Beacon // needed for imports, resharings and exits
	Timeout time.Duration
	// Progress is called as each stage of a command begins, with how many validators earlier batches have finished.
	Progress func(step string, done, total int)
	// Without lists members that a resharing may leave with no share, even if their committee then has no share to spare.
	Without []cluster.OperatorID
	// FirstTime is the staker's word that no copy of this pool has ever begun to import the keys that are given to Import.
	FirstTime bool
	// Sockets is the network over which Dial reaches operators.
	Sockets sockets.Network
	// Dial connects to an operator. Tests replace it.
	Dial func(context.Context, manifest.OperatorRecord) (*keyapi.Conn, error)

	dir        string
	lock       io.Closer
	definition manifest.PoolDefinition
	key        ed25519.PrivateKey
	guardian   ed25519.PrivateKey
	registry   *registry
}

// InitOptions is what a new pool needs.
type InitOptions struct {
	Definition                 manifest.PoolDefinition // with no keys yet
	GuardianFile               string                  // best on another disk
	Password, GuardianPassword vault.Password
	Cost                       vault.Cost
}

// CheckOldNames fails if a folder has a pool's file only under the name that older builds gave it.
// Such a folder would otherwise look like no pool, or like a pool with no validators.
func CheckOldNames(dir string) error {
	exists := func(name string) bool {
		_, err := os.Stat(filepath.Join(dir, name))
		return err == nil
	}
	for _, name := range []struct{ old, current string }{{"charter.json", DefinitionFile}, {"book.json", RegistryFile}} {
		if exists(name.old) && !exists(name.current) {
			return fmt.Errorf("%s is from an older build, and this build needs %s in a newer format; nothing was changed: "+
				"run the build that wrote it, or make a new pool in another folder", filepath.Join(dir, name.old), name.current)
		}
	}
	return nil
}

// Init makes the pool key, the guardian key and the pool definition. After an interruption, Init keeps the keys that it had written.
func Init(dir string, options InitOptions) (manifest.PoolDefinition, error) {
	if err := CheckOldNames(dir); err != nil {
		return manifest.PoolDefinition{}, err
	}
	lock, err := disk.Lock(dir)
	if err != nil {
		return manifest.PoolDefinition{}, err
	}
	defer func() { _ = lock.Close() }()
	if _, err := os.Stat(filepath.Join(dir, DefinitionFile)); err == nil {
		return manifest.PoolDefinition{}, fmt.Errorf("%s holds a pool already; it was left as it is", dir)
	}
	_, key, _ := ed25519.GenerateKey(nil)
	_, guardian, _ := ed25519.GenerateKey(nil)
	if _, err := options.Definition.Sign(key, guardian); err != nil {
		return manifest.PoolDefinition{}, err // a bad definition is refused before anything is written
	}
	if guardian, err = keepKey(options.GuardianFile, guardianKind, options.GuardianPassword, options.Cost, guardian); err != nil {
		return manifest.PoolDefinition{}, err
	}
	if key, err = keepKey(filepath.Join(dir, KeyFile), keyKind, options.Password, options.Cost, key); err != nil {
		return manifest.PoolDefinition{}, err
	}
	definition, err := options.Definition.Sign(key, guardian)
	if _, statErr := os.Stat(filepath.Join(dir, RegistryFile)); err == nil && statErr == nil {
		return definition, fmt.Errorf("%s has a %s but no %s: restore that from a backup, or from any operator's pools folder", dir, RegistryFile, DefinitionFile)
	}
	if err == nil {
		err = manifest.Save(filepath.Join(dir, DefinitionFile), definition)
	}
	return definition, err
}

var signingKeyFormat = codec.Define[signingKey]("signing key", 1)

// signingKey is what the vault of the pool's key, or of its guardian's key, holds.
type signingKey struct {
	Seed    [ed25519.SeedSize]byte `codec:"1,seed"`
	Unknown codec.Unknown
}

// keepKey stores a new key. If the file exists, keepKey returns the key in that file instead.
func keepKey(path, kind string, password vault.Password, cost vault.Cost, key ed25519.PrivateKey) (ed25519.PrivateKey, error) {
	folder, err := disk.OS(filepath.Dir(path))
	if err == nil {
		_, err = vault.Create(folder, filepath.Base(path), kind, password, cost, signingKeyFormat.Encode(&signingKey{Seed: [ed25519.SeedSize]byte(key.Seed())}))
	}
	if errors.Is(err, vault.ErrExists) {
		return loadKey(path, kind, password)
	}
	return key, err
}

func loadKey(path, kind string, password vault.Password) (ed25519.PrivateKey, error) {
	if _, err := os.Stat(path); err != nil {
		return nil, fmt.Errorf("the %s key: %w", kind, err)
	}
	folder, err := disk.OS(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	_, contents, err := vault.Open(folder, filepath.Base(path), kind, password)
	if err != nil {
		return nil, fmt.Errorf("the %s key: %w", kind, err)
	}
	key, err := signingKeyFormat.Decode(contents)
	if err != nil {
		return nil, fmt.Errorf("the %s key in %s: %w", kind, path, err)
	}
	return ed25519.NewKeyFromSeed(key.Seed[:]), nil
}

// Open unlocks a pool, and holds its folder until Close.
func Open(dir string, password vault.Password) (_ *Pool, err error) {
	if err := CheckOldNames(dir); err != nil {
		return nil, err
	}
	p := &Pool{dir: dir, Sockets: sockets.TCP, Timeout: DefaultTimeout, Progress: func(string, int, int) {}}
	p.Dial = p.dial
	if p.definition, err = manifest.LoadPoolDefinition(p.path(DefinitionFile)); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no pool: name its folder, or make one with `splitkey pool init`", dir)
	} else if err != nil {
		return nil, err
	}
	if p.key, err = loadKey(p.path(KeyFile), keyKind, password); err != nil {
		return nil, err
	}
	if manifest.KeyOf(p.key) != p.definition.Key {
		return nil, fmt.Errorf("%s is the key of another pool than %s", KeyFile, p.definition.Name)
	}
	if p.lock, err = disk.Lock(dir); err != nil {
		return nil, err
	}
	if err := p.loadRegistry(); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

// Close unlocks the folder for other processes.
func (p *Pool) Close() error { return p.lock.Close() }

// Definition returns what the pool hands to its operators.
func (p *Pool) Definition() manifest.PoolDefinition { return p.definition }

// ConfirmChainSpec signs the definition again, with a chain spec that a person has confirmed.
// That takes the guardian key. Operators need not take the new definition: they know a pool by its keys.
func (p *Pool) ConfirmChainSpec(spec duty.ChainSpec) error {
	if p.guardian == nil {
		return errNoGuardian
	}
	definition := p.definition
	definition.ConfirmedSpec = spec
	definition, err := definition.Sign(p.key, p.guardian)
	if err != nil {
		return err
	}
	if err := manifest.Save(p.path(DefinitionFile), definition); err != nil {
		return err
	}
	p.definition = definition
	return p.saveWithCluster()
}

// UnlockGuardian loads the guardian key. Operators refuse a resharing without that key's signature.
func (p *Pool) UnlockGuardian(path string, password vault.Password) error {
	guardian, err := loadKey(path, guardianKind, password)
	if err != nil {
		return err
	}
	if manifest.KeyOf(guardian) != p.definition.Guardian {
		return fmt.Errorf("%s is the guardian of another pool than %s", path, p.definition.Name)
	}
	p.guardian = guardian
	return nil
}

func (p *Pool) path(name ...string) string { return filepath.Join(p.dir, filepath.Join(name...)) }

func (p *Pool) dial(ctx context.Context, record manifest.OperatorRecord) (*keyapi.Conn, error) {
	network := p.definition.Network.GenesisValidatorsRoot
	conn, err := p2p.Call(ctx, p.Sockets, record.Address, record.Identity[:], network, p.key)
	if err != nil {
		return nil, err
	}
	return keyapi.Over(conn)
}

// chainState is the chain's present slot and justified epoch, as the beacon node reports them.
type chainState struct {
	*duty.Chain
	begun     bool
	slot      duty.Slot
	justified duty.Epoch
}

func (state chainState) epoch() duty.Epoch { return state.EpochOf(state.slot) }

// Chain returns the pool's chain, once a beacon node has agreed with it.
func (p *Pool) Chain(ctx context.Context) (*duty.Chain, error) {
	if p.Beacon == nil {
		return nil, errors.New("this needs a beacon node: name one with --beacon")
	}
	chain, err := p.Beacon.Chain(ctx)
	if errors.Is(err, beacon.ErrNoChainSpec) {
		return nil, fmt.Errorf("%w: run `splitkey pool confirm-chain-spec`", beacon.ErrNoChainSpec)
	}
	if err != nil {
		return nil, fmt.Errorf("the beacon node: %w", err)
	}
	if want := p.definition.Network.GenesisValidatorsRoot; chain.GenesisValidatorsRoot != want {
		return nil, fmt.Errorf("the beacon node is on network %v, and the pool on %v",
			chain.GenesisValidatorsRoot, want)
	}
	return chain, nil
}

func (p *Pool) now(ctx context.Context) (state chainState, err error) {
	ctx, cancel := context.WithTimeout(ctx, max(p.Timeout, DefaultTimeout))
	defer cancel()
	state.Chain, err = p.Chain(ctx)
	if err != nil {
		return state, err
	}
	slots, err := p.Beacon.CurrentSlot(ctx)
	if err != nil {
		return state, fmt.Errorf("the beacon node: %w", err)
	}
	state.slot = slots.Latest
	byClock, started := state.SlotAt(time.Now())
	if state.begun = started || state.slot > 0; !state.begun {
		return state, nil
	}
	if byClock > state.slot+1 || state.slot > byClock+1 {
		return state, fmt.Errorf("the beacon node is in slot %d, but our clock says %d: check both clocks", state.slot, byClock)
	}
	if state.justified, err = p.Beacon.Justified(ctx, state.epoch()); err != nil {
		return state, fmt.Errorf("the beacon node: %w", err)
	}
	return state, nil
}
