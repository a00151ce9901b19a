package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/lab/catalog"
)

// endToEnd is the package whose tests share the cores out among themselves. So they run in one process, with nothing beside it.
const endToEnd = "e2e"

const (
	// A process gets a core for each so many CPU-seconds, so that none ends long after the others.
	secondsOfACore = 60
	// A long test ends with a few subtests, so it counts for no more cores than these.
	mostCores = 4
	// A package's quick tests are dealt out to a process for each so many seconds.
	secondsOfABatch = 30
	// The time of what has no record. A test that took less needs none.
	usualSeconds = 3
)

// job is one process of a package's tests.
type job struct {
	dir   string
	lane  catalog.Lane
	tests []string
	only  map[string][]string // by test: run only the subtests that match one of these
	but   map[string][]string // by test: leave those out
	flags []string

	key     string  // under which its time is recorded
	seconds float64 // that it is expected to take
	cores   int     // that it counts for
	threads int     // its GOMAXPROCS
}

// plan returns the processes that run a suite. Within a lane, they begin in that order.
func plan(tests []catalog.Test, suite string, times map[string]float64, cores int) []job {
	p := planner{suite: suite, batches: map[string]*job{}, bubbles: map[string]bool{}}
	for _, t := range tests {
		p.bubbles[t.Dir] = p.bubbles[t.Dir] || t.Bubble
		p.place(t)
	}
	var jobs []job
	for _, key := range slices.Sorted(maps.Keys(p.batches)) {
		j := *p.batches[key]
		j.seconds = cmp.Or(times[j.key], usualSeconds)
		jobs = append(jobs, p.size(j, cores)...)
	}
	last := func(j job) int { return j.cores / everyCore }
	slices.SortStableFunc(jobs, func(a, b job) int { return cmp.Or(last(a)-last(b), cmp.Compare(b.seconds, a.seconds)) })
	return jobs
}

// everyCore is the share of a process that runs by itself.
const everyCore = 1 << 20

type planner struct {
	suite   string
	batches map[string]*job
	bubbles map[string]bool // the packages that use virtual time
}

// place adds a test to the processes that must run it.
func (p *planner) place(t catalog.Test) {
	switch p.suite {
	case "quick":
		if !t.Slow || t.QuickSubtests != nil {
			p.add(t, nil).only[t.Name] = t.QuickSubtests
		}
	case "slow":
		if t.Slow {
			p.add(t, nil).but[t.Name] = t.QuickSubtests
		}
	case "all":
		p.add(t, nil)
	case "changed":
		p.add(t, nil).only[t.Name] = t.QuickSubtests
	case "race":
		if t.Race {
			p.add(t, nil)
		}
	default:
		for _, variant := range t.Also {
			if variant.Target == p.suite {
				p.add(t, variant.Flags).cores = everyCore
			}
		}
	}
}

// add puts a test into a batch with its like. A slow one gets a process of its own, which gives it a time of its own.
func (p *planner) add(t catalog.Test, flags []string) *job {
	key := fmt.Sprint(t.Dir, " ", t.Lane)
	if t.Slow && t.Dir != endToEnd {
		key = fmt.Sprint(t.Dir, " ", t.Name)
	}
	if p.suite == "race" {
		key += " race"
	}
	batch := fmt.Sprint(key, flags)
	if p.batches[batch] == nil {
		p.batches[batch] = &job{dir: t.Dir, lane: t.Lane, only: map[string][]string{}, but: map[string][]string{}, flags: flags, key: key}
	}
	p.batches[batch].tests = append(p.batches[batch].tests, t.Name)
	return p.batches[batch]
}

// size gives a process its share of the cores, or splits it.
func (p *planner) size(j job, cores int) []job {
	if j.dir == endToEnd || j.cores == everyCore {
		j.cores, j.threads, j.key = everyCore, cores, ""
		return []job{j}
	}
	parts := make([]job, min(len(j.tests), cores+1, 1+int(j.seconds/secondsOfABatch)))
	for i := range parts {
		part := j
		part.tests, part.seconds = nil, j.seconds/float64(len(parts))
		for k := i; k < len(j.tests); k += len(parts) {
			part.tests = append(part.tests, j.tests[k])
		}
		// Idle threads look for work, which costs a busy machine much. But with one, no two goroutines would ever run at once.
		part.threads = 1 + min(cores, 1+int(part.seconds/secondsOfACore))
		part.cores = min(part.threads-1, mostCores)
		if j.lane != catalog.Busy {
			part.cores, part.threads = 1, max(cores, 2)
		}
		// Go 1.26's race detector crashes if two goroutines run due timers of one bubble at once (Go's issue 78156).
		// It goes by the order of events, and needs no second thread.
		if p.suite == "race" && p.bubbles[j.dir] {
			part.cores, part.threads = 1, 1
		}
		parts[i] = part
	}
	return parts
}

// arguments returns what selects the tests, and their flags.
func (j job) arguments() []string {
	var whole, run, skip []string
	subtests := func(name string, patterns []string) string {
		return fmt.Sprintf("^%s$/(%s)", name, strings.Join(patterns, "|"))
	}
	for _, name := range j.tests {
		if j.only[name] != nil {
			run = append(run, subtests(name, j.only[name]))
		} else {
			whole = append(whole, name)
		}
		if j.but[name] != nil {
			skip = append(skip, subtests(name, j.but[name]))
		}
	}
	if whole != nil {
		run = append(run, "^("+strings.Join(whole, "|")+")$")
	}
	arguments := []string{"-test.run=" + strings.Join(run, "|")}
	if skip != nil {
		arguments = append(arguments, "-test.skip="+strings.Join(skip, "|"))
	}
	for _, flag := range j.flags {
		arguments = append(arguments, os.ExpandEnv(flag))
	}
	return arguments
}

func (j job) String() string {
	if len(j.tests) == 1 {
		return j.dir + " " + j.tests[0]
	}
	return fmt.Sprintf("%s, %d tests", j.dir, len(j.tests))
}
