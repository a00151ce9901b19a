package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/lab/vectors"
)

// test names a test or a subtest. With no Test, it stands for the package itself.
type test struct{ Package, Test string }

func (t test) String() string {
	return strings.TrimSpace(t.Package[strings.LastIndex(t.Package, "/")+1:] + " " + t.Test)
}

// The tests with real processes are one package, which can take half an hour. So they show progress.
const progressEvery = 10

// tally counts tests and subtests alike.
type tally struct {
	output  map[test][]string // of the tests that have not ended
	ended   map[test]bool
	verbose bool
	passed  int
	failed  []test
	skipped map[string][]string // the tests' names, by reason
}

func newTally() *tally {
	return &tally{output: map[test][]string{}, ended: map[test]bool{}, skipped: map[string][]string{}}
}

func (t *tally) add(other *tally) {
	t.passed += other.passed
	t.failed = append(t.failed, other.failed...)
	for reason, names := range other.skipped {
		t.skipped[reason] = append(t.skipped[reason], names...)
	}
}

// conclude fails a process that ended badly, or that left out a test which it was to run. After a crash, that is one failure.
func (t *tally) conclude(pkg string, tests []string, err error, live io.Writer) {
	missing := slices.DeleteFunc(slices.Clone(tests), func(name string) bool { return t.ended[test{pkg, name}] })
	if len(missing) > 0 {
		fmt.Fprintf(live, "--- FAIL: %d tests of %s did not run, such as %s\n", len(missing), pkg, missing[0])
	}
	if len(t.failed) == 0 && (err != nil || len(missing) > 0) {
		fmt.Fprintf(live, "--- FAIL: %s ended with: %v\n", pkg, err)
		t.failed = append(t.failed, test{Package: pkg})
	}
}

// read counts the events of one `go test -json`, and writes to live the output of each failed test.
func (t *tally) read(events io.Reader, live io.Writer) error {
	for decoder := json.NewDecoder(events); ; {
		var e struct {
			test
			Action, Output string
		}
		if err := decoder.Decode(&e); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		switch e.Action {
		case "output":
			if t.verbose {
				fmt.Fprint(live, e.Output)
			}
			t.output[e.test] = append(t.output[e.test], e.Output)
		case "pass", "fail", "skip":
			t.end(e.test, e.Action, live)
		}
	}
}

func (t *tally) end(ended test, result string, live io.Writer) {
	output := t.output[ended]
	delete(t.output, ended)
	t.ended[ended] = true
	switch {
	case result == "fail":
		if ended.Test == "" {
			t.endUnfinished(ended.Package, live)
		}
		if !t.verbose {
			fmt.Fprint(live, strings.Join(output, ""))
		}
		// A package that crashed outside a test, counts as one failure.
		if ended.Test != "" || !slices.ContainsFunc(t.failed, func(f test) bool { return f.Package == ended.Package }) {
			t.failed = append(t.failed, ended)
		}
	case ended.Test == "":
	case result == "pass":
		t.passed++
		if t.passed%progressEvery == 0 && ended.Package == endToEnd {
			fmt.Fprintf(live, "%d tests with real processes have passed so far\n", t.passed)
		}
	default:
		reason := skipReason(output)
		t.skipped[reason] = append(t.skipped[reason], ended.String())
	}
}

// endUnfinished fails the tests that were still running when their package timed out or crashed.
func (t *tally) endUnfinished(pkg string, live io.Writer) {
	for running := range t.output {
		if running.Package == pkg {
			t.end(running, "fail", live)
		}
	}
}

var logLine = regexp.MustCompile(`^\s+\S+\.go:\d+: (?:skipped: )?(.*)`)

// skipReason returns the last message that a test logged.
func skipReason(output []string) string {
	for _, line := range slices.Backward(output) {
		if match := logLine.FindStringSubmatch(line); match != nil {
			return match[1]
		}
	}
	return "no reason was given"
}

func (t *tally) print(w io.Writer) {
	fmt.Fprintln(w)
	skipped, lacksVectors := 0, false
	for _, reason := range slices.Sorted(maps.Keys(t.skipped)) {
		names := t.skipped[reason]
		skipped, lacksVectors = skipped+len(names), lacksVectors || strings.Contains(reason, "test vectors")
		fmt.Fprintf(w, "Skipped %d, such as %s: %s\n", len(names), slices.Min(names), reason)
	}
	if lacksVectors {
		fmt.Fprintf(w, "\n%s\n\n", vectors.Origins())
	}
	for _, failed := range t.failed {
		fmt.Fprintln(w, "Failed:", failed)
	}
	fmt.Fprintf(w, "%d passed, %d failed, %d skipped\n", t.passed, len(t.failed), skipped)
}
