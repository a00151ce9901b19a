package keymanager

import (
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// A key that is imported into two pools gets two committees, and neither's doppelganger check sees the other's.
// This file has what an operator that serves both can see of that.

// CheckNoOtherPoolHas fails if the log of another pool than this one shows that a key's owner has imported it there.
// No pool may hold up another's keys, so a claim without the owner's proof does not count, nor a log that is slow to read.
func (m *Manager) CheckNoOtherPoolHas(pool manifest.Digest, key tbls.PublicKey) error {
	for _, other := range m.Logs.Pools() {
		if other == pool {
			continue
		}
		if log := m.Logs.StateSoon(other); log != nil && log.ProvesImportOf(key) {
			return fmt.Errorf("this key is imported into the pool %q too: stop it there with `splitkey pool stop`, "+
				"after finishing that import if need be", log.Definition.Name)
		}
	}
	return nil
}

// pendingImports has the pools that have dealt us a share of each key, whose certificates may exist.
type pendingImports map[tbls.PublicKey]map[manifest.Digest]bool

func pendingImportsOf(c *sharedb.Contents) pendingImports {
	pools := pendingImports{}
	for _, p := range c.Pending {
		if pools[p.PublicKey] == nil {
			pools[p.PublicKey] = map[manifest.Digest]bool{}
		}
		pools[p.PublicKey][p.Pool] = true
	}
	return pools
}

// checkOnly fails if a sharing is an import of a key that another pool has dealt to us.
func (pools pendingImports) checkOnly(s *manifest.Sharing) error {
	for pool := range pools[s.PublicKey] {
		if s.Generation == 0 && pool != s.Pool {
			return errors.New("another pool has dealt us a share of this key: finish that import and stop it, " +
				"or withdraw it with `splitkey pool discard`; if that is done, discard this import and name other members")
		}
	}
	return nil
}

// isInOtherPool reports whether a key that has been quiet must not be cleared for that reason, and says so once.
func (f *ChainFollower) isInOtherPool(key tbls.PublicKey) bool {
	v, known := f.ShareDB.Contents().Validators[key]
	if !known {
		return true
	}
	err := f.CheckNoOtherPoolHas(v.Newest().Pool, key)
	if seen := f.observations[key]; err != nil && !seen.warned {
		seen.warned = true
		f.observations[key] = seen
		f.Log.Warn("an imported key waits, since two pools have it: tell both", "key", key, "why", err)
	}
	return err != nil
}
