package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/sysmon"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/node/operator"
)

const signalsHelp = `SIGTERM or Ctrl-C stops the operator once the slot's duties are done.
Near an epoch's edge, it first waits until the next epoch's plans are written.
That takes four slots at most, and a second signal stops it at once. SIGHUP reloads config.yaml.`

func runCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run",
		Short: "Do the duties of all of this operator's committees, until stopped",
		Long: "Do the duties of all of this operator's committees, until stopped.\n\n" +
			signalsHelp + "\n\n" + settingsHelp,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return o.run(cmd)
		},
	}
	settingFlags(cmd)
	return cmd
}

// run runs the folder's operator until it is stopped.
func (o *options) run(cmd *cobra.Command) error {
	sysmon.Slow()
	config, err := o.config(cmd)
	if err != nil {
		return err
	}
	ctx, stopAtOnce := context.WithCancel(cmd.Context())
	defer stopAtOnce()
	controls := obeySignals(ctx, stopAtOnce)
	controls.Overrides = overrides(cmd)
	signal.Ignore(syscall.SIGPIPE) // or the operator would die with the reader of its log
	log := config.OpenLog(cmd.ErrOrStderr())
	defer log.Close()
	if err := operator.Run(ctx, o.dir, config, o.password, log, controls, operator.Seams{}); err != nil {
		cli.PrintError(log, err) // through the buffer, so that a full pipe cannot keep the process from ending
		return cli.PrintedError{Err: err}
	}
	return nil
}

// obeySignals turns signals into an operator's controls, until ctx ends.
func obeySignals(ctx context.Context, stopAtOnce func()) operator.Controls {
	stops := make(chan os.Signal, 2)
	hangUps := make(chan os.Signal, 1)
	signal.Notify(stops, syscall.SIGINT, syscall.SIGTERM)
	signal.Notify(hangUps, syscall.SIGHUP)
	stop := make(chan struct{})
	reload := make(chan struct{}, 1)
	go func() {
		stopping := false
		for {
			select {
			case <-hangUps:
				wait.Signal(reload)
			case <-stops:
				if stopping {
					stopAtOnce()
				} else {
					close(stop)
				}
				stopping = true
			case <-ctx.Done():
				return // later signals are still caught, so that they cannot cut the shutdown short
			}
		}
	}()
	return operator.Controls{Stop: stop, Reload: reload}
}
