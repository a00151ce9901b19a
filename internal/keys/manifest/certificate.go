package manifest

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// The statements that are signed about a validator.
var (
	sharingFormat        = codec.Define[Sharing]("sharing", 1)
	pendingReshareFormat = codec.Define[PendingReshare]("pending reshare", 1)
	promiseFormat        = codec.Define[Handover]("handover promise", 1)
	certificateFormat    = codec.Define[Certificate]("certificate", 1)
)

// These statements are never stored. Each is built again from a certificate to check it, so its version can never rise.
var (
	handoverFormat        = codec.Define[handoverStatement]("handover", 1)
	importWatermarkFormat = codec.Define[importWatermark]("import low watermark", 1)
)

// handoverStatement binds a former member's handover to the sharing of the next generation.
type handoverStatement struct {
	Sharing Digest   `codec:"1,sharing_digest"`
	Promise Handover `codec:"2,promise"`
}

// importWatermark is the statement by which the owner of an imported key chooses its low watermark.
type importWatermark struct {
	Sharing      Digest         `codec:"1,sharing_digest"`
	LowWatermark duty.Watermark `codec:"2,low_watermark"`
}

// Member is an operator in a committee.
type Member struct {
	ID       cluster.OperatorID `codec:"1,id"`
	Identity Key                `codec:"2,identity"`
}

// Committee lists members. The one at place k holds the share at x = k+1.
type Committee []Member

// F returns how many faulty members the committee tolerates.
func (c Committee) F() int { return cluster.Tolerated(len(c)) }

// Threshold returns how many shares make a signature.
func (c Committee) Threshold() int { return 2*c.F() + 1 }

// Place returns an operator's place, or -1.
func (c Committee) Place(id cluster.OperatorID) int {
	return slices.IndexFunc(c, func(m Member) bool { return m.ID == id })
}

// Has reports whether an operator is a member.
func (c Committee) Has(id cluster.OperatorID) bool { return c.Place(id) >= 0 }

// IDs returns the members' ids, in their order.
func (c Committee) IDs() []cluster.OperatorID {
	ids := make([]cluster.OperatorID, len(c))
	for i, m := range c {
		ids[i] = m.ID
	}
	return ids
}

// Check returns why these members cannot be a committee.
func (c Committee) Check() error {
	if err := cluster.CheckSize(len(c)); err != nil {
		return err
	}
	for i, m := range c {
		if m.ID == 0 {
			return errors.New("a member has no id")
		}
		if slices.ContainsFunc(c[:i], func(other Member) bool { return other.ID == m.ID || other.Identity == m.Identity }) {
			return fmt.Errorf("operator %d has two seats", m.ID)
		}
	}
	return nil
}

// Sharing is the public outcome of one session. A member signs a sharing only once its own share is on disk.
type Sharing struct {
	ValidatorParameters `codec:"1,parameters"`
	Ticket              Digest           `codec:"2,ticket"` // the same in every attempt to make this validator, so that only one counts
	PublicKey           tbls.PublicKey   `codec:"3,pubkey"`
	Generation          uint32           `codec:"4,generation"` // how often it has been reshared
	Members             Committee        `codec:"5,members"`
	Shares              []tbls.PublicKey `codec:"6,share_pubkeys"`
	Former              Committee        `codec:"7,former_members"` // the members of the generation before
	Transcript          Digest           `codec:"8,transcript"`     // the digest of the dealings that made the shares
	Unknown             codec.Unknown
	Original            codec.Original
}

// Digest is what a member's receipt signs.
func (s *Sharing) Digest() Digest { return Hash(sharingFormat, *s) }

// DealingID returns a number that tells apart two sharings of the same key and generation. A key that is imported again has several.
func (s *Sharing) DealingID() uint64 { return binary.BigEndian.Uint64(s.Transcript[:]) }

// Deposit returns the validator's deposit message. An imported validator has none.
func (s *Sharing) Deposit() deposit.Message {
	return deposit.Message{PublicKey: s.PublicKey, Credentials: s.Credentials, Gwei: s.Gwei}
}

