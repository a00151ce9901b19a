// Grey measures what a pool loses while its members are slow, half cut off or lagging, beside plain validator clients on the
// same machines. It runs whole operators in virtual time, one run on each core:
//
//	go run ./bench/grey gloas izar        # each operator in some fault for 3% of the time
//	go run ./bench/grey one-faulty far    # blocks beside one faulty member of each kind, and far committees beside two liars
//	go run ./bench/grey varied            # pairs of faults of several sizes, and which runs earn less than plain clients
//
// Each run's scenario stays in --out, so that `grey --play FILE --keep` can repeat it and keep its record and logs.
// It exits 1 if a run breaks any rule of the audit but those on missed duties and fees.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/fanout"
)

var (
	seed       = flag.Uint64("seed", 1, "gives the committees and the faults")
	runs       = flag.Int("runs", 4, "the size of a suite: 4 gives over 2,000 blocks, and 560 for far")
	slots      = flag.Int("slots", 512, "of each run of gloas and izar; the default is two periods of a leanXMSS key")
	share      = flag.Float64("fault-share", 0.03, "of each operator's time, in gloas and izar; more finds the causes of losses sooner")
	only       = flag.String("only", "", "leave out the runs whose names lack this text")
	with       = flag.String("with", "{}", "scenario keys that replace those of each run, as a YAML mapping")
	out        = flag.String("out", "runs/grey", "the folder for each run's scenario and result")
	causeCount = flag.Int("causes", 12, "how many causes of losses to list")
	playFile   = flag.String("play", "", "run only this scenario file, and write its result beside it")
	keep       = flag.Bool("keep", false, "keep each run's record and logs, beside its scenario")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, "grey:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	if *playFile != "" {
		return play(*playFile, *keep)
	}
	trials, err := chooseTrials(flag.Args())
	if err != nil {
		return err
	}
	if err := os.MkdirAll(*out, 0o755); err != nil {
		return err
	}
	results, errs := make([]played, len(trials)), make([]error, len(trials))
	fanout.Cores(len(trials), func(i int) { results[i], errs[i] = trials[i].run(ctx) })
	var groups []*group
	for i, t := range trials {
		if errs[i] != nil {
			continue
		}
		if len(groups) == 0 || groups[len(groups)-1].name != t.group {
			groups = append(groups, &group{name: t.group, causes: map[string]*cause{}})
		}
		errs[i] = groups[len(groups)-1].add(t.name, results[i])
	}
	for _, g := range groups {
		fmt.Println(g.table(*causeCount))
	}
	return errors.Join(errs...)
}

func chooseTrials(names []string) (trials []trial, err error) {
	if *runs < 1 || *slots < 1 || !(*share > 0 && *share < 1) {
		return nil, errors.New("--runs and --slots must be 1 or more, and --fault-share between 0 and 1")
	}
	choice := "after any flags, name one or more of " + strings.Join(slices.Sorted(maps.Keys(suites)), ", ")
	for _, name := range names {
		if suites[name] == nil {
			return nil, fmt.Errorf("%q is no suite: %s", name, choice)
		}
		trials = append(trials, suites[name](shape{*seed, *runs, *slots, *share})...)
	}
	trials = slices.DeleteFunc(trials, func(t trial) bool { return !strings.Contains(t.name, *only) })
	if len(trials) == 0 {
		return nil, errors.New("no run is chosen: " + choice)
	}
	return trials, nil
}

// run plays a trial in a process of its own, on one core.
func (t trial) run(ctx context.Context) (p played, err error) {
	file := filepath.Join(*out, t.name+".yaml")
	t.keys = append(slices.Clip(t.keys), *with)
	text, err := t.scenario()
	if err := errors.Join(err, os.WriteFile(file, text, 0o644)); err != nil {
		return p, err
	}
	self, err := os.Executable()
	if err != nil {
		return p, err
	}
	child := exec.CommandContext(ctx, self, "--play", file, fmt.Sprint("--keep=", *keep))
	child.Env = append(os.Environ(), "GOMAXPROCS=1")
	if said, err := child.CombinedOutput(); err != nil {
		return p, fmt.Errorf("%s: %w\n%s", file, err, said)
	}
	if text, err = os.ReadFile(resultFile(file)); err != nil {
		return p, err
	}
	return p, json.Unmarshal(text, &p)
}
