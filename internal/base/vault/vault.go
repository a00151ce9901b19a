// Package vault keeps secrets at rest, in vaults that a password unlocks.
package vault

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"

	"golang.org/x/crypto/argon2"

	"github.com/splitkey/splitkey/internal/base/disk"
)

// Layout: A vault, version 1
//
// The line `splitkey vault v1 KIND` and a line feed, where the kind is `operator`, `pool` or `guardian`. Then Argon2id's
// memory in KiB (4), passes (1), lanes (1) and salt (16). Then a nonce (12), the contents under AES-256-GCM, and the tag
// (16). All before the nonce is the associated data. Last comes the SHA-256 (32) of all before it.

// Why a vault does not open, or is not made. A missing one gives an error that is fs.ErrNotExist.
var (
	ErrExists   = errors.New("it exists already, and is never overwritten")
	ErrPassword = errors.New("wrong password")
	ErrDamaged  = errors.New("it is damaged: restore it from a backup")
	ErrForeign  = errors.New("it is not the vault that is needed here")
	ErrVersion  = errors.New("it was written by another build of Splitkey")
	ErrExposed  = errors.New("other users of this machine can get at it: make it private with chmod 600")
)

// Version is that of a vault which is always written whole.
const Version = "v1"

// A vault is a line of text with its version and kind, the derivation, the contents under
// AES-256-GCM, and a checksum. The checksum needs no key, and so tells damage from a wrong password.
var firstLine = regexp.MustCompile(`^splitkey vault (v[0-9]{1,4}) ([ -~]{1,64})\n`)

// Cost is the work that one guess at a password takes, as parameters of Argon2id.
type Cost struct {
	KiB    uint32
	Passes uint8
	Lanes  uint8
}

var (
	// Strong is for a password that a person chose.
	Strong = Cost{KiB: 256 << 10, Passes: 3, Lanes: 4}
	// Light adds nothing to a password's own strength, so it is for random ones only.
	Light = Cost{KiB: 64, Passes: 1, Lanes: 1}
)

// bearable reports whether we can afford the cost, so that a damaged file cannot take all of our memory or time.
func (c Cost) bearable() bool {
	return c.KiB <= 4<<20 && c.Passes >= 1 && c.Passes <= 16 && c.Lanes >= 1
}

// derivation leads from the password to the key.
type derivation struct {
	Cost Cost
	Salt [16]byte
}

// warmHeap leaves free pages in the heap that have been written to. Argon2 reads each page before it writes it. So
// a fresh page would fault twice, and the second time interrupt every core, which takes longer than the derivation.
func warmHeap(bytes int) {
	const page, slack = 4 << 10, 8 << 20 // the slack is for what others allocate meanwhile
	debug.FreeOSMemory()                 // or the garbage would add to our peak
	memory := make([]byte, bytes, bytes+slack)
	for i := 0; i < len(memory); i += page {
		memory[i] = 1
	}
	runtime.GC()
}

// Stretch derives a vault's key. It is a variable for the tests that open the same stored vaults a thousand times.
var Stretch = func(password []byte, salt [16]byte, cost Cost) []byte {
	if cost != Light {
		warmHeap(int(cost.KiB) << 10)
		defer debug.FreeOSMemory() // or an operator would keep five times the memory that it needs
	}
	return argon2.IDKey(password, salt[:], uint32(cost.Passes), cost.KiB, cost.Lanes, 32)
}

func (d derivation) cipher(password []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(Stretch(password, d.Salt, d.Cost))
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// Vault is an unlocked file of secrets. One goroutine of one process may save it at a time.
type Vault struct {
	fs     disk.FS
	name   string
	header []byte
	aead   cipher.AEAD
}

// Create writes a new vault. Its kind, such as "operator", keeps it from being taken for another.
func Create(fs disk.FS, name, kind string, password Password, cost Cost, contents []byte) (*Vault, error) {
	v, err := deriveIfAbsent(fs, name, kind, password, cost)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	sealed, err := v.seal(len(contents), writerOf(contents))
	if err != nil {
		return nil, err
	}
	// Another process may have made the vault while we derived its key.
	if err := disk.ReplaceIf(fs, name, sealed, func() error { return checkAbsent(fs, name) }); err != nil {
		return nil, fmt.Errorf("saving %s: %w", name, err)
	}
	return v, nil
}

// deriveIfAbsent spares the slow derivation if the vault exists already.
func deriveIfAbsent(fs disk.FS, name, kind string, password Password, cost Cost) (*Vault, error) {
	if err := checkAbsent(fs, name); err != nil {
		return nil, err
	}
	return derive(fs, name, kind, password, cost)
}

func checkAbsent(fs disk.FS, name string) error {
	_, err := fs.ReadFile(name)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, ErrExists)
}

// WithPassword returns the same vault under another password. The file keeps the old password until the result is saved.
func (v *Vault) WithPassword(password Password, cost Cost) (*Vault, error) {
	return derive(v.fs, v.name, v.kind(), password, cost)
}

func (v *Vault) kind() string { return string(firstLine.FindSubmatch(v.header)[2]) }

