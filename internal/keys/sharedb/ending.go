package sharedb

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// An old share stops at the earliest watermark that any successor can have,
// or at once if that is not known. We may be back from a backup, and have forgotten a promise.
//
// A watermark is signed only in the epoch before it. So if a certificate's watermark is
// not the earliest, the earliest has come. The share is then superseded. We store no lower limit in its place: no
// certificate shows that our signatures lie under that, and a stored limit would let us promise it.

// logged is what a log says of the watermarks of a certificate's generation. Zero says that nothing is known.
type logged struct {
	firstEpoch duty.Epoch // see poolstate.State.FirstEpoch
	dealtAgain bool       // only the old log could deal one generation twice
}

// EndUnbacked ends our earlier generations by a verified certificate that no log backs, and reports whether that changed
// anything. Anybody can make up a certificate, so it counts only if a committee that we know has signed its handovers.
func (c *Contents) EndUnbacked(cert *manifest.Certificate) (changed bool) {
	v, known := c.Validators.Find(cert.PublicKey)
	if !known {
		return false
	}
	former := v.Latest(cert.Generation - 1)
	if former != nil && cert.Follows(&former.Sharing) || cert.ComesFrom(&v.Newest().Sharing) {
		return c.endBefore(cert, logged{})
	}
	return false
}

// endBefore ends each generation before a certificate's of which we are, or were, a member. It reports whether that
// changed anything. The caller has verified the certificate, and knows its former members to be the true ones.
func (c *Contents) endBefore(cert *manifest.Certificate, log logged) (changed bool) {
	for place, held := range c.Validators.Get(cert.PublicKey).Generations {
		if held.Pool != cert.Pool || held.Generation >= cert.Generation {
			continue
		}
		if !held.Superseded && c.mayHaveEnded(&held.Sharing, cert, log) {
			c.Change(cert.PublicKey, func(v *ValidatorShares) { v.Generations[place].Superseded = true })
			changed = true
		}
	}
	if slices.Contains(cert.Former, c.Record.Member()) {
		changed = c.End(NameBefore(&cert.Sharing), cert.LowWatermark, cert.Digest()) || changed
	}
	for _, held := range c.Validators.Get(cert.PublicKey).Generations {
		if held.Pool == cert.Pool && held.Generation+1 < cert.Generation {
			changed = c.End(NameOf(&held.Sharing), cert.LowWatermark, manifest.Digest{}) || changed
		}
	}
	return changed
}

// mayHaveEnded reports whether a sharing's successors may sign from before a later certificate's watermark.
func (c *Contents) mayHaveEnded(ours *manifest.Sharing, later *manifest.Certificate, log logged) bool {
	if ours.Generation+1 < later.Generation {
		return true // the generation between has taken office
	}
	limit, stored := c.Limit(NameOf(ours))
	if !stored {
		return log.firstEpoch < later.LowWatermark.Target
	}
	// We have been told before, or have handed over ourselves. Then an earlier watermark of the same sharing was as a
	// rule a failed try, which must not cost the rest of an epoch. If we may have promised that one too, we are in doubt
	// since our start, and sign nothing anyway.
	return log.dealtAgain && log.firstEpoch < limit.Watermark.Target
}

// comesTooLate reports whether a share that is certified only now may be of a generation that has ended.
func (c *Contents) comesTooLate(cert Backed) bool {
	if c.Closed(NameOf(&cert.Sharing)) {
		return true
	}
	limit, stored := c.Limit(NameOf(&cert.Sharing))
	if stored {
		return cert.Later > 1 || cert.NextEpoch < limit.Watermark.Target
	}
	return cert.Later > 0
}

// mostPartings bounds the certificates that we keep of one validator for members that are far behind.
const mostPartings = 8

// keepPartings keeps those of some certificates by which a committee of ours has handed over to other members, unless
// Generations has them.
func (v *ValidatorShares) keepPartings(self manifest.Member, certified []CertifiedShare) {
	for i := range certified {
		cert := &certified[i].Certificate
		isParting := slices.Contains(cert.Former, self) && !cert.Former.Equal(cert.Members)
		same := func(kept manifest.Certificate) bool { return kept.Generation == cert.Generation }
		if !isParting || v.Latest(cert.Generation) != nil || slices.ContainsFunc(v.Partings, same) {
			continue
		}
		partings := append(slices.Clone(v.Partings), *cert)
		slices.SortFunc(partings, func(a, b manifest.Certificate) int { return int(a.Generation) - int(b.Generation) })
		v.Partings = partings[max(0, len(partings)-mostPartings):]
	}
}

// NewsFor returns the certificates for a peer that is behind us, and knows so many generations of a validator. The
// last is our newest. A peer with no log can check only what its own committee has signed. So if that committee has
// handed over to other members since, the certificate of that comes first.
func (c *Contents) NewsFor(key tbls.PublicKey, generations uint32) []*manifest.Certificate {
	v, known := c.Validators.Find(key)
	if !known {
		return nil
	}
	return v.newsFor(generations)
}

func (v ValidatorShares) newsFor(generations uint32) []*manifest.Certificate {
	newest := &v.Newest().Certificate
	first := newest
	consider := func(cert *manifest.Certificate) {
		if generations > 0 && cert.Generation >= generations && cert.Generation < first.Generation &&
			!cert.Former.Equal(cert.Members) {
			first = cert
		}
	}
	for i := range v.Partings {
		consider(&v.Partings[i])
	}
	for i := range v.Generations {
		consider(&v.Generations[i].Certificate)
	}
	return slices.Compact([]*manifest.Certificate{first, newest})
}

// OpenHandovers counts the validators whose signing limit has come by an epoch, and of whose next generation we have no
// certificate.
func (c *Contents) OpenHandovers(epoch duty.Epoch) (open int) {
	if len(c.Limits) == 0 {
		return 0
	}
	for _, v := range c.Validators.Scan {
		newest := v.Newest()
		if limit, stored := c.Limit(NameOf(&newest.Sharing)); stored && newest.Share != nil && limit.Watermark.Target <= epoch {
			open++
		}
	}
	return open
}
