package main

import (
	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/node/operator"
)

const (
	chainSpecHelp = `A chain spec holds a network's genesis time, the lengths of slots and epochs, and the deadlines.
A wrong one can get validators slashed, so Splitkey does not take it on a beacon node's word.
Those of mainnet, Sepolia and Hoodi are built in. For any other network you confirm it once.
Compare its fingerprint with that of a beacon node which somebody else runs, or with the pool's.`
)

func chainSpecCommand(o *options) *cobra.Command {
	cmd := cli.Group("chain-spec", "Show or confirm the genesis time and slot length of a network",
		showChainSpecCommand(), confirmChainSpecCommand(o))
	cmd.Long = chainSpecHelp
	return cmd
}

type chainSpecResult struct {
	Fingerprint   string    `json:"chain_spec"`
	Network       duty.Root `json:"network"`
	GenesisTime   uint64    `json:"genesis_time"`
	SlotMS        uint64    `json:"slot_ms"`
	SlotsPerEpoch uint64    `json:"slots_per_epoch"`
	NeedsRestart  bool      `json:"needs_restart,omitempty"` // the operator had confirmed another
}

func resultOfSpec(network duty.Network, spec duty.ChainSpec) *chainSpecResult {
	return &chainSpecResult{
		Fingerprint: manifest.Fingerprint(network, spec), Network: network.GenesisValidatorsRoot,
		GenesisTime: uint64(spec.GenesisTime), SlotMS: uint64(spec.SlotMS), SlotsPerEpoch: uint64(spec.SlotsPerEpoch),
	}
}

func showChainSpecCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "show URL",
		Short:   "Print what a beacon node says that its chain spec is, with the fingerprint",
		Example: "  splitkey chain-spec show http://localhost:5052",
		Args:    cli.WithUsage(cobra.ExactArgs(1)),
		RunE: func(cmd *cobra.Command, urls []string) error {
			claim, err := cli.ReadClaims(cmd.Context(), beacon.System, urls)
			if err == nil {
				cli.Return(cmd, resultOfSpec(claim.Network, claim.Spec))
				cli.Say(cmd, "%s", cli.DescribeChainSpec(claim.Network, claim.Spec))
			}
			return err
		},
	}
	cli.Returns[chainSpecResult](cmd)
	return cmd
}

func confirmChainSpecCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "confirm",
		Short: "Sign the chain spec into the operator record",
		Long: chainSpecHelp + `

A new operator gets it from "splitkey init". This command is for a folder from an earlier build, or to fix a mistake.
An operator that waits for its chain spec takes it up at once. One that had another must be restarted.
A pool's chain spec never changes, and an operator that has its shares takes none that counts slots in another way.`,
		Args: cobra.NoArgs,
	}
	cli.ChainSpecFlag(cmd)
	settingFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, db, err := o.openFolder(cmd)
		if err != nil {
			return err
		}
		before := operator.LatestRecord(o.dir, db.Contents())
		spec, err := cli.ConfirmChainSpecOf(cmd, before.Network, config.Beacon)
		if err != nil {
			return err
		}
		if err := operator.ConfirmChainSpec(o.dir, db.Contents(), spec); err != nil {
			return err
		}
		cli.Say(cmd, "%s has chain spec %s.", o.path(operator.RecordFile), manifest.Fingerprint(before.Network, spec))
		result := resultOfSpec(before.Network, spec)
		cli.Return(cmd, result)
		if result.NeedsRestart = before.ChainSpec().Contradicts(spec); result.NeedsRestart {
			cli.Say(cmd, "It had another before. Restart the operator, and hand the new record to your pools.")
		}
		return nil
	}
	cli.Returns[chainSpecResult](cmd)
	return cmd
}
