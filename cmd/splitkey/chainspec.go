package main

import (
	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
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

func showChainSpecCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "show URL",
		Short:   "Print what a beacon node says that its chain spec is, with the fingerprint",
		Example: "  splitkey chain-spec show http://localhost:5052",
		Args:    cli.WithUsage(cobra.ExactArgs(1)),
		RunE: func(cmd *cobra.Command, urls []string) error {
			claim, err := cli.ReadClaims(cmd.Context(), urls)
			if err == nil {
				cli.Say(cmd, "%s", cli.DescribeChainSpec(claim.Network, claim.Spec))
			}
			return err
		},
	}
}

func confirmChainSpecCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "confirm",
		Short: "Sign the chain spec into the operator record",
		Long: chainSpecHelp + `

A new operator gets it from "splitkey init". This command is for a folder from an earlier build, or to fix a mistake.
An operator that waits for its chain spec takes it up at once. One that had another must be restarted.`,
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
		if before.ChainSpec().Contradicts(spec) {
			cli.Say(cmd, "It had another before. Restart the operator, and hand the new record to your pools.")
		}
		return nil
	}
	return cmd
}
