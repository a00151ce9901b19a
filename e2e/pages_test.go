package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/report"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/monitor/page"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

const enter, leftArrow = 13, 37

// One committee loses its members one by one, while the page of the last stays open.
func TestStatusPage(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	r := plain(t, "validators: 8\nslots: 1000\n")
	defer r.interrupt()
	kill := func(operator int) {
		pid, err := strconv.Atoi(r.await(fmt.Sprint("operators/", operator, "/keeper-pid")))
		r.must(err)
		r.must(syscall.Kill(pid, syscall.SIGKILL))
	}
	b.open(r.await("operators/1/url"))
	b.see("#verdict", "All is well")
	b.see("#figures", "Validators 8", "Peers linked 3 of 3")
	b.see("#latency", "agree", "sign")
	b.see("#beacons .good", "usable")
	b.see("#duty", "attestation", "this operator", "present")
	b.inspect()

	kill(4)
	b.see("#verdict", "8 validators are one failure from stopping", "4 unlinked")
	b.see("#risk", "brink", "(1 of 4)")
	kill(3)
	b.see("#verdict", "Duty missed: "+tracker.NoQuorum.Advice().Meaning, "3 absent", "4 absent", tracker.NoQuorum.Advice().Fix)
	b.see("#slot-readout", "2 missed: "+tracker.NoQuorum.Advice().Meaning)
	b.see("#risk", "stopped", "(2 of 4)")
	if text := b.eval(`document.querySelector("#verdict .tags").innerText`); strings.Contains(text, "2") {
		t.Errorf("operator 2 is blamed: %s", text)
	}

	// All of it works from the keyboard.
	b.press("#pause", "Enter", enter)
	b.see("#pause", "Resume")
	b.press("#slots", "ArrowLeft", leftArrow)
	b.see("#slots:has(.chosen) + p", "Slot")
	b.press("#verdict a", "Enter", enter)
	b.see("#duty-panel:focus", "missed", "agree stuck", "absent")
	b.inspect()
	b.eval(`document.querySelector("#index").value = "12345"`)
	b.press("#index", "Enter", enter)
	b.see("#duty", "No duty of validator 12345")
	b.eval(`document.querySelector("#index").value = "5"`)
	b.press("#index", "Enter", enter)
	b.see("#duty", "Validator 5's attestation")
	b.press("#pause", "Enter", enter)

	kill(1)
	b.see("#verdict", "The operator does not answer")
	b.inspect()
}

// The longest lists that an operator sends, with the worst names that peers and beacon nodes can choose.
func TestStatusPageWithHostileNames(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	markup := `<img src="//elsewhere.invalid/` + strings.Repeat("W", 100) + `">`
	o := monitor.Overview{Name: markup, SlotMS: 12_000, DeadlineMS: 4000, SlotsPerEpoch: 32, NowMS: 12_000 * 12_345_678}
	o.Validators, o.Links.Peers, o.Risk.Brink = 30_000, 599, 29_000
	o.Beacons = []beacon.Health{{Address: markup, Problem: markup}}
	miss := tracker.Duty{Slot: 12_345_678, Kind: "attestation", Validator: 2_000_000, Outcome: tracker.Missed, Reason: tracker.NoQuorum, Detail: markup}
	for id := range cluster.OperatorID(200) {
		o.Peers = append(o.Peers, monitor.Peer{ID: id + 1, Name: markup, Seats: 30_000, Conduct: tracker.Lying, ConductCounts: tracker.ConductCounts{Duties: 9, Absent: 1, Late: 9, Lies: 100_000}})
		if id < 100 {
			o.Risk.Validators = append(o.Risk.Validators, monitor.ValidatorAtRisk{Index: 2_000_000 + duty.ValidatorIndex(id), Members: 13, Failing: []cluster.OperatorID{1, 2, 3, 4}, Fenced: true})
		}
		if id < 13 {
			miss.Members = append(miss.Members, tracker.Member{ID: id + 1, Conduct: tracker.Late, HeardMS: 3999, PartialMS: 3999})
		}
	}
	o.Misses = []tracker.Duty{miss}

	b.open(servePage(t, o))
	for _, part := range []string{"h1", "#verdict", "#misses", "#duty", "#peers", "#risk", "#beacons"} {
		b.see(part, markup)
	}
	b.press("#risk button", "Enter", enter)
	b.see("#risk", "2000099")
	b.see("#risk button:focus", "Show fewer")
	b.inspect()
	refused := b.eval(`fetch("http://localhost:1/").catch(() => {}),
		new Promise(done => { addEventListener("securitypolicyviolation", e => done(e.effectiveDirective)); setTimeout(done, 30000); })`)
	if refused != "connect-src" {
		t.Error("the policy lets the page reach another site")
	}
}

