package manifest

import "github.com/splitkey/splitkey/internal/eth/duty"

// ImportName tells one import of a key from every other. A second import may keep the sharing and raise only the low
// watermark, so the sharing's digest alone does not. The name is what the key's owner signs in the certificate.
type ImportName struct {
	Sharing      Digest         `codec:"1,sharing_digest"` // the imported key's sharing
	LowWatermark duty.Watermark `codec:"2,low_watermark"`  // of this import; a later one of the same sharing has a higher one
}

// ImportName returns the name of the import that a certificate is for, or zero if it is for none.
func (c *Certificate) ImportName() ImportName {
	if c.Generation > 0 || !c.Imported() {
		return ImportName{}
	}
	return ImportName{c.Digest(), c.LowWatermark}
}

// Renews reports whether an import has the other's sharing, and a higher low watermark.
func (n ImportName) Renews(other ImportName) bool {
	return n != other && n.Sharing == other.Sharing && n.LowWatermark.Covers(other.LowWatermark)
}

// EndedCheck is what a member remembers of an imported key's doppelganger check, once it has erased that share.
type EndedCheck struct {
	Generation uint32 `codec:"1,generation"` // the share's
	Refused    bool   `codec:"2,refused"`    // the member had found the key live elsewhere
}
