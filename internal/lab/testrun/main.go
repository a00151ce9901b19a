// Command testrun runs the tests of a suite, by their marks of lab/tier, and shares them out over the cores.
//
//	testrun [flags] SUITE [FOLDER...]
//
// The suites are quick, slow, all, race, changed, and each target that a tier.Also names.
// It takes no result from Go's cache, and runs no failed test again. Its last line is `N passed, N failed, N skipped`.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/splitkey/splitkey/internal/lab/catalog"
)

var (
	logs    = flag.String("logs", "runs/tests", "the `folder` for the tests' events and times")
	lanes   = flag.String("lanes", "", "run only these `lanes`, such as busy,real-time")
	named   = flag.String("run", "", "run only the tests whose names match this `pattern`")
	base    = flag.String("base", "@{upstream}", "the suite \"changed\" compares the files with their state where this `commit` branched off")
	admit   = flag.Int("admit", 0, "run each test so many `times`, under load")
	timeout = flag.Duration("timeout", time.Hour, "of each process; 0 is none")
	verbose = flag.Bool("v", false, "print what passing tests log, too")
	list    = flag.Bool("list", false, "print the processes that would run, and run none")
	record  = flag.Bool("record", false, "run nothing, and record the times that the given logs' folders hold")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, flag.Args())
	stop()
	if err != nil {
		if !errors.Is(err, errFailed) {
			fmt.Fprintln(os.Stderr, "testrun:", err)
		}
		os.Exit(1)
	}
}

var errFailed = errors.New("a test failed")

func run(ctx context.Context, arguments []string) error {
	if len(arguments) == 0 {
		return errors.New("name a suite: quick, slow, all, race, changed, or a target of tier.Also")
	}
	tests, err := catalog.Read(".")
	if err != nil {
		return err
	}
	if *record {
		return recordTimes(tests, arguments)
	}
	suite := arguments[0]
	if tests, err = narrow(tests, arguments[1:]); err != nil {
		return err
	}
	if suite == "changed" {
		if tests, err = affected(ctx, tests, *base); err != nil {
			return err
		}
	}
	cores := runtime.GOMAXPROCS(0)
	jobs := plan(tests, suite, recordedTimes(), cores)
	if len(jobs) == 0 && suite != "changed" {
		return fmt.Errorf("no test of the suite %q matches", suite)
	}
	if *list {
		for _, j := range jobs {
			fmt.Printf("%s\t%s\t%s\n", j.lane, j.dir, strings.Join(j.arguments(), " "))
		}
		return nil
	}
	return runAll(ctx, jobs, suite == "race", cores)
}

// narrow applies -lanes, -run and the folders. A folder with a minus before it is left out.
func narrow(tests []catalog.Test, folders []string) ([]catalog.Test, error) {
	pattern, err := regexp.Compile(*named)
	if err != nil {
		return nil, err
	}
	wanted := catalog.Lanes
	if *lanes != "" {
		wanted = nil
		for name := range strings.SplitSeq(*lanes, ",") {
			if !slices.Contains(catalog.Lanes, catalog.Lane(name)) {
				return nil, fmt.Errorf("there is no lane %q: the lanes are %v", name, catalog.Lanes)
			}
			wanted = append(wanted, catalog.Lane(name))
		}
	}
	return slices.DeleteFunc(tests, func(t catalog.Test) bool {
		return !pattern.MatchString(t.Name) || !slices.Contains(wanted, t.Lane) || !inFolders(t.Dir, folders)
	}), nil
}

func inFolders(dir string, folders []string) bool {
	anyNamed, in := false, false
	for _, folder := range folders {
		folder, leftOut := strings.CutPrefix(folder, "-")
		holds := strings.HasPrefix(dir+"/", filepath.Clean(folder)+"/")
		if leftOut && holds {
			return false
		}
		anyNamed, in = anyNamed || !leftOut, in || holds
	}
	return in || !anyNamed
}

func runAll(ctx context.Context, jobs []job, race bool, cores int) error {
	r, err := newRunner(*logs, cores)
	if err != nil {
		return err
	}
	defer r.close()
	// rapid would draw a new seed in each run. `make soak` gives it one.
	seed := cmp.Or(os.Getenv("RAPID_SEED"), "1")
	r.environment = append(os.Environ(), "RAPID_SEED="+seed)
	fmt.Printf("Running %d processes of tests on %d cores, with RAPID_SEED=%s.\n", len(jobs), cores, seed)

	if err := r.build(ctx, jobs, race); err != nil {
		return err
	}
	for _, lane := range catalog.Lanes {
		its := slices.DeleteFunc(slices.Clone(jobs), func(j job) bool { return j.lane != lane })
		if *admit > 0 {
			r.runUnderLoad(ctx, slices.Repeat(its, *admit))
		} else {
			r.run(ctx, its)
		}
	}
	if err := errors.Join(ctx.Err(), r.err); err != nil {
		return err
	}
	r.total.print(os.Stdout)
	if len(r.total.failed) > 0 {
		return errFailed
	}
	return nil
}