// CheckReceipts verifies the members' receipts, which are by place. Generation 0 needs one from every member, and a
// resharing needs a threshold.
func (s *Sharing) CheckReceipts(receipts []Signature) error {
	if err := s.Members.Check(); err != nil {
		return err
	}
	if len(s.Shares) != len(s.Members) || len(receipts) != len(s.Members) {
		return fmt.Errorf("it has %d share keys and %d receipts for %d members", len(s.Shares), len(receipts), len(s.Members))
	}
	digest, missing := s.Digest(), 0
	for i, m := range s.Members {
		if receipts[i] == (Signature{}) {
			missing++
		} else if !m.Identity.Signed(digest, receipts[i]) {
			return fmt.Errorf("operator %d did not sign this sharing", m.ID)
		}
	}
	if missing > s.Members.F() || missing > 0 && s.Generation == 0 {
		return fmt.Errorf("%d members have not signed that they hold a share", missing)
	}
	return nil
}

// PendingReshare is a sharing of the next generation, with its members' receipts and the guardian's approval. It is not
// in force until a threshold of the former members has handed over to it.
type PendingReshare struct {
	Sharing   Sharing     `codec:"1,sharing"`
	Receipts  []Signature `codec:"2,receipts,unsigned"` // each is a signature itself
	Signature Signature   `codec:"3,guardian_signature,unsigned"`
	Unknown   codec.Unknown
	Original  codec.Original
}

// NewPendingReshare signs a sharing with the guardian's key.
func NewPendingReshare(s Sharing, receipts []Signature, guardian ed25519.PrivateKey) *PendingReshare {
	p := &PendingReshare{Sharing: s, Receipts: receipts}
	p.Signature = Sign(guardian, p.digest())
	return p
}

// digest is what the guardian signs.
func (p PendingReshare) digest() Digest { return SignedDigest(pendingReshareFormat, p) }

// Verify checks the signatures against the keys that the sharing itself names.
func (p *PendingReshare) Verify() error {
	if !p.Sharing.Guardian.Signed(p.digest(), p.Signature) {
		return errors.New("the pool's guardian did not approve these members")
	}
	return p.Sharing.CheckReceipts(p.Receipts)
}

// Follows reports whether the sharing is of the next generation after a certificate.
func (s *Sharing) Follows(c *Certificate) bool {
	return s.PublicKey == c.PublicKey && s.Generation == c.Generation+1 && s.ValidatorParameters == c.ValidatorParameters && s.Ticket == c.Ticket && slices.Equal(s.Former, c.Members)
}

// Handover is a former member's promise, in favour of one pending reshare: all that the member has signed, or will sign,
// with its old share lies under SigningLimit.
type Handover struct {
	From         cluster.OperatorID `codec:"1,from"`
	SigningLimit duty.Watermark     `codec:"2,signing_limit"`
	Signature    Signature          `codec:"3,signature,unsigned"`
	Unknown      codec.Unknown
	Original     codec.Original
}

// Digest is what the former member signs to hand over to the sharing with this digest.
func (h Handover) Digest(sharing Digest) Digest {
	return Hash(handoverFormat, handoverStatement{sharing, promiseFormat.Unsigned(h)})
}

// Certificate is the pool's signed statement that a sharing is in force. After a resharing, it includes the former
// members' handovers.
type Certificate struct {
	Sharing   `codec:"1,sharing"`
	Receipts  []Signature `codec:"2,receipts"` // by place
	Handovers []Handover  `codec:"3,handovers"`
	// LowWatermark lies above all that the key signed before. Its Target is the first epoch of these members.
	LowWatermark      duty.Watermark `codec:"4,low_watermark"`
	Signature         Signature      `codec:"5,signature,unsigned"`
	GuardianSignature Signature      `codec:"6,guardian_signature,unsigned"` // for a resharing
	// Owner proves, for an import, that the holder of the whole key chose LowWatermark. Without that proof, a thief of
	// the pool key could lower the watermark, or raise it out of reach.
	Owner    tbls.Proof `codec:"7,owner_proof,unsigned"`
	Unknown  codec.Unknown
	Original codec.Original
}

