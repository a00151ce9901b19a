package manifest

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// CertificateFormat is for whoever stores a certificate by itself.
var CertificateFormat = codec.Define[Certificate]("certificate", 2)

// These statements are never stored. Each is built again from a certificate to check it, so its version can never
// rise.
var (
	handoverFormat        = codec.Define[handoverStatement]("generation handover", 1)
	importWatermarkFormat = codec.Define[importWatermark]("import low watermark", 1)
)

// handoverStatement gives a key's next generation to one list of members. It names no sharing.
type handoverStatement struct {
	Pool       Digest         `codec:"1,pool_id"`
	PublicKey  tbls.PublicKey `codec:"2,pubkey"`
	Generation uint32         `codec:"3,generation"`
	Members    Committee      `codec:"4,members"`
	Watermark  duty.Watermark `codec:"5,watermark"`
}

// importWatermark is the statement by which the owner of an imported key chooses its low watermark.
type importWatermark struct {
	Sharing      Digest         `codec:"1,sharing_digest"`
	LowWatermark duty.Watermark `codec:"2,low_watermark"`
}

// Handover is a former member's promise about a watermark: all that the member has signed, or will sign, with its old
// share lies under that watermark, and the member will never hand the generation over to other members.
type Handover struct {
	From      cluster.OperatorID `codec:"1,from"`
	Signature Signature          `codec:"2,signature"`
}

func (s *Sharing) handoverDigest(watermark duty.Watermark) Digest {
	return Hash(handoverFormat, handoverStatement{s.Pool, s.PublicKey, s.Generation, s.Members, watermark})
}

// SignHandover returns a former member's handover to the sharing's members.
func (s *Sharing) SignHandover(from cluster.OperatorID, identity ed25519.PrivateKey, at duty.Watermark) Handover {
	return Handover{From: from, Signature: Sign(identity, s.handoverDigest(at))}
}

// CheckHandover fails unless a former member has signed a handover to the sharing's members, at exactly this
// watermark.
func (s *Sharing) CheckHandover(h Handover, at duty.Watermark) error {
	place := s.Former.Place(h.From)
	if place < 0 || !s.Former[place].Identity.Signed(s.handoverDigest(at), h.Signature) {
		return fmt.Errorf("operator %d did not hand it over to these members at this watermark", h.From)
	}
	return nil
}

func (s *Sharing) stopStatement(at duty.Watermark) []byte {
	digest := s.handoverDigest(at)
	return append([]byte("handover asked by owner"), digest[:]...)
}

// ProveStop shows the former members of a stop that somebody has the whole key as they hand over at a watermark.
func (s *Sharing) ProveStop(at duty.Watermark, whole *tbls.SecretKey) (tbls.Proof, error) {
	return whole.Prove(s.stopStatement(at), rand.Reader)
}

// IsStopProved checks a proof from ProveStop.
func (s *Sharing) IsStopProved(at duty.Watermark, proof tbls.Proof) bool {
	return proof.Holds(s.PublicKey, s.stopStatement(at))
}

// Certificate shows that a sharing may sign over a watermark. It counts only if its pool's log backs it.
type Certificate struct {
	Sharing   `codec:"1,sharing"`
	Receipts  []Signature `codec:"2,receipts"` // by place
	Handovers []Handover  `codec:"3,handovers"`
	// LowWatermark lies above all that the key signed before. Its Target is the first epoch of these members.
	LowWatermark duty.Watermark `codec:"4,low_watermark"`
	// Owner proves, for an import, that the holder of the whole key chose LowWatermark. Without that proof, a thief of
	// the hot key could lower the watermark, or raise it out of reach.
	Owner    tbls.Proof `codec:"7,owner_proof"`
	Unknown  codec.Unknown
	Original codec.Original
}

// FullyHeld reports whether every member has signed a receipt.
func (c *Certificate) FullyHeld() bool { return !slices.Contains(c.Receipts, Signature{}) }

// MissingFirstReceipts counts the members that have not signed, if this is a generated key's first sharing.
// A log backs such a certificate only once it has a later generation.
func (c *Certificate) MissingFirstReceipts() (missing int) {
	for _, receipt := range c.Receipts {
		if c.Generation == 0 && !c.Imported() && receipt == (Signature{}) {
			missing++
		}
	}
	return missing
}

// ownerStatement is the context of the Owner proof.
func (c *Certificate) ownerStatement() []byte {
	digest := Hash(importWatermarkFormat, importWatermark{c.Digest(), c.LowWatermark})
	return digest[:]
}

// SetLowWatermark gives an import its low watermark and the Owner proof.
func (c *Certificate) SetLowWatermark(watermark duty.Watermark, whole *tbls.SecretKey) (err error) {
	c.LowWatermark = watermark
	c.Owner, err = whole.Prove(c.ownerStatement(), rand.Reader)
	return err
}

// Validator returns the certified generation as package cluster needs it, with no signing limit and no policy.
func (c *Certificate) Validator(index duty.ValidatorIndex) cluster.Validator {
	return cluster.Validator{
		Pool:             c.Pool,
		GenerationBounds: cluster.GenerationBounds{Generation: c.Generation, LowWatermark: c.LowWatermark},
		Index:            index,
		PublicKey:        c.PublicKey,
		Operators:        c.Members.IDs(),
		Shares:           c.Shares,
	}
}

// Verify checks every signature against the members that the certificate itself names. Anybody can make up members,
// so the caller must also know them: from the log, or from its own certificate of the generation before.
// Verify does not check the share keys.
func (c *Certificate) Verify() error {
	if err := c.CheckReceipts(c.Receipts); err != nil {
		return err
	}
	switch {
	case c.Generation > 0:
		return c.checkHandovers()
	case len(c.Handovers) > 0 || len(c.Former) > 0:
		return errors.New("generation 0 has no former members")
	case c.Imported() && !c.Owner.Holds(c.PublicKey, c.ownerStatement()):
		return errors.New("the key's owner did not choose its low watermark")
	case !c.Imported() && c.LowWatermark != duty.Watermark{}:
		return errors.New("a new key must not have a low watermark")
	}
	return nil
}

// checkHandovers makes sure that all signatures of the former committee lie under the low watermark. A signature needs
// a threshold of members, and a threshold has handed over. The two sets have an honest member in common, and that
// member keeps to its signing limit.
func (c *Certificate) checkHandovers() error {
	if err := c.Former.Check(); err != nil {
		return err
	}
	handedOver := map[cluster.OperatorID]bool{}
	for _, h := range c.Handovers {
		if handedOver[h.From] {
			return fmt.Errorf("it has two handovers of operator %d", h.From)
		}
		if err := c.CheckHandover(h, c.LowWatermark); err != nil {
			return err
		}
		handedOver[h.From] = true
	}
	if len(handedOver) < c.Former.Threshold() {
		return fmt.Errorf("only %d of its %d former members handed it over", len(handedOver), len(c.Former))
	}
	return nil
}
