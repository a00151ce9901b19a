// Package manifest holds the public statements that operators and pools sign: who an operator is, what a pool
// is, and who holds a validator's shares. Each can be checked offline, with nothing but its own contents.
package manifest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/typed"
)

type (
	// Key is an Ed25519 public key.
	Key [ed25519.PublicKeySize]byte
	// Signature is an Ed25519 signature. Zero stands for none.
	Signature [ed25519.SignatureSize]byte
	// Digest names a statement, and is what gets signed.
	Digest [sha256.Size]byte
)

// KeyOf returns a private key's public half.
func KeyOf(private ed25519.PrivateKey) Key { return Key(private.Public().(ed25519.PublicKey)) }

// Hash returns the digest of a statement's record. The record's kind and version keep one statement from passing for another.
func Hash[T any](format codec.Format[T], statement T) Digest { return hashOf(format, &statement) }

func hashOf[T any](format codec.Format[T], statement *T) Digest {
	room := hashRooms.Get().(*hashRoom)
	defer hashRooms.Put(room)
	return sha256.Sum256(format.Append(room[:0], statement))
}

// hashRoom holds most records. A large operator hashes a sharing for each seat, and would else make gigabytes of garbage.
type hashRoom [4096]byte

var hashRooms = sync.Pool{New: func() any { return new(hashRoom) }}

// SignedDigest returns what the signatures inside a lasting record are on. A record that was read in an earlier version
// is hashed in that version: see codec.Original.
func SignedDigest[T any](format codec.Format[T], statement T) Digest {
	return Hash(format, format.Unsigned(statement))
}

// Sign signs a digest.
func Sign(private ed25519.PrivateKey, d Digest) Signature {
	return Signature(ed25519.Sign(private, d[:]))
}

// Load reads a file of one format, and leaves the checking of its signatures to the caller.
func Load[T any](path string, format codec.Format[T]) (*T, error) {
	return loadWith(path, format.Kind, format.DecodeText)
}

func loadWith[T any](path, kind string, decode func([]byte) (*T, error)) (*T, error) {
	data, err := typed.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the %s: %w", kind, err)
	}
	read, err := decode(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return read, nil
}

// Save writes a file as JSON, atomically and durably. The contents are in one of Ethereum's formats,
// or are a record that has a text form.
func Save(path string, contents any) error {
	if record, ok := contents.(interface{ Text() []byte }); ok {
		return disk.Save(path, record.Text())
	}
	data, err := json.MarshalIndent(contents, "", "\t")
	if err != nil {
		return err
	}
	return disk.Save(path, append(data, '\n'))
}

// Files returns the paths of a folder's JSON files, sorted. A folder that cannot be read has none.
func Files(dir string) (paths []string) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".json" {
			paths = append(paths, filepath.Join(dir, entry.Name()))
		}
	}
	return paths
}

func loadVerified[T interface{ Verify() error }](path string, format codec.Format[T]) (T, error) {
	var none T
	read, err := Load(path, format)
	if err != nil {
		return none, err
	}
	if err := (*read).Verify(); err != nil {
		return none, fmt.Errorf("%s: %w", path, err)
	}
	return *read, nil
}
