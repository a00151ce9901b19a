package folder

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// InitOptions is what a new pool needs.
type InitOptions struct {
	// FirstFold has the log begin with version 1, whatever the operators read. It is for tests of an upgrade.
	FirstFold bool
	// Definition has no hot key yet.
	Definition manifest.PoolDefinition
	// GuardianFile, if set, is where Init makes the guardian's only key. Otherwise the definition names the guardian.
	GuardianFile               string
	Password, GuardianPassword vault.Password
	Cost                       vault.Cost
	// Files are further files for the folder, by name. The pool exists only once they do.
	Files map[string][]byte
}

const fewestOperators = 4

// newGuardianPrefix begins the name of an empty file, which Init keeps in the folder while it works.
// The name ends with the key of the guardian that Init makes, so that a second Init can tell it from another pool's.
const newGuardianPrefix = "new-guardian-"

// BeganGuardian reports whether an Init in this folder was interrupted, and may have made a guardian.
func BeganGuardian(dir string) bool { return len(newGuardianNotes(dir)) > 0 }

func newGuardianNotes(dir string) (paths []string) {
	entries, _ := os.ReadDir(dir) // a new pool may have no folder yet
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), newGuardianPrefix) {
			paths = append(paths, filepath.Join(dir, entry.Name()))
		}
	}
	return paths
}

// keepGuardian makes a new pool's guardian, or returns the one that an interrupted Init has made.
func keepGuardian(dir string, options InitOptions) (ed25519.PrivateKey, error) {
	noteOf := func(key ed25519.PrivateKey) string {
		return filepath.Join(dir, fmt.Sprintf("%s%x", newGuardianPrefix, key.Public()))
	}
	key := newKey()
	if !exists(options.GuardianFile) {
		if err := disk.Save(noteOf(key), nil); err != nil {
			return nil, err
		}
	}
	key, err := keepKey(key, options.GuardianFile, guardianKind, options.GuardianPassword, options.Cost)
	if err == nil && BeganGuardian(dir) && !exists(noteOf(key)) {
		return nil, fmt.Errorf("%s exists already and may be another pool's, so no pool was made: "+
			"name a new file with --guardian", options.GuardianFile)
	}
	return key, err
}

// Init makes the hot key, the payer and the pool definition. After an interruption, Init keeps the keys that it had written.
func Init(dir string, options InitOptions) (manifest.PoolDefinition, error) {
	var none manifest.PoolDefinition
	if err := Check(dir); err != nil {
		return none, err
	}
	lock, err := disk.Lock(dir)
	if err != nil {
		return none, err
	}
	defer func() { _ = lock.Close() }()
	if exists(filepath.Join(dir, DefinitionFile)) {
		return none, fmt.Errorf("%s holds a pool already; it was left as it is", dir)
	}
	if exists(filepath.Join(dir, StoreFile)) {
		return none, fmt.Errorf("%s has a %s but no %s: restore that from a backup, "+
			"or from any operator's pools folder",
			dir, StoreFile, DefinitionFile)
	}

	definition := options.Definition
	if !options.FirstFold {
		definition = definition.WithLatestFold()
	}
	if len(definition.Operators) < fewestOperators {
		return none, errors.New("a pool needs four operators, which is the smallest committee")
	}
	sign := func(hotKey, guardian ed25519.PrivateKey) (manifest.PoolDefinition, error) {
		if options.GuardianFile != "" {
			definition.Guardian = manifest.Guardian{Threshold: 1, Keys: []manifest.Key{manifest.KeyOf(guardian)}}
		}
		return definition.Sign(hotKey)
	}
	// A bad definition is refused before anything is written.
	if _, err := sign(newKey(), newKey()); err != nil {
		return none, err
	}

	var guardian ed25519.PrivateKey
	if options.GuardianFile != "" {
		guardian, err = keepGuardian(dir, options)
		if err != nil {
			return none, err
		}
	}
	hotKey, err := keepKey(newKey(), filepath.Join(dir, KeyFile), hotKind, options.Password, options.Cost)
	if err != nil {
		return none, err
	}
	if _, err := keepKey(newKey(), filepath.Join(dir, PayerFile), payerKind, options.Password, options.Cost); err != nil {
		return none, err
	}
	definition, err = sign(hotKey, guardian)
	if err != nil {
		return none, err
	}
	for name, data := range options.Files {
		if err := disk.Save(filepath.Join(dir, name), data); err != nil {
			return none, err
		}
	}
	if err := manifest.Save(filepath.Join(dir, DefinitionFile), definition); err != nil {
		return none, err
	}
	for _, path := range newGuardianNotes(dir) {
		_ = os.Remove(path) // beside a definition, it means nothing
	}
	return definition, nil
}
