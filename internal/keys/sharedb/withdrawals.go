package sharedb

import (
	"maps"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// Keys returns the key of every validator of which we have a certificate or a pending share.
func (c *Contents) Keys() []tbls.PublicKey {
	var keys []tbls.PublicKey
	for key := range c.Validators.Keys {
		keys = append(keys, key)
	}
	for key := range c.PendingByKey() {
		if _, certified := c.Validators.Find(key); !certified {
			keys = append(keys, key)
		}
	}
	return keys
}

// NoteWithdrawals stores the beacon nodes' latest word on some keys, and reports whether that changed anything.
// A key that they no longer show as withdrawn takes its seat again.
func (c *Contents) NoteWithdrawals(withdrawn map[tbls.PublicKey]bool) (changed bool) {
	for key, isWithdrawn := range withdrawn {
		v, known := c.Validators.Find(key)
		if known && v.Withdrawn != isWithdrawn {
			v.Withdrawn = isWithdrawn
			c.Validators.Set(key, v)
			changed = true
		}
	}
	return changed
}

// EraseFreed drops all that we hold of each validator that is withdrawn, and that a mandate in its own pool's log has
// freed. Neither is enough alone. The signing limits stay. EraseFreed returns how many validators it has dropped.
func (c *Contents) EraseFreed(withdrawn map[tbls.PublicKey]bool, logOf func(manifest.Digest) *poolstate.State) int {
	erased := map[tbls.PublicKey]bool{}
	mayErase := func(s *manifest.Sharing) bool {
		if !withdrawn[s.PublicKey] || !isFreed(logOf(s.Pool), s) {
			return false
		}
		erased[s.PublicKey] = true
		return true
	}
	for key, v := range c.Validators.Scan {
		if mayErase(&v.Newest().Sharing) {
			c.Validators.Delete(key)
		}
	}
	maps.DeleteFunc(c.Pending, func(_ manifest.Digest, p PendingShare) bool { return mayErase(&p.Sharing) })
	if len(erased) > 0 {
		c.ForgetUnusedPeers()
	}
	return len(erased)
}

// isFreed takes nil for the log of a pool that we no longer serve.
func isFreed(log *poolstate.State, s *manifest.Sharing) bool {
	if log == nil {
		return false
	}
	v := log.Validator(s.ValidatorID)
	return v != nil && v.Freed && v.PublicKey == s.PublicKey
}
