// Package coordinator is the staker's side: it seats validators on committees, and leads the operators through the
// ceremonies that make, move and end them. It keeps one folder, and any command on it can be stopped and run again.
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
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// What a pool's folder holds. Only the key is secret.
const (
	DefinitionFile = "charter.json"
	ClusterFile    = "cluster.json"
	KeyFile        = "pool.vault"
	RegistryFile   = "book.json"
	DepositsDir    = "deposits" // N/deposit_data.json, for each lot
	EvidenceDir    = "evidence" // what cheats have signed

	keyKind, guardianKind = "pool", "guardian"
)

// DefaultTimeout is how long an operator may take over a small request.
const DefaultTimeout = 15 * time.Second

// Beacon is what a pool asks of a beacon node.
type Beacon interface {
	Chain(context.Context) (*duty.Chain, error)
	CurrentSlot(context.Context) (beacon.Slots, error)
	Justified(context.Context) (duty.Epoch, error)
	Validators(context.Context, []tbls.PublicKey) (map[tbls.PublicKey]beacon.ValidatorState, error)
}

// Pool is an open folder. It serves one caller at a time.
type Pool struct {
	Beacon  Beacon // for all but plans, new keys and the status
	Timeout time.Duration
	// Progress is told of each step of a ceremony, and how many validators were dealt with before it.
	Progress func(step string, done, total int)
	// Without lists members that a resharing may leave with no share, even if their committee then has none to spare.
	Without []cluster.OperatorID
	// FirstTime is the staker's word that no copy of this pool has begun to import the keys that it imports.
	FirstTime bool
	// Dial is the seam to the operators.
	Dial func(context.Context, manifest.OperatorRecord) (*keyapi.Conn, error)

	dir        string
	lock       io.Closer
	definition manifest.PoolDefinition
	key        ed25519.PrivateKey
	guardian   ed25519.PrivateKey
	registry   *registry
}

// Founding is what a new pool needs.
type Founding struct {
	Definition                 manifest.PoolDefinition // with no keys yet
	GuardianFile               string                  // best on another disk
	Password, GuardianPassword vault.Password
	Cost                       vault.Cost
}

// Init makes a pool's two keys and its charter. After an interruption it goes on with the keys that are there.
func Init(dir string, f Founding) (manifest.PoolDefinition, error) {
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
	if _, err := f.Definition.Sign(key, guardian); err != nil {
		return manifest.PoolDefinition{}, err // before anything is written
	}
	if guardian, err = keepKey(f.GuardianFile, guardianKind, f.GuardianPassword, f.Cost, guardian); err != nil {
		return manifest.PoolDefinition{}, err
	}
	if key, err = keepKey(filepath.Join(dir, KeyFile), keyKind, f.Password, f.Cost, key); err != nil {
		return manifest.PoolDefinition{}, err
	}
	definition, err := f.Definition.Sign(key, guardian)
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

// keepKey stores a new key, or returns the one that the file holds.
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
	p := &Pool{dir: dir, Timeout: DefaultTimeout, Progress: func(string, int, int) {}}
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

// Close lets go of the folder.
func (p *Pool) Close() error { return p.lock.Close() }

// Definition returns what the pool hands to its operators.
func (p *Pool) Definition() manifest.PoolDefinition { return p.definition }

// UnlockGuardian brings in the second key, without which no operator lets a share move.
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
	conn, err := p2p.Call(ctx, record.Address, record.Identity[:], p.definition.Network.GenesisValidatorsRoot, p.key)
	if err != nil {
		return nil, err
	}
	return keyapi.Over(conn)
}

// moment is where the chain stands.
type moment struct {
	*duty.Chain
	begun     bool
	slot      duty.Slot
	justified duty.Epoch
}

func (m moment) epoch() duty.Epoch { return m.EpochOf(m.slot) }

func (p *Pool) now(ctx context.Context) (m moment, err error) {
	if p.Beacon == nil {
		return m, errors.New("this needs a beacon node: name one with --beacon")
	}
	ctx, cancel := context.WithTimeout(ctx, max(p.Timeout, DefaultTimeout))
	defer cancel()
	if m.Chain, err = p.Beacon.Chain(ctx); err != nil {
		return m, fmt.Errorf("the beacon node: %w", err)
	}
	if want := p.definition.Network.GenesisValidatorsRoot; m.GenesisValidatorsRoot != want {
		return m, fmt.Errorf("the beacon node is on network %v, and the pool on %v", m.GenesisValidatorsRoot, want)
	}
	slots, err := p.Beacon.CurrentSlot(ctx)
	if err != nil {
		return m, fmt.Errorf("the beacon node: %w", err)
	}
	m.slot = slots.Latest
	byClock, started := m.SlotAt(time.Now())
	if m.begun = started || m.slot > 0; !m.begun {
		return m, nil
	}
	if byClock > m.slot+1 || m.slot > byClock+1 {
		return m, fmt.Errorf("the beacon node is in slot %d, but our clock says %d: check both clocks", m.slot, byClock)
	}
	if m.justified, err = p.Beacon.Justified(ctx); err != nil {
		return m, fmt.Errorf("the beacon node: %w", err)
	}
	return m, nil
}
