package main

import (
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/node/operator"
)

func runCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run",
		Short: "Do the duties of all of this operator's committees, until stopped",
		Long:  "Do the duties of all of this operator's committees, until stopped.\n\n" + settingsHelp,
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			operator.RelaxTimers()
			config, err := o.config(cmd)
			if err != nil {
				return err
			}
			ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGINT, syscall.SIGTERM)
			defer stop()
			return operator.Run(ctx, o.dir, config, o.password, config.Logger(cmd.ErrOrStderr()), operator.Seams{})
		},
	}
	settingFlags(cmd)
	return cmd
}
