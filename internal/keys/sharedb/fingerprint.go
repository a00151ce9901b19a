package sharedb

import (
	"crypto/sha256"
	"crypto/subtle"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// NeedsAnyBackup reports whether the fingerprint is other than zero, as a rule at once.
func (c *Contents) NeedsAnyBackup() bool {
	for _, v := range c.Validators.Scan {
		if slices.ContainsFunc(v.Generations, func(held CertifiedShare) bool { return held.Share != nil }) {
			return true
		}
	}
	return c.Fingerprint() != manifest.Digest{}
}

// Fingerprint changes with all that only a backup can bring back: the shares, the limits that we have promised, the
// low watermark of an import, the verdict of its check, a resharing's certificate, and imported histories.
// Indices and policies come back from the chain, so they do not count. The fingerprint is zero if there is none of those.
// It is made of public values alone.
func (c *Contents) Fingerprint() (fingerprint manifest.Digest) {
	add := func(item []byte) {
		hash := sha256.Sum256(item)
		subtle.XORBytes(fingerprint[:], fingerprint[:], hash[:])
	}
	b, name := make([]byte, 0, 1024), new(manifest.ImportName)
	for _, v := range c.Validators.Scan {
		for i := range v.Generations {
			held := &v.Generations[i]
			if held.Share == nil {
				continue
			}
			if *name = held.ImportName(); *name != (manifest.ImportName{}) {
				add(codec.AppendValue(b, name))
			}
			shares := codec.AppendValue(b, &held.Shares)
			add(shares)
			if held.Generation > 0 {
				add(append(shares, "certified"...))
			}
			if held.Doppelganger.State == DoppelgangerDetected {
				add(append(shares, "live elsewhere"...))
			}
			if held.Imported() && held.Doppelganger.Passed() { // once the key has voted, no check can be run again
				add(append(shares, "passed"...))
			}
		}
	}
	for _, p := range c.Pending {
		add(codec.Marshal(p.Shares))
	}
	for _, h := range c.IzarKeys() { // its later secrets follow from these
		add(h.Certificate.Key[:])
	}
	for name, limit := range c.Limits {
		add(codec.Marshal(limitEntry{name, limit}))
	}
	for key, watermark := range c.Histories {
		add(codec.Marshal(historyEntry{key, watermark}))
	}
	return fingerprint
}
