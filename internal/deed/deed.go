// Package deed holds the public statements that operators and pools sign: who an operator is, what a pool
// is, and who holds a validator's shares. Each can be checked offline, with nothing but its own contents.
package deed

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/disk"
)

// Version is that of every file of this package.
const Version = 1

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

// Hash returns the digest of a statement's JSON. The label keeps one kind of statement from passing for another.
func Hash(label string, statement ...any) Digest {
	h := sha256.New()
	fmt.Fprintf(h, "splitkey %s v%d\n", label, Version)
	if err := json.NewEncoder(h).Encode(statement); err != nil {
		panic(err) // statements hold no type that JSON cannot
	}
	return Digest(h.Sum(nil))
}

// Sign signs a digest.
func Sign(private ed25519.PrivateKey, d Digest) Signature {
	return Signature(ed25519.Sign(private, d[:]))
}

// Signed reports whether s is k's signature on d.
func (k Key) Signed(d Digest, s Signature) bool {
	return s != Signature{} && ed25519.Verify(k[:], d[:], s[:])
}

// Heading opens every file, and says what it is.
type Heading struct {
	Kind    string `json:"splitkey"`
	Version int    `json:"version"`
}

// NewHeading returns this release's heading for a kind of file.
func NewHeading(kind string) Heading { return Heading{kind, Version} }

// Load reads a file of one kind, and leaves the checking of its signatures to the caller.
func Load[T any](path, kind string) (*T, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the %s: %w", kind, err)
	}
	read, err := parse[T](data, kind)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return read, nil
}

func parse[T any](data []byte, kind string) (*T, error) {
	// The heading comes first: a later version may have keys that this one does not know.
	var h Heading
	switch err := json.Unmarshal(data, &h); {
	case err != nil || h.Kind == "":
		return nil, fmt.Errorf("this is no %s, or it is damaged: get a new copy", kind)
	case h.Kind != kind:
		return nil, fmt.Errorf("the file's kind is %.40q, and %q is needed here", h.Kind, kind)
	case h.Version != Version:
		return nil, fmt.Errorf("this %s has version %d, and this release reads only version %d", kind, h.Version, Version)
	}
	read, decoder := new(T), json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(read); err != nil {
		return nil, fmt.Errorf("this %s is damaged, so get a new copy: %w", kind, err)
	}
	return read, nil
}

// Save writes a file as JSON, atomically and durably.
func Save(path string, contents any) error {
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

func loadVerified[T interface{ Verify() error }](path, kind string) (T, error) {
	var none T
	read, err := Load[T](path, kind)
	if err != nil {
		return none, err
	}
	if err := (*read).Verify(); err != nil {
		return none, fmt.Errorf("%s: %w", path, err)
	}
	return *read, nil
}
