package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// The two collectors of a duty are neighbours, so just one of them is odd and one even.
const oneFaultAfterAnother = `validators: 8
slots: 1000
proposal_share: 0
events:
  - {at: 0.9, for: 1, who: {ids: [1, 3]}, do: slow_disk, delay_ms: 2000}
  - {at: 2.9, for: 1, who: {ids: [2]}, do: beacon_down}
  - {at: 4.9, for: 1.2, who: {ids: [3]}, do: clock, offset_ms: 1000}
  - {at: 7.85, for: 1.2, who: {ids: [4]}, do: pause}
  - {at: 10.9, who: {ids: [1]}, do: kill}
  - {at: 11.9, who: {ids: [3]}, do: lie, how: bad_partial}
`

func (r *run) client(id uint32) *monitor.Client {
	client, err := monitor.Find(filepath.Join(record.OperatorDir(r.dir, id), operator.StatusFile))
	r.must(err)
	return client
}

// ending waits for an operator's duty trace of a measured slot, and returns its reason, or "done", with the culprits.
func (r *run) ending(id uint32, slot duty.Slot) string {
	r.Helper()
	slot += r.cluster().FirstSlot
	for limit := time.Now().Add(time.Minute); time.Now().Before(limit); time.Sleep(100 * time.Millisecond) {
		duties, err := r.client(id).Duties(r.Context(), fmt.Sprint(slot), "")
		if r.must(err); len(duties) == 0 {
			continue
		}
		end := "done"
		if duties[0].Outcome == tracker.Missed {
			end = string(duties[0].Reason)
		}
		for _, conduct := range tracker.Faults {
			if ids := duties[0].Culprits(conduct); ids != nil {
				end += fmt.Sprint(" ", conduct, ids)
			}
		}
		return end
	}
	return "no duty trace"
}

// get goes by the address that the devnet has written down.
func (r *run) get(id uint32, path string) (code int, body []byte) {
	request, err := http.NewRequestWithContext(r.Context(), http.MethodGet, r.await(fmt.Sprintf("operators/%d/url", id))+path, nil)
	r.must(err)
	response, err := http.DefaultClient.Do(request)
	r.must(err)
	body, err = io.ReadAll(response.Body)
	r.must(err)
	r.must(response.Body.Close())
	return response.StatusCode, body
}

func TestEachFaultShowsItsReasonAndCulprit(t *testing.T) {
	t.Parallel()
	r := committee(t, oneFaultAfterAnother, "--keys", "dkg", "--no-partials")
	defer r.interrupt()
	r.await("cluster.json")
	// expect takes the observers' endings in any order, since the collectors take turns.
	expect := func(fault string, slot duty.Slot, observers []uint32, want ...string) {
		t.Helper()
		var got []string
		for _, id := range observers {
			got = append(got, r.ending(id, slot))
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("%s, slot %d: operators %v say %q, want %q", fault, slot, observers, got, want)
		}
	}
	answers := func(id uint32, path string, wantCode int, want string) {
		t.Helper()
		if code, body := r.get(id, path); code != wantCode || !bytes.Contains(body, []byte(want)) {
			t.Errorf("operator %d, %s: %d, want %d and %q:\n%s", id, path, code, wantCode, want, body)
		}
	}

	prints := func(dir, command string, wantCode int, want ...string) {
		t.Helper()
		output, code := splitkey(t, "", append(strings.Fields(command), "--dir", dir, "--password-file", filepath.Join(dir, "password"))...)
		t.Logf("splitkey %s\n%s", command, output)
		if code != wantCode || slices.ContainsFunc(want, func(w string) bool { return !strings.Contains(output, w) }) {
			t.Errorf("splitkey %s: exit %d, want %d and %q", command, code, wantCode, want)
		}
	}
	second, pool := record.OperatorDir(r.dir, 2), filepath.Join(r.dir, "pool")
	scorecard := "pool scorecard --beacon http://127.0.0.1:1" // which it does not ask

	expect("no fault", 0, []uint32{1, 2}, "done", "done")
	answers(1, "/readyz", http.StatusOK, "ok")
	if one, three := r.ending(1, 1), r.ending(3, 1); one+three != "disk_slow late[3]disk_slow" && three+one != "disk_slow late[1]disk_slow" {
		t.Errorf("with slow disks, operators 1 and 3 say %q and %q", one, three)
	}
	expect("slow disks", 1, []uint32{2, 4}, "done", "too_few_partials late[1 3]")
	expect("a beacon node down", 3, []uint32{2, 4}, "beacon_node", "done absent[2]")
	expect("a wrong clock", 5, []uint32{3}, "clock_wrong")
	expect("a wrong clock", 5, []uint32{4}, "done absent[3]")
	expect("a pause", 8, []uint32{2, 4}, "done absent[4]", "starting")
	expect("a dead peer", 11, []uint32{2, 4}, "done absent[1]", "done absent[1]")
	answers(2, "/metrics", http.StatusOK, "\nsplitkey_validators_brink 8\n")
	answers(2, "/v1/can-stop?for=1s", http.StatusOK, "8 validators would stop without us. Wait for these peers: operator-1")
	for slot := duty.Slot(12); slot <= 14; slot++ { // by then both have collected
		expect("a Byzantine member too", slot, []uint32{2, 4}, "done absent[1]", "too_few_partials absent[1] lying[3]")
	}
	answers(2, "/healthz", http.StatusOK, "ok")
	answers(2, "/metrics", http.StatusOK, "\nsplitkey_validators_stopped 8\n")
	if log := r.log(2); !strings.Contains(log, ": we could not do our part") || !strings.Contains(log, "reason=too_few_partials absent=operator-1 lying=operator-3 fix=") {
		t.Errorf("the log does not say why:\n%s", log)
	}

	prints(second, "status", 1, "8 stopped", "operator-1 (1, at", "not linked", "too_few_partials; absent [1]; lying [3]")
	prints(second, "status --json", 1, `"stopped":8`)
	prints(second, fmt.Sprint("status --slot ", r.cluster().FirstSlot+3), 0, "missed, beacon_node", "unfinished")
	prints(second, "status --alive", 0)
	prints(second, "doctor", 1, "is in sync", "an fsync takes", "8 validators have too many members failing", "): lying;", "1 check failed")
	prints(pool, scorecard, 0, "CAUGHT LYING", "It does not answer us", "The one to replace is operator-3")
	prints(pool, scorecard+" --json", 0, `{"replace":"operator-3"`, `"byzantine":false,"silent":true`)
}
