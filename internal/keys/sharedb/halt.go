package sharedb

import (
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// followOpening supersedes each share of a key that its pool's migration has halted, and each share of the old log that the
// migration has left out. Others may hold such a key, and no signing limit says so. In the vault, a halt outlasts a
// restart, a vouch and the loss of the log. followOpening reports whether it changed anything.
func (c *Contents) followOpening(key tbls.PublicKey, log *poolstate.State) (changed bool) {
	if !log.Opened {
		return false
	}
	for place := range c.Validators[key].Generations {
		if held := &c.Validators[key].Generations[place]; !held.Superseded && held.isEndedBy(log) {
			c.Change(key, func(v *ValidatorShares) { v.Generations[place].Superseded = true })
			changed = true
		}
	}
	return changed
}

// isEndedBy is the one rule by which an opened log ends a share, in the vault and in memory.
func (s *CertifiedShare) isEndedBy(opened *poolstate.State) bool {
	if !s.OfOldLog {
		return false
	}
	logged := opened.Validator(s.ValidatorID)
	if logged == nil {
		return false
	}
	generation := logged.Generation(s.Generation)
	return logged.Halted || generation == nil || !generation.Has(s.Digest())
}

// EndedBy returns the generations whose share an opened log ends, whether or not the vault has followed that log.
// It also has those for which a damaged state cannot tell.
func (c *Contents) EndedBy(opened *poolstate.State) map[cluster.GenerationID]bool {
	ended := map[cluster.GenerationID]bool{}
	for key, v := range c.Validators {
		for place := range v.Generations {
			s := &v.Generations[place]
			if !s.OfOldLog || s.Pool != opened.Pool || s != v.Latest(s.Generation) {
				continue
			}
			if s.isEndedBy(opened) || opened.Damaged() && opened.Validator(s.ValidatorID) == nil {
				ended[cluster.GenerationID{PublicKey: key, Generation: s.Generation}] = true
			}
		}
	}
	return ended
}
