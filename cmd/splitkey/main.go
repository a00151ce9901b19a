// Command splitkey runs one operator of a Splitkey network.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/operator"
)

func main() {
	if err := newCommand().ExecuteContext(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, "splitkey:", err)
		os.Exit(1)
	}
}

func newCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "splitkey",
		Short:         "Run Ethereum validators so that no machine holds a key or can sign alone",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	dir := root.PersistentFlags().String("dir", ".", "the operator's folder")
	root.AddCommand(runCommand(dir), vouchCommand(dir))
	return root
}

func runCommand(dir *string) *cobra.Command {
	var beacons []string
	cmd := &cobra.Command{
		Use:   "run",
		Short: "Do the duties of all of this operator's committees, until stopped",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			operator.RelaxTimers()
			ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGINT, syscall.SIGTERM)
			defer stop()
			return operator.Run(ctx, *dir, operator.ReadPassword, slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)), operator.Seams{}, beacons...)
		},
	}
	cmd.Flags().StringArrayVar(&beacons, "beacon", nil, "a beacon node's `URL`, in place of those in "+operator.ConfigFile+"; repeat it to have spares")
	return cmd
}
