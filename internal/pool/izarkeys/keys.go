// Package izarkeys is the pool's side of the ceremony that makes a validator's leanXMSS key: it has the members begin,
// follows them, and abandons what is blocked. It keeps each finished key in the pool's folder, with a copy of its table.
// The pool sees no secret, and no message of the ceremony.
package izarkeys

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/izar"
	"github.com/splitkey/splitkey/internal/keys/ceremony"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

const extension = ".certificate"

var keyFormat = codec.Define[Key]("finished leanXMSS key", 1) // in a pool's `izar/KEY.certificate`

// Key is a finished key. All of it is public.
type Key struct {
	Certificate izarkey.Certificate `codec:"1,certificate"`         // signed by all four
	ChainID     uint64              `codec:"2,chain_id"`            // which the proof names
	Possession  []byte              `codec:"3,proof_of_possession"` // the signature at leaf 0

	registration izar.Registration `codec:"-"`
}

// Validator returns the validator's BLS key.
func (k *Key) Validator() tbls.PublicKey { return k.Certificate.Charter.Validator }

// Registration returns what the withdrawal address must send, but for the cap.
func (k *Key) Registration() izar.Registration { return k.registration }

func (k *Key) verify() error {
	if err := k.Certificate.Verify(); err != nil {
		return err
	}
	registration, err := ceremony.Registration(&k.Certificate, k.ChainID, k.Possession)
	if err == nil {
		k.registration = *registration
	}
	return err
}

// Lineups fails unless a log has the key's makers as its validator's committee. Any four keys can sign a certificate.
func (k *Key) Lineups(poolDir string, log *poolstate.State, v *poolstate.Validator) (izarkey.Lineups, error) {
	lineups, err := k.Certificate.Lineups(log, v)
	if err != nil {
		return nil, fmt.Errorf("%s: %w. Never register that key: move the file away, and find out who has put it there",
			pathOf(poolDir, k.Validator()), err)
	}
	return lineups, nil
}

// TablePath returns where a pool's folder has its copy of the key's table.
func (k *Key) TablePath(poolDir string) string {
	return izarkey.TablesIn(poolDir).TablePath(k.Certificate.Key)
}

func pathOf(poolDir string, validator tbls.PublicKey) string {
	return filepath.Join(poolDir, izarkey.Dir, validator.String()+extension)
}

// Save puts the key into a pool's folder. It never replaces another key of the validator, since that may be registered.
func (k *Key) Save(poolDir string) error {
	if err := k.verify(); err != nil {
		return err
	}
	path := pathOf(poolDir, k.Validator())
	if saved, err := load(path); err == nil && saved.Certificate.Key != k.Certificate.Key {
		return fmt.Errorf("the members show another leanXMSS key than %s has", path)
	}
	return disk.Save(path, keyFormat.Encode(k))
}

// Load returns the finished keys in a pool's folder, verified, in the order of the validators' BLS keys.
func Load(poolDir string) (keys []Key, _ error) {
	dir := filepath.Join(poolDir, izarkey.Dir)
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, "0x") && strings.HasSuffix(name, extension) {
			path := filepath.Join(dir, name)
			k, err := load(path)
			if err != nil {
				return nil, fmt.Errorf("%s: %w; `splitkey pool izar create` fetches it again from the members", path, err)
			}
			if path == pathOf(poolDir, k.Validator()) { // and is not a person's copy of that file
				keys = append(keys, *k)
			}
		}
	}
	return keys, nil
}

func load(path string) (*Key, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	k, err := keyFormat.Decode(encoded)
	if err != nil {
		return nil, err
	}
	return k, k.verify()
}
