package monitor

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/node/keymanager"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
	"github.com/splitkey/splitkey/internal/node/profiles"
	"github.com/splitkey/splitkey/internal/node/tracker"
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

// disagreeIn has attestations of one committee come to no decision, though all its members take part.
func disagreeIn(slots ...duty.Slot) func(*fixed) {
	trace := engine.TaskTrace{Round: 1, Members: []engine.MemberTrace{{ID: 1}, {ID: 2, Heard: 1}, {ID: 3, Heard: 1}, {ID: 4, Heard: 1}}}
	return func(f *fixed) {
		for _, s := range slots {
			f.Tracker.Settle([]engine.DutyTrace{{Duty: duty.Duty{Kind: duty.KindAttestation, Slot: s}, Trace: &trace, Failure: new(engine.Failure)}})
		}
	}
}

// missIn has attestations fail in one way, in a committee with these peers.
func missIn(failure engine.Failure, peers []cluster.OperatorID, slots ...duty.Slot) func(*fixed) {
	trace := engine.TaskTrace{Round: 1, Members: []engine.MemberTrace{{ID: 1}}}
	for _, id := range peers {
		trace.Members = append(trace.Members, engine.MemberTrace{ID: id, Heard: 1})
	}
	return func(f *fixed) {
		for _, s := range slots {
			f.Tracker.Settle([]engine.DutyTrace{{Duty: duty.Duty{Kind: duty.KindAttestation, Slot: s}, Trace: &trace, Failure: &failure}})
		}
	}
}

func clocks(all ...recovery.NodeClock) func(*fixed) {
	return func(f *fixed) {
		f.Beacons = nil
		for id, clock := range all {
			clock.ID = id
			f.Clocks = append(f.Clocks, clock)
			f.Beacons = append(f.Beacons, beacon.Health{ID: id, Address: clock.Node, Head: 70})
			f.ClockWrong = f.ClockWrong || clock.Vetoes
		}
	}
}

func clockAt(node string, offset time.Duration) recovery.NodeClock {
	return recovery.ClockAt(0, node, offset)
}

// snapshotFault is a state of an operator that has 8 validators, and is in slot 70 of epoch 2.
type snapshotFault struct {
	concerns string // all of them, in order, with a "!" before each problem
	stopped  int    // validators
	harm     func(*fixed)
}

var (
	decided = engine.TaskTrace{Round: 1, Decided: time.Millisecond}
	unheard = engine.TaskTrace{Round: 1, Members: []engine.MemberTrace{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}}
)

