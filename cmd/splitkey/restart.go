package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/buildinfo"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/keeper"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
)

type restartResult struct {
	Release  string    `json:"release"`
	Before   string    `json:"release_before"`
	FromSlot duty.Slot `json:"signs_from_slot"`
	ProvenBy string    `json:"proven_by"` // empty if the start is not proven
}

func restartCommand(o *options) *cobra.Command {
	const short = "Have the running operator start again from its program file, as after an upgrade"
	cmd := &cobra.Command{
		Use:   "restart",
		Short: short,
		Long: short + `.

The worker finishes its slot's duties, and near an epoch's edge waits for the next epoch's plans. The keeper then
starts the file that is now at the path of "splitkey run", with the same flags and password. The keeper proves that
the disk has every plan, so the operator signs again from the slot after the new worker's start.
If config.yaml, the vault or a pool's definition is bad, the keeper does not answer,
or the new program cannot run under it, nothing changes.
For an upgrade, run this command from the new program: it tries the folder and the settings by its own rules first.
Run it as the operator's user or as root, with --password-file if the password was typed or piped. Outside Linux that trial
goes by config.yaml and your own SPLITKEY_ variables. A container's own program tries the settings, but not the vault.
The keeper itself runs the old code until the service next stops.`,
		Example: "  sudo install splitkey /usr/local/bin/ && splitkey restart",
		Args:    cobra.NoArgs,
	}
	patience := cmd.Flags().Duration("wait", 3*time.Minute, "how long to wait for the new worker")
	downtimeFlag(cmd)
	restart := o.withOperator(func(cmd *cobra.Command, client *monitor.Client) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), answerTimeout)
		defer cancel()
		before, err := client.Status(ctx)
		if errors.Is(err, monitor.ErrHung) {
			return fmt.Errorf("the worker does not answer; the keeper replaces it after `kill -KILL $(cat %s)`",
				o.path(operator.RunDir+"/"+keeper.PIDFile))
		} else if err != nil {
			return err
		}
		if !before.Stamps.Keeper {
			return errors.New("the running operator has no keeper, so nothing was changed: stop it, and start it again")
		}
		withdraw, err := o.offerDowntime(cmd)
		if err != nil {
			return err
		}
		if err := o.askForRestart(cmd, client, before); err != nil {
			return errors.Join(err, withdraw())
		}
		cmd.PrintErrln("The worker stops at its next good moment, within four slots.")
		after, err := o.awaitNextWorker(cmd.Context(), client, *patience)
		if err != nil {
			return err
		}
		cli.Return(cmd, restartResult{after.Profile.Release, before.Profile.Release, after.StartSlot + 1, after.ProvenBy})
		cli.Say(cmd, "Restarted: %s, after %s. It signs from slot %d on.",
			buildinfo.Sanitise(after.Profile.Release), buildinfo.Sanitise(before.Profile.Release), after.StartSlot+1)
		if after.ProvenBy == "" {
			cli.Say(cmd, "The start is not proven, so the operator may have to catch up: see `splitkey status`.")
		}
		return nil
	})
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		// The worker checks the settings too, but after an upgrade only this program knows what the next one will refuse.
		if _, err := operator.ParseConfig(o.path(operator.ConfigFile)); err != nil && o.has(operator.ConfigFile) {
			return fmt.Errorf("%w; nothing was changed", err)
		}
		return restart(cmd, args)
	}
	cli.Returns[restartResult](cmd)
	return cmd
}

func (o *options) askForRestart(cmd *cobra.Command, client *monitor.Client, running monitor.Status) error {
	if err := o.checkUpgrade(cmd, client, running); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), answerTimeout)
	defer cancel()
	// A worker with nothing to wait for may end before its answer has left.
	if err := client.Restart(ctx); !errors.Is(err, monitor.ErrNotRunning) {
		return err
	}
	return nil
}

// awaitNextWorker returns the status of the worker after the one that a client speaks to, once its start is placed.
func (o *options) awaitNextWorker(ctx context.Context, last *monitor.Client, patience time.Duration) (monitor.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	failure := fmt.Errorf("no new worker has answered in %v. The keeper goes on trying: read the operator's log", patience)
	for wait.Sleep(ctx, 100*time.Millisecond) {
		if operator.CheckLock(o.dir) == nil {
			return monitor.Status{}, errors.New("the operator has stopped: read its log, and start it with `splitkey run`")
		}
		client, err := operator.Find(o.dir)
		if err != nil || client.SameProcess(last) {
			continue
		}
		if status, err := client.Status(ctx); err == nil && status.Placed {
			return status, nil
		} else if err == nil {
			failure = errors.New("the new worker runs, but no beacon node has confirmed its clock: see `splitkey status`")
		}
	}
	return monitor.Status{}, failure
}

func startCheckRows(counts []recovery.VerdictCount) (rows []string) {
	label := "Start check"
	for _, c := range counts {
		rows, label = append(rows, fmt.Sprintf("%s\t%s: %s", label, cli.Printable(c.Verdict), cli.Counted(c.Validators, "validator"))), ""
	}
	return rows
}

// describeStamps says what has proven an operator's last start, and what can prove its next.
func describeStamps(s monitor.Status) string {
	parts := []string{map[string]string{
		"":                "the last start was not proven",
		recovery.ByKeeper: "the keeper proved the last start",
		recovery.ByTPM:    "the TPM proved the last start",
	}[s.ProvenBy]}
	if s.Stamps.Stamped {
		parts = append(parts, "the keeper has a stamp")
	} else {
		parts = append(parts, "no keeper has a stamp")
	}
	if !s.Stamps.TPM {
		parts = append(parts, "no TPM")
	} else if s.Stamps.TPMFault == "" {
		parts = append(parts, "the TPM answers")
	}
	return strings.Join(parts, "; ")
}
