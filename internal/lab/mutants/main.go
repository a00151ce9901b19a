// Command mutants plants the bugs of mutants/, and shows that a check catches each. mutants/run.sh runs it, and explains a mutant's file.
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	onlyCompile = flag.Bool("compile", false, "only check that each mutant applies and compiles, and that its test exists")
	virtualTime = flag.Bool("virtual-time", true, "run the tests, seeds and histories, which a busy machine cannot fail")
	realTime    = flag.Bool("real-time", true, "run the scenarios, which want idle cores")
)

func main() {
	flag.Parse()
	if err := run(flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "FAIL:", err)
		os.Exit(1)
	}
}

func run(names []string) error {
	cores, err := strconv.Atoi(cmp.Or(os.Getenv("CORES"), strconv.Itoa(runtime.GOMAXPROCS(0))))
	if err != nil || cores < 1 {
		return fmt.Errorf("CORES is %q, and must be a number from 1 up", os.Getenv("CORES"))
	}
	// A mutant that no longer applies fails the run, but does not keep the others from being tried.
	mutants, stale := load(names)
	dir, err := os.MkdirTemp("", "mutants")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	shared, apart, err := plan(dir, mutants)
	if err != nil {
		return errors.Join(stale, err)
	}
	if *onlyCompile {
		if err := errors.Join(stale, compileAll(append(apart, shared), cores)); err != nil {
			return err
		}
		fmt.Printf("All %d mutants apply and compile. %d of them need a build of their own.\n", len(mutants), len(apart))
		return nil
	}
	return errors.Join(stale, catchAll(shared, apart, cores))
}

func compileAll(builds []*build, cores int) error {
	var group errgroup.Group
	group.SetLimit(cores)
	problems := make([]error, len(builds))
	for i, b := range slices.Backward(builds) {
		group.Go(func() error {
			if problems[i] = b.compile(); problems[i] != nil && len(b.mutants) == 1 {
				problems[i] = fmt.Errorf("%s: %w", b.mutants[0].name, problems[i])
			}
			return nil
		})
	}
	return errors.Join(append(problems, group.Wait())...)
}

func catchAll(shared *build, apart []*build, cores int) error {
	own := map[*mutant]*build{}
	for _, b := range apart {
		own[b.mutants[0]] = b
	}
	if !*virtualTime {
		shared.mutants = withScenarios(shared.mutants)
	}
	if err := shared.link(); err != nil {
		return err
	}
	j := &judge{unmutated: subject{build: shared}, seeds: cmp.Or(os.Getenv("SEEDS"), "2000"), cores: min(cores, 4)}
	t := &trials{shared: shared, own: own}
	if *virtualTime {
		t.try(longestFirst(shared.mutants), cores, j.catch)
	}
	if *realTime {
		t.try(withScenarios(shared.mutants), cores/j.cores, j.inScenario)
	}
	fmt.Printf("%d passed, %d failed\n", t.caught, len(t.survivors))
	if len(t.survivors) > 0 {
		return fmt.Errorf("these were not caught: %s", strings.Join(t.survivors, " "))
	}
	return nil
}

func withScenarios(mutants []*mutant) []*mutant {
	return slices.DeleteFunc(slices.Clone(mutants), func(m *mutant) bool { return m.scenario == "" })
}

// longestFirst puts the searches through seeds before the single tests, so that no long one starts last.
func longestFirst(mutants []*mutant) []*mutant {
	searches := func(m *mutant) int { return len(m.history) + len(m.check) }
	return slices.SortedStableFunc(slices.Values(mutants), func(a, b *mutant) int { return searches(b) - searches(a) })
}

// trials counts the mutants that were caught, and names the others.
type trials struct {
	shared *build
	own    map[*mutant]*build

	mu        sync.Mutex
	caught    int
	survivors []string
}

// try has catch judge each mutant, so many at once, and prints each verdict as it comes.
func (t *trials) try(mutants []*mutant, atOnce int, catch func(*mutant, subject) ([]string, error)) {
	var group errgroup.Group
	group.SetLimit(atOnce)
	for _, m := range mutants {
		group.Go(func() error {
			began := time.Now()
			var findings []string
			mutated, err := t.plant(m)
			if err == nil {
				findings, err = catch(m, mutated)
			}
			t.note(m, time.Since(began), findings, err)
			return nil
		})
	}
	_ = group.Wait() // note has every error
}

func (t *trials) plant(m *mutant) (subject, error) {
	if own := t.own[m]; own != nil {
		return subject{own, m.name}, own.link()
	}
	return subject{t.shared, m.name}, nil
}

func (t *trials) note(m *mutant, took time.Duration, findings []string, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	fmt.Printf("%s (%.1f s): %s\n", m.name, took.Seconds(), m.about)
	for _, finding := range findings {
		fmt.Println("  caught:", finding)
	}
	if err != nil {
		fmt.Println("  FAIL:", err)
		t.survivors = append(t.survivors, m.name)
		return
	}
	t.caught++
}
