package sharedb

import (
	"github.com/splitkey/splitkey/internal/base/tbls"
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
		held := &c.Validators[key].Generations[place]
		if held.Superseded || !held.OfOldLog {
			continue
		}
		logged := log.Validator(held.ValidatorID)
		if logged == nil {
			continue
		}
		if generation := logged.Generation(held.Generation); logged.Halted || generation == nil || !generation.Has(held.Digest()) {
			c.Change(key, func(v *ValidatorShares) { v.Generations[place].Superseded = true })
			changed = true
		}
	}
	return changed
}
