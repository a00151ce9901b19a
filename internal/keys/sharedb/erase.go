package sharedb

import (
	"maps"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Replaced returns the newest sharing of each validator of which we also hold an older share, certified or pending.
func (c *Contents) Replaced() map[tbls.PublicKey]*CertifiedShare {
	replaced := map[tbls.PublicKey]*CertifiedShare{}
	for key, v := range c.Validators.Scan {
		if len(v.Generations) > 1 {
			replaced[key] = c.Validators.Get(key).Newest()
		}
	}
	for _, p := range c.Pending {
		v, known := c.Validators.Find(p.PublicKey)
		if known && v.Newest().replaces(&p) {
			replaced[p.PublicKey] = v.Newest()
		}
	}
	return replaced
}

// replaces leaves out a pending share of the same generation, which goes when it has expired.
func (s *CertifiedShare) replaces(p *PendingShare) bool {
	return IDOf(&s.Sharing) == IDOf(&p.Sharing) && s.Generation > p.Generation
}

// Erase drops every share that one of these sharings has replaced, and returns for how many validators it did.
// Each member of each sharing must have proved its share in this epoch. A sharing that is no longer its validator's
// newest counts for nothing.
func (c *Contents) Erase(proved []*CertifiedShare) int {
	newest := map[tbls.PublicKey]*CertifiedShare{}
	for _, s := range proved {
		v, known := c.Validators.Find(s.PublicKey)
		if known && v.Newest().Digest() == s.Digest() {
			newest[s.PublicKey] = s
			c.Change(s.PublicKey, func(v *ValidatorShares) {
				erased := v.Generations
				v.Generations = []CertifiedShare{*v.Newest()}
				v.keepPartings(c.Record.Member(), erased)
				v.keepChecks(erased[:len(erased)-1])
			})
		}
	}
	maps.DeleteFunc(c.Pending, func(_ manifest.Digest, p PendingShare) bool {
		s := newest[p.PublicKey]
		return s != nil && s.replaces(&p)
	})
	return len(newest)
}
