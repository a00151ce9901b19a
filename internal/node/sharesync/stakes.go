package sharesync

import (
	"context"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// stakesToSeek returns the validators that have left us with no known stake, of each pool that is on its way to
// sharedb.MostLeftUnstaked.
func stakesToSeek(c *sharedb.Contents) (keys []tbls.PublicKey) {
	for _, left := range c.LeftUnstaked() {
		if len(left) >= c.Record.Capacity {
			keys = append(keys, left...)
		}
	}
	return keys
}

// seekStakes notes which of some validators have been staked. It asks once in an epoch, and for more if more have left.
func (f *ChainFollower) seekStakes(ctx context.Context, keys []tbls.PublicKey) error {
	var unasked []tbls.PublicKey
	for _, key := range keys {
		if !f.stakeSought[key] {
			unasked = append(unasked, key)
		}
	}
	if len(unasked) == 0 {
		return nil
	}
	found, err := f.Node.Validators(ctx, unasked)
	if err != nil {
		return err
	}
	err = f.ShareDB.Update(func(c *sharedb.Contents) (changed bool) {
		for _, key := range unasked {
			if found[key].Status.Staked() {
				c.Change(key, func(v *sharedb.ValidatorShares) { v.Staked, changed = true, true })
			}
		}
		return changed
	})
	for _, key := range unasked {
		f.stakeSought[key] = err == nil
	}
	return err
}
