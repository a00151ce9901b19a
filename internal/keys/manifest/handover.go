package manifest

import (
	"crypto/ed25519"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// The statement is never stored. It is built again to check a handover, so its version can never rise.
var handoverFormat = codec.Define[HandoverStatement]("switch handover", 1) // signed by a former member

// WatermarkOf returns the one watermark at which a generation can be handed over for an epoch.
//
// A former member signs it only once its node has justified the source. No vote before the epoch can have a later
// source, since an epoch is justified only when the next one begins.
func WatermarkOf(epoch duty.Epoch, slotsPerEpoch uint64) duty.Watermark {
	const sourceLag = 2
	return duty.Watermark{
		Source: max(epoch, sourceLag) - sourceLag,
		Target: epoch,
		Slot:   duty.Slot(uint64(epoch) * slotsPerEpoch),
	}
}

// HandoverStatement is a former member's promise: all that it has signed, or will sign, with the generation before a
// sharing's lies under the watermark, and it will hand that generation over to no other sharing.
//
// The digest fixes the pool, the key and the generation. So a member can sign by the log alone, with no sharing at hand.
type HandoverStatement struct {
	Sharing Digest `codec:"1,sharing_digest"` // the one sharing that may succeed. It names the pool, the key and the generation
	// That of an epoch W: source W − 2, target W, and W's first slot. All that the former member has signed, or will sign,
	// lies under it.
	Watermark duty.Watermark `codec:"2,watermark"`
}

// Handover is a former member's signature on a HandoverStatement.
type Handover struct {
	From      cluster.OperatorID `codec:"1,from"`      // the former member
	Signature Signature          `codec:"2,signature"` // by the former member, on the handover statement
}

// Sign returns a former member's handover.
func (s HandoverStatement) Sign(from cluster.OperatorID, identity ed25519.PrivateKey) Handover {
	return Handover{From: from, Signature: Sign(identity, Hash(handoverFormat, s))}
}

// Check fails unless one of the former members has signed exactly this statement.
func (s HandoverStatement) Check(former Committee, h Handover) error {
	return checkHandover(former, h, Hash(handoverFormat, s))
}

func checkHandover(former Committee, h Handover, statement Digest) error {
	place := former.Place(h.From)
	if place < 0 || !former[place].Identity.Signed(statement, h.Signature) {
		return fmt.Errorf("operator %d did not hand it over to these members at this watermark", h.From)
	}
	return nil
}

// SignHandover returns a former member's handover to the sharing.
func (s *Sharing) SignHandover(from cluster.OperatorID, identity ed25519.PrivateKey, at duty.Watermark) Handover {
	return HandoverStatement{s.Digest(), at}.Sign(from, identity)
}
