package main

import (
	"errors"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/node/operator"
)

type restoreResult struct {
	Name       string             `json:"name"`
	ID         cluster.OperatorID `json:"id"`
	Changed    bool               `json:"changed"`    // false if the folder had all that the backup has
	Validators int                `json:"validators"` // whose shares the backup has
	Pools      cli.List[string]   `json:"pools"`      // which the folder serves
	Salvaged   bool               `json:"salvaged"`   // the file was cut short, so it may have lacked shares and leanXMSS keys
}

func restoreCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Make an operator's folder from a backup, with its keys, settings and pools",
		Long: `Make the folder that --dir names from a file of "splitkey backup". It needs that file's password, and no network.
It replaces no vault, and refuses a folder that has a slashing store. A repeat changes nothing.
Flags and variables change the restored settings. A backup by v0.2.0 has none: give --beacon and --execution, and serve the pools again.

Start the operator only once the old process is gone for good, and the clock is right.
It then catches up from the chain and its peers before it signs, and fetches the tables of any leanXMSS keys.
FILE can also be a copy of a live keys.vault. A file that is cut short is refused, unless you give --salvage. If a save has cut
the copy, that gives each share that is older than the copy and was not erased meanwhile, unless v0.3.1 was saving, or it was
the first save of a vault of v0.2.0.`,
		Example: "  splitkey restore backup.vault --dir alice\n  splitkey restore backup.vault --dir alice --beacon http://10.0.0.2:5052",
		Args:    cli.WithUsage(cobra.ExactArgs(1)),
	}
	settingFlags(cmd)
	salvage := cmd.Flags().Bool("salvage", false, "restore what is left of a file that is cut short; use a whole copy if there is one")
	cli.Returns[restoreResult](cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if _, err := os.Stat(args[0]); err != nil {
			return cli.BadInput.Wrap(err)
		}
		password, err := o.password("")
		if err != nil {
			return err
		}
		restored, err := operator.Restoration{
			Dir: o.dir, Backup: args[0], Password: password, Overrides: overrides(cmd), TPMDevice: o.machine.Device, Salvage: *salvage,
		}.Restore()
		if errors.Is(err, operator.ErrFolderInUse) {
			return cli.Conflict.Wrap(err)
		}
		if errors.Is(err, operator.ErrCut) {
			return cli.BadInput.Wrap(err)
		}
		if err != nil {
			return err
		}
		return o.reportRestored(cmd, restored)
	}
	return cmd
}

func (o *options) reportRestored(cmd *cobra.Command, restored operator.Restored) error {
	config, err := o.config(cmd)
	if err != nil {
		return err
	}
	served, err := o.served()
	if err != nil {
		return err
	}
	result := restoreResult{
		Name: restored.Record.Name, ID: restored.Record.ID, Changed: !restored.Unchanged, Validators: restored.Count().Validators,
		Salvaged: restored.WasCut,
	}
	for _, definition := range served {
		result.Pools = append(result.Pools, definition.Name)
	}
	cli.Return(cmd, result)
	if restored.WasCut {
		cmd.PrintErrf("WARNING: The file is cut short, so it lacks any shares and leanXMSS keys that came last, and %s that a later save has erased. "+
			"The status will ask the pools for a refresh.\n", cli.Counted(restored.LostShares, "share"))
	}
	if restored.Unchanged {
		cli.Say(cmd, "The folder %s has the operator %s already, with all shares of this backup that are still of use. "+
			"Nothing was changed.", o.dir, result.Name)
		return nil
	}
	cli.Say(cmd, "Restored %s, with the shares of %s, to %s.", result.Name, cli.Counted(result.Validators, "validator"), o.dir)
	stopped := slices.DeleteFunc(o.stoppedPools(), func(name string) bool { return slices.Contains(result.Pools, name) })
	if len(stopped) > 0 {
		cli.Say(cmd, "It had stopped serving %s, and still refuses those requests.", strings.Join(stopped, " and "))
	} else if len(served) == 0 {
		cli.Say(cmd, "It serves no pool: run `splitkey serve DEFINITION.json` for each.")
	}
	if path := config.PasswordPath(o.dir); path != "" {
		if _, err := os.Stat(path); err != nil {
			cli.Say(cmd, "Its settings name the password file %s, which no backup holds: put the password there.", path)
		}
	}
	if restored.TPMFault != nil {
		cmd.PrintErrf("WARNING: It is bound to a TPM that is out of reach here, so it will write no epoch plan. "+
			"If that TPM is gone, have each pool replace this operator: %v\n", restored.TPMFault)
	}
	cli.Say(cmd, "Start it only once the old process is gone for good, and the clock is right. Never run `splitkey vouch` for it.")
	return nil
}
