package poollog

import (
	"crypto/rand"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Members wait for any fuller import in the log, whoever has logged it. Only the owner can overrule one, and tells the
// members that itself. It does so only for those that State.OwnersHistory leaves out.

// Each statement is built again to check its proof, so its version can never rise.
var (
	lastWordFormat      = codec.Define[lastWordStatement]("last word", 1)
	sinceTakeoverFormat = codec.Define[sinceTakeoverStatement]("word since takeover", 1)
)

type lastWordStatement struct {
	Import  manifest.ImportName   `codec:"1,import"`
	Imports []manifest.ImportName `codec:"2,logged_imports"`
}

type sinceTakeoverStatement struct {
	Import   manifest.ImportName `codec:"1,import"`
	Takeover Moment              `codec:"2,takeover"`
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

// WordSinceTakeoverOn returns what the owner proves to say that it has made an import since the last takeover.
// A new dealing says so too, but the log takes none once the key has a later generation. So the word counts only then.
func (s *State) WordSinceTakeoverOn(c *manifest.Certificate) (statement manifest.Digest, counts bool) {
	v := s.Validators[c.Ticket]
	counts = s.Takeover != 0 && v != nil && len(v.Generations) > 1
	return manifest.Hash(sinceTakeoverFormat, sinceTakeoverStatement{c.ImportName(), s.Takeover}), counts
}

// NewLastWord returns the owner's last word on an import.
func (s *State) NewLastWord(c *manifest.Certificate, whole *tbls.SecretKey) (LastWord, error) {
	return newWord(s.LastWordOn(c), c, whole)
}

// NewWordSinceTakeover returns the owner's word that it has made an import since the last takeover.
func (s *State) NewWordSinceTakeover(c *manifest.Certificate, whole *tbls.SecretKey) (LastWord, error) {
	statement, _ := s.WordSinceTakeoverOn(c)
	return newWord(statement, c, whole)
}

func newWord(statement manifest.Digest, c *manifest.Certificate, whole *tbls.SecretKey) (LastWord, error) {
	proof, err := whole.Prove(statement[:], rand.Reader)
	return LastWord{PublicKey: c.PublicKey, Owner: proof}, err
}
