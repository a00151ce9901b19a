package sharedb

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// SharedPools returns, by local id, the pools in which we hold a newest share together with each operator.
func (c *Contents) SharedPools() map[cluster.OperatorID][]manifest.Digest {
	ids, pools := c.LocalIDs(), map[cluster.OperatorID][]manifest.Digest{}
	for _, v := range c.Validators.Scan {
		newest := v.Newest()
		for _, m := range newest.Members {
			if id := ids[m.Identity]; newest.Share != nil && !slices.Contains(pools[id], newest.Pool) {
				pools[id] = append(pools[id], newest.Pool)
			}
		}
	}
	return pools
}

// HasShareOf reports whether we hold a certified share of one of a pool's validators, or a part of its leanXMSS key.
func (c *Contents) HasShareOf(pool manifest.Digest) bool {
	for _, v := range c.Validators.Scan {
		if newest := v.Newest(); newest.Pool == pool && (v.Held() || v.Izar != nil) {
			return true
		}
	}
	return false
}

// HeldPools returns each pool of one of whose validators we hold the newest share.
func (c *Contents) HeldPools() map[manifest.Digest]bool {
	pools := map[manifest.Digest]bool{}
	for _, v := range c.Validators.Scan {
		if newest := v.Newest(); newest.Share != nil {
			pools[newest.Pool] = true
		}
	}
	return pools
}

// PoolsOfAnyShare is HeldPools, with the pools of which we have only earlier or pending shares.
func (c *Contents) PoolsOfAnyShare() map[manifest.Digest]bool {
	pools := map[manifest.Digest]bool{}
	for _, v := range c.Validators.Scan {
		for i := range v.Generations {
			if held := &v.Generations[i]; held.Share != nil {
				pools[held.Pool] = true
			}
		}
	}
	for _, pending := range c.Pending {
		pools[pending.Pool] = true
	}
	return pools
}
