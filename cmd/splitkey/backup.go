package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/node/monitor"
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
So is one with an erased share, unless the operator runs, its validators can sign, no peer lacks shares,
and it is linked to enough of those that have the new ones. The command then fails, and writes FILE.new instead.
Otherwise the earlier file becomes FILE.old-..., which is yours to destroy.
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
			overview, inOutage := o.committeesHealth(cmd.Context())
			copied, err := operator.BackUpBeside(o.dir, args[0], password, func(peer cluster.OperatorID) bool {
				return !inOutage && overview.ShowsSharesAt(peer)
			})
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
			if copied.Kept != "" {
				cli.Say(cmd, "The earlier backup has erased shares, which still count towards their keys. It is now %s: "+
					"destroy that once `splitkey pool status` says that every member holds its share.", copied.Kept)
			}
			for _, damage := range copied.Damage {
				cmd.PrintErrf("WARNING: %v\n", damage)
			}
			if copied.Unnoted != nil {
				cmd.PrintErrf("The copy is sound, but the status will go on asking for a backup: %v\n", copied.Unnoted)
			}
			return nil
		},
	}
	cli.Returns[backupResult](cmd)
	return cmd
}

// committeesHealth returns the overview of an operator that runs, and whether it cannot say that its committees have enough members.
func (o *options) committeesHealth(ctx context.Context) (_ monitor.Overview, inOutage bool) {
	client, err := operator.Find(o.dir)
	if err != nil {
		return monitor.Overview{}, false
	}
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	overview, err := client.Overview(ctx)
	return overview, err != nil || overview.MayLackAThreshold()
}
