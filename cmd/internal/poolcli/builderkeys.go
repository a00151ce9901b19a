package poolcli

import (
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
)

const aboutRelayKeys = "A relay's key, as in an address for MEV-Boost, does not belong there: leave it out. " +
	"With such a key, a bid counts only for what the chain enforces."

// warnOfBuilderKeys holds the keys in builders' URLs against the chain's builders.
func (p openPool) warnOfBuilderKeys(ctx context.Context, keys []tbls.PublicKey) {
	if len(keys) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, p.Timeout)
	defer cancel()
	var staked []tbls.PublicKey
	chain, err := p.Chain(ctx)
	if err == nil {
		if slot, _ := chain.SlotAt(time.Now()); !chain.RulesAt(slot).SeparatePayload {
			warnOfUncheckedKeys(p.cmd, "before Gloas")
			return
		}
		staked, err = p.node.StakedBuilderKeys(ctx)
	}
	if err != nil {
		warnOfUncheckedKeys(p.cmd, "now ("+err.Error()+")")
		return
	}
	for i, key := range keys {
		if !slices.Contains(staked, key) && !slices.Contains(keys[:i], key) {
			cli.Say(p.cmd, "WARNING: no active builder has the key %v. %s", key, aboutRelayKeys)
		}
	}
}

func warnOfUncheckedKeys(cmd *cobra.Command, when string) {
	cli.Say(cmd, "WARNING: the key in a builder's URL must be a staked builder's, which cannot be checked %s. %s", when, aboutRelayKeys)
}
