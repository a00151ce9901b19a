package monitor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// catalogue is the one list of what can be wrong with a running operator. The status, its page, /readyz, the metrics
// and `splitkey doctor` all show what this list finds, and judge nothing of their own about that operator.
//
// To add a concern, add a line here, and put its facts into the Snapshot. A cause goes before what follows from it,
// but among the warnings what puts duties at risk goes first, and chores go last: the first concern is the headline.
// Every view and the alert rules then have the concern. The tests ask for a row of their own, and a row in
// docs/outcomes.md. The facts of a halt also belong in the smaller snapshot that the operator makes for Fitness.
var catalogue = []check{
	{name: "no_chain", severity: halt, find: noChain, beforeChain: true},
	{name: "no_beacon_node", severity: halt, find: noBeaconNode},
	{name: "engine_stuck", severity: halt, find: engineStuck},
	{name: "unknown_fork", severity: halt, find: atUnknownFork},
	{name: "clock_wrong", severity: halt, find: clockWrong, ofNode: true},
	{name: "store_failing", severity: halt, find: storeFailing},
	{name: "store_slow", severity: halt, find: storeSlow},
	{name: "no_links", severity: halt, find: noLinks},
	{name: "alone", severity: halt, find: alone},
	{name: "starting", severity: halt, find: starting},
	{name: "duties_unknown", severity: halt, find: dutiesUnknown},

	{name: "runs_twice", severity: problem, find: runsTwice, verdict: "RUNS TWICE"},
	{name: "unheard", severity: problem, find: peersHearNothing},
	{name: "tpm_unreachable", severity: problem, find: tpmUnreachable},
	{name: "fenced", severity: problem, find: fenced, verdict: "FENCED"},
	{name: "duties_unknown", severity: problem, find: someDutiesUnknown},
	{name: "list_missing", severity: problem, find: listMissing},
	{name: "validators_stopped", severity: problem, find: validatorsStopped, verdict: "VALIDATORS STOPPED"},
	{name: "no_agreement", severity: problem, find: noAgreement},
	{name: "unknown_fork", severity: problem, find: unknownForkNext, verdict: "ABOUT TO STOP"},
	{name: "no_liveness", severity: problem, find: noLiveness},
	{name: "few_files", severity: problem, find: fewFiles, beforeChain: true},
	{name: "nothing_signed", severity: problem, find: nothingSigned},

	{name: "handover_open", severity: warning, find: handoverOpen},
	{name: "pool_log_unread", severity: warning, find: poolLogUnread, beforeChain: true},
	{name: "execution_behind", severity: warning, find: executionBehind},
	{name: "uncleared", severity: warning, find: uncleared},
	{name: "index_unknown", severity: warning, find: indexUnknown},
	{name: "duty_missed", severity: warning, find: dutyMissed},
	{name: "twin_reported", severity: warning, find: twinReported, beforeChain: true},
	{name: "doppelganger", severity: warning, find: doppelganger, beforeChain: true},
	{name: "no_finality", severity: warning, find: noFinality},
	{name: "brink", severity: warning, find: brink},
	{name: "fork_ahead", severity: warning, find: unknownForkAhead},
	{name: "store_set_aside", severity: warning, find: storeSetAside, beforeChain: true},
	{name: "pool_file_damaged", severity: warning, find: poolFileDamaged, beforeChain: true},
	{name: "pool_log_damaged", severity: warning, find: poolLogDamaged, beforeChain: true},
	{name: "pool_log_large", severity: warning, find: poolLogLarge, beforeChain: true},
	{name: "lacking_shares", severity: warning, find: lackingShares, beforeChain: true},
	{name: "stopping", severity: warning, find: stopping, beforeChain: true},
	{name: "node_unusable", severity: warning, find: nodeUnusable, ofNode: true, beforeChain: true},
	{name: "node_forks_differ", severity: warning, find: nodeForksDiffer, ofNode: true},
	{name: "node_lacks_builders", severity: warning, find: nodeLacksBuilders, ofNode: true},
	{name: "late_events", severity: warning, find: lateEvents, ofNode: true},
	{name: "slow_node_clock", severity: warning, find: slowNodeClock, ofNode: true},
	{name: "node_clock_jumps", severity: warning, find: nodeClockJumps, ofNode: true},
	{name: "node_clock_unread", severity: warning, find: nodeClockUnread, ofNode: true},
	{name: "peer_clocks", severity: warning, find: peerClocks},
	{name: "timing_differs", severity: warning, find: timingDiffers},
	{name: "few_relays", severity: warning, find: fewForwarders, beforeChain: true},
	{name: "peers_failing", severity: warning, find: peersFailing},
	{name: "peer_runs_twice", severity: warning, find: peerRunsTwice},
	{name: "izar_key_lacking", severity: warning, find: izarKeyLacking},
	{name: "izar_key_at_risk", severity: warning, find: izarKeyAtRisk},

	// Chores.
	{name: "ceremony_stalled", severity: warning, find: ceremonyStalled, beforeChain: true},
	{name: "izar_misregistered", severity: warning, find: izarMisregistered},
	{name: "izar_key_renewal", severity: warning, find: izarKeyRenewal},
	{name: "upgrade_due", severity: warning, find: upgradeDue},
	{name: "needs_backup", severity: warning, find: needsBackup, beforeChain: true},
	{name: "stale_settings", severity: warning, find: staleSettings, beforeChain: true},
}

