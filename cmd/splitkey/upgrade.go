package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/buildinfo"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/node/keeper"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
)

const acceptDowntime = "accept-downtime"

// downtimeFlag is for the commands by which this release takes over a folder.
// It is off by default, since a pool that cannot migrate would never sign again: journal/decisions/pool-gates.md.
func downtimeFlag(cmd *cobra.Command) {
	cmd.Flags().Bool(acceptDowntime, false, "upgrade although a pool has not migrated; its validators sign nothing until it has")
}

func acceptsDowntime(cmd *cobra.Command) bool {
	accepts, _ := cmd.Flags().GetBool(acceptDowntime) // a command with no such flag accepts none
	return accepts
}

// takeFolderOver comes before each worker's start. After a restart of the service, nothing has checked the upgrade.
func (o *options) takeFolderOver(cmd *cobra.Command, log *slog.Logger) error {
	if !o.has(operator.RecordFile) {
		return nil // the start says so
	}
	if !acceptsDowntime(cmd) {
		if err := operator.CheckDowntime(o.dir); err != nil {
			// A worker has died since this program was installed. Its refusal must not stop the operator's other pools.
			keeper.RunKeepersProgram(func() { cmd.PrintErrf("The earlier program signs on, since %v\n", err) })
			return fmt.Errorf("nothing was changed: %w", err)
		}
	}
	if err := operator.MarkUpgraded(o.dir); err != nil { // a full disk must not stop the duties
		log.Warn("cannot note the upgrade in the folder", "error", err)
	}
	return nil
}

// offerDowntime leaves a person's acceptance in the folder, for the running worker's check of this program, and for the next
// worker: both have the flags of `splitkey run`. The function that it returns takes that back.
func (o *options) offerDowntime(cmd *cobra.Command) (withdraw func() error, _ error) {
	if !acceptsDowntime(cmd) || o.has(operator.UpgradedFile) {
		return func() error { return nil }, nil
	}
	return func() error { return os.Remove(o.path(operator.UpgradedFile)) }, operator.MarkUpgraded(o.dir)
}

// checkUpgrade returns why this program would not start in the place of a worker that runs another.
// That worker checks a restart too, but knows only its own release's rules.
func (o *options) checkUpgrade(cmd *cobra.Command, client *monitor.Client, running monitor.Status) error {
	worker, unseen := keeper.FindWorker(o.path(operator.RunDir))
	switch {
	case unseen == nil && worker.RunsThisProgram():
		return nil
	case unseen == nil:
		return o.checkInPlaceOf(cmd, worker, running)
	case running.Profile.Release == buildinfo.Version():
		return nil
	}
	cmd.PrintErrf("The worker's flags and environment cannot be read (%v). This check goes by %s, and by your SPLITKEY_ variables.\n",
		unseen, operator.ConfigFile)
	config, err := o.config(cmd)
	if err != nil {
		return err
	}
	held := []string{cmp.Or(running.Links.Listen, config.Listen), client.URL()}
	return operator.CheckUpgrade(cmd.Context(), o.dir, config, unlockByFile(cmd, o.namedPasswordFile()), running, held)
}

// runOf reads a worker's flags as this program's `splitkey run` will. It returns no command if `devnet` has started
// that worker, since the next one is then not this program.
func runOf(worker *keeper.Process, theirs *options) (*cobra.Command, error) {
	run, flags, err := commandWith(theirs).Find(worker.Args)
	if err != nil {
		return nil, nil //nolint:nilerr,nilnil // see above
	}
	if err := run.ParseFlags(flags); err != nil {
		return nil, fmt.Errorf("this program refuses the flags of the running `splitkey run`: %w", err)
	}
	return run, nil
}

// checkInPlaceOf goes by a worker's flags and environment.
func (o *options) checkInPlaceOf(cmd *cobra.Command, worker *keeper.Process, running monitor.Status) error {
	var theirs options
	run, err := runOf(worker, &theirs)
	if err != nil || run == nil {
		return err
	}
	config, err := operator.LoadConfig(o.path(operator.ConfigFile), overridesIn(run, worker.Getenv)...)
	if err != nil {
		return err
	}
	passwordFile := o.passwordFile // the caller's environment may name another folder's
	if named := cmp.Or(theirs.passwordFile, worker.Getenv(cli.PasswordVariable)); passwordFile == "" && named != "" {
		passwordFile = worker.Path(named)
	}
	err = operator.CheckUpgrade(cmd.Context(), o.dir, config, unlockByFile(cmd, passwordFile), running, worker.Ports())
	if errors.Is(err, vault.ErrPassword) {
		return fmt.Errorf("%w; if its file has changed since the start, give --password-file", err)
	}
	return err
}

// versionCommand is all that a worker runs of the next program before it stops, and it stays if that fails.
// So the check is made there too: `splitkey restart` may come from an old program, as from a container's image.
func versionCommand() *cobra.Command {
	cmd := cli.VersionCommand("keeper " + keeper.Protocol)
	show := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if worker := keeper.AskingWorker(); worker != nil && !worker.RunsThisProgram() {
			if err := checkAsSuccessor(cmd.Context(), worker); err != nil {
				return err
			}
		}
		return show(cmd, args)
	}
	return cmd
}

// checkAsSuccessor runs in the worker's own environment and working folder. It has no time to open a large vault.
func checkAsSuccessor(ctx context.Context, worker *keeper.Process) error {
	var theirs options
	run, err := runOf(worker, &theirs)
	if err != nil || run == nil {
		return err
	}
	config, err := theirs.config(run)
	if err != nil {
		return err
	}
	client, err := operator.Find(theirs.dir)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	running, err := client.Status(ctx)
	if err != nil {
		return err
	}
	noVault := func(string) (vault.Password, error) { return vault.Password{}, operator.ErrVaultUnchecked }
	return operator.CheckUpgrade(ctx, theirs.dir, config, noVault, running, worker.Ports())
}

// unlockByFile neither asks nor waits for a pipe: the keeper has the password, so a restart takes none.
func unlockByFile(cmd *cobra.Command, named string) operator.Unlock {
	return func(configured string) (vault.Password, error) {
		path := cmp.Or(named, configured)
		if file, err := os.Stat(path); err == nil && file.Mode().IsRegular() {
			if password, err := vault.ReadPassword(path, "password"); err == nil {
				return password, nil
			}
		}
		cmd.PrintErrln("WARNING: This program can read no password file, so it has not tried to open the vault and the slashing store.")
		return vault.Password{}, operator.ErrVaultUnchecked
	}
}
