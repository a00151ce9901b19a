// Command devnet runs scenarios on a simulated chain with real operator processes, and judges their records.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/lab/devnet"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/node/keeper"
)

// The exit codes are a contract with outside checkers.
const (
	exitHeld = iota
	exitBroken
	exitCouldNotRun
)

var errBroken = errors.New("a promise broke")

func main() {
	forgetSettings()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := newCommand().ExecuteContext(ctx)
	stop()
	code := exitCode(err)
	if exit, ofWorker := errors.AsType[keeper.ExitError](err); ofWorker {
		code = exit.Code
	} else if code == exitCouldNotRun {
		fmt.Fprintln(os.Stderr, "devnet:", err)
	}
	os.Exit(code)
}

// forgetSettings keeps what a person has exported for an operator of their own from the operators that we start.
func forgetSettings() {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "SPLITKEY_") {
			_ = os.Unsetenv(name) // fails only for a malformed name
		}
	}
}

func exitCode(err error) int {
	switch {
	case err == nil:
		return exitHeld
	case errors.Is(err, errBroken):
		return exitBroken
	}
	return exitCouldNotRun
}

func newCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "devnet",
		Short: "Run a scenario with real operator processes on a simulated chain, and judge its record",
		Long: "Run a scenario with real operator processes on a simulated chain, and judge its record.\n" +
			"Exit 0: no rule of the audit broke. Exit 1: one broke. Exit 2: could not run.\n" +
			"The audit excuses some missed duties, so the verdict also says if under 99% of the possible ones landed.",
		SilenceErrors:     true,
		SilenceUsage:      true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	cobra.EnableCommandSorting = false
	root.AddCommand(runCommand(), auditCommand(), soakCommand(), interopCommand(), chainCommand(), depositCommand(), sendCommand(), elsewhereCommand(), departCommand(), validatorsCommand(),
		pathCommand(), prepareCommand(), depotCommand(), keysCommand(), hostCommand(), gatherCommand(), operatorCommand(),
		cli.VersionCommand("keeper "+keeper.Protocol)) // a worker asks that before `splitkey restart` ends it
	for _, cmd := range root.Commands() {
		check := cmd.Args
		cmd.Args = func(cmd *cobra.Command, args []string) error {
			if err := check(cmd, args); err != nil {
				return fmt.Errorf("%w; usage: %s", err, cmd.UseLine())
			}
			return nil
		}
	}
	cli.ReadFlagsAsTyped(root)
	return root
}

func runCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run SCENARIO --out DIR",
		Short: "Run a scenario on this machine, and judge it",
		Args:  cobra.ExactArgs(1),
	}
	readJob := jobFlags(cmd, "dkg")
	// Shows the run as a pool sees it. Off, since the watching takes CPU from the run. Turn it on for a demonstration.
	// Its gain was not measured: journal/decisions/pool-watch.md.
	serve := cmd.Flags().Bool("serve", false, "also serve the pool's live page, and print its address and its verdicts")
	// Tries an upgrade. Off, since a run should judge the programs that it is made with. bench/upgrade.sh turns it on:
	// journal/decisions/colours.md.
	operatorsFrom := cmd.Flags().String("operators-from", "", "the operators run the splitkey and devnet in this `DIR`, such as an earlier release's")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		job, err := readJob(args[0])
		if err != nil {
			return err
		}
		job.Serve, job.OperatorsFrom = *serve, *operatorsFrom
		if job.Serve && (!job.DKG || job.Plan.InNamespaces()) {
			return errors.New("--serve needs --keys dkg, and a scenario with no real packets")
		}
		programs, err := findPrograms()
		if err != nil {
			return err
		}
		if err := devnet.Run(cmd.Context(), job, programs); err != nil {
			return err
		}
		return judge(cmd, job.Dir)
	}
	return cmd
}

// jobFlags adds the flags that run and prepare share, and returns what reads them.
func jobFlags(cmd *cobra.Command, defaultKeys string) func(scenarioFile string) (devnet.Job, error) {
	dir := cmd.Flags().String("out", "", "the folder for the record: new, empty, or an earlier record")
	seed := cmd.Flags().Uint64("seed", 0, "draw committees and faults from this seed, not the scenario's")
	keys := cmd.Flags().String("keys", defaultKeys,
		"who makes the keys: dkg (the operators together), or dealer (one program, which is quicker)")
	// Keeps the recording out of a run's CPU and times. Off, since the audit then cannot see an unsafe partial that
	// made no signature. Turn it on only for timed runs, as in journal/evidence/cost-of-the-fixes.md. Its gain was not
	// measured.
	noPartials := cmd.Flags().Bool("no-partials", false, "do not record partials, for a timed run")
	dialects := cmd.Flags().StringSlice("dialects", nil,
		"the beacon nodes speak these dialects, not the scenario's: "+
			"distance, zero, caching, lighthouse, teku, nimbus, prysm, grandine, or a list such as teku,prysm")
	require(cmd, "out")
	return func(scenarioFile string) (devnet.Job, error) {
		job := devnet.Job{Dir: *dir, NoPartials: *noPartials, Out: cmd.OutOrStdout()}
		// "ceremony" is the former name of "dkg", which existing scripts still pass.
		job.DKG = *keys == "dkg" || *keys == "ceremony"
		if !job.DKG && *keys != "dealer" {
			return job, fmt.Errorf("--keys is dkg or dealer, not %q", *keys)
		}
		s, err := scenario.Load(scenarioFile)
		if err != nil {
			return job, err
		}
		if cmd.Flags().Changed("seed") {
			s.Seed = *seed
		}
		if cmd.Flags().Changed("dialects") {
			s.Dialects = *dialects
		}
		job.Plan, err = s.Plan()
		return job, err
	}
}

func require(cmd *cobra.Command, flags ...string) {
	for _, name := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}

func findPrograms() (devnet.Programs, error) {
	self, err := os.Executable()
	return devnet.Programs{Devnet: self, Splitkey: filepath.Join(filepath.Dir(self), "splitkey")}, err
}

func auditCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "audit DIR",
		Short: "Judge a record again",
		Args:  cobra.ExactArgs(1),
		RunE:  func(cmd *cobra.Command, args []string) error { return judge(cmd, args[0]) },
	}
}

func judge(cmd *cobra.Command, dir string) error {
	return verdict(devnet.Audit(cmd.Context(), dir, cmd.OutOrStdout()))
}

// verdict turns a judgement into the error that gives its exit code.
func verdict(held bool, err error) error {
	if err == nil && !held {
		return errBroken
	}
	return err
}

func operatorCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "operator --dir DIR", Hidden: true, Args: cobra.NoArgs}
	dir := cmd.Flags().String("dir", ".", "the operator's folder")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return devnet.Operator(cmd.Context(), *dir, cmd.InOrStdin(), cmd.ErrOrStderr())
	}
	return cmd
}