// The tests of lab/virtual bring most of these about on whole operators, and ask `splitkey doctor` too.
var snapshotFaults = []snapshotFault{
	{"", 0, func(*fixed) {}},
	{"!no_chain", 8, func(f *fixed) { *f = fixed{Snapshot{Status: Status{Count: f.Count}, Tracker: f.Tracker}} }},
	{"!no_beacon_node node_unusable", 8, func(f *fixed) { f.Beacons[0].Problem = "syncing" }},
	{"!no_beacon_node", 8, func(f *fixed) { f.NodesSilent = true }},
	{"!no_beacon_node", 8, func(f *fixed) { f.Beacons[0].Head, f.Tracker = 37, tracker.New(1, f.Chain) }},
	{"slashed", 0, func(f *fixed) { f.NoteStatuses(map[duty.ValidatorIndex]beacon.ValidatorStatus{0: "exited_slashed"}) }},
	{"!old_head", 0, func(f *fixed) { f.Beacons[0].Head = 37 }},
	{"lacking_shares", 0, func(f *fixed) { f.ForgottenPools = make([]manifest.Digest, 1) }},
	{"", 0, func(f *fixed) { f.Beacons[0].Head = 38 }},
	{"node_unusable", 0, func(f *fixed) { f.Beacons = append(f.Beacons, beacon.Health{Head: 37}) }},
	{"index_unknown", 0, func(f *fixed) { f.LookUpFails = true; f.Undeposited = 1 }},
	{"", 0, func(f *fixed) { f.Undeposited = 1 }},
	{"!engine_stuck", 8, func(f *fixed) { f.Now = f.Chain.Start(71).Add(2 * time.Second) }},
	{"!unknown_fork", 8, forkAt(1)},
	{"!unknown_fork", 8, forkAt(2)},
	{"!unknown_fork", 0, forkAt(3)},
	{"fork_ahead", 0, forkAt(4)},
	{"!clock_wrong", 8, func(f *fixed) { f.ClockWrong = true; f.Placed = false }},
	{"!clock_wrong", 8, clocks(clockAt("a", 0), clockAt("b", 5*time.Second))},
	{"!store_failing", 8, func(f *fixed) { f.StoreFailing = true }},
	{"!store_slow", 8, missTwice(decided)},
	{"!alone", 8, missTwice(unheard)},
	{"!no_links", 8, func(f *fixed) { f.Links.Peers = 3 }},
	{"!starting", 8, func(f *fixed) { f.Placed = false }},
	{"!starting", 8, func(f *fixed) { f.StartSlot = 70 }},
	{"!duties_unknown", 8, func(f *fixed) { f.DutiesUnknown = true }},
	{"!list_missing", 0, func(f *fixed) { f.DutiesUnknown, f.MissingLists = true, "proposers" }},
	{"!list_missing", 0, func(f *fixed) { f.MissingLists = "sync committee" }},
	{"!fenced", 2, func(f *fixed) { f.Fenced = 2; f.Waiting = []duty.ValidatorIndex{1, 5} }},
	{"!runs_twice", 0, func(f *fixed) { f.Links.SelfTwinReporters = []p2p.ID{2, 3} }},
	{"!unheard", 0, func(f *fixed) { f.UnheardBy = []cluster.OperatorID{2, 3} }},
	{"", 0, func(f *fixed) { f.UnheardBy = []cluster.OperatorID{2, 9} }},                // of two committees
	{"twin_reported", 0, func(f *fixed) { f.Links.SelfTwinReporters = []p2p.ID{2, 9} }}, // of two committees
	{"few_relays", 0, func(f *fixed) { f.Reach.Asked = 2; f.Reach.Relays = []string{"bob"} }},
	{"peer_runs_twice", 0, func(f *fixed) { f.Links.Twins = []p2p.ID{2} }},
	{"!validators_stopped brink peers_failing", 1, func(f *fixed) { f.Links.Unlinked = []p2p.ID{2, 3} }},
	{"brink peers_failing", 0, func(f *fixed) { f.Links.Unlinked = []p2p.ID{2} }},
	{"brink peers_failing needs_backup", 0, func(f *fixed) { f.Links.Unlinked = []p2p.ID{2}; f.NeedsBackup = true }},
	{"!unmigrated", 0, func(f *fixed) { f.Unmigrated = []Unmigrated{{Pool: "tidewell", Validators: 2}} }},
	{"!definition_lost", 0, func(f *fixed) { f.LostDefinitions = 1 }},
	{"!few_files", 0, func(f *fixed) { f.FileLimit = 1024; f.Links = p2p.Stats{Peers: 599, Linked: 599} }},
	{"duty_missed", 0, missTwice(engine.TaskTrace{Round: 1})},
	{"!no_agreement", 0, disagreeIn(5, 40)},
	{"", 0, disagreeIn(40, 65)}, // not yet for a whole epoch
	{"", 0, disagreeIn(5, 65)},
	{"", 0, missIn(engine.Failure{}, []cluster.OperatorID{2, 3, 9}, 5, 40)}, // that committee is no more
	{"!nothing_signed", 0, missIn(engine.Failure{Refusal: slashing.ErrOffPlan}, []cluster.OperatorID{2, 3, 4}, 5, 40)},
	{"!duties_unknown", 8, func(f *fixed) { f.Omitted, f.NoAttesters = 8, true }},
	{"!duties_unknown", 0, func(f *fixed) { f.Omitted = 1 }},
	{"", 0, func(f *fixed) { f.NoAttesters = true }}, // none is active
	{"ceremony_stalled", 0, func(f *fixed) { f.Ceremonies = []keyapi.CeremonyProgress{{Stalled: 2 * time.Hour}} }},
	{"izar_key_lacking", 0, func(f *fixed) { f.IzarKeys = []keymanager.IzarTrouble{{Why: "its table is missing"}} }},
	{"izar_leaves_awaited", 0, startedUnderIzar},
	{"izar_key_at_risk", 0, func(f *fixed) { f.IzarKeys = []keymanager.IzarTrouble{{OfPeers: true, Why: "operators [2] answer"}} }},
	{"izar_misregistered", 0, func(f *fixed) { f.Misregistered = []string{"validator 1 has registered another VRF root"} }},
	{"izar_key_renewal", 0, func(f *fixed) { f.IzarKeys = []keymanager.IzarTrouble{{Renew: true, Why: "it runs out"}} }},
	{"held_by_history", 0, func(f *fixed) { f.HeldByHistory = 1 }},
	{"handover_open", 0, func(f *fixed) { f.OpenHandovers = 2 }},
	{"stopping", 0, func(f *fixed) { f.Stopping = "we wait" }},
	{"stale_settings", 0, func(f *fixed) { f.LastReload = &Reloaded{Refused: "line 3 is bad"} }},
	{"stale_settings", 0, func(f *fixed) { f.LastReload = &Reloaded{NeedRestart: []string{"listen"}} }},
	{"store_set_aside", 0, func(f *fixed) { f.SetAside = "log.corrupt-1" }},
	{"!tpm_unreachable", 0, func(f *fixed) { f.Stamps.TPMFault = "it hangs" }},
	{"pool_file_damaged", 0, func(f *fixed) { f.DamagedPools = []string{"a.json is torn"} }},
	{"uncleared", 0, func(f *fixed) { f.Uncleared = 3 }},
	{"pool_log_damaged", 0, func(f *fixed) { f.Logs = []logkeeper.Health{{Pool: "tidewell", Unsaved: "no space"}} }},
	{"pool_log_unread", 0, func(f *fixed) { f.Logs = []logkeeper.Health{{Pool: "tidewell", Problem: "down"}} }},
	{"execution_behind", 0, func(f *fixed) { f.Logs = []logkeeper.Health{{Pool: "tidewell", HeadEpoch: new(duty.Epoch)}} }},
	{"pool_log_large", 0, func(f *fixed) { f.ShortOfRoom = []string{"tidewell"} }},
	{"lacking_shares", 0, func(f *fixed) { f.Lacking = 3 }},
	{"needs_backup", 0, func(f *fixed) { f.NeedsBackup = true }},
	{"no_finality", 0, func(f *fixed) { f.NamedSource = &recovery.NamedSource{Source: 0, Target: 2} }},
	{"node_unusable", 0, func(f *fixed) { f.Beacons = append(f.Beacons, beacon.Health{Problem: "down"}) }},
	{"node_forks_differ", 0, func(f *fixed) { f.Beacons[0].OtherForks = true }},
	{"node_unusable", 0, func(f *fixed) { f.Beacons[0].NoExecution = true }},
	{"node_lacks_builders", 0, func(f *fixed) { f.Beacons[0].NoBuilder = "status 400" }},
	{"node_lacks_builders", 0, func(f *fixed) { f.PoorBlocks = 2 }},
	{"", 0, func(f *fixed) { f.PoorBlocks = 1 }},
	{"late_events", 0, func(f *fixed) { f.Beacons[0].Events = beacon.EventsLate }},
	{"slow_node_clock", 0, clocks(clockAt("a", -1900*time.Millisecond))},
	{"node_clock_jumps", 0, clocks(recovery.NodeClock{Node: "a", Jumps: true})},
	{"node_clock_unread", 0, clocks(recovery.NodeClock{Undated: true})},
	{"node_clock_unread", 0, func(f *fixed) { f.Beacons[0].DateCached = true }},
	{"node_clock_unread", 0, func(f *fixed) { f.Beacons[0].DateReplaced = true }},
	{"peer_clocks", 0, func(f *fixed) { f.PeersAheadMS = 1500 }},
	{"peer_clocks", 0, func(f *fixed) { f.PeersAheadMS = -1500 }},
	{"timing_differs", 0, func(f *fixed) { f.Profiles = map[cluster.OperatorID]profiles.Profile{2: {DeadlineMS: 900}} }},
	{"", 0, func(f *fixed) {
		f.Profiles = map[cluster.OperatorID]profiles.Profile{2: {Release: "v2", BeaconNodes: 2}}
	}},
	{"upgrade_due", 0, func(f *fixed) { f.Versions = map[cluster.OperatorID]int{2: p2p.Version + 1} }},
	{"doppelganger", 0, func(f *fixed) { f.DoppelgangerDetected = 1 }},
	{"!no_liveness", 0, func(f *fixed) { f.DoppelgangerChecking = 1; f.Beacons[0].NoLiveness = true }},
}

