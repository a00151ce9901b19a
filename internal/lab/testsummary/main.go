// Command testsummary turns the output of `go test -json` into what `make test` prints.
//
// With no argument it follows standard input, and prints each package's result and the output of each failed test.
// Given the files of a whole run, it prints how many tests passed, failed and were skipped, and why they were skipped.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/lab/vectors"
)

func main() {
	if err := run(os.Args[1:], os.Stdin, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "testsummary:", err)
		os.Exit(1)
	}
}

func run(files []string, stdin io.Reader, stdout io.Writer) error {
	t := &tally{output: map[test][]string{}, skipped: map[string][]string{}}
	if len(files) == 0 {
		return t.read(stdin, stdout)
	}
	for _, name := range files {
		f, err := os.Open(name)
		if err != nil {
			return err
		}
		if err := errors.Join(t.read(f, io.Discard), f.Close()); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	t.print(stdout)
	return t.checkVectorSkips(vectors.Present())
}

// checkVectorSkips refuses a skip for want of vectors that are there.
// Go's cache of test results can replay such a skip, because it does not watch files outside the repository.
func (t *tally) checkVectorSkips(present bool) error {
	for reason, names := range t.skipped {
		if present && strings.HasPrefix(reason, vectors.SkipReason) {
			return fmt.Errorf("%s was skipped, but the vectors are there: run `go clean -testcache`", names[0])
		}
	}
	return nil
}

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
	passed  int
	failed  []test
	skipped map[string][]string // the tests' names, by reason
}

// read counts the events of one `go test -json`, and writes to live what plain `go test` would print.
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
		case "build-output":
			fmt.Fprint(live, e.Output)
		case "output":
			t.output[e.test] = append(t.output[e.test], e.Output)
		case "pass", "fail", "skip":
			t.end(e.test, e.Action, live)
		}
	}
}

func (t *tally) end(ended test, result string, live io.Writer) {
	output := t.output[ended]
	delete(t.output, ended)
	switch {
	case result == "fail":
		if ended.Test == "" {
			t.endUnfinished(ended.Package, live)
		}
		fmt.Fprint(live, strings.Join(output, ""))
		// A package that did not build, or that crashed outside a test, counts as one failure.
		if ended.Test != "" || !slices.ContainsFunc(t.failed, func(f test) bool { return f.Package == ended.Package }) {
			t.failed = append(t.failed, ended)
		}
	case ended.Test == "" && result == "pass" && len(output) > 0:
		fmt.Fprint(live, output[len(output)-1])
	case ended.Test == "": // a package with no tests
	case result == "pass":
		t.passed++
		if t.passed%progressEvery == 0 && strings.HasSuffix(ended.Package, "/e2e") {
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
	skipped := 0
	for _, reason := range slices.Sorted(maps.Keys(t.skipped)) {
		names := t.skipped[reason]
		skipped += len(names)
		fmt.Fprintf(w, "Skipped %d, such as %s: %s\n", len(names), slices.Min(names), reason)
	}
	fmt.Fprintf(w, "\n%s\n\n", vectors.Origins())
	for _, failed := range t.failed {
		fmt.Fprintln(w, "Failed:", failed)
	}
	fmt.Fprintf(w, "%d passed, %d failed, %d skipped\n", t.passed, len(t.failed), skipped)
}