// check looks for one kind of concern.
type check struct {
	name     ConcernName
	severity severity
	find     func(*review) []Concern // each with its Text and its Fix

	verdict     string // for a problem, in place of "NOT READY"
	ofNode      bool   // its concerns may name a beacon node
	beforeChain bool   // find may be called before the operator knows its chain
}

type severity int

const (
	halt    severity = iota // a problem under which no validator can be counted on to sign here
	problem                 // the operator is not ready
	warning                 // the operator is ready, but a person should look
)

// Concern is something that is wrong with an operator.
type Concern struct {
	Name   ConcernName `json:"name"`
	Text   string      `json:"text"`
	Fix    string      `json:"fix"`
	Halts  bool        `json:"halts"`            // no validator can be counted on to sign here meanwhile
	Node   string      `json:"node,omitempty"`   // the address of the beacon node that the concern is about
	Passes bool        `json:"passes,omitempty"` // it ends by itself within two slots
}

// ConcernName is a concern's label in the metrics and in the documents.
type ConcernName string

// ConcernNames returns the name of every concern that there can be.
func ConcernNames() []ConcernName { return namesOf(func(check) bool { return true }) }

func namesOf(wanted func(check) bool) (names []ConcernName) {
	for _, c := range catalogue {
		if wanted(c) && !slices.Contains(names, c.name) {
			names = append(names, c.name)
		}
	}
	return names
}

// review is a snapshot with its concerns. Every view is made from one.
type review struct {
	Snapshot
	peers []Peer
	risk  Risk // known only once the halts are
}

func (s Snapshot) review() *review {
	r := &review{Snapshot: s, peers: s.rankPeers()}
	r.Problems = []Concern{}
	r.Warnings = []Concern{}
	r.Finality = s.describeFinality()

	r.runChecks(halt)
	r.risk = s.assessRisk(r.halted(), r.peers)
	r.runChecks(problem)
	r.runChecks(warning)

	r.Ready = len(r.Problems) == 0
	r.Verdict = cmp.Or(r.Verdict, "ready")
	return r
}

func (r *review) runChecks(of severity) {
	for _, c := range catalogue {
		if c.severity == of && (r.Running || c.beforeChain) {
			r.runCheck(c)
		}
	}
}

// runCheck adds what one check finds. The first concern of all gives the verdict.
func (r *review) runCheck(c check) {
	verdicts := [...]string{halt: "CANNOT SIGN", problem: "NOT READY", warning: "it needs a look"}
	for _, concern := range c.find(r) {
		concern.Name = c.name
		concern.Halts = c.severity == halt
		r.Verdict = cmp.Or(r.Verdict, c.verdict, verdicts[c.severity])
		if c.severity == warning {
			r.Warnings = append(r.Warnings, concern)
		} else {
			r.Problems = append(r.Problems, concern)
		}
	}
}

func (r *review) halted() bool { return len(r.Problems) > 0 && r.Problems[0].Halts }

// one returns a single concern.
func one(fix, format string, args ...any) []Concern {
	return []Concern{{Text: fmt.Sprintf(format, args...), Fix: fix}}
}

// when returns one concern if a condition holds, and otherwise none.
func when(holds bool, fix, format string, args ...any) []Concern {
	if !holds {
		return nil
	}
	return one(fix, format, args...)
}

// aboutNode returns a concern whose text begins with a beacon node's address.
func aboutNode(address, what, fix string) Concern {
	return Concern{Node: address, Text: fmt.Sprintf("beacon node %s %s", address, what), Fix: fix}
}

// Concerns returns the problems, and then the warnings.
func (s Status) Concerns() []Concern { return slices.Concat(s.Problems, s.Warnings) }

// ConcernLines words the concerns for a terminal, each with its fix on the next line.
func (s Status) ConcernLines() (lines []string) {
	add := func(kind string, concerns []Concern) {
		for _, c := range concerns {
			lines = append(lines, fmt.Sprintf("%s %s: %s.", kind, c.Name, strings.TrimSuffix(c.Text, ".")))
			lines = append(lines, "Fix: "+c.Fix)
		}
	}
	add("problem", s.Problems)
	add("warning", s.Warnings)
	return lines
}
