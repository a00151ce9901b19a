package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/lab/sim"
)

const soakProgressEvery = 5 * time.Second

// soak is what `devnet soak` was asked for.
type soak struct {
	from, seeds, first uint64
	length             time.Duration
	cores, failures    int
	check              string
	trace              bool
}

func soakCommand() *cobra.Command {
	var s soak
	cmd := &cobra.Command{
		Use:   "soak",
		Short: "Run the deterministic simulation on many seeds, or replay one",
		Args:  cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.Uint64Var(&s.from, "from", 1, "the first seed; with --for, new seeds of every range unless this is given")
	flags.Uint64Var(&s.seeds, "seeds", 1000, "how many seeds to run; with --for, no limit unless this is given")
	flags.Uint64Var(&s.first, "first", 0, "run so many seeds from the start of every range")
	flags.DurationVar(&s.length, "for", 0, "begin no more seeds after this long, such as 10m")
	flags.IntVar(&s.cores, "cores", runtime.GOMAXPROCS(0), "how many cores to use")
	flags.Lookup("cores").DefValue = "all" // so that the help is the same on every machine
	flags.IntVar(&s.failures, "failures", 1, "stop after this many seeds have failed")
	flags.StringVar(&s.check, "check", "", fmt.Sprint("heed only one of ", sim.Checks))
	// Shows how a seed fails. Off, since it prints much, and runs only one. Turn it on for a seed that has failed. Its
	// gain was not measured: journal/evidence/simulation.md.
	flags.BoolVar(&s.trace, "trace", false, "run only the first seed, and print all that happens in it")
	for _, other := range []string{"from", "seeds", "for", "trace"} {
		cmd.MarkFlagsMutuallyExclusive("first", other)
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		switch {
		case s.seeds < 1 || s.cores < 1 || s.failures < 1 || s.length < 0:
			return errors.New("--seeds, --for, --cores and --failures must be above 0")
		case s.check != "" && !slices.Contains(sim.Checks, sim.Check(s.check)):
			return fmt.Errorf("there is no check %q: choose one of %v", s.check, sim.Checks)
		case s.trace:
			return s.replay(cmd.OutOrStdout())
		}
		if s.length > 0 && !flags.Changed("seeds") {
			s.seeds = math.MaxUint64
		}
		seed, which := sim.From(s.from), fmt.Sprint("from seed ", s.from)
		if s.length > 0 && !flags.Changed("from") {
			seed = sim.EveryRange(uint64(rand.Uint32()))
			which = fmt.Sprintf("seeds %d, %d and so on through every range,", seed(0), seed(1))
		}
		if s.first > 0 {
			seed, s.seeds = sim.FirstOfEveryRange(s.first)
			which = fmt.Sprintf("the first %d seeds of every range", s.first)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Simulating %s on %d cores.\n", which, s.cores)
		return s.run(cmd.Context(), seed, cmd.OutOrStdout())
	}
	return cmd
}

func (s soak) replay(out io.Writer) error {
	buffered := bufio.NewWriter(out)
	failed := s.report(buffered, sim.Run(s.from, buffered))
	return verdict(!failed, buffered.Flush())
}

func (s soak) run(ctx context.Context, seed func(uint64) uint64, out io.Writer) error {
	if s.length > 0 {
		var stop context.CancelFunc
		ctx, stop = context.WithTimeout(ctx, s.length)
		defer stop()
	}
	runtime.GOMAXPROCS(s.cores)
	debug.SetGCPercent(800) // a seed keeps little and throws much away

	var total sim.Counts
	failed, began, shown := 0, time.Now(), time.Now()
	for result := range sim.Soak(ctx, seed, s.seeds, s.cores) {
		total.Add(result.Counts)
		if s.report(out, result) {
			failed++
			if failed == s.failures {
				break
			}
		}
		if time.Since(shown) >= soakProgressEvery {
			shown = time.Now()
			fmt.Fprintf(out, "%8v  %d seeds, %d duties, %d seeds failed\n", shown.Sub(began).Round(time.Second), total.Seeds, total.Duties, failed)
		}
	}
	_, err := fmt.Fprintf(out, "\n%v\n\n%d of %d seeds failed, in %v.\n", total, failed, total.Seeds, time.Since(began).Round(time.Second))
	if failed > 0 {
		return errBroken
	}
	return err
}

// report prints a seed's violations, and says whether it had any.
func (s soak) report(out io.Writer, r sim.Result) (failed bool) {
	for _, v := range r.Violations {
		if s.check == "" || v.Check == sim.Check(s.check) {
			failed = true
			fmt.Fprintf(out, "seed %d: %v\n", r.Seed, v)
		}
	}
	if failed {
		fmt.Fprintf(out, "  replay: bin/devnet soak --from %d --trace\n", r.Seed)
	}
	return failed
}
