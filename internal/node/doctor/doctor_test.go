package doctor

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// These are the faults that are hard to bring about. cmd/splitkey and e2e have the others, for real.
func TestEachFaultIsFoundAndHasAFix(t *testing.T) {
	chain := &duty.Chain{Genesis: time.Unix(0, 0), SlotLength: 12 * time.Second}
	nodeAhead := func(by time.Duration) []reading {
		return []reading{{name: "node", chain: chain, slot: 9, date: chain.Start(9).Add(by), asked: chain.Start(9), answered: chain.Start(9)}}
	}
	says := func(problem monitor.Concern) func(*exam) {
		return func(e *exam) { e.live.Placed, e.live.Problems = true, []monitor.Concern{problem}; e.signing() }
	}
	for want, examine := range map[string]func(e *exam){
		"ok it shows the same second":         func(e *exam) { e.clock(append(nodeAhead(-2*time.Second), nodeAhead(time.Second)...)) }, // the header is cut to the second
		"fail node shows 1970-01-01 00:01:45": func(e *exam) { e.clock(nodeAhead(-3 * time.Second)) },
		"fail node shows 1970-01-01 00:01:50": func(e *exam) { e.clock(nodeAhead(2 * time.Second)) },
		"warn node sends no Date":             func(e *exam) { e.clock([]reading{{name: "node"}}) },
		"warn no beacon node in sync":         func(e *exam) { e.clock(nil) },
		"fail its clock":                      says(monitor.Concern{Name: monitor.ClockWrong, Text: "its clock", Fix: "Mend it."}),
		"warn just started":                   says(monitor.Concern{Name: monitor.Starting, Text: "just started", Fix: "Wait."}),
		"warn most peers": func(e *exam) {
			e.live.Warnings = []monitor.Concern{{Name: monitor.PeerClocks, Text: "most peers", Fix: "Mend it."}}
			e.signing()
		},
		"ok 0 of 0 are linked":            func(e *exam) { e.live.Risk = monitor.Risk{Stopped: 2, StoppedHere: 2}; e.peers() },
		"ok an fsync takes 2ms":           func(e *exam) { e.judgeSyncs([]time.Duration{1e6, 2e6, 9e6}) },
		"warn an fsync takes 2ms":         func(e *exam) { e.judgeSyncs([]time.Duration{1e6, 2e6, 9e8}) },
		"fail an fsync takes 3s":          func(e *exam) { e.judgeSyncs([]time.Duration{3e9}) },
		"fail open":                       func(e *exam) { e.Dir = "/no/such/folder"; e.disk() },
		"fail the operator may open 1024": func(e *exam) { e.live.FileLimit, e.live.Links.Peers = 1024, 599; e.limits() },
		"fail none of 3":                  func(e *exam) { e.live.Links.Peers = 3; e.peers() },
		"fail 2 validators":               func(e *exam) { e.live.Risk.Stopped = 2; e.peers() },
		"warn operators [4] say":          func(e *exam) { e.live.Links.SelfTwinReporters = []p2p.ID{4}; e.peers() },
		"fail teku refuses liveness": func(e *exam) {
			e.live.DoppelgangerChecking = 1
			e.liveness([]reading{{name: "teku", noLiveness: true}})
		},
		"warn bob (2, at b:1): lying": func(e *exam) {
			e.live.Peers = []monitor.Peer{{ID: 2, Name: "bob", Address: "b:1", Linked: true, Conduct: tracker.Lying}}
			e.peers()
		},
	} {
		e := &exam{live: new(monitor.Overview)}
		e.Config.MaxClockSkew = 500 * time.Millisecond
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