// FullyHeld reports whether every member has signed a receipt.
func (c *Certificate) FullyHeld() bool { return !slices.Contains(c.Receipts, Signature{}) }

// ownerStatement is the context of the Owner proof.
func (c *Certificate) ownerStatement() []byte {
	digest := Hash(importWatermarkFormat, importWatermark{c.Digest(), c.LowWatermark})
	return digest[:]
}

// SetLowWatermark gives an import its low watermark and the Owner proof. Call Sign afterwards.
func (c *Certificate) SetLowWatermark(watermark duty.Watermark, whole *tbls.SecretKey) (err error) {
	c.LowWatermark = watermark
	c.Owner, err = whole.Prove(c.ownerStatement(), rand.Reader)
	return err
}

// Validator returns the certified generation as package cluster needs it, with no signing limit.
func (c *Certificate) Validator(index duty.ValidatorIndex) cluster.Validator {
	return cluster.Validator{
		Pool:             c.Pool,
		GenerationBounds: cluster.GenerationBounds{Generation: c.Generation, LowWatermark: c.LowWatermark},
		Index:            index, PublicKey: c.PublicKey, FeeRecipient: c.FeeRecipient, Graffiti: c.Graffiti, Operators: c.Members.IDs(), Shares: c.Shares,
	}
}

func (c Certificate) signedDigest() Digest { return SignedDigest(certificateFormat, c) }

// Sign adds the pool's signature. A resharing also gets the guardian's.
func (c *Certificate) Sign(key, guardian ed25519.PrivateKey) {
	c.Original = "" // a new signature is on this build's version
	c.Signature = Sign(key, c.signedDigest())
	if c.Generation > 0 {
		c.GuardianSignature = Sign(guardian, c.signedDigest())
	}
}

// Verify checks every signature against the keys that the certificate itself names. It does not check the share keys.
func (c *Certificate) Verify() error {
	digest := c.signedDigest()
	if !c.Pool.Signed(digest, c.Signature) {
		return errors.New("the pool did not sign its certificate")
	}
	switch err := c.CheckReceipts(c.Receipts); {
	case err != nil:
		return err
	case c.Generation > 0 && !c.Guardian.Signed(digest, c.GuardianSignature):
		return errors.New("the pool's guardian did not sign its resharing")
	case c.Generation > 0:
		return c.checkHandovers()
	case c.Imported() && !c.Owner.Holds(c.PublicKey, c.ownerStatement()):
		return errors.New("the key's owner did not choose its low watermark")
	case !c.Imported() && c.LowWatermark != duty.Watermark{}:
		return errors.New("a new key must not have a low watermark")
	}
	return nil
}

// Succeeds reports whether c is a verified certificate of a later generation of the same validator.
func (c *Certificate) Succeeds(earlier *Certificate) bool {
	return c.PublicKey == earlier.PublicKey && c.ValidatorParameters == earlier.ValidatorParameters && c.Ticket == earlier.Ticket && c.Generation > earlier.Generation && c.Verify() == nil
}

// checkHandovers makes sure that all signatures of the former committee lie under the low watermark. A signature needs a
// threshold of members, and a threshold has handed over. The two sets have an honest member in common, and that member
// keeps to its signing limit.
func (c *Certificate) checkHandovers() error {
	if err := c.Former.Check(); err != nil {
		return err
	}
	digest, handedOver := c.Digest(), map[cluster.OperatorID]bool{}
	for _, h := range c.Handovers {
		place := c.Former.Place(h.From)
		if place < 0 || !c.Former[place].Identity.Signed(h.Digest(digest), h.Signature) {
			return fmt.Errorf("operator %d did not hand it over to these members", h.From)
		}
		if !c.LowWatermark.Covers(h.SigningLimit) {
			return fmt.Errorf("its low watermark lies under what operator %d may still sign", h.From)
		}
		handedOver[h.From] = true
	}
	if len(handedOver) < c.Former.Threshold() {
		return fmt.Errorf("only %d of its %d former members handed it over", len(handedOver), len(c.Former))
	}
	return nil
}
