package monitor

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func forkAt(epoch duty.Epoch) func(*fixed) {
	return func(f *fixed) {
		f.Chain.SetForks([]duty.Fork{{Name: duty.Fulu}, {Version: duty.Version{9}, Epoch: epoch}})
	}
}

// missTwice has an attestation go no further than a trace shows, in two slots.
func missTwice(trace engine.TaskTrace) func(*fixed) {
	return func(f *fixed) {
		for s := duty.Slot(70); s < 72; s++ {
			f.Tracker.Settle([]engine.DutyTrace{{Duty: duty.Duty{Kind: duty.KindAttestation, Slot: s}, Trace: &trace, Failure: new(engine.Failure)}})
		}
	}
}

// The operator has 8 validators, and is in slot 70 of epoch 2.
func TestEachConcernShowsAloneAndEverywhere(t *testing.T) {
	tested := map[ConcernName]bool{}
	for _, c := range []struct {
		name    ConcernName
		stopped int
		harm    func(*fixed)
	}{
		{NoChain, 8, func(f *fixed) { f.Running, f.Chain, f.Cluster = false, nil, nil }},
		{NoBeaconNode, 8, func(f *fixed) { f.Beacons[0].Problem = "syncing" }},
		{NoBeaconNode, 8, func(f *fixed) { f.NodesSilent = true }},
		{EngineStuck, 8, func(f *fixed) { f.Now = f.Chain.Start(71).Add(2 * time.Second) }},
		{UnknownFork, 8, forkAt(1)},
		{UnknownFork, 8, forkAt(2)},
		{UnknownFork, 0, forkAt(3)},
		{ForkAhead, 0, forkAt(4)},
		{ClockWrong, 8, func(f *fixed) { f.ClockWrong, f.Placed = true, false }},
		{StoreFailing, 8, func(f *fixed) { f.StoreFailing = true }},
		{StoreSlow, 8, missTwice(engine.TaskTrace{Round: 1, Decided: time.Millisecond})},
		{Alone, 8, missTwice(engine.TaskTrace{Round: 1, Members: []engine.MemberTrace{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}})},
		{NoLinks, 8, func(f *fixed) { f.Links.Peers = 3 }},
		{Starting, 8, func(f *fixed) { f.Placed = false }},
		{Starting, 8, func(f *fixed) { f.StartSlot = 70 }},
		{DutiesUnknown, 8, func(f *fixed) { f.DutiesUnknown = true }},
		{Fenced, 2, func(f *fixed) { f.Fenced, f.Waiting = 2, []duty.ValidatorIndex{1, 5} }},
		{LackingShares, 0, func(f *fixed) { f.Lacking = 3 }},
		{NeedsBackup, 0, func(f *fixed) { f.NeedsBackup = true }},
		{Stopping, 0, func(f *fixed) { f.Stopping = "we wait" }},
		{StaleSettings, 0, func(f *fixed) { f.LastReload = &Reloaded{Refused: "line 3 is bad"} }},
		{StaleSettings, 0, func(f *fixed) { f.LastReload = &Reloaded{NeedRestart: []string{"listen"}} }},
		{LateEvents, 0, func(f *fixed) { f.Beacons[0].Events = beacon.EventsLate }},
		{SlowNodeClock, 0, func(f *fixed) { f.Clocks = []recovery.NodeClock{{DelayMS: 1900, Delays: true}} }},
		{NodeClockUnread, 0, func(f *fixed) { f.Clocks = []recovery.NodeClock{{Undated: true}} }},
		{NodeClockUnread, 0, func(f *fixed) { f.Beacons[0].DateCached = true }},
		{NodeClockUnread, 0, func(f *fixed) { f.Beacons[0].DateReplaced = true }},
		{PeerClocks, 0, func(f *fixed) { f.PeersAheadMS = 1500 }},
		{PeerClocks, 0, func(f *fixed) { f.PeersAheadMS = -1500 }},
		{NoLiveness, 0, func(f *fixed) { f.DoppelgangerChecking, f.Beacons = 1, []beacon.Health{{NoLiveness: true}} }},
	} {
		f := seated(t, 8)
		f.Validators, f.StartSlot, tested[c.name] = 8, 69, true
		c.harm(f)
		kind, wantCode := "problem", http.StatusServiceUnavailable
		if slices.Contains(warningNames, c.name) {
			kind, wantCode = "warning", http.StatusOK
		}
		o := f.overview()
		all := slices.Concat(o.Problems, o.Warnings)
		if len(all) != 1 || all[0].Name != c.name || all[0].Fix == "" || o.Ready != (kind == "warning") || o.Risk.Stopped != c.stopped {
			t.Errorf("%s: ready is %v, %d have stopped, and the concerns are %+v", c.name, o.Ready, o.Risk.Stopped, all)
			continue
		}
		if code, text := f.get("/readyz"); code != wantCode || !strings.Contains(text, all[0].Text) {
			t.Errorf("%s: /readyz answers %d: %s", c.name, code, text)
		}
		if _, text := f.get("/metrics"); !strings.Contains(text, fmt.Sprintf("\nsplitkey_%s{%[1]s=%q} 1\n", kind, c.name)) {
			t.Errorf("%s is not in the metrics", c.name)
		}
	}
	if len(tested) != len(problemNames)+len(warningNames) {
		t.Errorf("only these were tested: %v", tested)
	}
}
