package main

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/node/monitor"
)

func reloadCommand(o *options) *cobra.Command {
	const short = "Have the running operator read config.yaml again, with no restart"
	cmd := &cobra.Command{
		Use:   "reload",
		Short: short,
		Long: short + `. SIGHUP does the same, and answers in the log.

Beacon nodes, and most other settings, change at once or with the next slot. If the file is bad, nothing changes.
Nor does it if a new beacon node has the wrong network or clock, or no working beacon node or execution node would be left.
Only listen, password_file, max_clock_skew, signing_table, pool_log_mib and deadline need a restart.`,
		Args: cobra.NoArgs,
	}
	cli.Returns[monitor.Reloaded](cmd)
	cmd.RunE = o.withOperator(func(cmd *cobra.Command, client *monitor.Client) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), 15*time.Second)
		defer cancel()
		outcome, err := client.Reload(ctx)
		if err != nil {
			return err
		}
		cli.Show(cmd, outcome, printReloaded)
		return nil
	})
	return cmd
}

func printReloaded(cmd *cobra.Command, r monitor.Reloaded) {
	if len(r.Changed) > 0 {
		cli.Say(cmd, "Changed: %s.", strings.Join(r.Changed, ", "))
	} else {
		cli.Say(cmd, "No setting in force has changed.")
	}
	if len(r.NeedRestart) > 0 {
		cli.Say(cmd, "Not changed until the next restart: %s.", strings.Join(r.NeedRestart, ", "))
	}
	for _, note := range r.Notes {
		cli.Say(cmd, "Note: %s.", cli.Printable(note))
	}
}
