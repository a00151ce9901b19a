package e2e

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/node/operator"
)

const (
	thinNetwork = "network: {rtt_ms: [[4, 20], [20, 4]], jitter_ms: 2, loss_percent: 0.1, uplink_mbit: 50}\n"

	// moveThenNeed moves operator 2, and kills operator 3 an epoch later, so that no duty lands without operator 2.
	moveThenNeed = `
validators: 16
block_kb: 8
slots: 12
events:
  - {at: 1.8, for: 0.4, who: {ids: [2]}, do: kill, move: true}
  - {at: 7.8, who: {ids: [3]}, do: kill}
`
)

func (r *run) address(id uint32) string {
	return must(manifest.LoadOperatorRecord(filepath.Join(record.OperatorDir(r.dir, id), operator.RecordFile))).Address
}

// heldAfterTheMove waits for a run of moveThenNeed.
func (r *run) heldAfterTheMove() {
	r.await("cluster.json")
	before := r.address(2)
	report := r.held()
	if r.address(2) == before || r.partialsFrom(2)[11] == 0 || report.LandedStressed == 0 {
		r.Errorf("operator 2 went from %s to %s, and must sign there:\n%s", before, r.address(2), &r.output)
	}
}

func TestAMoveNeedsNoNamespace(t *testing.T) {
	t.Parallel()
	committee(t, moveThenNeed).heldAfterTheMove()
}

func TestARunOnRealPackets(t *testing.T) {
	t.Parallel()
	needNamespaces(t)
	r := committee(t, thinNetwork+moveThenNeed, "--keys", "dkg")
	r.heldAfterTheMove()
	var trips []int64
	for _, file := range must(record.PartialsFiles(r.dir)) {
		r.must(file.Each(func(p record.Partial) {
			if p.SentMS == 0 || p.SentMS > p.AtMS {
				r.Fatalf("a partial to %d was sent at %d and came at %d", file.Receiver, p.SentMS, p.AtMS)
			}
			trips = append(trips, p.AtMS-p.SentMS)
		}))
	}
	slices.Sort(trips)
	const quickestTripMS = 2
	if trips[len(trips)/2] < quickestTripMS {
		r.Errorf("most partials came quicker than the network allows: %v", trips)
	}
}

// An operator that calls all of its peers itself needs no forwarder.
func TestARunWithOneOperatorBehindNAT(t *testing.T) {
	t.Parallel()
	needNamespaces(t)
	const keys = "validators: 16\nslots: 4\nevents: [{who: {ids: [1]}, do: nat}, {who: {ids: [2]}, do: kill}]"
	r := committee(t, keys, "--no-partials")
	r.held()
}

func TestARunThatCannotMakeNamespacesSaysWhatItNeeds(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "thin.yaml")
	if err := os.WriteFile(path, []byte("validators: 4\noperators: 7\n"+thinNetwork), 0o600); err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(t.Context(), filepath.Join(bin, "devnet"), "run", path, "--out", t.TempDir())
	if namespacesRefused() == nil { // in a user namespace that maps no user, a program has no privilege
		cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER}
	}
	output, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil {
		t.Skip("cannot start a program without privileges:", err)
	}
	if cmd.ProcessState.ExitCode() != 2 || !strings.Contains(string(output), "need Linux with /dev/net/tun, and root") {
		t.Errorf("%v: %s", err, output)
	}
}

func TestAnInterruptedRunLeavesNoNamespace(t *testing.T) {
	t.Parallel()
	needNamespaces(t)
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			devices := must(net.Interfaces())
			r := committee(t, thinNetwork+"validators: 4\nslots: 1000\n")
			r.await("cluster.json")
			namespaces := map[string]bool{}
			for id := 1; id <= 4; id++ {
				path := "/proc/" + r.await(filepath.Join("operators", strconv.Itoa(id), "pid")) + "/ns/net"
				held := must(os.Open(path)) // or a run beside this one might get the same number
				t.Cleanup(func() { _ = held.Close() })
				namespaces[must(os.Readlink(path))] = true
			}
			if len(namespaces) != 4 || namespaces[must(os.Readlink("/proc/thread-self/ns/net"))] {
				t.Fatalf("want a namespace for each operator: %v", namespaces)
			}

			r.signal(1, syscall.SIGSTOP)
			r.must(r.cmd.Process.Signal(signal))
			_ = r.cmd.Wait()
			for limit := time.Now().Add(time.Minute); len(holders(namespaces)) > 0; time.Sleep(100 * time.Millisecond) {
				if time.Now().After(limit) {
					t.Fatalf("the run's namespaces live on in %v", holders(namespaces))
				}
			}
			if after := must(net.Interfaces()); !reflect.DeepEqual(after, devices) {
				t.Errorf("the machine had the devices %v, and now has %v", devices, after)
			}
		})
	}
}

// holders lists what keeps any of some namespaces alive, but for this process: members, open files and mounts.
func holders(namespaces map[string]bool) (found []string) {
	own := "/proc/" + strconv.Itoa(os.Getpid()) + "/"
	for _, pattern := range []string{"/proc/[0-9]*/ns/net", "/proc/[0-9]*/fd/*"} {
		for _, path := range must(filepath.Glob(pattern)) {
			target, _ := os.Readlink(path) // empty if the process has just ended
			if namespaces[target] && !strings.HasPrefix(path, own) {
				found = append(found, path)
			}
		}
	}
	for _, field := range strings.Fields(string(must(os.ReadFile("/proc/self/mountinfo")))) {
		if namespaces[field] {
			found = append(found, "a mount of "+field)
		}
	}
	return found
}
