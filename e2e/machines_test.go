package e2e

import (
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// The commands of docs/testing.md, with two hosts that share no folder. Each host has one of the two liars.
func TestADKGOnSeveralMachines(t *testing.T) {
	t.Parallel()
	const scenario = "testdata/two-hosts.yaml"
	takeTurn(t, workOf(t, scenario))
	ports := must(machine.ReservePorts(2 + 10))
	defer ports.Close()
	depot := ports.Addresses[0]
	chain := ports.Addresses[1]
	basePort := must(strconv.Atoi(portOf(chain)))
	dir := t.TempDir()
	hub := filepath.Join(dir, "hub")

	startDevnet(t, "prepare", scenario, "--keys", "dkg", "--out", hub, "--chain", chain,
		"--host", "127.0.0.1=1-10", "--base-port", fmt.Sprint(basePort)).finish()
	if output, err := exec.Command(filepath.Join(bin, "devnet"), "chain", hub).CombinedOutput(); err == nil {
		t.Fatalf("the chain ran with no keys: %s", output)
	}
	running := []*run{startDevnet(t, "depot", hub, "--listen", depot)}
	awaitPort(t, depot)
	for _, operators := range []string{"1-5", "6-10"} {
		own := filepath.Join(dir, operators)
		running = append(running, startDevnet(t, "host", own+"/run", "--operators", operators,
			"--data", own+"/data", "--record", own+"/record", "--depot", depot))
	}
	startDevnet(t, "keys", hub).finish()
	startDevnet(t, "chain", hub).finish()
	for _, r := range running {
		r.finish()
	}
	startDevnet(t, "gather", hub, hub, hub+"/records/1-5", hub+"/records/6-10").finish()
	startDevnet(t, "audit", hub).finish()

	accomplice := record.OperatorDir(filepath.Join(dir, "1-5", "run"), 9)
	password := must(vault.ReadPassword(filepath.Join(accomplice, "password"), "password"))
	if must(sharedb.Read(must(disk.OS(accomplice)), sharedb.File, password)).Validators.Len() == 0 {
		t.Error("the first host's liar did not get the shares of the second host's")
	}
}

func awaitPort(t *testing.T, address string) {
	for limit := time.Now().Add(time.Minute); time.Now().Before(limit); time.Sleep(20 * time.Millisecond) {
		if conn, err := net.Dial("tcp", address); err == nil {
			_ = conn.Close()
			return
		}
	}
	t.Fatalf("nothing listens at %s", address)
}

func portOf(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return port
}

func startDevnet(t *testing.T, arguments ...string) *run {
	r := &run{T: t, cmd: exec.CommandContext(t.Context(), filepath.Join(bin, "devnet"), arguments...)}
	r.cmd.Stdout = &r.output
	r.cmd.Stderr = &r.output
	r.must(r.cmd.Start())
	return r
}

// finish waits for a command that must exit 0.
func (r *run) finish() {
	r.Helper()
	if err := r.cmd.Wait(); err != nil {
		r.Fatalf("devnet %s: %v\n%s", r.cmd.Args[1], err, &r.output)
	}
}
