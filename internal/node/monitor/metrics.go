package monitor

import (
	"fmt"
	"io"
	"math"
	"os"
	"runtime"
	"runtime/metrics"
	"slices"
	"syscall"
	"time"

	"github.com/splitkey/splitkey/internal/base/buildinfo"
	"github.com/splitkey/splitkey/internal/base/datagram"
	"github.com/splitkey/splitkey/internal/base/web"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

var started = time.Now()

// exposition writes an operator's metrics. No label has a value for each validator or peer.
type exposition struct{ web.Metrics }

func (s Snapshot) writeMetrics(w io.Writer) {
	e := exposition{web.Metrics{Writer: w}}
	totals := s.Tracker.Totals()
	r := s.review()
	e.Family("splitkey_build_info", "Always 1.")(1, "version", buildinfo.Version())
	e.Family("splitkey_ready", "1 if /readyz finds no problem.")(r.Ready)
	e.concerns(r.Status)
	e.Family("splitkey_clock_wrong", "1 while our clock and a beacon node's disagree.")(s.ClockWrong)
	e.Family("splitkey_store_failing", "1 while the slashing store cannot be written.")(s.StoreFailing)
	e.Family("splitkey_unknown_fork_in_seconds",
		"The time until a fork that this build does not sign for.")(s.secondsToUnknownFork())
	e.Family("splitkey_store_bytes", "The size of the slashing store.")(folderBytes(s.Store))
	e.Family("splitkey_slot", "The slot that our clock is in.")(s.Slot)
	e.Family("splitkey_validators", "Validators that we hold a share of.")(s.Validators)
	e.Family("splitkey_validators_lacking_share",
		"Validators that a pool counts on us for, with no share here.")(s.Lacking)
	e.Family("splitkey_validators_fenced",
		"Validators that may not attest here, for want of a plan for this epoch.")(s.Fenced)
	e.Family("splitkey_validators_brink", "Validators that are one failure from stopping.")(r.risk.Brink)
	e.Family("splitkey_validators_stopped",
		"Validators with more failing members than they can bear, or for which we cannot sign.")(r.risk.Stopped)
	e.Family("splitkey_validators_stopped_here",
		"Stopped validators for which enough other members may still sign.")(r.risk.StoppedHere)
	e.Family("splitkey_partials_released_total", "Partial signatures released.")(s.Counters.Partials)
	e.Family("splitkey_partials_refused_total", "Partial signatures that the signer refused.")(s.Counters.Refused)
	e.Family("splitkey_round_timeouts_total", "Rounds of consensus that ran out of time.")(s.Counters.Timeouts)
	e.Family("splitkey_log_lines_dropped_total",
		"Lines of the log that were lost, because standard error did not take them.")(s.LogLinesDropped)
	e.duties(totals)
	e.onChain(totals.OnChain)
	e.blockSources(totals)
	e.phases(totals)
	e.peers(s.Status, r.peers, totals)
	e.beacons(s.Status)
	e.nodeClocks(s.Status)
	e.nodeConcerns(r.Status)
	e.finality(r.Finality)
	e.process()
}

// concerns writes a series for each name, whether or not it holds.
func (e exposition) concerns(s Status) {
	holds := func(name ConcernName, among []Concern) bool {
		return slices.ContainsFunc(among, func(c Concern) bool { return c.Name == name })
	}
	problems := e.Family("splitkey_problem", "1 while this keeps the operator from being ready.")
	for _, name := range namesOf(func(c check) bool { return c.severity != warning }) {
		problems(holds(name, s.Problems), "problem", string(name))
	}
	warnings := e.Family("splitkey_warning", "1 while this needs a look, though the operator signs.")
	for _, name := range namesOf(func(c check) bool { return c.severity == warning }) {
		warnings(holds(name, s.Warnings), "warning", string(name))
	}
}

// secondsToUnknownFork is infinite if no such fork is scheduled, and no number while the schedule is unknown.
func (s Snapshot) secondsToUnknownFork() float64 {
	switch fork, found := s.unknownFork(); {
	case s.Chain == nil:
		return math.NaN()
	case found:
		return s.begins(fork).Sub(s.Now).Seconds()
	}
	return math.Inf(1)
}

func (e exposition) beacons(s Status) {
	e.Family("splitkey_beacon_errors_total", "Requests for something to sign that failed.")(s.Counters.BeaconErrors)
	healthy := e.Family("splitkey_beacon_node_healthy", "1 if the beacon node is up and in sync.")
	for i, node := range s.Beacons {
		healthy(node.Problem == "", "node", node.Address, "place", fmt.Sprint(i+1)) // two may be on one host
	}
	head := e.Family("splitkey_beacon_node_head_slot", "The beacon node's latest block.")
	for i, node := range s.Beacons {
		head(node.Head, "node", node.Address, "place", fmt.Sprint(i+1))
	}
}

func (e exposition) nodeClocks(s Status) {
	write := func(sample web.Sample, value func(recovery.NodeClock) any) {
		for i, node := range s.Beacons {
			if clock, found := s.ClockOf(node); found {
				sample(value(clock), "node", node.Address, "place", fmt.Sprint(i+1))
			}
		}
	}
	write(e.Family("splitkey_beacon_node_clock_offset_seconds",
		"How far the beacon node's clock is ahead of ours, or behind if negative."),
		func(c recovery.NodeClock) any { return float64(c.OffsetMS) / 1000 })
	write(e.Family("splitkey_beacon_node_clock_delay_seconds",
		"For how long the beacon node's clock held up the last slot."),
		func(c recovery.NodeClock) any { return float64(c.DelayMS) / 1000 })
	write(e.Family("splitkey_beacon_node_clock_veto",
		"1 while the beacon node's clock is so far from ours that nothing is signed."),
		func(c recovery.NodeClock) any { return c.Vetoes })
}

// nodeConcerns says which node each concern is about, so that an alert can name the node.
func (e exposition) nodeConcerns(s Status) {
	holds := e.Family("splitkey_beacon_node_concern", "1 while this problem or warning is about the beacon node.")
	for i, node := range s.Beacons {
		for _, name := range namesOf(func(c check) bool { return c.ofNode }) {
			found := slices.ContainsFunc(s.Concerns(),
				func(c Concern) bool { return c.Name == name && c.Node == node.Address })
			holds(found, "node", node.Address, "place", fmt.Sprint(i+1), "concern", string(name))
		}
	}
}

// finality writes no sample while nobody knows.
func (e exposition) finality(f Finality) {
	finalises := e.Family("splitkey_chain_finalises", "1 if the beacon node names the last epoch as justified.")
	if f.Known {
		finalises(!f.Stalled)
	}
}

// duties writes every series from the start, so that increase() sees the first miss.
func (e exposition) duties(totals tracker.Totals) {
	ended := e.Family("splitkey_duties_total", "Duties, by how they ended for this operator.")
	for _, kind := range duty.Kinds() {
		if !kind.Submitted() {
			continue
		}
		for _, o := range []tracker.Outcome{tracker.Submitted, tracker.Signed, tracker.Missed} {
			ended(totals.Endings[tracker.Ending{Kind: kind, Outcome: o}], "kind", kind.String(), "outcome", string(o))
		}
	}
	missed := e.Family("splitkey_duties_missed_total", "Duties in which we did not do our part, by the reason.")
	for _, advice := range tracker.Catalogue {
		missed(totals.Reasons[advice.Reason], "reason", string(advice.Reason))
	}
}

func (e exposition) onChain(c tracker.OnChain) {
	e.Family("splitkey_votes_judged_total", "Our attestations that were held against the chain.")(c.Votes.Judged)
	e.Family("splitkey_votes_right_head_total", "Judged attestations that named the right head.")(c.Votes.RightHead)
	e.Family("splitkey_votes_right_target_total",
		"Judged attestations that named the right target.")(c.Votes.RightTarget)
	e.Family("splitkey_votes_unjudged_total", "Attestations whose part of the chain no node showed.")(c.Votes.Unjudged)
	proposals := e.Family("splitkey_proposals_total", "Proposals that our validators owed, by what the chain showed.")
	proposals(c.Proposals.Included, "outcome", "included")
	proposals(c.Proposals.Missed, "outcome", "missed")
	proposals(c.Proposals.Unjudged, "outcome", "unjudged")
}

func (e exposition) blockSources(totals tracker.Totals) {
	blocks := e.Family("splitkey_blocks_total", "Our validators' included blocks, by the source of the payload.")
	for _, source := range duty.PayloadSources {
		blocks(totals.Sources[source].Blocks, "source", string(source))
	}
	valued := e.Family("splitkey_blocks_valued_total",
		"Included blocks whose value we know: every bid, and each payload that our own beacon node had too.")
	for _, source := range duty.PayloadSources {
		valued(totals.Sources[source].Valued, "source", string(source))
	}
	value := e.Family("splitkey_block_value_gwei_total", "What the valued blocks promised to their fee recipients.")
	for _, source := range duty.PayloadSources {
		value(totals.Sources[source].Gwei, "source", string(source))
	}
}

func (e exposition) phases(totals tracker.Totals) {
	e.Describe("splitkey_phase_seconds", "histogram", "The time that attestations spent in each phase.")
	for i, h := range totals.Phases {
		phase, count := string(tracker.Phases[i]), 0
		for k, n := range h.Buckets {
			count += n
			bound := "+Inf"
			if k < len(tracker.Bounds) {
				bound = fmt.Sprint(tracker.Bounds[k].Seconds())
			}
			e.Series("splitkey_phase_seconds_bucket")(count, "phase", phase, "le", bound)
		}
		e.Series("splitkey_phase_seconds_sum")(h.Sum.Seconds(), "phase", phase)
		e.Series("splitkey_phase_seconds_count")(count, "phase", phase)
	}
}

func (e exposition) datagrams(s datagram.Stats) {
	datagrams := e.Family("splitkey_datagrams_total", "Datagrams to and from peers.")
	datagrams(s.Sent, "fate", "sent")
	datagrams(s.Received, "fate", "received")
	datagrams(s.Refused, "fate", "refused")
	e.Family("splitkey_datagram_repairs_total", "Frames that were sent again on a stream.")(s.Repairs)
	e.Family("splitkey_datagram_copies", "How often each short frame is sent. Over 1 means recent losses.")(s.Copies)
}

func (e exposition) peers(s Status, peers []Peer, totals tracker.Totals) {
	e.Family("splitkey_peers", "Operators that we sit with.")(s.Links.Peers)
	e.Family("splitkey_peers_linked", "Peers with a link that answers.")(s.Links.Linked)
	e.Family("splitkey_peers_stream_only", "Linked peers with which we use no datagrams.")(len(s.Links.StreamOnly))
	e.datagrams(s.Links.Datagrams)
	e.Family("splitkey_peers_relayed", "Peers whose link goes through forwarders.")(len(s.Links.Relayed))
	e.Family("splitkey_relays", "Operators that we have a line to, as our forwarders.")(len(s.Reach.Relays))
	e.Family("splitkey_relayed_bytes_total", "What we have forwarded as a forwarder.")(s.Reach.Forwarded)
	e.Family("splitkey_peers_twinned", "Peers that run twice.")(len(s.Links.Twins))
	e.Family("splitkey_self_twin_reporters", "Peers that say that we run twice.")(len(s.Links.SelfTwinReporters))
	counts := map[tracker.Conduct]int{}
	for _, p := range peers {
		counts[p.Conduct]++
	}
	now := e.Family("splitkey_peers_by_conduct", "Peers, by how they did in their last attestation with us.")
	for _, c := range append([]tracker.Conduct{tracker.Present, tracker.Unjudged}, tracker.Faults...) {
		now(counts[c], "conduct", string(c))
	}
	ever := e.Family("splitkey_peer_faults_total", "Times that another member failed in a duty.")
	for _, c := range tracker.Faults {
		ever(totals.Conducts[c], "conduct", string(c))
	}
	dropped := e.Family("splitkey_frames_dropped_total", "Frames that were not sent, or not used.")
	dropped(s.Links.Dropped, "why", "unsent")
	dropped(s.Links.Oversize, "why", "oversize")
	dropped(s.Counters.Malformed, "why", "malformed")
	dropped(s.Counters.Untimely, "why", "untimely")
	dropped(s.Counters.Crowded, "why", "over_allowance")
	dropped(s.KeyManager.Malformed, "why", "key_manager_malformed")
	dropped(s.KeyManager.Crowded, "why", "key_manager_over_allowance")
}

// process writes the customary metrics, under their customary names. It leaves out what the system does not tell.
func (e exposition) process() {
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(heap)
	e.Family("go_goroutines", "Goroutines that exist.")(runtime.NumGoroutine())
	e.Family("go_memstats_heap_alloc_bytes", "Heap in use, garbage included.")(heap[0].Value.Uint64())
	e.Family("process_start_time_seconds", "When the process started, in Unix time.")(started.Unix())
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		used := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
		e.Family("process_cpu_seconds_total", "User and system CPU time.")(used.Seconds())
	}
	if limit := FileLimit(); limit != 0 {
		e.Family("process_max_fds", "The limit on open files.")(limit)
	}
	if open, err := os.ReadDir("/proc/self/fd"); err == nil {
		e.Family("process_open_fds", "Open files.")(len(open))
	}
	var size, resident int
	statm, _ := os.ReadFile("/proc/self/statm")
	if _, err := fmt.Sscan(string(statm), &size, &resident); err == nil {
		e.Family("process_resident_memory_bytes", "Resident memory.")(resident * os.Getpagesize())
	}
}

// FileLimit returns how many files this process may have open.
func FileLimit() uint64 {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // leaves it zero if it fails
	return limit.Cur
}

func folderBytes(dir string) (total int64) {
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		if info, err := file.Info(); err == nil { // else a compaction has just removed it
			total += info.Size()
		}
	}
	return total
}
