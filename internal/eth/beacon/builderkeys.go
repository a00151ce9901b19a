package beacon

import (
	"context"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// A node takes from a builder's URL only the bids of the key that we name with it. If no active builder has that key, as
// with a relay's from MEV-Boost, the node would drop them all. We then name none. Those bids count for what the chain
// enforces, like any that come by gossip.

// StakedBuilderKeys returns the keys of the active builders. The chain has builders from Gloas on.
func (c *Client) StakedBuilderKeys(ctx context.Context) ([]tbls.PublicKey, error) {
	staked, err := c.listBuilders(ctx)
	return keysOf(staked), err
}

func keysOf(staked duty.StakedBuilders) (keys []tbls.PublicKey) {
	for _, builder := range staked {
		keys = append(keys, builder.Key)
	}
	return keys
}

// listBuilders also notes the keys, for withoutUnstakedKey.
func (c *Client) listBuilders(ctx context.Context) (duty.StakedBuilders, error) {
	staked, err := askPatiently(ctx, c, stakedBuilders)
	if err == nil {
		c.builderKeys.Store(new(keysOf(staked)))
	}
	return staked, err
}

// refreshBuilderKeys asks once in a slot at most. If that fails, the last list stands.
func (c *Client) refreshBuilderKeys(ctx context.Context, s duty.Slot) {
	if chain := c.chain.Load(); chain.RulesAt(s).SeparatePayload && c.buildersListedIn.Swap(uint64(s)) != uint64(s) {
		_, _ = c.listBuilders(ctx)
	}
}

// withoutUnstakedKey leaves a builder as it is until a node has listed the builders.
func (c *Client) withoutUnstakedKey(builder duty.ListedBuilder) duty.ListedBuilder {
	if keys := c.builderKeys.Load(); keys != nil && !slices.Contains(*keys, builder.Key) {
		builder.Key = tbls.PublicKey{}
	}
	return builder
}

func (c *Client) withoutUnstakedKeys(asked *[]duty.AskedBuilder) *[]duty.AskedBuilder {
	if asked == nil {
		return nil
	}
	builders := slices.Clone(*asked)
	for i := range builders {
		builders[i].ListedBuilder = c.withoutUnstakedKey(builders[i].ListedBuilder)
	}
	return &builders
}
