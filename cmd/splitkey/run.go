package main

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"sync"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/logbuffer"
	"github.com/splitkey/splitkey/internal/base/sysmon"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/node/keeper"
	"github.com/splitkey/splitkey/internal/node/operator"
)

const runHelp = `This process is the keeper. It runs the operator as its child, the worker, and replaces a worker that dies.
It remembers which plans the disk must have, so that a new worker need not sit an epoch out.
Stopping it ends that memory: to upgrade or to restart, use "splitkey restart".

SIGTERM or Ctrl-C stops the operator once the slot's duties are done.
Near an epoch's edge, it first waits until the next epoch's plans are written.
That takes four slots at most, and a second signal stops it at once. A worker that hangs is killed.
SIGHUP reloads config.yaml.`

// runResult is printed once the operator has stopped. Its log goes to the standard error, in its log_format.
type runResult struct {
	Stopped bool `json:"stopped"`
}

func runCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run",
		Short: "Do the duties of all of this operator's committees, until stopped",
		Long: "Do the duties of all of this operator's committees, until stopped.\n\n" +
			runHelp + "\n\n" + settingsHelp,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return o.run(cmd)
		},
	}
	settingFlags(cmd)
	downtimeFlag(cmd)
	cli.Returns[runResult](cmd)
	return cmd
}

// run runs the folder's operator until it is stopped: as its keeper, or as a worker of that keeper.
func (o *options) run(cmd *cobra.Command) error {
	if keeper.IsWorker() {
		cli.DropJSON(cmd)
	}
	config, err := o.config(cmd)
	if err != nil {
		return err
	}
	signal.Ignore(syscall.SIGPIPE) // or the operator would die with the reader of its log
	log := config.OpenLog(cmd.ErrOrStderr())
	defer log.Close()
	if o.ownsProcess && !keeper.IsWorker() {
		err = keeper.Run(keeper.Config{RunDir: o.path(operator.RunDir), Log: log.Logger, Password: o.password})
	} else {
		err = o.work(cmd, config, log)
	}
	if err == nil {
		cli.Return(cmd, runResult{Stopped: true})
		return nil
	}
	if exit, silent := errors.AsType[keeper.ExitError](err); silent {
		return cli.PrintedError{Err: err, Code: exit.Code}
	}
	cli.PrintError(log, err) // through the buffer, so that a full pipe cannot keep the process from ending
	return cli.PrintedError{Err: err}
}

// work runs the operator in this process.
func (o *options) work(cmd *cobra.Command, config operator.Config, log *logbuffer.Log) error {
	if err := o.takeFolderOver(cmd, log.Logger); err != nil {
		return err
	}
	sysmon.Slow()
	ctx, stopAtOnce := context.WithCancel(cmd.Context())
	defer stopAtOnce()
	controls, unlock := operator.Controls{Overrides: overrides(cmd)}, o.password
	var keepersStops, keepersReloads <-chan struct{}
	if keeper.IsWorker() {
		worker, err := keeper.Attach()
		if err != nil {
			return err
		}
		worker.Writes = cli.WrittenVersions()
		controls.Keeper, controls.Parent = &worker.Link, worker
		keepersStops, keepersReloads = worker.Stops, worker.Reloads
		unlock = func(configured string) (vault.Password, error) { return worker.Password(ctx, configured) }
	}
	controls.Stop, controls.Reload = obeySignals(ctx, stopAtOnce, keepersStops, keepersReloads)
	return operator.Run(ctx, o.dir, config, unlock, log, controls, operator.Seams{})
}

// obeySignals turns our signals and the keeper's into an operator's controls, until ctx ends.
// Ctrl-C and systemd signal both processes, so a second signal is the second that either has had.
func obeySignals(
	ctx context.Context, stopAtOnce func(), keepersStops, keepersReloads <-chan struct{},
) (stop, reload chan struct{}) {
	stops := make(chan os.Signal, 2)
	hangUps := make(chan os.Signal, 1)
	signal.Notify(stops, syscall.SIGINT, syscall.SIGTERM)
	signal.Notify(hangUps, syscall.SIGHUP)
	stop, reload = make(chan struct{}), make(chan struct{}, 1)
	beginStop := sync.OnceFunc(func() { close(stop) })
	count := func(signals *int) {
		beginStop()
		if *signals++; *signals > 1 {
			stopAtOnce()
		}
	}
	go func() {
		var ours, keepers int
		for {
			select {
			case <-hangUps:
				wait.Signal(reload)
			case <-keepersReloads:
				wait.Signal(reload)
			case <-stops:
				count(&ours)
			case <-keepersStops:
				count(&keepers)
			case <-ctx.Done():
				return // later signals are still caught, so that they cannot cut the shutdown short
			}
		}
	}()
	return stop, reload
}
