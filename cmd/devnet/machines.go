package main

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/lab/devnet"
)

func prepareCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "prepare SCENARIO --out DIR --chain HOST:PORT --host HOST=FIRST-LAST...",
		Short: "Several machines, 1: deal the keys and write the folder to copy to each",
		Args:  cobra.ExactArgs(1),
	}
	readJob := jobFlags(cmd, "dealer")
	chain := cmd.Flags().String("chain", "", "where the chain will listen")
	hosts := cmd.Flags().StringSlice("host", nil, "a machine and its operators, such as alpha=1-75; once for each")
	basePort := cmd.Flags().Int("base-port", 9000, "operator i listens on this port plus i")
	machines := cmd.Flags().StringSlice("spread", nil, "in place of --host: like machines, such as alpha,beta, which get about as much work each")
	require(cmd, "chain")
	cmd.MarkFlagsOneRequired("host", "spread")
	cmd.MarkFlagsMutuallyExclusive("host", "spread")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		job, err := readJob(args[0])
		if err != nil {
			return err
		}
		placements, err := devnet.Spread(job.Plan, *machines)
		if err != nil {
			return err
		}
		for _, p := range placements {
			_, _ = fmt.Fprintf(job.Out, "%s has operators %v\n", p.Host, p.Operators)
		}
		for _, text := range *hosts {
			name, ids, _ := strings.Cut(text, "=")
			operators, err := devnet.ParseRange(ids)
			if name == "" || err != nil {
				return fmt.Errorf("--host %s: give a machine and its operators, such as alpha=1-75", text)
			}
			placements = append(placements, devnet.Placement{Host: name, Operators: operators})
		}
		return devnet.Prepare(cmd.Context(), job, *chain, placements, *basePort)
	}
	return cmd
}

func depotCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "depot DIR --listen HOST:PORT",
		Short: "Several machines, in place of copying: hand each host its part of DIR, and take in its record",
		Long: `Hands each host only its own operators, and takes in its record at the end, so only bin/ has to be copied.
It asks for no password and hands out the run's keys: keep it on a closed network.`,
		Example: `  hub$   devnet depot run --listen :8999 &
  hub$   devnet chain run; wait
  alpha$ devnet host run --operators 1-4 --data /mnt/data --record record --depot hub:8999
  hub$   devnet gather run run run/records/* && devnet audit run`,
		Args: cobra.ExactArgs(1),
	}
	address := cmd.Flags().String("listen", "", "such as :8999. Whoever can reach it gets the run's keys")
	require(cmd, "listen")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		listener, err := net.Listen("tcp", *address)
		if err != nil {
			return err
		}
		return devnet.Depot(cmd.Context(), args[0], listener, cmd.OutOrStdout())
	}
	return cmd
}

func keysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "keys DIR",
		Short: "Several machines, after prepare --keys dkg and before chain: have the operators make their keys",
		Long: `Has the operators make their keys, after prepare --keys dkg. Run it on the chain's machine, beside a depot and
before the chain. It waits until every operator listens, and the hosts' --timeout must cover the whole DKG.
If some keys fail, run it again.
This pool never learns the genesis time, so it cannot change committees during the run.`,
		Example: `  hub$   devnet depot run --listen :8999 &
  alpha$ devnet host run --operators 1-20 --data /mnt/data --record record --depot hub:8999 --timeout 30m
  hub$   devnet keys run && devnet chain run; wait`,
		Args: cobra.ExactArgs(1),
	}
	timeout := cmd.Flags().Duration("timeout", 10*time.Minute, "how long to wait until every operator listens")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return devnet.Keys(cmd.Context(), args[0], *timeout, cmd.OutOrStdout())
	}
	return cmd
}

func hostCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "host DIR --operators FIRST-LAST --data FOLDER --record FOLDER",
		Short: "Several machines, 3: run a range of operators; after a power cut, run it again",
		Long: `Runs a range of operators. It copies their folders to --data once, and each run needs folders of its own.
One machine can run several hosts. The record takes about 8 kB a duty.

After a real power cut, give the same command again; --record must lie on storage that survives the cut.
The host then records a kill with a power loss from its last heartbeat on, looks at every store before the
operator can touch it, and carries on with the faults. The chain's machine must stay up.`,
		Args: cobra.ExactArgs(1),
	}
	var cfg devnet.HostConfig
	operators := cmd.Flags().String("operators", "", "the operators to run, such as 1-75")
	cmd.Flags().StringVar(&cfg.Data, "data", "", "the folder to run the operators from")
	cmd.Flags().StringVar(&cfg.Record, "record", "", "the folder for this host's part of the record, which a power cut must not harm")
	cmd.Flags().StringVar(&cfg.Depot, "depot", "", "HOST:PORT of a depot: fetch DIR from it if there is none, and send it the record")
	cmd.Flags().DurationVar(&cfg.Timeout, "timeout", 10*time.Minute, "how long to wait for the other machines")
	machine := cmd.Flags().String("machine", "", "in place of --operators: run those that the depot has for the machine of this name")
	require(cmd, "data", "record")
	cmd.MarkFlagsOneRequired("operators", "machine")
	cmd.MarkFlagsMutuallyExclusive("operators", "machine")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		cfg.Dir, cfg.Out = args[0], cmd.OutOrStdout()
		switch {
		case *machine == "":
			cfg.Operators, err = devnet.ParseRange(*operators)
		case cfg.Depot == "":
			err = errors.New("--machine needs --depot")
		default:
			cfg.Operators, err = cfg.AskRange(cmd.Context(), *machine)
		}
		if err != nil {
			return err
		}
		if cfg.Programs, err = findPrograms(); err != nil {
			return err
		}
		return devnet.Host(cmd.Context(), cfg)
	}
	return cmd
}

func gatherCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "gather DIR RECORD...",
		Short: "Several machines, 4: merge the chain's and the hosts' record folders into DIR, for audit",
		Long: `Merges the chain's and the hosts' record folders into DIR, for audit.
--faults adds what was done by other means, with a line for each operator and times in Unix milliseconds.
The record marks those faults as unplanned:

  {"operator": 3, "do": "partition", "from_ms": 1799055001000, "to_ms": 1799055009000}`,
		Args: cobra.MinimumNArgs(2),
	}
	outside := cmd.Flags().String("faults", "", "a faults.jsonl of what was done from outside, such as real partitions")
	cmd.RunE = func(_ *cobra.Command, args []string) error { return devnet.Gather(args[0], args[1:], *outside) }
	return cmd
}
