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
			signal.Ignore(syscall.SIGPIPE) // or the operator would die with the reader of its log
			log := config.OpenLog(cmd.ErrOrStderr())
			defer log.Close()
			if err := operator.Run(ctx, o.dir, config, o.password, log, operator.Seams{}); err != nil {
				printError(log, err) // through the buffer, so that a full pipe cannot keep the process from ending
				return printedError{err}
			}
			return nil
		},
	}
	settingFlags(cmd)
	return cmd
}
