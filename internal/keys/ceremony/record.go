package ceremony

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// The files in a ceremony's folder.
const (
	recordFile = "record" // encrypted
	tableFile  = "table"
	marksFile  = "marks"
)

// In an operator's `izar/ceremonies/KEY/record`, under AES-256-GCM with a key from its identity's seed.
var recordFormat = codec.Define[record]("ceremony record", 1)

// record is all that a member stores of a ceremony, but for the table. It never has a run's keys.
type record struct {
	Order   Order      `codec:"1,order"`   // what is to be made
	Charter *chartered `codec:"2,charter"` // once all four have signed one
	Pledged bool       `codec:"3,pledged"` // our signature on the draft may have left
	Halted  bool       `codec:"4,halted"`  // the pool is about to abandon the ceremony

	// Furthest is the most leaves that all four have had at once. It never falls, so that a liar gains no time by
	// having the same leaves made again and again.
	Furthest uint32         `codec:"5,furthest_leaves"`
	Advanced mandate.Moment `codec:"6,advanced_at"`     // when Furthest last rose, or the order came
	Futile   uint32         `codec:"7,futile_meetings"` // since then
}

// chartered is a charter that all four have signed, and our secrets for it.
type chartered struct {
	// Draft has no signatures. Its key and table are zero unless we have a whole table.
	Draft   izarkey.Certificate `codec:"1,draft"`
	Masks   txmss.Keys          `codec:"2,mask_keys"` // by the set of seats that lack each
	Coins   txmss.Keys          `codec:"3,coin_keys"` // likewise
	Veils   txmss.Keys          `codec:"4,veil_keys"` // likewise
	VRFSeed vrf.Seed            `codec:"5,vrf_seed"`  // known to all four
}

// parameter names the charter. It is zero for none.
func (c *chartered) parameter() xmss.Value {
	if c == nil {
		return xmss.Value{}
	}
	return c.Draft.Charter.Parameter(c.Draft.Toss)
}

// whole names the certificate that we are ready to sign. It is zero for none.
func (c *chartered) whole() manifest.Digest {
	if c == nil || c.Draft.Table == (manifest.Digest{}) {
		return manifest.Digest{}
	}
	return c.Draft.Digest()
}

func (c chartered) withTable(key xmss.PublicKey, hash manifest.Digest) *chartered {
	c.Draft.Key, c.Draft.Table = key, hash
	return &c
}

func (c *chartered) secrets(seat txmss.Seat) txmss.Secrets {
	return txmss.Secrets{Seat: seat, Masks: c.Masks, Coins: c.Coins, Veils: c.Veils}
}

// fileKey is as secret as the vault. It comes from the identity's seed, which the public key hides behind a hash, and so
// even from a quantum computer.
func fileKey(identity ed25519.PrivateKey, label string) txmss.Key {
	return txmss.Key(identity.Seed()).Derive("ceremony " + label)
}

func recordCipher(identity ed25519.PrivateKey) (cipher.AEAD, error) {
	key := fileKey(identity, "record")
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

func (r *record) save(dir string, identity ed25519.PrivateKey) error {
	sealer, err := recordCipher(identity)
	if err != nil {
		return err
	}
	encoded := recordFormat.Encode(r)
	defer clear(encoded)
	return disk.Save(filepath.Join(dir, recordFile), sealer.Seal(nil, nil, encoded, nil))
}

func loadRecord(dir string, identity ed25519.PrivateKey) (*record, error) {
	path := filepath.Join(dir, recordFile)
	sealed, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	sealer, err := recordCipher(identity)
	if err != nil {
		return nil, err
	}
	encoded, err := sealer.Open(nil, nil, sealed, nil)
	if err != nil {
		return nil, fmt.Errorf("%s is damaged, or is another operator's", path)
	}
	defer clear(encoded)
	return recordFormat.Decode(encoded)
}
