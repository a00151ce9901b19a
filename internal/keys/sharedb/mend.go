package sharedb

import (
	"errors"
	"maps"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// No start can use a validator with no certificate, or a blank record of a peer. Neither holds a share or a promise.

var errUnusable = errors.New("the change would leave a vault that no start can use, so it is not saved: please report this")

func isBlank(id cluster.OperatorID, record manifest.OperatorRecord) bool {
	return id == 0 || record.Identity == manifest.Key{}
}

// checkUsable comes before each save of a change.
func (c *Contents) checkUsable() error {
	for _, v := range c.Validators.changed {
		if v != nil && len(v.Generations) == 0 {
			return errUnusable
		}
	}
	for id, record := range c.Peers {
		if isBlank(id, record) {
			return errUnusable
		}
	}
	return nil
}

// mend drops what v0.1.0 could save, and no start can use.
func (c *Contents) mend() {
	dropIfEmpty := func(key tbls.PublicKey, v ValidatorShares) bool {
		if len(v.Generations) == 0 {
			c.Validators.Delete(key)
		}
		return true
	}
	c.Validators.walk(func(r *row) bool { return r.rest != wholePattern || dropIfEmpty(r.key, *r.pattern) }, dropIfEmpty)
	maps.DeleteFunc(c.Peers, isBlank)
}
