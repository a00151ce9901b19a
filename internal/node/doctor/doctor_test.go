package doctor

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// These are the faults that are hard to bring about. cmd/splitkey and lab/virtual have the others, for real.
func TestEachFaultIsFoundAndHasAFix(t *testing.T) {
	nodeAhead := func(by time.Duration) func(*exam) {
		now := time.Unix(108, 0)
		r := reading{name: "node", date: now.Add(by), offset: beacon.ClockReading{Date: now.Add(by)}.LeastOffset(now, now)}
		return func(e *exam) { e.clock([]reading{r}) }
	}
	says := func(problem monitor.Concern) func(*exam) {
		return func(e *exam) { e.live.Problems = []monitor.Concern{problem}; e.operator() }
	}
	for want, examine := range map[string]func(e *exam){
		"ok it is within a second":                                       nodeAhead(time.Second),
		"ok it is within a second of":                                    nodeAhead(-time.Second), // the header is cut to the second
		"warn beacon node node holds up each slot by 1s":                 nodeAhead(-2 * time.Second),
		"warn beacon node node holds up each slot by 2s":                 nodeAhead(-3 * time.Second),
		"fail its clock and a beacon node's disagree: node is 3s behind": nodeAhead(-4 * time.Second),
		"fail its clock and a beacon node's disagree: node is 2s ahead":  nodeAhead(2 * time.Second),
		"warn beacon node node sends no Date":                            func(e *exam) { e.clock([]reading{{name: "node"}}) },
		"warn no beacon node checks it":                                  func(e *exam) { e.clock([]reading{{name: "node", untrusted: true}}) },
		"warn no beacon node in sync":                                    func(e *exam) { e.clock(nil) },
		"fail its clock":                                                 says(monitor.Concern{Text: "its clock", Fix: "Fix it."}),
		"warn just started":                                              says(monitor.Concern{Text: "just started", Fix: "Wait.", Passes: true}),
		"warn most peers": func(e *exam) {
			e.live.Warnings = []monitor.Concern{{Text: "most peers", Fix: "Fix it."}}
			e.operator()
		},
		"ok 0 of 0 are linked":            func(e *exam) { e.live.Risk = monitor.Risk{Stopped: 2, StoppedHere: 2}; e.peers() },
		"ok an fsync takes 2ms":           func(e *exam) { e.judgeSyncs([]time.Duration{1e6, 2e6, 9e6}) },
		"warn an fsync takes 2ms":         func(e *exam) { e.judgeSyncs([]time.Duration{1e6, 2e6, 9e8}) },
		"fail an fsync takes 3s":          func(e *exam) { e.judgeSyncs([]time.Duration{3e9}) },
		"fail open":                       func(e *exam) { e.Dir = "/no/such/folder"; e.disk() },
		"fail the operator may open 1024": func(e *exam) { e.live.FileLimit, e.live.Links.Peers = 1024, 599; e.limits() },
		"warn teku refuses liveness":      func(e *exam) { e.liveness([]reading{{name: "teku", noLiveness: true}}) },
		"warn bob (2, at b:1): lying": func(e *exam) {
			e.live.Peers = []monitor.Peer{{ID: 2, Name: "bob", Address: "b:1", Linked: true, Conduct: tracker.Lying}}
			e.peers()
		},
	} {
		e := &exam{live: new(monitor.Overview)}
		examine(e)
		said := ""
		for _, f := range e.findings {
			if said += fmt.Sprintln(f.Verdict, f.Found); (f.Fix == "") != (f.Verdict == Healthy) {
				t.Errorf("%+v", f)
			}
		}
		if !strings.Contains(said, want) || !strings.HasPrefix(want, "fail") && strings.Contains(said, "fail ") {
			t.Errorf("want %q, got:\n%s", want, said)
		}
	}
}
