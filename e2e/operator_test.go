package e2e

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// plain runs one committee with no seam, so that each operator is the real `splitkey run`.
func plain(t *testing.T, keys string) *run {
	return committee(t, "proposal_share: 0\n"+keys, "--no-partials")
}

func committee(t *testing.T, keys string, flags ...string) *run {
	return play(t, "operators: 4\ncommittee_sizes: {4: 1}\nslot_ms: 2000\nslots_per_epoch: 4\ndeadline_ms: 1500\n"+keys, flags...)
}

// play starts a scenario that is given as text.
func play(t *testing.T, text string, flags ...string) *run {
	path := filepath.Join(t.TempDir(), "plain.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return start(t, path, flags...)
}

// awaitVotes waits until an operator's slashing store has a vote of so many validators.
func (r *run) awaitVotes(dir string, validators int) {
	r.Helper()
	data := must(disk.OS(filepath.Join(dir, operator.DataDir)))
	for limit := time.Now().Add(time.Minute); time.Now().Before(limit); time.Sleep(50 * time.Millisecond) {
		voted := 0
		for _, watermark := range must(slashing.Read(data)) {
			if watermark.Target > 0 {
				voted++
			}
		}
		if voted == validators {
			return
		}
	}
	r.Fatalf("the store in %s never had a vote of %d validators", dir, validators)
}

func TestOperatorsCommands(t *testing.T) {
	tier.Quick(t)
	t.Parallel()
	r := plain(t, "validators: 4\nslots: 1000\n")
	dir := record.OperatorDir(r.dir, 1)
	r.await("cluster.json")
	for limit := time.Now().Add(time.Minute); !strings.Contains(r.log(1), "started in slot"); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatalf("the operator never placed its start:\n%s", r.log(1))
		}
	}
	expect := func(input, command string, wantCode int, want string) {
		t.Helper()
		if output, code := splitkey(t, input, command, "--dir", dir); code != wantCode || !strings.Contains(output, want) {
			t.Errorf("splitkey %s: exit %d, want %d and %q:\n%s", command, code, wantCode, want, output)
		}
	}
	expect("", "run", 1, "another process is using this folder")
	expect("yes\n", "vouch", 1, "not confirmed")
	r.awaitVotes(dir, 4) // a dealer made these shares before there was a store
	expect("my disk is current\n", "vouch", 0, "WARNING")

	// Ctrl-C ends every process, each by SIGTERM.
	pid, err := strconv.Atoi(r.await("operators/1/pid"))
	r.must(err)
	r.must(r.cmd.Process.Signal(os.Interrupt))
	if _ = r.cmd.Wait(); r.cmd.ProcessState.ExitCode() != 2 || syscall.Kill(pid, 0) == nil {
		t.Fatalf("an interrupted run must exit 2 and leave no operator:\n%s", &r.output)
	}
	if log := r.log(1); strings.Count(log, "has confirmed this disk") != 1 || !strings.Contains(log, "stopped") {
		t.Errorf("want one vouching and a clean stop:\n%s", log)
	}
	expect("my disk is current\n", "vouch", 1, "splitkey run")

	// Each damage is to something that is read before the last one.
	other := record.OperatorDir(r.dir, 2)
	r.must(os.RemoveAll(filepath.Join(dir, operator.DataDir)))
	r.must(os.Rename(filepath.Join(other, operator.DataDir), filepath.Join(dir, operator.DataDir)))
	expect("", "run", 1, "of another operator")
	r.must(os.Rename(filepath.Join(other, operator.RecordFile), filepath.Join(dir, operator.RecordFile)))
	expect("", "run", 1, "is not the record")
	r.must(os.Rename(filepath.Join(other, sharedb.File), filepath.Join(dir, sharedb.File)))
	expect("", "run", 1, "wrong password")
	r.must(os.Remove(filepath.Join(dir, sharedb.File)))
	expect("", "run", 1, "restore it from a backup")
	r.must(os.WriteFile(filepath.Join(dir, operator.RecordFile), []byte("{"), 0o600))
	expect("", "run", 1, operator.RecordFile)
	r.must(os.WriteFile(filepath.Join(dir, operator.ConfigFile), []byte("dedline: 4s"), 0o600))
	expect("", "run", 1, "dedline")
}
