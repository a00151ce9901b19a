package e2e

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// Each operator has a fault of its own that lasts. Operator 1 finds too few plans to adopt, and operator 7 no node to place its start.
const sevenLastingFaults = `operators: 7
committee_sizes: {7: 1}
validators: 8
slots: 1000
slot_ms: 2000
slots_per_epoch: 4
deadline_ms: 1500
proposal_share: 0
events:
  - {at: 0, do: no_finality}
  - {at: 0.8, for: 7.4, who: {ids: [1]}, do: kill, disk: empty}
  - {at: 0.8, who: {ids: [2, 7]}, do: beacon_down}
  - {at: 0.8, who: {ids: [3]}, do: syncing}
  - {at: 0.8, who: {ids: [4]}, do: optimistic}
  - {at: 0.8, who: {ids: [5]}, do: full_disk}
  - {at: 0.8, who: {ids: [6]}, do: clock, offset_ms: 1500}
  - {at: 2, for: 2, who: {ids: [7]}, do: pause}
`

var saysWell = regexp.MustCompile(`\b0 stopped|: ready|"ready":true|"stopped":0|\nsplitkey_ready 1|\nsplitkey_validators_stopped 0`)

func (r *run) sleepUntil(measured duty.Slot) {
	r.await("cluster.json")
	c := r.cluster()
	time.Sleep(time.Until(time.UnixMilli(c.StartMS(c.FirstSlot + measured))))
}

func (r *run) interrupt() { _, _ = r.cmd.Process.Signal(os.Interrupt), r.cmd.Wait() }

// admits wants every way of asking an operator to name a problem, and none to say that all is well.
func (r *run) admits(id uint32, problem, words string) {
	r.Helper()
	dir := record.OperatorDir(r.dir, id)
	text, _ := splitkey(r.T, "", "status", "--dir", dir)
	asJSON, _ := splitkey(r.T, "", "status", "--json", "--dir", dir)
	findings, exit := splitkey(r.T, "", "doctor", "--dir", dir)
	_, brief := r.get(id, "/v1/status")
	code, probe := r.get(id, "/readyz")
	_, metrics := r.get(id, "/metrics")
	r.Logf("operator %d:\n%s\n%s", id, text, findings)
	for _, answer := range []struct{ way, got, want string }{
		{"status", text, words}, {"status --json", asJSON, words}, {"doctor", findings, words}, {"/v1/status", string(brief), words}, {"/readyz", string(probe), words},
		{"/metrics", string(metrics), fmt.Sprintf("\nsplitkey_problem{problem=%q} 1\n", problem)},
	} {
		if !strings.Contains(answer.got, answer.want) || saysWell.MatchString(answer.got) {
			r.Errorf("operator %d, %s: want %q, and not %q:\n%.600s", id, answer.way, answer.want, saysWell.FindString(answer.got), answer.got)
		}
	}
	if code != http.StatusServiceUnavailable || exit != 1 {
		r.Errorf("operator %d: /readyz answers %d, and doctor exits %d", id, code, exit)
	}
}

func TestAnOperatorThatCannotSignSaysSoEverywhere(t *testing.T) {
	t.Parallel()
	takeTurn(t, browserWork)
	r := play(t, sevenLastingFaults, "--no-partials")
	defer r.interrupt()

	// The wait for a plan must show without a gap, also while a new epoch has no source yet: an alert starts its wait anew after one.
	r.sleepUntil(11)
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
		if _, body := r.get(1, "/v1/status"); !strings.Contains(string(body), `"fenced_validators":8`) {
			t.Errorf("for a moment the fence did not show: %s", body)
			break
		}
	}
	const noNode = "no beacon node is up and in sync"
	faults := []struct{ problem, words string }{
		{"fenced", "8 of its validators wait for an epoch plan"}, {"no_beacon_node", noNode}, {"no_beacon_node", noNode}, {"no_beacon_node", noNode},
		{"store_failing", "the slashing store cannot be written"}, {"clock_wrong", "its clock and a beacon node's disagree"},
		{"starting", "it has not read the time from a beacon node since its start"},
	}
	for i, f := range faults {
		r.admits(uint32(i+1), f.problem, f.words)
	}
	t.Run("page", func(t *testing.T) {
		b := newBrowser(t)
		for i, f := range faults {
			b.open(r.await(fmt.Sprint("operators/", i+1, "/url")))
			b.see("#verdict.bad", f.words[1:])
			b.see("#figures", "Stopped 8")
			b.inspect()
		}
	})

	vouch := func(id uint32, wantCode int, want string) {
		t.Helper()
		if output, code := splitkey(t, "my disk is current\n", "vouch", "--dir", record.OperatorDir(r.dir, id)); code != wantCode || !strings.Contains(output, want) {
			t.Errorf("vouching for operator %d: exit %d, want %d and %q:\n%s", id, code, wantCode, want, output)
		}
	}
	vouch(7, 1, "nothing was changed")
	vouch(1, 1, "refused for 8 validators") // its store was emptied
	if fenced := must(r.client(1).Status(t.Context())).Fenced; fenced != 8 {
		t.Errorf("after a vouch that was refused, %d validators are fenced", fenced)
	}
}

func TestAnUnknownForkShowsBeforeAndAfter(t *testing.T) {
	t.Parallel()
	r := plain(t, "validators: 8\nslots: 1000\nunknown_fork_epoch: 3\n")
	defer r.interrupt()
	const words = "which this version of splitkey does not sign for"
	r.sleepUntil(1)
	if text, _ := splitkey(t, "", "status", "--dir", record.OperatorDir(r.dir, 1)); !strings.Contains(text, words) || saysWell.MatchString(text) {
		t.Errorf("three epochs before the fork:\n%s", text)
	}
	if code, body := r.get(1, "/readyz"); code != http.StatusOK || !strings.Contains(string(body), words) {
		t.Errorf("three epochs before the fork, /readyz answers %d: %s", code, body)
	}
	if ending := r.ending(1, 12); ending != "unknown_fork" {
		t.Errorf("the first duty after the fork ended as %q", ending)
	}
	r.admits(1, "unknown_fork", words)
}
