package sharedb

import (
	"maps"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// This file bounds the limits of one key. A limit says where a generation
// stops, and to whom it may go. For a closed generation the answers are "at once" and "to nobody", which take no room.

// openGenerations is how many generations of a key, up to its last with a limit, are not closed. A resharing needs only
// the last, and a few more after the loss of a certificate.
const openGenerations = 12

type keyName struct {
	pool manifest.Digest
	key  tbls.PublicKey
}

func (name GenerationName) keyName() keyName { return keyName{name.Pool, name.PublicKey} }

func (c *Contents) setLimit(name GenerationName, limit Limit) {
	c.Limits[name] = limit
	c.lastEnded[name.keyName()] = max(c.lastEnded[name.keyName()], name.Generation)
}

// Closed reports whether a generation is so old that we hand it over to nobody, and sign with no share that we get of it.
// It stays so, since a key's last limit is never dropped.
func (c *Contents) Closed(name GenerationName) bool {
	last := c.lastEnded[name.keyName()]
	return last >= openGenerations && name.Generation <= last-openGenerations
}

// needsNoLimit is false while we have a certificate of the generation, whose share may go by the limit alone.
func (c *Contents) needsNoLimit(name GenerationName) bool {
	return c.Closed(name) && c.Validators.Get(name.PublicKey).Latest(name.Generation) == nil
}

func (c *Contents) dropClosedLimits() {
	maps.DeleteFunc(c.Limits, func(name GenerationName, _ Limit) bool { return c.needsNoLimit(name) })
}

// HasLimitOf reports whether we have a limit of any generation of a pool's key.
func (c *Contents) HasLimitOf(pool manifest.Digest, key tbls.PublicKey) bool {
	_, has := c.lastEnded[keyName{pool, key}]
	return has
}

// BareLimits counts the keys of a pool of which we have limits, and no certificate.
func (c *Contents) BareLimits(pool manifest.Digest) (keys int) {
	for name := range c.lastEnded {
		if name.pool != pool {
			continue
		}
		if _, known := c.Of(pool, name.key); !known {
			keys++
		}
	}
	return keys
}
