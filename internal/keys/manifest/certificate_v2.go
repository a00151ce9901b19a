package manifest

import (
	"crypto/ed25519"
	"crypto/rand"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// A certificate of the old log keeps version 2, in which its members signed other statements. It always has receipts,
// and an import's has its owner's proof. The structs in this file never change again.

var (
	oldHandoverFormat = codec.Define[oldHandoverStatement]("generation handover", 1) // of the old log: signed by a former member
	// Of the old log: its digest is the context of a certificate's `owner_proof`.
	importWatermarkFormat = codec.Define[importWatermark]("import low watermark", 1)
)

type certificateV2 struct {
	Sharing      Sharing        `codec:"1,sharing"`
	Receipts     []Signature    `codec:"2,receipts"`
	Handovers    []Handover     `codec:"3,handovers"`
	LowWatermark duty.Watermark `codec:"4,low_watermark"`
	Owner        tbls.Proof     `codec:"7,owner_proof"`
	Unknown      codec.Unknown
}

func certificateFromV2(old certificateV2) Certificate {
	return Certificate{
		Sharing: old.Sharing, Receipts: old.Receipts, Handovers: old.Handovers, LowWatermark: old.LowWatermark,
		OfOldLog: true, Owner: old.Owner, Unknown: old.Unknown,
	}
}

func certificateToV2(c Certificate) (_ certificateV2, fits bool) {
	old := certificateV2{c.Sharing, c.Receipts, c.Handovers, c.LowWatermark, c.Owner, c.Unknown}
	return old, c.OfOldLog && c.History == duty.Watermark{}
}

// oldHandoverStatement gives a key's next generation to one list of members. It names no sharing.
type oldHandoverStatement struct {
	Pool       Digest         `codec:"1,pool_id"`    // the pool
	PublicKey  tbls.PublicKey `codec:"2,pubkey"`     // the validator's key
	Generation uint32         `codec:"3,generation"` // the new generation
	Members    Committee      `codec:"4,members"`    // the one list that may have the new generation
	Watermark  duty.Watermark `codec:"5,watermark"`  // all that the former member has signed, or will sign, lies under this
}

func (s *Sharing) oldHandoverDigest(watermark duty.Watermark) Digest {
	return Hash(oldHandoverFormat, oldHandoverStatement{s.Pool, s.PublicKey, s.Generation, s.Members, watermark})
}

// SignOldHandover is SignHandover for a certificate of the old log. Only tests make those.
func (s *Sharing) SignOldHandover(from cluster.OperatorID, identity ed25519.PrivateKey, at duty.Watermark) Handover {
	return Handover{From: from, Signature: Sign(identity, s.oldHandoverDigest(at))}
}

// importWatermark is the statement by which the owner of an imported key chose its low watermark.
type importWatermark struct {
	Sharing      Digest         `codec:"1,sharing_digest"` // the imported key's sharing
	LowWatermark duty.Watermark `codec:"2,low_watermark"`  // as the key's owner chose it
}

// ownerStatement is the context of the Owner proof.
func (c *Certificate) ownerStatement() []byte {
	digest := Hash(importWatermarkFormat, importWatermark{c.Digest(), c.LowWatermark})
	return digest[:]
}

// SetLowWatermark makes the certificate that of an import of the old log, with its Owner proof. Only tests make those.
func (c *Certificate) SetLowWatermark(watermark duty.Watermark, whole *tbls.SecretKey) (err error) {
	c.LowWatermark, c.OfOldLog = watermark, true
	c.Owner, err = whole.Prove(c.ownerStatement(), rand.Reader)
	return err
}
