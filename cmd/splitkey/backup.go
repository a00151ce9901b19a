package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/node/operator"
)

type backupResult struct {
	File       string `json:"file"`
	Validators int    `json:"validators"`     // whose shares the file has
	Lacking    int    `json:"lacking_shares"` // while this is above zero, keep the older backups
}

func backupCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Copy the operator's keys and settings to a file, and check that the copy opens",
		Long: `Copy keys.vault, config.yaml, the operator record and the definitions of the pools served to FILE.
The operator may be running. FILE is encrypted with the vault's password, which it does not hold.
Settings that only flags or variables give are not in it.
After each change of its shares, the operator's status asks for a backup until this command has run.
FILE is replaced only if it is an earlier backup of this operator: one with a share that keys.vault lacks is kept.
So is one with an erased share, unless the operator runs, its validators can sign, and no peer lacks shares.
"splitkey restore" makes an operator's folder from FILE.`,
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
			runs, inOutage := o.committeesHealth(cmd.Context())
			backUp := operator.BackUp
			if runs && !inOutage {
				backUp = operator.BackUpWhileHealthy
			}
			copied, err := backUp(o.dir, args[0], password)
			if err != nil {
				return err
			}
			cli.Return(cmd, backupResult{args[0], copied.Count().Validators, copied.Lacking})
			// Lacking goes by this folder's logs, which are as old as its vault.
			advice := "Move it off this machine. Destroy older backups only once the running operator has caught up, " +
				"and its status warns of neither uncleared nor lacking_shares: a restored folder cannot tell what it lacks."
			if inOutage {
				advice = "Some validators cannot sign, or a peer lacks shares, so KEEP YOUR OTHER BACKUPS until that ends: their shares may be needed."
			}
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
	cli.Returns[backupResult](cmd)
	return cmd
}

// committeesHealth reports whether an operator runs, and whether it then cannot say that its committees have enough members.
func (o *options) committeesHealth(ctx context.Context) (runs, inOutage bool) {
	client, err := operator.Find(o.dir)
	if err != nil {
		return false, false
	}
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	overview, err := client.Overview(ctx)
	return true, err != nil || overview.MayLackAThreshold()
}
