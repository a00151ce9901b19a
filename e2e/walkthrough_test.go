package e2e

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

var (
	// A step is a block of commands, and right after it, if anything, some of the lines that they print.
	stepPattern = regexp.MustCompile("(?s)```sh\n(.*?)```\n(?:\n```text\n(.*?)```)?")
	portPattern = regexp.MustCompile(`127\.0\.0\.1:[0-9]{4}\b`)
)

const stepMark = "=== step\n"

var wholePages = flag.Bool("whole-pages", false, "do the pool's walk-through in one run")

func TestOperatorsWalkThrough(t *testing.T) { walkThrough(t, walkThroughOf("operator")) }

func TestPoolsWalkThrough(t *testing.T) {
	tier.Also(t, "whole-pages", "-whole-pages")
	if *wholePages {
		walkThrough(t, walkThroughOf("pool"))
		return
	}
	parts := poolsParts(t)
	walkThrough(t, parts.keys+parts.replacing+parts.seating)
}

func TestPoolsMendingWalkThrough(t *testing.T) {
	parts := poolsParts(t)
	walkThrough(t, parts.keys+parts.replacing+parts.mending)
}

func TestPoolsStakeWalkThrough(t *testing.T) {
	parts := poolsParts(t)
	walkThrough(t, parts.keys+parts.stake)
}

// poolsParts cuts the pool's walk-through up. Each change waits for finality, so its parts run side by side, each after those that it needs.
func poolsParts(t *testing.T) (parts struct{ keys, replacing, seating, mending, stake string }) {
	rest := walkThroughOf("pool")
	upTo := func(heading string) string {
		before, after, found := strings.Cut(rest, "\n## "+heading+"\n")
		if !found {
			t.Fatalf("the page has no heading %q", heading)
		}
		rest = after
		return before
	}
	parts.keys = upTo("Replace an operator")
	parts.replacing = upTo("Change a committee's size")
	parts.seating = upTo("Auto-replace")
	parts.mending = upTo("Change the fee recipient")
	parts.stake = rest
	return parts
}

func TestSetupWalkThrough(t *testing.T) { walkThrough(t, document("getting-started.md")) }

func TestSharedStoreWalkThrough(t *testing.T) {
	walkThrough(t, walkThroughOf("shared-store"), "database="+startPostgres(t).url)
}

func document(name string) string { return string(must(os.ReadFile(filepath.Join("../docs", name)))) }

// walkThroughOf returns the steps that stand behind a page's examples, with all that they need around them.
func walkThroughOf(name string) string {
	return string(must(os.ReadFile(filepath.Join("testdata", "walkthroughs", name+".md"))))
}

// A page shows a tested command in a block marked sh, and one that no test runs as it stands in a block marked bash.
func TestThePagesShowOnlyStepsOfAWalkThrough(t *testing.T) {
	for page, names := range map[string][]string{"operator.md": {"operator"}, "pool.md": {"pool", "shared-store", "migration"}} {
		var tested [][]string
		for _, name := range names {
			tested = append(tested, stepPattern.FindAllStringSubmatch(walkThroughOf(name), -1)...)
		}
		for _, shown := range stepPattern.FindAllStringSubmatch(document(page), -1) {
			var expected []string // by the steps that run these commands
			for line := range strings.Lines(shown[1]) {
				command, _, _ := strings.Cut(line, "  # ")
				whole := regexp.MustCompile(`(?m)^(until )?` + regexp.QuoteMeta(strings.TrimRight(command, " \n")) + `($|;| [|&>])`)
				steps := slices.DeleteFunc(slices.Clone(tested), func(step []string) bool { return !whole.MatchString(step[1]) })
				if len(steps) == 0 {
					t.Errorf("docs/%s shows a command that no walk-through runs: %s", page, line)
				}
				for _, step := range steps {
					expected = slices.AppendSeq(expected, strings.Lines(step[2]))
				}
			}
			for line := range strings.Lines(shown[2]) {
				if !slices.Contains(expected, line) {
					t.Errorf("docs/%s shows a line that no walk-through expects of those commands: %s", page, line)
				}
			}
		}
	}
}

// walkThrough runs a document's commands in one shell, with nothing changed but the ports.
func walkThrough(t *testing.T, text string, variables ...string) {
	tier.Bursts(t)
	t.Parallel()
	steps := stepPattern.FindAllStringSubmatch(withFreePorts(t, text), -1)
	if len(steps) == 0 {
		t.Fatal("it has no commands")
	}
	takeTurn(t, walkThroughWork)
	script := "set -eo pipefail\n"
	for _, step := range steps {
		script += "echo " + stepMark + step[1]
	}

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute) // each change waits for finality
	defer cancel()
	// Deriving keys from passwords must not take the processors from scenarios that keep time.
	shell := exec.CommandContext(ctx, "nice", "bash", "-c", script)
	shell.Dir, shell.SysProcAttr, shell.WaitDelay = t.TempDir(), &syscall.SysProcAttr{Setpgid: true}, time.Second
	shell.Env = append(os.Environ(), "PATH="+bin+":"+os.Getenv("PATH"))
	shell.Env = append(shell.Env, variables...)
	output, err := shell.CombinedOutput()
	if shell.Process != nil {
		_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) // whatever a failure left running
	}

	printed := strings.Split(string(output), stepMark)[1:]
	for i, got := range printed {
		t.Logf("\n%s--- printed:\n%s", steps[i][1], got)
		expectLines(t, got, steps[i][2])
	}
	if err != nil || len(printed) != len(steps) {
		t.Errorf("step %d of %d ended in %v", len(printed), len(steps), err)
	}
	checkLeavings(t, shell.Dir, string(output))
}

// expectLines looks for each line that a document shows of a step's output.
func expectLines(t *testing.T, got, lines string) {
	for want := range strings.Lines(lines) {
		pattern := strings.ReplaceAll(regexp.QuoteMeta(strings.Join(strings.Fields(want), " ")), "…", ".*")
		if !regexp.MustCompile(strings.ReplaceAll(pattern, " ", " +")).MatchString(got) {
			t.Errorf("it did not print: %s", want)
		}
	}
}

func withFreePorts(t *testing.T, text string) string {
	addresses := portPattern.FindAllString(text, -1)
	ports, err := machine.ReservePorts(len(addresses))
	check(err)
	t.Cleanup(ports.Close)
	return portPattern.ReplaceAllStringFunc(text, func(address string) string { return ports.Addresses[slices.Index(addresses, address)] })
}

// checkLeavings makes sure that secrets are private, and that no password was printed or logged.
func checkLeavings(t *testing.T, dir, output string) {
	find := func(pattern string) []string {
		top, _ := filepath.Glob(filepath.Join(dir, pattern))
		below, _ := filepath.Glob(filepath.Join(dir, "*", pattern))
		if len(top)+len(below) == 0 {
			t.Errorf("it left no %s", pattern)
		}
		return append(top, below...)
	}
	for _, path := range find("*.log") {
		log, _ := os.ReadFile(path)
		if output += string(log); t.Failed() {
			t.Logf("%s ends:\n%s", path, log[max(0, len(log)-3000):])
		}
	}
	for _, path := range find("*.password") {
		if password, _ := os.ReadFile(path); strings.Contains(output, strings.TrimSpace(string(password))) {
			t.Errorf("%s was printed", path)
		}
	}
	for _, path := range find("*.vault") {
		if info, err := os.Stat(path); err != nil || info.Mode() != 0o600 {
			t.Errorf("%s is not private", path)
		}
	}
}
