package coordinator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// The kinds of vault.
const (
	hotKind      = "pool"
	guardianKind = "guardian"
)

var signingKeyFormat = codec.Define[signingKey]("signing key", 1)

// signingKey is what the vault of the hot key, or of a guardian key, holds.
type signingKey struct {
	Seed    [ed25519.SeedSize]byte `codec:"1,seed"`
	Unknown codec.Unknown
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // never fails
	return key
}

// keepKey stores a new key. If the file exists, keepKey returns the key in that file instead.
func keepKey(
	key ed25519.PrivateKey, path, kind string, password vault.Password, cost vault.Cost,
) (ed25519.PrivateKey, error) {
	folder, err := disk.OS(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	contents := signingKeyFormat.Encode(&signingKey{Seed: [ed25519.SeedSize]byte(key.Seed())})
	_, err = vault.Create(folder, filepath.Base(path), kind, password, cost, contents)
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

// MakeGuardianKey makes a guardian key in a file, and returns its public half.
// It keeps a key that the file has already.
func MakeGuardianKey(path string, password vault.Password, cost vault.Cost) (manifest.Key, error) {
	key, err := keepKey(newKey(), path, guardianKind, password, cost)
	if err != nil {
		return manifest.Key{}, err
	}
	return manifest.KeyOf(key), nil
}

// LoadGuardianKey opens the file of one guardian key.
func LoadGuardianKey(path string, password vault.Password) (ed25519.PrivateKey, error) {
	return loadKey(path, guardianKind, password)
}

// UnlockGuardian puts one of the guardian's keys at hand, to sign the mandates of the commands that follow.
func (p *Pool) UnlockGuardian(path string, password vault.Password) error {
	key, err := LoadGuardianKey(path, password)
	if err == nil {
		p.guardians = append(p.guardians, key)
		p.guardianFiles = append(p.guardianFiles, path)
	}
	return err
}

func (p *Pool) loadHotKeys() (err error) {
	if exists(p.path(KeyFile)) {
		p.key, err = loadKey(p.path(KeyFile), hotKind, p.password)
	}
	if err == nil && exists(p.path(NextKeyFile)) {
		p.nextKey, err = loadKey(p.path(NextKeyFile), hotKind, p.password)
	}
	return err
}

func isKey(private ed25519.PrivateKey, public manifest.Key) bool {
	return private != nil && manifest.KeyOf(private) == public
}

// ErrNotHot says that the folder's key may not carry out mandates.
var ErrNotHot = errors.New("this folder does not have the hot key that the guardian has named last")

// CheckHotKey fails unless the operators obey this folder's key, as far as we know.
func (p *Pool) CheckHotKey() error {
	if isKey(p.key, p.log.HotKey().Key) {
		return nil
	}
	if p.log.HotKey().Key == (manifest.Key{}) {
		return fmt.Errorf("%w: the new guardian has yet to name one, with `splitkey pool hot-key`", ErrNotHot)
	}
	return fmt.Errorf("%w, which is %v. Copy %s from the folder that has it, "+
		"or make a new one with `splitkey pool hot-key`. "+
		"If nobody of yours named that key, the guardian's keys are stolen: see `splitkey pool status` at once",
		ErrNotHot, p.log.HotKey().Key, KeyFile)
}

// promoteNextKey makes the next key this folder's hot key, once the guardian has named it.
// The guardian may name the key of an earlier draft instead.
func (p *Pool) promoteNextKey() error {
	named := p.log.HotKey().Key
	key, file := p.nextKey, NextKeyFile
	if !isKey(key, named) {
		file = draftedKeyFile(named)
		if p.readOnly || isKey(p.key, named) || !exists(p.path(file)) {
			return nil
		}
		var err error
		if key, err = loadKey(p.path(file), hotKind, p.password); err != nil || !isKey(key, named) {
			return err
		}
	}
	folder, err := disk.OS(p.dir)
	if err != nil {
		return err
	}
	if err := folder.Rename(file, KeyFile); err != nil {
		return err
	}
	p.key = key
	p.writer.Key = key
	if file == NextKeyFile {
		p.nextKey = nil
	}
	return errors.Join(folder.SyncDir(), p.saveSeal())
}

// draftedKeyFile holds a key that was the next one, until another draft was made.
func draftedKeyFile(key manifest.Key) string { return fmt.Sprintf("pool.%x.vault", key[:8]) }

// setNextKeyAside does not delete it: its draft may yet be signed, and the operators would then obey no other key.
func (p *Pool) setNextKeyAside() error {
	folder, err := disk.OS(p.dir)
	if err != nil {
		return err
	}
	if err := folder.Rename(NextKeyFile, draftedKeyFile(manifest.KeyOf(p.nextKey))); err != nil {
		return err
	}
	p.nextKey = nil
	return folder.SyncDir()
}

// makeNextKey stores a key before any mandate names it, so that no interruption can lose a key that is in force.
func (p *Pool) makeNextKey(cost vault.Cost) (manifest.Key, error) {
	if err := disk.CheckReplaceable(p.path(KeyFile)); err != nil { // or the key could not be promoted
		return manifest.Key{}, err
	}
	key, err := keepKey(newKey(), p.path(NextKeyFile), hotKind, p.password, cost)
	if err != nil {
		return manifest.Key{}, err
	}
	p.nextKey = key
	return manifest.KeyOf(key), nil
}

// ReplaceHotKey makes a new hot key, and has the guardian name it. That takes no vote, no delay and no old hot key.
func (p *Pool) ReplaceHotKey(ctx context.Context, cost vault.Cost) (manifest.Key, error) {
	if err := p.ReadLog(ctx); err != nil {
		return manifest.Key{}, err
	}
	// A next key that no waiting takeover names is from an unused draft, and may have been stolen with the folder.
	takeover := p.log.WaitingTakeover()
	if p.nextKey != nil && (takeover == nil || !isKey(p.nextKey, takeover.Takeover.HotKey)) {
		if err := p.setNextKeyAside(); err != nil {
			return manifest.Key{}, err
		}
	}
	key, err := p.makeNextKey(cost)
	if err != nil {
		return key, err
	}
	order := poollog.HotKey{Number: p.writer.NextNumber(), Key: key}
	return key, p.order(ctx, poollog.Order{HotKey: &order})
}