func healthy(t *testing.T) *fixed {
	f := seated(t, 8)
	f.Validators = 8
	f.StartSlot = 69
	f.Beacons = f.Beacons[:1]
	return f
}

func TestEachConcernShowsAloneAndEverywhere(t *testing.T) {
	for _, c := range snapshotFaults {
		f := healthy(t)
		c.harm(f)
		o := f.overview()
		code, probe := f.get("/readyz")
		_, metrics := f.get("/metrics")

		var names []string
		for i, concern := range o.Concerns() {
			kind, mark := "warning", ""
			if i < len(o.Problems) {
				kind, mark = "problem", "!"
			}
			names = append(names, mark+string(concern.Name))
			if concern.Fix == "" || !strings.Contains(probe, concern.Text) || !strings.Contains(probe, concern.Fix) {
				t.Errorf("%+v is not in /readyz: %s", concern, probe)
			}
			if !strings.Contains(metrics, fmt.Sprintf("\nsplitkey_%s{%[1]s=%q} 1\n", kind, concern.Name)) {
				t.Errorf("%s is not in the metrics", concern.Name)
			}
		}
		if strings.Join(names, " ") != c.concerns || o.Risk.Stopped != c.stopped {
			t.Errorf("%s: %d have stopped, and the concerns are %+v", c.concerns, o.Risk.Stopped, o.Concerns())
		}
		ready := !strings.Contains(c.concerns, "!")
		if o.Ready != ready || (code == http.StatusOK) != ready || (o.Verdict == "ready") != (c.concerns == "") {
			t.Errorf("%s: ready is %v, the verdict is %q, and /readyz answers %d", c.concerns, o.Ready, o.Verdict, code)
		}
	}
}

