package sharedb

import (
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Outdates reports whether nothing is lost if these contents take the place of a copy: each share of the copy is here
// too, or is known to be of no more use, and so is each of its limits, sightings and imported histories.
// The final logs are by the pool's id, and may be missing.
func (c *Contents) Outdates(other *Contents, logs map[manifest.Digest]Log) bool {
	for name, theirs := range other.Limits {
		ours, stored := c.Limits[name]
		if !c.needsNoLimit(name) && (!stored || !theirs.Watermark.Covers(ours.Watermark)) {
			return false
		}
	}
	for key, theirs := range other.Histories {
		if !c.Histories[key].Covers(theirs) {
			return false
		}
	}
	for key, v := range other.Validators.Scan {
		if ours := c.Validators.Get(key); v.Izar != nil && ours.Izar == nil && len(ours.Generations) > 0 && ours.Held() {
			return false
		}
		for i := range v.Generations {
			theirs := &v.Generations[i]
			if c.lacksSighting(theirs) {
				return false
			}
			if theirs.Share != nil && !c.keeps(theirs) && !c.hasErased(theirs) &&
				!isFreed(logs[theirs.Pool].Final, &theirs.Sharing) {
				return false
			}
		}
	}
	for _, theirs := range other.Pending {
		if !c.outdatesPending(&theirs, logs[theirs.Pool]) {
			return false
		}
	}
	return true
}

// keeps reports whether we have a certified share too, with a low watermark that is as high.
// One that is superseded may have no limit to show for it.
func (c *Contents) keeps(s *CertifiedShare) bool {
	ours := c.Validators.Get(s.PublicKey).Find(s.Digest())
	return ours != nil && ours.Share != nil && ours.LowWatermark.Covers(s.LowWatermark) && (ours.Superseded || !s.Superseded)
}

// lacksSighting reports whether a copy has seen our current import live elsewhere, and we have forgotten that.
// A pass may have overruled the sighting, unless the vote was surely another's.
func (c *Contents) lacksSighting(s *CertifiedShare) bool {
	v, known := c.Validators.Find(s.PublicKey)
	if !known || s.Doppelganger.State != DoppelgangerDetected || v.Current().Share == nil || v.Current().CheckName() != s.CheckName() {
		return false
	}
	return v.IsChecking() || v.Current().Doppelganger.Passed() && s.Doppelganger.SawAnother()
}

// hasErased goes by our oldest sharing. Erase drops all but the newest, so a share that we lack between two others is
// one that we never had.
func (c *Contents) hasErased(s *CertifiedShare) bool {
	v, known := c.Of(s.Pool, s.PublicKey)
	if !known {
		return false
	}
	oldest := v.Generations[0]
	if IDOf(&oldest.Sharing) != IDOf(&s.Sharing) || oldest.Digest() == s.Digest() {
		return false
	}
	// The old log has dropped a sharing with no rank, so the one before it may be all that is left.
	return oldest.Rank > 0 && (oldest.Generation > s.Generation || s.Rank > 0 && oldestFirst(*s, oldest) < 0)
}

func (c *Contents) hasReplaced(p *PendingShare) bool {
	v, known := c.Of(p.Pool, p.PublicKey)
	return known && v.Generations[0].replaces(p)
}

func (c *Contents) outdatesPending(p *PendingShare, log Log) bool {
	if _, share := c.ShareOf(p.PublicKey, p.Digest()); share != nil {
		return true
	}
	if c.hasReplaced(p) {
		return true
	}
	// The log's files may be behind the vault, and then lack a switch that the chain has.
	log.Reach = min(log.Reach, c.Pools[p.Pool].CopiedAt)
	return p.HasExpired(log) || isFreed(log.Final, &p.Sharing)
}

// ErasedFrom returns the newest generation of each key of which a copy has a share that these contents have erased.
// The share may still have been pending in the copy. It leaves out the stopped keys, which their owners have whole.
func (c *Contents) ErasedFrom(other *Contents) (newest []*CertifiedShare) {
	erased := map[tbls.PublicKey]bool{}
	note := func(theirs *manifest.Sharing) {
		if ours, _ := c.Of(theirs.Pool, theirs.PublicKey); !erased[theirs.PublicKey] && !ours.Newest().IsStop() {
			erased[theirs.PublicKey], newest = true, append(newest, ours.Newest())
		}
	}
	for _, v := range other.Validators.Scan {
		for i := range v.Generations {
			if theirs := &v.Generations[i]; theirs.Share != nil && c.hasErased(theirs) {
				note(&theirs.Sharing)
			}
		}
	}
	for _, theirs := range other.Pending {
		if c.hasReplaced(&theirs) {
			note(&theirs.Sharing)
		}
	}
	return newest
}

// MayNeedErased reports whether a copy has a share that these contents have erased, of a key whose newest shares are not
// known to be with 2f+1 members. hasShares says that of a peer, by its local id. A key that we have left does not count,
// since we would never hear from its members.
func (c *Contents) MayNeedErased(other *Contents, hasShares func(cluster.OperatorID) bool) bool {
	ids := c.LocalIDs()
	for _, newest := range c.ErasedFrom(other) {
		holders := 0
		for _, m := range newest.Members {
			if isUs := m.Identity == c.Record.Identity; newest.Share != nil && (isUs || hasShares(ids[m.Identity])) {
				holders++
			}
		}
		if newest.Members.PlaceOf(c.Record.Identity) >= 0 && holders < newest.Members.Threshold() {
			return true
		}
	}
	return false
}
