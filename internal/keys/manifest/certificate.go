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
	recordFormat          = codec.Define[Sharing]("validator record", 1)
	pendingReshareFormat  = codec.Define[PendingReshare]("pending reshare", 1)
	handoverFormat        = codec.Define[handoverStatement]("handover", 1)
	certificateFormat     = codec.Define[Certificate]("certificate", 1)
	importWatermarkFormat = codec.Define[importWatermark]("import low watermark", 1)
)

// handoverStatement binds a former member's promise to the record of the next generation.
type handoverStatement struct {
	Successor Digest   `codec:"1,record_digest"`
	Promise   Handover `codec:"2,promise"`
}

// importWatermark is the choice that the owner of an imported key proves.
type importWatermark struct {
	Record       Digest         `codec:"1,record_digest"`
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

// Sharing is the outcome of one ceremony for one validator. A member signs it only once its share is on disk.
type Sharing struct {
	ValidatorParameters `codec:"1,parameters"`
	Ticket              Digest           `codec:"2,ticket"` // the same in every attempt to make this validator, so that only one counts
	PublicKey           tbls.PublicKey   `codec:"3,pubkey"`
	Generation          uint32           `codec:"4,generation"` // how often it has been reshared
	Members             Committee        `codec:"5,members"`
	Shares              []tbls.PublicKey `codec:"6,share_pubkeys"`
	Former              Committee        `codec:"7,former_members"` // of the generation before
	Transcript          Digest           `codec:"8,transcript"`     // of all that the dealers broadcast
	Unknown             codec.Unknown
}

// Digest is what a member's receipt signs.
func (r *Sharing) Digest() Digest { return Hash(recordFormat, *r) }

// Dealt tells apart two dealings of one key and generation, of which an import can have several.
func (r *Sharing) Dealt() uint64 { return binary.BigEndian.Uint64(r.Transcript[:]) }

// Deposit returns what the validator signs to be let in, unless it was imported.
func (r *Sharing) Deposit() deposit.Message {
	return deposit.Message{PublicKey: r.PublicKey, Credentials: r.Credentials, Gwei: r.Gwei}
}

// CheckReceipts returns why too few members vouch for the record: all must for a new key, and a threshold for a resharing.
func (r *Sharing) CheckReceipts(receipts []Signature) error {
	if err := r.Members.Check(); err != nil {
		return err
	}
	if len(r.Shares) != len(r.Members) || len(receipts) != len(r.Members) {
		return fmt.Errorf("it has %d share keys and %d receipts for %d members", len(r.Shares), len(receipts), len(r.Members))
	}
	digest, missing := r.Digest(), 0
	for i, m := range r.Members {
		if receipts[i] == (Signature{}) {
			missing++
		} else if !m.Identity.Signed(digest, receipts[i]) {
			return fmt.Errorf("operator %d did not sign this record", m.ID)
		}
	}
	if missing > r.Members.F() || missing > 0 && r.Generation == 0 {
		return fmt.Errorf("%d members have not signed that they hold a share", missing)
	}
	return nil
}

// PendingReshare is a resharing whose members hold their shares, as the guardian has approved it. Former members may release to it.
type PendingReshare struct {
	Sharing   Sharing     `codec:"1,record"`
	Receipts  []Signature `codec:"2,receipts"`
	Signature Signature   `codec:"3,guardian_signature"`
	Unknown   codec.Unknown
}

// NewPendingReshare approves a record.
func NewPendingReshare(r Sharing, receipts []Signature, guardian ed25519.PrivateKey) *PendingReshare {
	h := &PendingReshare{Sharing: r, Receipts: receipts}
	h.Signature = Sign(guardian, h.digest())
	return h
}

// digest is what the guardian signs. The receipts are left out: each is a signature itself.
func (h PendingReshare) digest() Digest {
	h.Receipts, h.Signature = nil, Signature{}
	return Hash(pendingReshareFormat, h)
}

// Verify checks the signatures against the keys that the record itself names.
func (h *PendingReshare) Verify() error {
	if !h.Sharing.Guardian.Signed(h.digest(), h.Signature) {
		return errors.New("the pool's guardian did not approve these members")
	}
	return h.Sharing.CheckReceipts(h.Receipts)
}

// Follows reports whether the record is of the next generation after a certificate.
func (r *Sharing) Follows(c *Certificate) bool {
	return r.PublicKey == c.PublicKey && r.Generation == c.Generation+1 && r.ValidatorParameters == c.ValidatorParameters && r.Ticket == c.Ticket && slices.Equal(r.Former, c.Members)
}

// Handover is a former member's promise to one heir: all that it has signed, or will sign, with its share lies under the ceiling.
type Handover struct {
	From         cluster.OperatorID `codec:"1,from"`
	SigningLimit duty.Watermark     `codec:"2,signing_limit"`
	Signature    Signature          `codec:"3,signature"`
	Unknown      codec.Unknown
}

// Digest is what a release to the record with this digest signs.
func (r Handover) Digest(successor Digest) Digest {
	r.Signature = Signature{}
	return Hash(handoverFormat, handoverStatement{successor, r})
}

// Certificate puts a record in force.
type Certificate struct {
	Sharing   `codec:"1,record"`
	Receipts  []Signature `codec:"2,receipts"` // by place
	Handovers []Handover  `codec:"3,handovers"`
	// LowWatermark lies above all that the key signed before. Its Target is the first epoch of these members.
	LowWatermark      duty.Watermark `codec:"4,low_watermark"`
	Signature         Signature      `codec:"5,signature"`
	GuardianSignature Signature      `codec:"6,guardian_signature"` // for a resharing
	// Owner shows, for an import, that whoever has the whole key chose the floor. A thief of the pool key could lower it, or raise it out of reach.
	Owner   tbls.Proof `codec:"7,owner_proof"`
	Unknown codec.Unknown
}

// FullyHeld reports whether every member has signed for its share.
func (c *Certificate) FullyHeld() bool { return !slices.Contains(c.Receipts, Signature{}) }

// owned is what an import's owner proves.
func (c *Certificate) owned() []byte {
	digest := Hash(importWatermarkFormat, importWatermark{c.Digest(), c.LowWatermark})
	return digest[:]
}

// SetLowWatermark gives an import its floor, which is then to be sealed.
func (c *Certificate) SetLowWatermark(watermark duty.Watermark, whole *tbls.SecretKey) (err error) {
	c.LowWatermark = watermark
	c.Owner, err = whole.Prove(c.owned(), rand.Reader)
	return err
}

// Validator returns the certified term as a cluster lists it, with no ceiling.
func (c *Certificate) Validator(index duty.ValidatorIndex) cluster.Validator {
	return cluster.Validator{
		Pool:             c.Pool,
		GenerationBounds: cluster.GenerationBounds{Generation: c.Generation, LowWatermark: c.LowWatermark},
		Index:            index, PublicKey: c.PublicKey, FeeRecipient: c.FeeRecipient, Graffiti: c.Graffiti, Operators: c.Members.IDs(), Shares: c.Shares,
	}
}

func (c Certificate) sealed() Digest {
	c.Signature, c.GuardianSignature, c.Owner = Signature{}, Signature{}, tbls.Proof{}
	return Hash(certificateFormat, c)
}

// Seal signs for the pool. Only a resharing needs the guardian.
func (c *Certificate) Seal(key, guardian ed25519.PrivateKey) {
	c.Signature = Sign(key, c.sealed())
	if c.Generation > 0 {
		c.GuardianSignature = Sign(guardian, c.sealed())
	}
}

// Verify checks every signature against the keys that the certificate itself names. It does not check the share keys.
func (c *Certificate) Verify() error {
	sealed := c.sealed()
	if !c.Pool.Signed(sealed, c.Signature) {
		return errors.New("the pool did not sign its certificate")
	}
	switch err := c.CheckReceipts(c.Receipts); {
	case err != nil:
		return err
	case c.Generation > 0 && !c.Guardian.Signed(sealed, c.GuardianSignature):
		return errors.New("the pool's guardian did not sign its resharing")
	case c.Generation > 0:
		return c.checkHandovers()
	case c.Imported() && !c.Owner.Holds(c.PublicKey, c.owned()):
		return errors.New("the key's owner did not choose its floor")
	case !c.Imported() && c.LowWatermark != duty.Watermark{}:
		return errors.New("a new key has no floor")
	}
	return nil
}

// Succeeds reports whether c is a verified certificate of a later generation of the same validator.
func (c *Certificate) Succeeds(earlier *Certificate) bool {
	return c.PublicKey == earlier.PublicKey && c.ValidatorParameters == earlier.ValidatorParameters && c.Ticket == earlier.Ticket && c.Generation > earlier.Generation && c.Verify() == nil
}

// checkHandovers makes sure that every signature of the former members lies under the floor:
// its signers and those who released are both a threshold, so they have an honest member in common.
func (c *Certificate) checkHandovers() error {
	if err := c.Former.Check(); err != nil {
		return err
	}
	digest, released := c.Digest(), map[cluster.OperatorID]bool{}
	for _, r := range c.Handovers {
		place := c.Former.Place(r.From)
		if place < 0 || !c.Former[place].Identity.Signed(r.Digest(digest), r.Signature) {
			return fmt.Errorf("operator %d did not release it to these members", r.From)
		}
		if !c.LowWatermark.Covers(r.SigningLimit) {
			return fmt.Errorf("its floor lies under what operator %d may still sign", r.From)
		}
		released[r.From] = true
	}
	if len(released) < c.Former.Threshold() {
		return fmt.Errorf("only %d of its %d former members released it", len(released), len(c.Former))
	}
	return nil
}
