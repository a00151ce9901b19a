package coordinator

import (
	"crypto/ed25519"
	"fmt"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// InitOptions is what a new pool needs.
type InitOptions struct {
	// Definition has no hot key yet. If it names no witnesses, Init chooses them.
	Definition manifest.PoolDefinition
	// GuardianFile, if set, is where Init makes the guardian's only key. Otherwise the definition names the guardian.
	GuardianFile               string
	Password, GuardianPassword vault.Password
	Cost                       vault.Cost
}

// Init makes the hot key and the pool definition. After an interruption, Init keeps the keys that it had written.
func Init(dir string, options InitOptions) (manifest.PoolDefinition, error) {
	var none manifest.PoolDefinition
	if err := CheckFolder(dir); err != nil {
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
	if len(definition.Witnesses) == 0 {
		definition.Witnesses, err = chooseWitnesses(definition.Operators, nil, poollog.Placement{})
		if err != nil {
			return none, err
		}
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
		guardian, err = keepKey(options.GuardianFile, guardianKind, options.GuardianPassword, options.Cost)
		if err != nil {
			return none, err
		}
	}
	hotKey, err := keepKey(filepath.Join(dir, KeyFile), hotKind, options.Password, options.Cost)
	if err != nil {
		return none, err
	}
	definition, err = sign(hotKey, guardian)
	if err != nil {
		return none, err
	}
	return definition, manifest.Save(filepath.Join(dir, DefinitionFile), definition)
}
