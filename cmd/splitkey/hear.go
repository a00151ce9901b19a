package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/node/monitor"
)

func hearCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "hear NOTICES.json",
		Short: "Give the running operator a pool's notices from a file, to save and to pass on",
		Long: `A pool that cannot reach its operators sends a new hot key, a cancellation or a takeover as a file.
The operator checks the guardian's signatures against its own log, so you need not trust the sender.
It saves the notices, and passes them on to its peers. This needs no restart, and may be repeated.`,
		Args: cli.WithUsage(cobra.ExactArgs(1)),
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := poollog.LoadMandateFile(args[0])
		if err != nil {
			return err
		}
		return o.withOperator(func(cmd *cobra.Command, client *monitor.Client) error {
			ctx, cancel := context.WithTimeout(cmd.Context(), answerTimeout)
			defer cancel()
			if err := client.Hear(ctx, file); err != nil {
				return err
			}
			cli.Say(cmd, "The operator has saved %s, for its peers too:", cli.Counted(len(file.Mandates), "notice"))
			for _, notice := range file.Mandates {
				cli.Say(cmd, "  %s", cli.Printable(notice.Summary()))
			}
			return nil
		})(cmd, args)
	}
	return cmd
}
