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
// Every view and the alert rules then have the concern. The comment above its line goes into
// docs/reference/concerns.md, and the tests ask for a row of their own.
// The facts of a halt also belong in the smaller snapshot that the operator makes for Fitness.
var catalogue = []check{
	// No beacon node has named the chain since the process began, or nobody has confirmed the chain spec.
	{name: "no_chain", severity: halt, find: noChain, beforeChain: true},
	// Each node is down, hangs, is syncing or optimistic, or has not answered yet. Or our head is as old as under `old_head`,
	// and we released no partial in our last two slots with a duty.
	{name: "no_beacon_node", severity: halt, find: noBeaconNode},
	// The engine is over a second behind the clock.
	{name: "engine_stuck", severity: halt, find: engineStuck},
	// The chain is at a fork that this build does not sign for.
	{name: "unknown_fork", severity: halt, find: atUnknownFork},
	// A beacon node's clock is over a second ahead of ours, or over two behind, and so has a veto. The text names the
	// node. Or a node has a block from the future.
	{name: "clock_wrong", severity: halt, find: clockWrong, ofNode: true},
	// The last write to the slashing store failed.
	{name: "store_failing", severity: halt, find: storeFailing},
	// In the last two slots that needed a partial of ours we released none, since the store was synced too late.
	{name: "store_slow", severity: halt, find: storeSlow},
	// No peer is linked.
	{name: "no_links", severity: halt, find: noLinks},
	// In the last two slots that had a duty we did none, and heard no other member.
	{name: "alone", severity: halt, find: alone},
	// Since the last start no beacon node has told the time, or the slot of that start is not over.
	{name: "starting", severity: halt, find: starting},
	// No beacon node has named this epoch's attesters or its source, or the list of attesters is empty.
	{name: "duties_unknown", severity: halt, find: dutiesUnknown},

	// More than f members of one committee see two processes with our identity.
	{name: "runs_twice", severity: problem, find: runsTwice, verdict: "RUNS TWICE"},
	// More than f members of one committee have a link to us, and say that nothing of ours arrives on it.
	{name: "unheard", severity: problem, find: peersHearNothing},
	// We still sign, but no beacon node has had a block for over an epoch. Or the node that decides our target has had
	// none, while a fallback node has. Unless the chain itself has no blocks, our votes are for a wrong head.
	{name: "old_head", severity: problem, find: oldHead},
	// The operator was made with a TPM that it cannot reach. It attests only under epoch plans that 2f + 1 other members
	// confirm.
	{name: "tpm_unreachable", severity: problem, find: tpmUnreachable},
	// It holds shares of a pool of v0.2.0 or earlier, and has read no final migration that carries them. They sign nothing.
	{name: "unmigrated", severity: problem, find: unmigrated, verdict: "NOT MIGRATED", beforeChain: true},
	// Some validators await their epoch plans, and do not attest here. They do their other duties, but propose only once
	// their start check has passed.
	{name: "fenced", severity: problem, find: fenced, verdict: "FENCED"},
	// This epoch's list of attesters and the last one's leave out validators that are active.
	{name: "duties_unknown", severity: problem, find: someDutiesUnknown},
	// No beacon node has named this epoch's proposers, sync committee or payload committees. Those duties are missed, and
	// the attestations go on.
	{name: "list_missing", severity: problem, find: listMissing},
	// Some validators have more than f members failing.
	{name: "validators_stopped", severity: problem, find: validatorsStopped, verdict: "VALIDATORS STOPPED"},
	// In some committee the members take part, but we have agreed on no attestation for a whole epoch. Our beacon node, or
	// some of theirs, may follow another branch.
	{name: "no_agreement", severity: problem, find: noAgreement},
	// The next epoch begins a fork that this build does not sign for.
	{name: "unknown_fork", severity: problem, find: unknownForkNext, verdict: "ABOUT TO STOP"},
	// An imported key waits for its doppelganger check, and every beacon node refuses liveness requests.
	{name: "no_liveness", severity: problem, find: noLiveness},
	// The folder has no definition of a pool whose shares we hold, so we cannot read that pool's log. Run `splitkey serve`.
	{name: "definition_lost", severity: problem, find: definitionLost, beforeChain: true},
	// The limit on open files is too low for our peers.
	{name: "few_files", severity: problem, find: fewFiles, beforeChain: true},
	// In some committee we have missed every attestation for a whole epoch, or our beacon node has accepted none that we
	// collected, and no other problem says why. It ends with the next one that goes through.
	{name: "nothing_signed", severity: problem, find: nothingSigned},

	// The chain shows some of our validators as slashed. We look every 32 slots. It lasts until their stake is free.
	{name: "slashed", severity: warning, find: slashed},
	// Some validators have reached their signing limit here, and we have no certificate of their next generation. They may
	// have stopped: ask the pool to run `pool resume`.
	{name: "handover_open", severity: warning, find: handoverOpen},
	// A key was imported again with a history or a first epoch that lies ahead, so we do not sign for it until then.
	// That holds even if a reorg has dropped the import.
	{name: "held_by_history", severity: warning, find: heldByHistory},
	// Its last reading of a pool's log has failed, so that pool's validators cannot be moved, and a restart can hold them
	// up. As a rule the execution node is at fault. The fix says which cause it is.
	{name: "pool_log_unread", severity: warning, find: poolLogUnread, beforeChain: true},
	// The head of its execution node is over an epoch old, with the same effect.
	{name: "execution_behind", severity: warning, find: executionBehind},
	// The start check of some validators has not passed, so the operator writes no epoch plan for them. The fix says whom
	// it waits for.
	{name: "uncleared", severity: warning, find: uncleared},
	// Some validators have no index, and the last request for indices has failed. They may be active, and we cannot sign
	// for them.
	{name: "index_unknown", severity: warning, find: indexUnknown},
	// We missed a duty in the last four slots, and no problem stops all signing. The text has the reason.
	{name: "duty_missed", severity: warning, find: dutyMissed},
	// Some peers say that we run twice, but so few that they may all be lying.
	{name: "twin_reported", severity: warning, find: twinReported, beforeChain: true},
	// An imported key is live on another client, so we do not sign for it.
	{name: "doppelganger", severity: warning, find: doppelganger, beforeChain: true},
	// The source that our node names is older than the last epoch.
	{name: "no_finality", severity: warning, find: noFinality},
	// Some validators are one failure from stopping: f of their members are failing.
	{name: "brink", severity: warning, find: brink},
	// A fork that this build does not sign for is scheduled for a later epoch. The text has the date.
	{name: "fork_ahead", severity: warning, find: unknownForkAhead},
	// The slashing store was corrupt at this start.
	{name: "store_set_aside", severity: warning, find: storeSetAside, beforeChain: true},
	// A file in `pools/` does not load, so its pool's commands are refused. The log says so within a minute.
	{name: "pool_file_damaged", severity: warning, find: poolFileDamaged, beforeChain: true},
	// It cannot save its copy of a pool's log, and keeps it in memory. Check the disk.
	{name: "pool_log_damaged", severity: warning, find: poolLogDamaged, beforeChain: true},
	// It serves several pools, and one's log takes three quarters of `pool_log_mib` or more. A full log takes no more
	// records, so that pool can change nothing here, and the operator has no view of a start. Ask the pool why, and raise
	// the setting.
	{name: "pool_log_large", severity: warning, find: poolLogLarge, beforeChain: true},
	// A pool's log gives it seats for which it has no share, as after a restore from an old backup.
	// `splitkey_validators_lacking_share` counts them. Restore a later backup, or ask the pool to refresh.
	{name: "lacking_shares", severity: warning, find: lackingShares, beforeChain: true},
	// An ordinary stop waits for its moment.
	{name: "stopping", severity: warning, find: stopping, beforeChain: true},
	// A beacon node is down, hangs, is syncing or optimistic, has lost its execution client, has had no block for over an
	// epoch, or is on another chain.
	{name: "node_unusable", severity: warning, find: nodeUnusable, ofNode: true, beforeChain: true},
	// A beacon node has other forks in its schedule than those that we go by: the built-in ones, and then the first
	// node's.
	{name: "node_forks_differ", severity: warning, find: nodeForksDiffer, ofNode: true},
	// A pool wants builders' blocks, and a beacon node reaches no builder.
	{name: "node_lacks_builders", severity: warning, find: nodeLacksBuilders, ofNode: true},
	// A beacon node announces its blocks late or never, as behind a proxy that buffers. So we poll for its head every 100
	// ms, until three blocks have been announced in time.
	{name: "late_events", severity: warning, find: lateEvents, ofNode: true},
	// A beacon node's clock is so far behind ours that it holds up each slot by 850 ms or more. The text names the node.
	{name: "slow_node_clock", severity: warning, find: slowNodeClock, ofNode: true},
	// A beacon node's clock has jumped ahead twice in the last 32 slots. Each jump counts as a start.
	{name: "node_clock_jumps", severity: warning, find: nodeClockJumps, ofNode: true},
	// A beacon node cannot check our clock: it sends no `Date` header, or a cache answers for it, or an nginx on this
	// machine replaces the header.
	{name: "node_clock_unread", severity: warning, find: nodeClockUnread, ofNode: true},
	// Most peers' clocks seem far from ours. That is the only sign of a wrong clock that the beacon node shares. Slow
	// links look the same, so it stops nothing.
	{name: "peer_clocks", severity: warning, find: peerClocks},
	// A peer says that its `deadline` or `attestation_wait` is not ours. Members that begin a duty at different moments
	// split more often.
	{name: "timing_differs", severity: warning, find: timingDiffers},
	// Nobody can call the operator, and it is connected to fewer than two forwarders.
	{name: "few_relays", severity: warning, find: fewForwarders, beforeChain: true},
	// Some peers are not linked, were absent or late in their last attestation with us, or have lied.
	{name: "peers_failing", severity: warning, find: peersFailing},
	// Two processes hold a peer's identity.
	{name: "peer_runs_twice", severity: warning, find: peerRunsTwice},
	// We lack the secrets or the table of a leanXMSS key. The other members send them, and the text says who has not.
	{name: "izar_key_lacking", severity: warning, find: izarKeyLacking},
	// Under Izar, the operator has not yet regained the leaves from before its start. As a rule that takes an epoch.
	{name: "izar_leaves_awaited", severity: warning, find: izarLeavesAwaited},
	// Other members of a leanXMSS key answer, and have not proved their secrets for 8 slots. With two such members the key
	// is lost, unless one restores a newer vault.
	{name: "izar_key_at_risk", severity: warning, find: izarKeyAtRisk},

	// Chores.

	// A ceremony has made no progress for an hour. The text has the last failure; a ceremony needs all four members.
	{name: "ceremony_stalled", severity: warning, find: ceremonyStalled, beforeChain: true},
	// A validator has registered another leanXMSS key or VRF root than we hold, or no valid cap. We look about every 64
	// epochs under Heze.
	{name: "izar_misregistered", severity: warning, find: izarMisregistered},
	// A leanXMSS key is near its last leaf, or members have left two of its seats. The pool must consolidate into a new
	// validator.
	{name: "izar_key_renewal", severity: warning, find: izarKeyRenewal},
	// A peer speaks a later version of the links. That works, but its next upgrade may cut the link.
	{name: "upgrade_due", severity: warning, find: upgradeDue},
	// Its shares or signing limits have changed since `splitkey backup` last ran.
	{name: "needs_backup", severity: warning, find: needsBackup, beforeChain: true},
	// The last reload was refused, or left changes that need a restart.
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
