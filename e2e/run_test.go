// Package e2e tests the built programs from outside, as real processes with real sockets and disks.
package e2e

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

var bin string // holds splitkey and devnet

// binVariable hands bin on to a test that runs in a process of its own, as that of a known bug does.
const binVariable = "SPLITKEY_E2E_BIN"

func TestMain(m *testing.M) {
	if target := os.Getenv(relayVariable); target != "" {
		check(forwarder(target))
	}
	// Scenarios mostly wait, and takeTurn keeps them from crowding the cores. It can order only those that have begun.
	check(flag.Set("test.parallel", "1000"))
	if bin = os.Getenv(binVariable); bin != "" {
		os.Exit(m.Run())
	}
	var err error
	bin, err = os.MkdirTemp("", "splitkey-e2e")
	check(err)
	build := exec.Command("go", "build", "-o", bin, "../cmd/...")
	build.Stderr = os.Stderr
	check(build.Run())
	check(os.Setenv(binVariable, bin))
	code := m.Run()
	check(os.RemoveAll(bin))
	os.Exit(code)
}

func check(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
}

// run is one `devnet run`.
type run struct {
	*testing.T
	dir    string
	cmd    *exec.Cmd
	output bytes.Buffer
}

// start has a dealer make the keys, which spares the runs beside it, unless the flags say otherwise.
func start(t *testing.T, scenario string, flags ...string) *run {
	return startIn(t, filepath.Join(t.TempDir(), "record"), scenario, flags...)
}

func startIn(t *testing.T, dir, scenario string, flags ...string) *run {
	return startProgram(t, filepath.Join(bin, "devnet"), dir, scenario, flags...)
}

func startProgram(t *testing.T, devnet, dir, scenario string, flags ...string) *run {
	takeTurnToPlay(t, scenario)
	r := &run{T: t, dir: dir}
	arguments := append([]string{"run", scenario, "--out", r.dir, "--keys", "dealer"}, flags...)
	r.cmd = exec.CommandContext(t.Context(), devnet, arguments...)
	r.cmd.Stdout, r.cmd.Stderr = &r.output, &r.output
	r.must(r.cmd.Start())
	return r
}

func (r *run) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// held waits for the run, which must exit 0, and returns its report.
func (r *run) held() record.Report {
	r.Helper()
	if err := r.cmd.Wait(); err != nil {
		r.Fatalf("%v\n%s", err, &r.output)
	}
	report, err := record.ReportFile.Load(r.dir)
	r.must(err)
	return report
}

func (r *run) cluster() record.Cluster {
	r.Helper()
	c, err := record.ClusterFile.Load(r.dir)
	r.must(err)
	return c
}

// partialsFrom returns how many partials the others received from an operator, by measured slot.
func (r *run) partialsFrom(operator uint32) map[int]int {
	files, err := record.PartialsFiles(r.dir)
	r.must(err)
	first, counts := r.cluster().FirstSlot, map[int]int{}
	for _, file := range files {
		r.must(file.Each(func(p record.Partial) {
			if a, ok := p.Message.(duty.Attestation); ok && p.From == operator {
				counts[int(a.Slot-first)]++
			}
		}))
	}
	return counts
}

func (r *run) log(operator uint32) string {
	text, err := os.ReadFile(filepath.Join(r.dir, "logs", fmt.Sprint(operator, ".log")))
	r.must(err)
	return string(text)
}

// poolFlags unlock the pool of a run whose keys come from a DKG, and its guardian's key.
func (r *run) poolFlags(beaconURL string) []string {
	dir := filepath.Join(r.dir, "pool")
	password := filepath.Join(dir, "password")
	return []string{
		"--dir", dir, "--password-file", password, "--beacon", beaconURL, "--timeout", "3s",
		"--guardian", filepath.Join(dir, "guardian.vault"), "--guardian-password-file", password,
	}
}

// await waits for a file of the record to be written, and returns what it holds.
func (r *run) await(path string) string {
	r.Helper()
	return r.awaitWithin(time.Minute, path)
}

// awaitKeys waits a minute for the end of a run's set-up, and longer for a large DKG.
// That takes some 60 ms of a core for each validator, and the tests beside it may leave it only two cores.
func (r *run) awaitKeys(file string) {
	r.Helper()
	const forEachKey = 150 * time.Millisecond
	work := time.Duration(must(scenario.Load(file)).Validators) * forEachKey
	r.awaitWithin(max(time.Minute, work/2), "cluster.json")
}

func (r *run) awaitWithin(patience time.Duration, path string) string {
	r.Helper()
	for limit := time.Now().Add(patience); time.Now().Before(limit); time.Sleep(20 * time.Millisecond) {
		if text, err := os.ReadFile(filepath.Join(r.dir, path)); err == nil && len(text) > 0 {
			return strings.TrimSpace(string(text))
		}
	}
	// A devnet that still runs answers the signal with its goroutines.
	_ = r.cmd.Process.Signal(syscall.SIGQUIT)
	r.cmd.WaitDelay = time.Second
	r.Fatalf("%s never appeared, and the devnet ended with %v:\n%s", path, r.cmd.Wait(), &r.output)
	return ""
}

// splitkey runs the production program to its end.
func splitkey(t *testing.T, input string, args ...string) (output string, code int) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), filepath.Join(bin, "splitkey"), args...)
	cmd.Stdin = strings.NewReader(input)
	text, err := cmd.CombinedOutput()
	if exit := new(exec.ExitError); err != nil && !errors.As(err, &exit) {
		t.Fatal(err)
	}
	return string(text), cmd.ProcessState.ExitCode()
}
