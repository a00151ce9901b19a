package folder

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// The kinds of vault.
const (
	hotKind      = "pool"
	guardianKind = "guardian"
	payerKind    = "payer"
)

var signingKeyFormat = codec.Define[signingKey]("signing key", 1) // all that `pool.vault` or the guardian's vault holds

// signingKey is what the vault of the hot key, of a guardian key or of the payer holds.
type signingKey struct {
	Seed    [ed25519.SeedSize]byte `codec:"1,seed"` // of an Ed25519 key. Secret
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

// CheckPassword fails unless a password opens a folder's hot key.
func CheckPassword(dir string, password vault.Password) error {
	_, err := loadKey(filepath.Join(dir, KeyFile), hotKind, password)
	return err
}

func (f *Folder) loadHotKeys() (err error) {
	if f.hotKey, err = f.loadHotKey(KeyFile); err == nil {
		f.nextKey, err = f.loadHotKey(NextKeyFile)
	}
	return err
}

// loadHotKey returns nil if there is no such file. Beside a Reader, another command may be renaming it.
func (f *Folder) loadHotKey(file string) (ed25519.PrivateKey, error) {
	key, err := loadKey(f.Path(file), hotKind, f.access.Password)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return key, err
}

// findHotKey is FollowHotKey for a Reader beside another command, which may be changing the key. It moves no file.
func (f *Folder) findHotKey(named manifest.Key) error {
	for _, file := range []string{NextKeyFile, draftedKeyFile(named), KeyFile} { // the order in which a key moves
		key, err := f.loadHotKey(file)
		if err != nil {
			return err
		}
		if isKey(key, named) {
			f.hotKey = key
			break
		}
	}
	return nil
}

func isKey(private ed25519.PrivateKey, public manifest.Key) bool {
	return private != nil && manifest.KeyOf(private) == public
}

// HotKey returns the folder's hot key, or nil. The guardian may have named another since.
func (f *Folder) HotKey() ed25519.PrivateKey { return f.hotKey }

// HasHotKey reports whether the folder's hot key is this one.
func (f *Folder) HasHotKey(named manifest.Key) bool { return isKey(f.hotKey, named) }

// draftedKeyFile holds a key that a draft has named, or that was the hot key before.
func draftedKeyFile(key manifest.Key) string { return fmt.Sprintf("pool.%x.vault", key[:8]) }

// FollowHotKey makes the key that the log names the folder's hot key, if the folder has it in another vault.
// The key that it replaces is set aside and not deleted, since a reorg can bring that one back.
func (f *Folder) FollowHotKey(named manifest.Key) error {
	if f.Keyless() || f.HasHotKey(named) {
		return nil
	}
	if f.isBeside {
		return f.findHotKey(named)
	}
	key, file := f.nextKey, NextKeyFile
	if !isKey(key, named) {
		file = draftedKeyFile(named)
		if !exists(f.Path(file)) {
			return nil
		}
		var err error
		if key, err = loadKey(f.Path(file), hotKind, f.access.Password); err != nil || !isKey(key, named) {
			return err
		}
	}
	notes, err := f.Notes() // by the key that has signed them
	if err != nil {
		return err
	}
	if f.hotKey != nil {
		if err := f.rename(KeyFile, draftedKeyFile(manifest.KeyOf(f.hotKey))); err != nil {
			return err
		}
	}
	if err := f.rename(file, KeyFile); err != nil {
		return err
	}
	signer := named
	if f.hotKey != nil {
		signer = manifest.KeyOf(f.hotKey)
	}
	f.hotKey = key
	if file == NextKeyFile {
		f.nextKey = nil
	}
	return errors.Join(notes.save(), f.handOverCustomers(signer))
}

func (f *Folder) rename(from, to string) error {
	dir, err := disk.OS(f.dir)
	if err != nil {
		return err
	}
	if err := dir.Rename(from, to); err != nil {
		return err
	}
	return dir.SyncDir()
}

// MakeNextKey stores a new key before any mandate names it, so that no interruption can lose a key that is in force.
// An earlier next key may have been stolen with the folder. It is set aside, since its draft may yet be signed.
func (f *Folder) MakeNextKey(cost vault.Cost) (manifest.Key, error) {
	if err := disk.CheckReplaceable(f.Path(KeyFile)); err != nil { // or the key could not become the hot key
		return manifest.Key{}, err
	}
	if f.hotKey == nil && f.nextKey == nil && exists(f.Path(PayerFile)) { // no other vault has tried the password
		if _, err := f.PayerSecret(); err != nil {
			return manifest.Key{}, err
		}
	}
	if f.nextKey != nil {
		if err := f.rename(NextKeyFile, draftedKeyFile(manifest.KeyOf(f.nextKey))); err != nil {
			return manifest.Key{}, err
		}
		f.nextKey = nil
	}
	key, err := keepKey(newKey(), f.Path(NextKeyFile), hotKind, f.access.Password, cost)
	if err != nil {
		return manifest.Key{}, err
	}
	f.nextKey = key
	return manifest.KeyOf(key), nil
}

// PayerSecret returns the secret of the account that pays for the pool's records. It makes one if the folder has none.
// The account has a vault of its own, so that its ether outlasts a change of the hot key.
func (f *Folder) PayerSecret() ([]byte, error) {
	if f.Keyless() || f.isBeside && !exists(f.Path(PayerFile)) {
		return nil, errors.New("a folder that is only read sends nothing")
	}
	if f.payer != nil {
		return f.payer.Seed(), nil
	}
	path := f.Path(PayerFile)
	open := func() (ed25519.PrivateKey, error) { return loadKey(path, payerKind, f.access.Password) }
	if !exists(path) {
		open = func() (ed25519.PrivateKey, error) {
			return keepKey(newKey(), path, payerKind, f.access.Password, f.access.Cost)
		}
	}
	key, err := open()
	if err != nil {
		return nil, err
	}
	f.payer = key
	return key.Seed(), nil
}

// MayHavePaid reports whether the folder is open for a change, and has an account from which transactions may be on their way.
func (f *Folder) MayHavePaid() bool {
	return !f.ReadOnly() && !f.access.Reader && exists(f.Path(PayerFile))
}