// The page judges nothing itself, so it must show whatever concern it is given.
func TestStatusPageShowsEveryConcern(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	o := monitor.Overview{SlotMS: 12_000, DeadlineMS: 4000, SlotsPerEpoch: 32, ClockTexts: []string{"its clock is 5s ahead"}}
	o.Verdict = "NOT READY"
	o.Finality.Text = "the chain does not finalise"
	o.Beacons = []beacon.Health{{Address: "spare:5052"}}
	var want []string
	for i, name := range monitor.ConcernNames() {
		c := monitor.Concern{Name: name, Text: fmt.Sprint("Text ", name), Fix: fmt.Sprint("Fix ", name)}
		want = append(want, c.Text, c.Fix)
		if i%2 == 0 {
			o.Problems = append(o.Problems, c)
		} else {
			o.Warnings = append(o.Warnings, c)
		}
	}
	o.Problems[0].Node = "spare:5052"

	b.open(servePage(t, o))
	b.see("#verdict.bad", want...)
	b.see("#beacons", "its clock is 5s ahead")
	b.see("#beacons .bad", string(o.Problems[0].Name))
	b.see("#finality", "The chain does not finalise")
	b.inspect()
}

// servePage returns the address of a status page that shows a fixed overview.
func servePage(t *testing.T, o monitor.Overview) string {
	mux := http.NewServeMux()
	mux.Handle("/", page.Handler())
	for path, answer := range map[string]any{"/v1/overview": o, "/v1/reasons": tracker.Catalogue, "/v1/duties": nil} {
		mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(answer) })
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func TestReportPage(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	r := committee(t, "validators: 8\nslots: 5\nproposal_share: 0\nevents: [{at: 2.9, who: {ids: [3, 4]}, do: pause}]\n")
	figures := r.held()
	url := "file://" + filepath.Join(r.dir, report.File)
	b.open(url)
	b.see("#verdict", "The promises held")
	b.see("#promises .tag", "Held Held Held Held Held")
	b.see(".figures", fmt.Sprint(figures.Landed, " of ", figures.Duties))
	b.see("#course", "pause 2", "excused 2")
	b.see("#misses", "More than f members were faulty", "pause in 4")
	b.see("#own-reasons", tracker.NoQuorum.Advice().Meaning)
	drawn := `[...document.querySelectorAll(%q)].some(e => e.getBBox().width > 1 && e.getBBox().height > 1)`
	for _, bars := range []string{"#course .data", "#course .fault", "#spread .pale"} {
		if b.eval(fmt.Sprintf(drawn, "rect:is("+bars+")")) != "true" {
			t.Errorf("%s is not drawn", bars)
		}
	}
	b.inspect()

	// The same record, had nothing reached the chain.
	r.must(os.Truncate(filepath.Join(r.dir, string(record.Submissions)), 0))
	if audit := exec.Command(filepath.Join(bin, "devnet"), "audit", r.dir); audit.Run() == nil {
		t.Fatal("the audit passed")
	}
	b.open(url)
	b.see("#verdict", "A promise broke")
	b.see("#promises .tag", "Held Held Broken Held Held")
	b.see("#misses", "Enough members signed")
	b.inspect()
}
