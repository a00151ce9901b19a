package coordinator

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

var passFileFormat = codec.Define[PassFile]("pass file", 1)

// PassFile is a pass with its holder's private key. A command that has one reads the log and brings notices, however
// many connections the hot key and the reader key open.
type PassFile struct {
	Pass    manifest.Pass          `codec:"1,pass"`
	Seed    [ed25519.SeedSize]byte `codec:"2,holder_seed"`
	Unknown codec.Unknown
}

// MakePass returns a new pass from one guardian key. It needs no network and no folder.
func MakePass(guardian ed25519.PrivateKey, now time.Time) *PassFile {
	return newPassFile(guardian, [ed25519.SeedSize]byte(newKey().Seed()), uint64(poollog.MomentOf(now)))
}

// standingPass is for a command that has a guardian key at hand. It is the same each time, so that such commands push
// out no pass that is in a file. It is never stored, so only a thief of the guardian key can have it.
func standingPass(guardian ed25519.PrivateKey) *PassFile {
	seed := sha256.Sum256(append([]byte("splitkey standing pass"), guardian.Seed()...))
	return newPassFile(guardian, seed, math.MaxUint64)
}

func newPassFile(guardian ed25519.PrivateKey, seed [ed25519.SeedSize]byte, number uint64) *PassFile {
	file := &PassFile{Seed: seed}
	file.Pass = manifest.SignPass(guardian, manifest.KeyOf(file.key()), number)
	return file
}

func (f *PassFile) key() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(f.Seed[:]) }

// Text returns the text form, which manifest.Save writes.
func (f *PassFile) Text() []byte { return passFileFormat.EncodeText(f) }

// LoadPass reads a pass from its file.
func LoadPass(path string) (*PassFile, error) {
	file, err := manifest.Load(path, passFileFormat)
	if err != nil {
		return nil, err
	}
	if !file.Pass.IsFor(manifest.KeyOf(file.key())) {
		return nil, fmt.Errorf("%s is damaged: make another with `splitkey pool pass`", path)
	}
	return file, nil
}

// UsePass has the commands that follow call with a pass, for every step of the log that needs no hot key.
func (p *Pool) UsePass(file *PassFile) {
	p.pass = file.Pass
	p.passKey = file.key()
}

// UseStandingPass is UsePass with a pass from a guardian key that is at hand, if any is.
func (p *Pool) UseStandingPass() {
	if len(p.guardians) > 0 {
		p.UsePass(standingPass(p.guardians[0]))
	}
}

// HasVoidPass reports whether the pass in use is from a key that is not the guardian's, by our copy of the log.
func (p *Pool) HasVoidPass() bool {
	return p.passKey != nil && !slices.Contains(p.State().Guardian.Keys, p.pass.Guardian)
}

// passFor returns what a call with this key shows with its knock.
func (p *Pool) passFor(key ed25519.PrivateKey) []byte {
	if !key.Equal(p.passKey) {
		return nil
	}
	return p.pass.Bytes()
}
