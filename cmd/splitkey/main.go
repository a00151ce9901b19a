// Command splitkey runs one operator of a Splitkey network, and is how a pool speaks to its operators.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/base/buildinfo"
)

func main() {
	if err := newCommand().ExecuteContext(context.Background()); err != nil {
		if !errors.As(err, new(printedError)) {
			printError(os.Stderr, err)
		}
		os.Exit(1)
	}
}

func printError(w io.Writer, err error) { fmt.Fprintln(w, "splitkey:", err) }

// printedError is an error that its command has printed already.
type printedError struct{ error }

func newCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "splitkey",
		Short:         "Run Ethereum validators so that no machine holds a key or can sign alone",
		Version:       buildinfo.Version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	o := new(options)
	root.PersistentFlags().StringVar(&o.dir, "dir", cmp.Or(os.Getenv(dirVariable), "."), "the operator's or the pool's `FOLDER`, or $"+dirVariable)
	root.PersistentFlags().StringVar(&o.passwordFile, "password-file", "", "a private `FILE` with that folder's password (default: $"+passwordVariable+", or ask)")
	_ = root.MarkPersistentFlagDirname("dir") // for completion; fails only if there is no such flag
	cobra.EnableCommandSorting = false
	root.AddCommand(initCommand(o), serveCommand(o), runCommand(o), reloadCommand(o), statusCommand(o), doctorCommand(o),
		recordCommand(o), chainSpecCommand(o), slashingCommand(o), vouchCommand(o), poolCommand(o),
		verifyCommand(), versionCommand())
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
	})
	return root
}

// commandGroup returns a command that only holds subcommands.
// The group has an action of its own, or else cobra would answer a misspelt subcommand with help and exit 0.
func commandGroup(name, short string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }}
	cmd.AddCommand(commands...)
	return cmd
}
