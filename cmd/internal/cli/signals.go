package cli

import (
	"context"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// CatchSignals has the first SIGINT or SIGTERM end the context of each command under cmd. The command can then save what
// it has done, and print its document. A second signal ends the program.
func CatchSignals(cmd *cobra.Command) {
	for _, sub := range cmd.Commands() {
		CatchSignals(sub)
	}
	run := cmd.RunE
	if run == nil {
		return
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGINT, syscall.SIGTERM)
		defer stop()
		context.AfterFunc(ctx, stop)
		cmd.SetContext(ctx)
		err := run(cmd, args)
		if code := CodeOf(err); err != nil && ctx.Err() != nil && (code == Failed || code == NotConfirmed || code == Password) {
			return Interrupted.Wrap(err)
		}
		return err
	}
}
