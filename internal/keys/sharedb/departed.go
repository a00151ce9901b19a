package sharedb

import (
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// We never forget a validator that has left us: its certificate stops a former peer that is back from an old disk.
// A key costs a pool nothing, and a stake does. So only those with no stake need a bound.

// MostLeftUnstaked, times our capacity, is how many validators with no stake one pool may move away from us before we
// take no further seat of it.
const MostLeftUnstaked = 3

// LeftUnstaked returns, by pool, the validators whose newest share we lack, and that are not known to have been staked.
func (c *Contents) LeftUnstaked() map[manifest.Digest][]tbls.PublicKey {
	left := map[manifest.Digest][]tbls.PublicKey{}
	for key, v := range c.Validators.Scan {
		if newest := v.Newest(); newest.Share == nil && !v.Staked {
			left[newest.Pool] = append(left[newest.Pool], key)
		}
	}
	return left
}
