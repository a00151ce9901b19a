package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/lab/interop"
)

func interopCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "interop --out DIR",
		Short: "Run operators on a private chain of Prysm and geth, which must be on PATH, and judge by a beacon node",
		Args:  cobra.NoArgs,
	}
	var o interop.Options
	cmd.Flags().StringVar(&o.Dir, "out", "", "a new folder for the chain, the operators and the logs")
	cmd.Flags().IntVar(&o.Epochs, "epochs", 6, "how long to run; under 4 shows all but finality")
	cmd.Flags().DurationVar(&o.Slot, "slot", 3*time.Second, "the length of a slot, in whole seconds")
	// Crosses the fork on a real chain. Off, since it needs Prysm v7.5 and a geth with Amsterdam, and has never been
	// run. Turn it on where you have both. See journal/decisions/real-clients.md.
	cmd.Flags().IntVar(&o.GloasEpoch, "gloas-epoch", 0, "fork to Gloas in this epoch; 0 for never")
	// Tells the machine's misses from ours: in one epoch Prysm's client landed 100%. Off, since it tests none of our
	// code. Turn it on if a run misses duties. See journal/evidence/interop.md.
	cmd.Flags().BoolVar(&o.Control, "control", false, "give our keys to Prysm's client instead, to see what this machine allows at best")
	// Checks the simulated chain with somebody else's client, which landed 96 of 96 attestations and 24 of 24
	// proposals. Off, since no operator runs. Turn it on after changing that chain. See
	// journal/decisions/judging-every-duty.md.
	cmd.Flags().BoolVar(&o.Simulated, "simulated", false, "run Prysm's client against the simulated chain instead, with epochs of 4 slots")
	// Checks imports and exports with Prysm's client, which took four validators back with no epoch missed. Off, since
	// it replaces the usual run. Turn it on after changing either. See journal/evidence/leaving.md.
	cmd.Flags().BoolVar(&o.Leave, "leave", false,
		"move validators from Prysm's client to a pool and back instead, on the simulated chain")
	// Checks the pool's log on real geth. Off, since its waits for finality take half an hour. Turn it on after
	// changing the contracts, the wallet or the reading of the log. See journal/evidence/interop.md.
	cmd.Flags().BoolVar(&o.Life, "life", false,
		"deploy the contracts instead, and then import, create, replace and stop, with members restored from old disks")
	// Compares our rewards with a plain client's when nodes lag. Off, since it takes a node for each operator. Set it
	// after changing how a head is chosen. The figures are in journal/evidence/beside-a-plain-client.md.
	cmd.Flags().DurationSliceVar(&o.Lags, "lags", nil,
		"compare rewards with Prysm's client instead: four operators have a node each, which hear the chain so late")
	cmd.Flags().DurationVar(&o.Jitter, "jitter", 0, "with --lags: add up to this much, drawn for each node and slot")
	require(cmd, "out")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		programs, err := findPrograms()
		if err != nil {
			return err
		}
		o.Splitkey, o.Out = programs.Splitkey, cmd.OutOrStdout()
		return verdict(interop.Run(cmd.Context(), o))
	}
	return cmd
}