func TestEachConcernHasARowHere(t *testing.T) {
	for _, c := range catalogue {
		mark := "!"
		if c.severity == warning {
			mark = ""
		}
		shows := func(f snapshotFault) bool { return slices.Contains(strings.Fields(f.concerns), mark+string(c.name)) }
		if !slices.ContainsFunc(snapshotFaults, shows) {
			t.Errorf("%s has no row in snapshotFaults", c.name)
		}
	}
}

func TestTheFixNamesTheClockThatIsWrong(t *testing.T) {
	ahead := clockAt("spare", 5*time.Second)
	for _, c := range []struct {
		want  string
		other recovery.NodeClock
		harm  func(*fixed)
	}{
		{"agrees with first. So set the clock of spare right", clockAt("first", 0), func(*fixed) {}},
		{"If `date` here shows the true time", clockAt("first", 0), func(f *fixed) { f.Beacons[1].Local = true }},
		{"No other node can say", clockAt("first", 0), func(f *fixed) { f.Beacons[1].DateReplaced = true }},
		{"No other node can say", recovery.NodeClock{Untrusted: true}, func(*fixed) {}},
		{"No other node can say", clockAt("first", -5*time.Second), func(*fixed) {}},
		{"this machine's clock", clockAt("first", 5*time.Second), func(*fixed) {}},
		{"this machine's clock", clockAt("first", 0), func(f *fixed) { f.PeersAheadMS = 5000 }},
	} {
		f := healthy(t)
		clocks(ahead, c.other)(f)
		c.harm(f)
		if fix := f.overview().Problems[0].Fix; !strings.Contains(fix, c.want) {
			t.Errorf("want %q, got %q", c.want, fix)
		}
	}
}

func TestAVouchIsSuggestedOnlyWhereWaitingHasFailed(t *testing.T) {
	const suggestion = "`splitkey vouch` ends the wait"
	for want, harm := range map[string]func(*fixed){
		suggestion:                  func(*fixed) {},
		"Wait a few slots":          func(f *fixed) { f.StartSlot = 68 },
		"the chain finalises, so":   func(f *fixed) { f.NamedSource.Source = 1 },
		"No beacon node has named":  func(f *fixed) { f.NamedSource = nil },
		"Compare our node":          func(f *fixed) { f.NodeSourceLags = true },
		"still run: operator 4":     func(f *fixed) { f.Links.Unlinked = []p2p.ID{4} },
		"cannot be vouched for":     func(f *fixed) { f.VouchRefused = 8 },
		"vouched for, and that was": func(f *fixed) { f.Vouched = true },
		"the epoch after its start": func(f *fixed) { f.Vouched, f.StartSlot = true, 64 },
	} {
		f := healthy(t)
		f.StartSlot = 40
		f.Fenced = 8
		f.NamedSource = &recovery.NamedSource{Source: 0, Target: 2}
		harm(f)
		fix := f.overview().Problems[0].Fix
		if !strings.Contains(fix, want) || want != suggestion && strings.Contains(fix, suggestion) {
			t.Errorf("want %q, got %q", want, fix)
		}
	}
}
