package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/node/operator"
)

func backupCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use:   "backup FILE",
		Short: "Copy the operator's keys to a file, and check that the copy opens",
		Long: `Copy keys.vault to FILE. The operator may be running, and the copy stays encrypted.
After each change of its shares, the operator's status asks for a backup until this command has run.
FILE is replaced only if it is an earlier backup of this operator: one with a share that keys.vault lacks is kept.
To restore, stop the operator, and put FILE in the place of keys.vault.`,
		Args: cli.WithUsage(cobra.ExactArgs(1)),
		RunE: func(cmd *cobra.Command, args []string) error {
			config, err := o.config(cmd)
			if err != nil {
				return err
			}
			password, err := o.password(config.PasswordPath(o.dir))
			if err != nil {
				return err
			}
			copied, err := operator.BackUp(o.dir, args[0], password)
			if err != nil {
				return err
			}
			// Lacking goes by this folder's logs, which are as old as its vault.
			advice := "Move it off this machine. Destroy older backups only once the running operator has caught up, " +
				"and its status warns of neither uncleared nor lacking_shares: a restored folder cannot tell what it lacks."
			if copied.Lacking > 0 {
				advice = fmt.Sprintf("It lacks the shares of %s, so KEEP YOUR OTHER BACKUPS: one may have them.",
					cli.Counted(copied.Lacking, "validator"))
			}
			cli.Say(cmd, "Wrote the shares of %s to %s. %s",
				cli.Counted(copied.Count().Validators, "validator"), args[0], advice)
			if copied.Unnoted != nil {
				cmd.PrintErrf("The copy is sound, but the status will go on asking for a backup: %v\n", copied.Unnoted)
			}
			return nil
		},
	}
}
