package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/buildinfo"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/node/keeper"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
)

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

// checkInPlaceOf reads a worker's flags and environment as this program's `splitkey run` will.
func (o *options) checkInPlaceOf(cmd *cobra.Command, worker *keeper.Process, running monitor.Status) error {
	var theirs options
	run, flags, err := commandWith(&theirs).Find(worker.Args)
	if err != nil {
		return nil //nolint:nilerr // `devnet` has started it, and so the next one is not this program
	}
	if err := run.ParseFlags(flags); err != nil {
		return fmt.Errorf("this program refuses the flags of the running `splitkey run`: %w", err)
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
