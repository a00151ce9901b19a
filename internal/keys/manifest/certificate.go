package manifest

import (
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// CertificateFormat is for whoever stores a certificate by itself.
// Has no signature of its own: the members have signed its parts, and the log must back it. One of the old log keeps
// version 2.
var CertificateFormat = codec.Define("certificate", 3, codec.StillWritten(2, certificateFromV2, certificateToV2))

// Certificate shows that a sharing may sign over a watermark. It counts only if its pool's log backs it.
type Certificate struct {
	Sharing `codec:"1,sharing"` // what is put in force
	// Receipts are by place. A generated key's first sharing needs every member's, since a thief of the hot key can
	// log a key of its own. For any other sharing the proof in its switch stands for them, and there may be none.
	Receipts  []Signature `codec:"2,receipts"`
	Handovers []Handover  `codec:"3,handovers"` // of a threshold of the former members, each for exactly `low_watermark`
	// LowWatermark is the one that the handovers name, and its Target is the first epoch of these members.
	// Generation 0 has no handovers, and has its History here.
	LowWatermark duty.Watermark `codec:"4,low_watermark"`
	// History lies above all that the key signed outside the pool, by each import up to this generation.
	History duty.Watermark `codec:"8,history"`

	// OfOldLog marks a certificate for a sharing that witnesses have logged: see certificate_v2.go.
	OfOldLog bool       `codec:"9,of_old_log"`  // such a one is written in version 2, which lacks this field and `history`
	Owner    tbls.Proof `codec:"7,owner_proof"` // for an import of the old log: a Schnorr proof by the whole key. Otherwise zeros
	Unknown  codec.Unknown
	Original codec.Original
}

// Floor returns the watermark over which the certified shares sign. After a stop, the key's owner leaves with it.
func (c *Certificate) Floor() duty.Watermark { return c.LowWatermark.Max(c.History) }

// FullyHeld reports whether every member has signed a receipt.
func (c *Certificate) FullyHeld() bool {
	return len(c.Receipts) == len(c.Members) && !slices.Contains(c.Receipts, Signature{})
}

// MissingFirstReceipts counts the members that have not signed, if this is a generated key's first sharing.
// A log backs such a certificate only once it has a later generation.
func (c *Certificate) MissingFirstReceipts() (missing int) {
	if c.Generation > 0 || c.Imported() {
		return 0
	}
	for place := range c.Members {
		if place >= len(c.Receipts) || c.Receipts[place] == (Signature{}) {
			missing++
		}
	}
	return missing
}

// Validator returns the certified generation as package cluster needs it, with no signing limit and no policy.
func (c *Certificate) Validator(index duty.ValidatorIndex) cluster.Validator {
	return cluster.Validator{
		Pool:             c.Pool,
		GenerationBounds: cluster.GenerationBounds{Generation: c.Generation, LowWatermark: c.Floor()},
		Index:            index,
		PublicKey:        c.PublicKey,
		Operators:        c.Members.IDs(),
		Shares:           c.Shares,
	}
}

// Verify checks every signature against the members that the certificate itself names. Anybody can make up members,
// so the caller must also know them: from the log, or from its own certificate of the generation before.
// Verify does not check the share keys, and only the log can vouch for History.
func (c *Certificate) Verify() error {
	if err := c.checkHolders(); err != nil {
		return err
	}
	switch {
	case c.OfOldLog && c.History != duty.Watermark{}, !c.OfOldLog && c.Owner != tbls.Proof{}:
		return errors.New("it mixes the fields of two versions")
	case c.Generation > 0:
		return c.checkHandovers()
	case len(c.Handovers) > 0 || len(c.Former) > 0:
		return errors.New("generation 0 has no former members")
	case !c.Imported() && c.Floor() != duty.Watermark{}:
		return errors.New("a new key must not have a low watermark")
	case c.OfOldLog && c.Imported() && !c.Owner.Holds(c.PublicKey, c.ownerStatement()):
		return errors.New("the key's owner did not choose its low watermark")
	case !c.OfOldLog && c.LowWatermark != c.History:
		return errors.New("the low watermark of generation 0 is not its history")
	}
	return nil
}

func (c *Certificate) checkHolders() error {
	needsReceipts := c.OfOldLog || c.Generation == 0 && !c.Imported()
	if needsReceipts || len(c.Receipts) > 0 {
		return c.CheckReceipts(c.Receipts)
	}
	if len(c.Shares) != len(c.Members) {
		return fmt.Errorf("it has %d share keys for %d members", len(c.Shares), len(c.Members))
	}
	if c.IsStop() {
		return nil
	}
	return c.Members.Check()
}

// checkHandovers makes sure that all signatures of the former committee lie under the low watermark. A signature needs
// a threshold of members, and a threshold has handed over. The two sets have an honest member in common, and that
// member keeps to its signing limit.
func (c *Certificate) checkHandovers() error {
	if err := c.Former.Check(); err != nil {
		return err
	}
	statement := Hash(handoverFormat, HandoverStatement{c.Digest(), c.LowWatermark})
	if c.OfOldLog {
		statement = c.oldHandoverDigest(c.LowWatermark)
	}
	handedOver := map[cluster.OperatorID]bool{}
	for _, h := range c.Handovers {
		if handedOver[h.From] {
			return fmt.Errorf("it has two handovers of operator %d", h.From)
		}
		if err := checkHandover(c.Former, h, statement); err != nil {
			return err
		}
		handedOver[h.From] = true
	}
	if len(handedOver) < c.Former.Threshold() {
		return fmt.Errorf("only %d of its %d former members handed it over", len(handedOver), len(c.Former))
	}
	return nil
}