// derive returns a vault with a new salt. It writes nothing.
func derive(fs disk.FS, name, kind string, password Password, cost Cost) (v *Vault, err error) {
	line := fmt.Appendf(nil, "splitkey vault %s %s\n", Version, kind)
	switch {
	case len(password.Plaintext()) == 0:
		return nil, errors.New("the password is empty")
	case !cost.bearable() || !bytes.Equal(firstLine.Find(line), line):
		return nil, fmt.Errorf("a vault of kind %q and cost %v could not be opened again", kind, cost)
	}
	d := derivation{Cost: cost}
	_, _ = rand.Read(d.Salt[:]) // never fails
	v = &Vault{fs: fs, name: name}
	if v.header, err = binary.Append(line, binary.BigEndian, d); err != nil {
		return nil, err
	}
	v.aead, err = d.cipher(password.Plaintext())
	return v, err
}

// Open unlocks a vault, and returns its contents. It writes nothing.
// The work is one derivation for each spelling of the password that it tries, however much the vault holds.
func Open(fs disk.FS, name, kind string, password Password) (*Vault, []byte, error) {
	v := &Vault{fs: fs, name: name}
	contents, err := v.open(kind, password)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", name, err)
	}
	return v, contents, nil
}

// open reads the file anew for each spelling, since a failure to decrypt it in place wipes it.
func (v *Vault) open(kind string, password Password) (contents []byte, err error) {
	for _, spelling := range password.Spellings() {
		if contents, err = v.openWith(kind, spelling); !errors.Is(err, ErrPassword) {
			break
		}
	}
	return contents, err
}

func (v *Vault) openWith(kind string, password []byte) ([]byte, error) {
	data, err := v.fs.ReadFile(v.name)
	if err != nil {
		return nil, err
	}
	header, d, encrypted, err := parse(data, kind)
	if err != nil {
		return nil, err
	}
	if v.fs.Exposed(v.name) {
		return nil, ErrExposed
	}
	v.header = slices.Clone(header)
	if v.aead, err = d.cipher(password); err != nil {
		return nil, err
	}
	contents, err := v.aead.Open(encrypted[:0], nil, encrypted, header)
	if err != nil {
		return nil, ErrPassword
	}
	return contents, nil
}

func parse(data []byte, kind string) (header []byte, d derivation, encrypted []byte, err error) {
	return parseVersion(data, kind, Version)
}

// parseVersion takes a header, more bytes, and the checksum of both.
func parseVersion(data []byte, kind, version string) (header []byte, d derivation, rest []byte, err error) {
	line := firstLine.FindSubmatch(data)
	end := len(data) - sha256.Size
	switch {
	case line == nil:
		return nil, d, nil, fmt.Errorf("%w: it does not begin as a vault does; if it should be one, "+
			"restore it from a backup", ErrForeign)
	case string(line[1]) == PagedVersion && version != PagedVersion && string(line[2]) != kind:
		return nil, d, nil, otherKind(line[2], kind)
	case string(line[1]) != version:
		return nil, d, nil, fmt.Errorf("%w: its format is %s, and this build reads %s", ErrVersion, line[1], version)
	case end < len(line[0]) || sha256.Sum256(data[:end]) != [sha256.Size]byte(data[end:]):
		return nil, d, nil, ErrDamaged
	case string(line[2]) != kind:
		return nil, d, nil, otherKind(line[2], kind)
	}
	n, err := binary.Decode(data[len(line[0]):end], binary.BigEndian, &d)
	if err != nil || !d.Cost.bearable() {
		return nil, d, nil, ErrDamaged
	}
	n += len(line[0])
	return data[:n], d, data[n:end], nil
}

func otherKind(found []byte, kind string) error {
	return fmt.Errorf("%w: it is of kind %q, not %q", ErrForeign, found, kind)
}

// Save replaces the contents, atomically and durably. Once it has returned nil, no file holds the earlier ones.
func (v *Vault) Save(contents []byte) error { return v.SaveFrom(len(contents), writerOf(contents)) }

func writerOf(contents []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(contents)
		return err
	}
}

// SaveFrom is like Save for the contents that write produces, which are about size bytes. They are encrypted in place,
// so large contents are in memory once.
func (v *Vault) SaveFrom(size int, write func(io.Writer) error) error {
	sealed, err := v.seal(size, write)
	if err != nil {
		return err
	}
	if err := disk.Replace(v.fs, v.name, sealed); err != nil {
		return fmt.Errorf("saving %s: %w", v.name, err)
	}
	return nil
}

// seal returns the whole file.
func (v *Vault) seal(size int, write func(io.Writer) error) ([]byte, error) {
	trailer := v.aead.Overhead() + sha256.Size
	b := bytes.NewBuffer(append(make([]byte, 0, len(v.header)+size+trailer), v.header...))
	if err := write(b); err != nil {
		clear(b.Bytes())
		return nil, err
	}
	b.Grow(trailer)
	data := b.Bytes()
	data = v.aead.Seal(data[:len(v.header)], nil, data[len(v.header):], v.header)
	sum := sha256.Sum256(data)
	return append(data, sum[:]...), nil
}
