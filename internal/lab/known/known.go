// Package known marks a test as expected to fail, because it shows a bug that is still open.
//
// A marked test really runs, in a process of its own, so that it may panic. If it fails as expected, it ends as a skip
// that names the bug. If it passes, or fails in another way, it fails. docs/limits.md lists the same bugs under
// "Known issues", and a test of this package holds the list to the marks.
package known

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// ShowVariable, if set in the environment, turns every mark off: the tests run in place, and fail.
const ShowVariable = "SPLITKEY_SHOW_BUGS"

// Bug says that the test fails because of the bug id, with output that matches the regular expression failure.
// It is the first line of a test or subtest, after t.Parallel and after any wait for a turn on the cores.
func Bug(t *testing.T, id, failure string) {
	t.Helper()
	mark{id: id, failure: regexp.MustCompile(failure)}.run(t)
}

// BugByChance is Bug for a test that shows its bug only on some runs, such as with some of the keys that it draws.
// It runs once, and may pass. So it cannot tell that the bug is gone, and the bug needs a test marked with Bug as well.
func BugByChance(t *testing.T, id, failure string) {
	t.Helper()
	mark{id: id, failure: regexp.MustCompile(failure), byChance: true}.run(t)
}

type mark struct {
	id       string
	failure  *regexp.Regexp
	byChance bool
}

func (m mark) run(t *testing.T) {
	t.Helper()
	if os.Getenv(ShowVariable) != "" {
		return
	}
	output, err := runAlone(t)
	if exit := new(exec.ExitError); err != nil && !errors.As(err, &exit) {
		t.Fatalf("cannot run the test in a process of its own: %v", err)
	}
	skip, err := m.judge(t.Name(), output, err != nil)
	if err != nil {
		t.Fatalf("%s\n%v", quoted(output), err)
	}
	t.Skip(skip)
}

// neverExpected matches a crash, a race, or a finding of the audit that concerns safety.
// No mark excuses such a line unless its own pattern matches it, whatever else the test has printed.
var neverExpected = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE| +(` +
	`Slashable|Double partial|Unsafe release|Keys and record|Unsynced release|Crash|Wrong block|Blind signing|Overlap` +
	`): ).*`)

// judge returns the reason for the skip, or why the test must fail.
func (m mark) judge(name, output string, failed bool) (string, error) {
	ended := func(how string) bool { return strings.Contains(output, "--- "+how+": "+name+" (") }
	switch {
	case !strings.Contains(output, "=== RUN   "+name+"\n"):
		return "", errors.New("the test did not run in its own process: its name must be the same on every run")
	case !failed && ended("SKIP"):
		return fmt.Sprintf("known bug %s: its test skips on this machine", m.id), nil
	case !failed && m.byChance:
		return fmt.Sprintf("known bug %s: it did not show this time", m.id), nil
	case !failed:
		return "", fmt.Errorf("the test passes, but is marked as showing %s. If that bug is fixed, "+
			"remove its marks and its entry in docs/limits.md", m.id)
	}
	for _, line := range neverExpected.FindAllString(output, -1) {
		if !m.failure.MatchString(line) {
			return "", fmt.Errorf("the test is marked as showing %s, which does not explain %q", m.id, line)
		}
	}
	if !m.failure.MatchString(output) {
		return "", fmt.Errorf("the test is marked as showing %s, but fails in another way: nothing matches `%s`", m.id, m.failure)
	}
	return fmt.Sprintf("known bug %s: it still shows", m.id), nil
}

// runAlone runs this one test again, with the marks off and with the package's own flags.
func runAlone(t *testing.T) (string, error) {
	program, err := os.Executable()
	if err != nil {
		return "", err
	}
	levels := strings.Split(t.Name(), "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	arguments := []string{"-test.v", "-test.run=" + strings.Join(levels, "/")}
	if deadline, has := t.Deadline(); has {
		// It times out before we do, so that its stacks are shown and it does not outlive us.
		arguments = append(arguments, fmt.Sprint("-test.timeout=", time.Until(deadline)*19/20))
	}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") || f.Name == "test.short" || f.Name == "test.parallel" {
			arguments = append(arguments, "-"+f.Name+"="+f.Value.String())
		}
	})
	process := exec.CommandContext(t.Context(), program, arguments...)
	// A test that panics leaves its temporary folders behind, so they go inside one of ours.
	temporary, err := os.MkdirTemp("", "")
	if err != nil {
		return "", err
	}
	defer func() { _ = os.RemoveAll(temporary) }()
	process.Env = append(os.Environ(), ShowVariable+"=1", "TMPDIR="+temporary)
	process.WaitDelay = 10 * time.Second // a process that it left behind may hold the output open
	output, err := process.CombinedOutput()
	return string(output), err
}

// quoted sets the other process's output off, so that nothing takes its "--- FAIL" lines for ours.
func quoted(output string) string {
	return "\n| " + strings.ReplaceAll(strings.TrimSpace(output), "\n", "\n| ")
}
