package main

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"github.com/splitkey/splitkey/internal/lab/record"
)

// judge shows that each mutant fails a check, and that the unmutated build passes the same check.
type judge struct {
	unmutated subject
	seeds     string   // how many a mutant may survive
	cores     int      // for one mutant
	controls  sync.Map // for each test, the one run of it in the unmutated build
}

// catch returns what caught the mutant, of the checks that need no real time.
func (j *judge) catch(m *mutant, mutated subject) (findings []string, err error) {
	var ways []func(*mutant, subject) (string, error)
	if m.history != "" {
		ways = append(ways, j.inHistories)
	}
	if m.test != "" {
		ways = append(ways, j.inTest)
	}
	if m.simulated() {
		ways = append(ways, j.inSimulation)
	}
	for _, way := range ways {
		finding, err := way(m, mutated)
		if err != nil {
			return findings, err
		}
		findings = append(findings, finding)
	}
	return findings, nil
}

func (j *judge) inTest(m *mutant, mutated subject) (string, error) {
	// Tests draw fresh keys, and the keys can decide which member is asked first. So a test gets five chances.
	command := mutated.test(m.pkg, m.test, j.cores, "-test.timeout=10m", "-test.count=5", "-test.failfast")
	if _, err := mustFail(command, `(?m)^--- FAIL: `+m.test+` `); err != nil {
		return "", fmt.Errorf("%s: %w", m.test, err)
	}
	control, _ := j.controls.LoadOrStore(m.pkg+" "+m.test, sync.OnceValue(func() error {
		return mustPass(j.unmutated.test(m.pkg, m.test, j.cores, "-test.timeout=10m"), m.test)
	}))
	return m.test + " fails", control.(func() error)()
}

func (j *judge) inSimulation(m *mutant, mutated subject) (string, error) {
	soak := func(s subject, arguments ...string) *exec.Cmd {
		return s.command("devnet", append([]string{"soak", "--from", m.from, "--cores", strconv.Itoa(j.cores)}, arguments...)...)
	}
	finding, err := mustFail(soak(mutated, "--seeds", j.seeds, "--check", m.check), `(?m)^seed (\d+): `+regexp.QuoteMeta(m.check)+`:.*`)
	if err != nil {
		return "", fmt.Errorf("%s seeds from %s: %w", j.seeds, m.from, err)
	}
	from, errFrom := strconv.ParseUint(m.from, 10, 64)
	to, errTo := strconv.ParseUint(finding[1], 10, 64)
	if err := errors.Join(errFrom, errTo); err != nil {
		return "", err
	}
	return finding[0], mustPass(soak(j.unmutated, "--seeds", fmt.Sprint(to-from+1)), fmt.Sprintf("one of seeds %d to %d", from, to))
}

// brokenRule matches the line of a failed history, and captures its seed.
func brokenRule(rule string) string { return `seed (\d+): ` + rule + `: .*` }

// inHistories goes on to later seeds, since a history does not replay exactly. A mutant can break another rule before it breaks its
// own. That history must pass in the unmutated build, too, and the search goes on after it.
func (j *judge) inHistories(m *mutant, mutated subject) (string, error) {
	test := "TestHistories"
	if m.leaving {
		test = "TestHistoriesOfLeaving"
	}
	seed, errSeed := strconv.ParseUint(m.history, 10, 64)
	count, errCount := strconv.ParseUint(j.seeds, 10, 64)
	wanted, errRule := regexp.Compile(brokenRule(m.broken))
	if err := errors.Join(errSeed, errCount, errRule); err != nil {
		return "", err
	}
	for end := seed + count; seed < end; seed++ {
		left := fmt.Sprint(end - seed)
		search := mutated.test(historiesPackage, test, 1, "-seed", fmt.Sprint(seed), "-histories", left, "-leaving", left)
		failed, err := mustFail(search, `(?s)`+brokenRule(`[^:\n]+`))
		if err != nil {
			return "", fmt.Errorf("%s histories from %d: %w", left, seed, err)
		}
		control := j.unmutated.test(historiesPackage, test, 1, "-test.timeout=10m", "-seed", failed[1], "-histories", "1")
		if err := mustPass(control, "history "+failed[1]); err != nil {
			return "", err
		}
		if finding := wanted.FindString(failed[0]); finding != "" {
			return "history with " + finding, nil
		}
		if seed, err = strconv.ParseUint(failed[1], 10, 64); err != nil {
			return "", err
		}
	}
	return "", fmt.Errorf("none of %s histories from %s breaks the rule %q", j.seeds, m.history, m.broken)
}

// inScenario runs real processes in real time. The chain must slash a validator.
func (j *judge) inScenario(m *mutant, mutated subject) (findings []string, err error) {
	out := func(s subject) string { return filepath.Join(s.dir, "run-"+m.name+"-"+s.planted) }
	play := func(s subject) *exec.Cmd {
		return s.command("devnet", "run", m.scenario, "--keys", "dealer", "--out", out(s))
	}
	if _, err := mustFail(play(mutated), ""); err != nil {
		return nil, fmt.Errorf("%s: %w", m.scenario, err)
	}
	report, err := record.ReportFile.Load(out(mutated))
	if err != nil {
		return nil, err
	}
	if report.SlashedOnChain == 0 {
		return nil, fmt.Errorf("it fails %s, but the chain slashed nobody", m.scenario)
	}
	finding := fmt.Sprintf("%s fails, with %d validators slashed on the chain", m.scenario, report.SlashedOnChain)
	return []string{finding}, mustPass(play(j.unmutated), m.scenario)
}

// mustFail runs a command that must fail with output that matches pattern, and returns the match and its groups.
func mustFail(command *exec.Cmd, pattern string) ([]string, error) {
	wanted, err := regexp.Compile(pattern)
	if err != nil {
		return nil, err
	}
	output, err := command.CombinedOutput()
	if err == nil {
		return nil, errors.New("it survived")
	}
	match := wanted.FindStringSubmatch(string(output))
	if match == nil {
		return nil, fmt.Errorf("it fails in another way (%w): nothing matches `%s`\n%s", err, pattern, tail(output))
	}
	return match, nil
}

func mustPass(command *exec.Cmd, what string) error {
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("the unmutated build fails %s: %w\n%s", what, err, tail(output))
	}
	return nil
}

// tail returns the last lines, set off so that nothing takes them for our own.
func tail(output []byte) string {
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	return "| " + strings.Join(lines[max(0, len(lines)-30):], "\n| ")
}
