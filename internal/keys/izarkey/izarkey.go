// Package izarkey is a validator's leanXMSS key as a member stores it: a Holding in the vault, and a table beside it.
//
// The key hangs on the validator's BLS sharing. Its members, generation, low watermark and signing limit are that
// sharing's, so the pool's log, the handover and the start check govern both keys at once.
package izarkey

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// CertificateFormat is that of a Certificate.
var CertificateFormat = codec.Define[Certificate]("leanXMSS certificate", 1) // signed by the four members that made a leanXMSS key

// mostVRFSlots bounds the work that a key's makers can give a later member, which grows the VRF tree anew.
const mostVRFSlots = 256 * mandate.MostLeaves

// Certificate says that a charter's four members have made a key. It is public, and never changes.
type Certificate struct {
	// The genesis validators root (32), the BLS key (48), four identities (32 each), the anchor epoch (8), the number of
	// leaves (4), a lane's leaves in each period (2; 0 means 1), the VRF root (40), and 16 hashes (32 each) for each of the
	// mask, coin and veil keys. Big-endian.
	Charter txmss.Charter   `codec:"1,charter"`
	Toss    txmss.Key       `codec:"2,toss"`        // with the charter, it gives the key's parameter
	Key     xmss.PublicKey  `codec:"3,xmss_pubkey"` // the key
	Table   manifest.Digest `codec:"4,table_hash"`  // the SHA-256 of the table's file
	// The VRF tree is vrf.New's for these two numbers.
	VRFFrom    uint64               `codec:"5,vrf_first_slot"`      // the first that the VRF tree covers
	VRFSlots   uint64               `codec:"6,vrf_slots"`           // how many it covers
	Signatures []manifest.Signature `codec:"7,signatures,unsigned"` // of all four members, by seat. Empty in what they sign
	// Generation is that of the BLS sharing whose members made the key. The log says who has had each seat since.
	Generation uint32 `codec:"8,generation"`
}

// Digest returns what the members sign.
func (c *Certificate) Digest() manifest.Digest { return manifest.SignedDigest(CertificateFormat, *c) }

// Sign returns a member's signature.
func (c *Certificate) Sign(identity ed25519.PrivateKey) manifest.Signature {
	return manifest.Sign(identity, c.Digest())
}

// Verify checks all that needs neither the table nor a secret.
func (c *Certificate) Verify() error {
	if err := xmss.CheckLeaves(int(c.Charter.Layout.Leaves)); err != nil {
		return err
	}
	if c.Charter.Layout.Leaves > mandate.MostLeaves || c.VRFSlots > mostVRFSlots {
		return errors.New("the leanXMSS key is larger than any that a ceremony makes")
	}
	if c.Key.Parameter() != c.Charter.Parameter(c.Toss) {
		return errors.New("the leanXMSS key does not belong to its charter")
	}
	if len(c.Signatures) != txmss.Members {
		return fmt.Errorf("the leanXMSS certificate has %d signatures, and needs %d", len(c.Signatures), txmss.Members)
	}
	digest := c.Digest()
	for seat, identity := range c.Charter.Identities {
		if slices.Contains(c.Charter.Identities[:seat], identity) {
			return errors.New("the charter gives one member two seats")
		}
		if !manifest.Key(identity).Signed(digest, c.Signatures[seat]) {
			return fmt.Errorf("seat %d has not signed the leanXMSS certificate", seat)
		}
	}
	return nil
}

// Holding is what one member's vault has of a key. Nobody may change one: states of the vault share it.
type Holding struct {
	Certificate Certificate `codec:"1,certificate"`         // of the key
	Seat        txmss.Seat  `codec:"2,seat"`                // ours, from 0 to 3
	Masks       txmss.Keys  `codec:"3,mask_keys"`           // secret. Each key is under a number with a bit for each seat that lacks it
	VRFSeed     vrf.Seed    `codec:"4,vrf_seed"`            // secret
	Possession  []byte      `codec:"5,proof_of_possession"` // the signature at leaf 0, or empty until it is made
	Seatings    []Seating   `codec:"6,seatings"`            // oldest first
	Unknown     codec.Unknown
}

// Seating says who has each seat in one generation of the validator's BLS sharing.
type Seating struct {
	Generation uint32         `codec:"1,generation"` // of the validator's BLS sharing
	Members    []manifest.Key `codec:"2,members"`    // by seat
	// These are ours. They are empty for a generation in which we do not sign.
	Coins txmss.Keys `codec:"3,coin_keys"` // secret. Empty if we do not sign in this generation
	Veils txmss.Keys `codec:"4,veil_keys"` // likewise
	// Unconfirmed says that those are still to come, or that one rests on a single member's word. We then go on asking.
	Unconfirmed bool `codec:"100,unconfirmed"`
	Unknown     codec.Unknown
}

// NewHolding returns a founding member's holding. generation is that of the BLS sharing whose members made the key.
// It checks the certificate, and the secrets against it. Tables.Install checks the VRF seed.
func NewHolding(c Certificate, generation uint32, secrets txmss.Secrets, seed vrf.Seed) (*Holding, error) {
	names := &c.Charter.KeyNames
	err := cmp.Or(
		c.Verify(),
		secrets.Masks.Check(secrets.Seat, &names[txmss.MaskKeys]),
		secrets.Coins.Check(secrets.Seat, &names[txmss.CoinKeys]),
		secrets.Veils.Check(secrets.Seat, &names[txmss.VeilKeys]),
	)
	if err != nil {
		return nil, err
	}
	if generation != c.Generation {
		return nil, fmt.Errorf("the leanXMSS certificate is of generation %d, not %d", c.Generation, generation)
	}
	first := Seating{Generation: generation, Coins: secrets.Coins, Veils: secrets.Veils}
	for _, identity := range c.Charter.Identities {
		first.Members = append(first.Members, identity)
	}
	return &Holding{Certificate: c, Seat: secrets.Seat, Masks: secrets.Masks, VRFSeed: seed, Seatings: []Seating{first}}, nil
}

// Key returns the public key, or nil if the holding is.
func (h *Holding) Key() *xmss.PublicKey {
	if h == nil {
		return nil
	}
	return &h.Certificate.Key
}

// Seating returns a generation's seating, or nil. The holding may be nil.
func (h *Holding) Seating(generation uint32) *Seating {
	if h == nil {
		return nil
	}
	for i := range h.Seatings {
		if h.Seatings[i].Generation == generation {
			return &h.Seatings[i]
		}
	}
	return nil
}

// IsConfirmed reports whether we have a generation's secrets beyond doubt. The holding may be nil.
func (h *Holding) IsConfirmed(generation uint32) bool {
	s := h.Seating(generation)
	return s != nil && !s.Unconfirmed
}

// Secrets returns what we sign with in a generation, or nil. The holding may be nil.
func (h *Holding) Secrets(generation uint32) *txmss.Secrets {
	s := h.Seating(generation)
	if s == nil || len(s.Coins) == 0 {
		return nil
	}
	return &txmss.Secrets{Seat: h.Seat, Masks: h.Masks, Coins: s.Coins, Veils: s.Veils}
}
