package main

import (
	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/operator"
)

type passwordResult struct {
	Vault string `json:"vault"`
}

func passwordCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "password",
		Short: "Change the password of the operator's keys",
		Long: `Lock keys.vault with a new password. The operator must be stopped.
If this command is interrupted, the vault has either the old password or the new one. Run the command again.
Backups keep the old password. If somebody else may know it, destroy them, and ask your pools for new shares.`,
		Args: cobra.NoArgs,
	}
	newFile := cmd.Flags().String("new-password-file", "",
		"a private `FILE` that holds the new password (default: ask at the terminal)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, err := o.config(cmd)
		if err != nil {
			return err
		}
		err = o.whileStopped(func() error {
			old, err := o.password(config.PasswordPath(o.dir))
			if err != nil {
				return err
			}
			next, err := cli.AskPassword(vault.ChoosePassword, *newFile, "password", "new-password-file")
			if err != nil {
				return err
			}
			return operator.ChangePassword(o.dir, old, next, vault.Strong)
		})
		if err != nil {
			return err
		}
		cli.Return(cmd, passwordResult{o.path(sharedb.File)})
		cli.Say(cmd, "The vault has the new password.")
		cli.Say(cmd, "Before you start the operator, put the new password where the operator reads it.")
		cli.Say(cmd, "Then run `splitkey backup` to a new file. It says when the older backups can be destroyed.")
		return nil
	}
	cli.Returns[passwordResult](cmd)
	return cmd
}
