package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// A line of strace: the thread, the time, and a call that starts or, after another thread's, resumes.
var traced = regexp.MustCompile(`^(\d+) +([\d.]+) (?:<\.\.\. (\w+) resumed>|(\w+)\(\d+<(.*?)>[,) ])(.*)`)

// TestFsyncCompletesBeforeThePartialIsWritten traces the system calls of a real `splitkey run`.
//
// Links are encrypted, so partials are known by their size: a slot's 16 make a frame of over 3,000
// bytes, and nothing else on an open link comes near half of that. Two members collect, so the
// operator sends its partials to another in every slot. Each fsync is held up for 200 ms,
// so that a partial which did not wait for it would be sure to overtake it.
//
// On a stream such a frame is one long write. By datagram it is cut up, and begins with a datagram of the full size.
func TestFsyncCompletesBeforeThePartialIsWritten(t *testing.T) {
	tier.Quick(t)
	t.Parallel()
	if _, err := exec.LookPath("strace"); err != nil {
		t.Skip("skipped: install strace to run this test")
	}
	r := plain(t, "validators: 64\nslots: 6\n")
	r.await("cluster.json")
	pid := r.await("operators/1/pid")
	if program, _ := os.Readlink("/proc/" + pid + "/exe"); filepath.Base(program) != "splitkey" {
		t.Fatalf("operator 1 is %q, not the production program", program)
	}
	tracePath := filepath.Join(t.TempDir(), "trace")
	// With -yy, strace would hold the operator for seconds while it looked through the host's sockets.
	output, err := exec.Command("strace", "-f", "-ttt", "-y", "-s", "5", "-o", tracePath, "-p", pid,
		"-e", "trace=write,writev,sendmmsg,fsync,fdatasync", "-e", "abbrev=none",
		"-e", "inject=fsync,fdatasync:delay_enter=200000").CombinedOutput()
	if strings.Contains(string(output), "not permitted") {
		t.Skip("skipped: this user may not trace processes")
	}
	r.must(err)
	r.held()
	trace, err := os.ReadFile(tracePath)
	r.must(err)

	cluster := r.cluster()
	syncing := map[string]bool{}
	var wroteIn, syncedIn int64 // the slot of the store's last write, and of the last one that is durable
	slotsWithPartials := map[int64]bool{}
	for line := range strings.Lines(string(trace)) {
		match := traced.FindStringSubmatch(line)
		if match == nil {
			continue
		}
		thread, resumed, call, file, rest := match[1], match[3], match[4], match[5], match[6]
		seconds, _ := strconv.ParseFloat(match[2], 64)
		slot := (int64(seconds*1000) - cluster.GenesisMS) / cluster.SlotMS
		store := strings.Contains(file, "/data/")
		switch {
		case store && call == "write":
			wroteIn, syncedIn = slot, 0
		case store && strings.HasSuffix(call, "sync"), syncing[thread] && strings.HasSuffix(resumed, "sync"):
			if syncing[thread] = strings.Contains(rest, "unfinished"); strings.Contains(rest, "= 0") {
				syncedIn = wroteIn
			}
		case slot < int64(cluster.FirstSlot): // no duty is due yet, and each new link opens with some 7 KB
			continue
		case strings.HasPrefix(file, "socket:") && strings.Contains(rest, `"\27\3\3`) && writeSize(rest) > 1600,
			strings.Contains(rest, fmt.Sprintf("iov_len=%d}", sockets.MaxDatagram)) && call+resumed == "sendmmsg":
			slotsWithPartials[slot] = true
			if syncedIn != slot {
				t.Errorf("this went out before the slot's record was synced: %s", line)
			}
		default:
			continue
		}
		t.Log(strings.TrimSpace(line))
	}
	if len(slotsWithPartials) < 3 {
		t.Fatalf("the trace shows partials in only %d slots", len(slotsWithPartials))
	}
}

func writeSize(arguments string) int {
	size, _ := strconv.Atoi(regexp.MustCompile(`\.\.\., (\d+)|$`).FindStringSubmatch(arguments)[1])
	return size
}
