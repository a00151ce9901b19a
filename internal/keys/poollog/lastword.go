package poollog

import (
	"crypto/rand"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// The log cannot tell the owner's import from one that a thief of the hot key has logged. So only the owner can overrule
// a fuller import, and tells the members that itself.

// The statement is built again to check its proof, so its version can never rise.
var lastWordFormat = codec.Define[lastWordStatement]("last word", 1)

type lastWordStatement struct {
	Import  manifest.ImportName   `codec:"1,import"`
	Imports []manifest.ImportName `codec:"2,logged_imports"`
}

// LastWord is the owner's word that an import stands, whatever other imports of the key the log has so far.
type LastWord struct {
	PublicKey tbls.PublicKey `codec:"1,pubkey"`
	Owner     tbls.Proof     `codec:"2,owner_proof"`
	Unknown   codec.Unknown
}

// LastWordOn returns what the owner proves in its last word on an import. Any further import of the key changes that.
func (s *State) LastWordOn(c *manifest.Certificate) manifest.Digest {
	return manifest.Hash(lastWordFormat, lastWordStatement{c.ImportName(), s.Imports(c.Ticket)})
}

// NewLastWord returns the owner's last word on an import.
func (s *State) NewLastWord(c *manifest.Certificate, whole *tbls.SecretKey) (LastWord, error) {
	statement := s.LastWordOn(c)
	proof, err := whole.Prove(statement[:], rand.Reader)
	return LastWord{PublicKey: c.PublicKey, Owner: proof}, err
}
