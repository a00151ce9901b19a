package monitor

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// Concern is something that is wrong with an operator. Every way of asking about the operator gives the same ones.
type Concern struct {
	Name  ConcernName `json:"name"`
	Text  string      `json:"text"`
	Fix   string      `json:"fix"`
	Halts bool        `json:"halts"` // no validator can be counted on to sign here meanwhile
}

// ConcernName is a concern's label in the metrics.
type ConcernName string

// The problems. With any of them an operator is not ready.
const (
	NoChain       ConcernName = "no_chain"
	NoBeaconNode  ConcernName = "no_beacon_node"
	EngineStuck   ConcernName = "engine_stuck"
	UnknownFork   ConcernName = "unknown_fork"
	ClockWrong    ConcernName = "clock_wrong"
	StoreFailing  ConcernName = "store_failing"
	StoreSlow     ConcernName = "store_slow"
	NoLinks       ConcernName = "no_links"
	Alone         ConcernName = "alone"
	Starting      ConcernName = "starting"
	DutiesUnknown ConcernName = "duties_unknown"
	Fenced        ConcernName = "fenced"
)

// The warnings. An operator signs in spite of them.
const (
	ForkAhead       ConcernName = "fork_ahead"
	PeerClocks      ConcernName = "peer_clocks"
	NoLiveness      ConcernName = "no_liveness"
	LateEvents      ConcernName = "late_events"
	Stopping        ConcernName = "stopping"
	StaleSettings   ConcernName = "stale_settings"
	SlowNodeClock   ConcernName = "slow_node_clock"
	NodeClockUnread ConcernName = "node_clock_unread"
	LackingShares   ConcernName = "lacking_shares"
	NeedsBackup     ConcernName = "needs_backup"
)

var (
	problemNames = []ConcernName{NoChain, NoBeaconNode, EngineStuck, UnknownFork, ClockWrong, StoreFailing, StoreSlow, NoLinks, Alone, Starting, DutiesUnknown, Fenced}
	warningNames = []ConcernName{ForkAhead, PeerClocks, NoLiveness, LateEvents, Stopping, StaleSettings, SlowNodeClock, NodeClockUnread,
		LackingShares, NeedsBackup}
)

// status returns the snapshot's status, with the verdict filled in.
func (s Snapshot) status() Status {
	s.Problems, s.Warnings = s.problems(), s.warnings()
	s.Ready = len(s.Problems) == 0
	return s.Status
}

// problems lists why the operator is not ready. A cause comes before what follows from it.
func (s Snapshot) problems() []Concern {
	mendNode := tracker.BeaconNode.Advice().Fix
	if s.NoChainSpec {
		const text = "nobody has confirmed its network's chain spec"
		return []Concern{{NoChain, text, "Run `splitkey chain-spec confirm`. The operator need not be stopped.", true}}
	}
	if !s.Running {
		return []Concern{{NoChain, "it has not learnt its chain from a beacon node yet", mendNode, true}}
	}
	problems := []Concern{}
	halts := func(holds bool, name ConcernName, fix, format string, args ...any) {
		if holds {
			problems = append(problems, Concern{name, fmt.Sprintf(format, args...), fix, true})
		}
	}
	epoch := s.Chain.EpochOf(s.Slot)
	forkErr := s.Chain.CheckFork(epoch)
	inSync := slices.ContainsFunc(s.Beacons, func(h beacon.Health) bool { return h.Problem == "" })
	halts(!inSync, NoBeaconNode, mendNode, "no beacon node is up and in sync")
	halts(inSync && s.NodesSilent, NoBeaconNode, mendNode, "no beacon node has answered /eth/v1/node/syncing in this slot or the last")
	halts(s.lagsBy(time.Second), EngineStuck, "Look at this machine's load. If it lasts, restart the operator.", "the engine is still in slot %d, which is over", s.Slot)
	halts(forkErr != nil, UnknownFork, tracker.UnknownFork.Advice().Fix, "%v", forkErr)
	if s.ClockWrong {
		problems = append(problems, s.wrongClockConcern())
	}
	halts(s.StoreFailing, StoreFailing, tracker.DiskFailed.Advice().Fix, "the slashing store cannot be written")
	halts(s.keepsMissing(tracker.DiskSlow), StoreSlow, tracker.DiskSlow.Advice().Fix, "the slashing store was synced too late for every duty of its last two busy slots")
	unlinked := s.Links.Peers > 0 && s.Links.Linked == 0
	halts(unlinked, NoLinks, tracker.CutOff.Advice().Fix, "it has no link to any peer")
	halts(!unlinked && s.keepsMissing(tracker.CutOff), Alone, tracker.CutOff.Advice().Fix, "no other member took part in any duty of its last two busy slots")
	halts(!s.Placed && !s.ClockWrong, Starting, tracker.Starting.Advice().Fix, "it has not read the time from a beacon node since its start")
	halts(s.Placed && s.StartSlot > 0 && s.Slot <= s.StartSlot, Starting, tracker.Starting.Advice().Fix, "it has just started, and signs from slot %d on", s.StartSlot+1)
	halts(s.DutiesUnknown, DutiesUnknown, mendNode, "no beacon node has named the duties and the source of epoch %d", epoch)
	if s.Fenced > 0 {
		problems = append(problems, Concern{Fenced, fmt.Sprintf("%d of its validators wait behind the fence", s.Fenced), tracker.Fenced.Advice().Fix, false})
	}
	if fork, ahead := s.unknownFork(); ahead && fork.Epoch == epoch+1 { // too near for a warning: an upgrade takes a restart
		problems = append(problems, s.forkConcern(UnknownFork, fork))
	}
	return problems
}

func (s Snapshot) warnings() []Concern {
	warnings := []Concern{}
	if fork, ahead := s.unknownFork(); ahead && fork.Epoch > s.Chain.EpochOf(s.Slot)+1 {
		warnings = append(warnings, s.forkConcern(ForkAhead, fork))
	}
	const fix = "Check the time service here and on the beacon node's machine, which may share a wrong clock."
	switch ahead := time.Duration(s.PeersAheadMS) * time.Millisecond; {
	case ahead > 0:
		warnings = append(warnings, Concern{Name: PeerClocks, Text: fmt.Sprintf("most peers' clocks are %v ahead of its own", ahead), Fix: fix})
	case ahead < 0:
		warnings = append(warnings, Concern{Name: PeerClocks, Text: fmt.Sprintf("most peers' clocks are %v behind its own, or their frames take that long", -ahead), Fix: fix})
	}
	mayAnswer := func(h beacon.Health) bool { return !h.NoLiveness }
	if s.DoppelgangerChecking > 0 && !slices.ContainsFunc(s.Beacons, mayAnswer) {
		text := fmt.Sprintf("%d of its validators wait for a doppelganger check, but every beacon node refuses liveness requests", s.DoppelgangerChecking)
		warnings = append(warnings, Concern{Name: NoLiveness, Text: text, Fix: "To run that check, " + beacon.LivenessAdvice + "."})
	}
	for _, node := range s.Beacons {
		if node.Events == beacon.EventsLate {
			text := fmt.Sprintf("beacon node %s %s; we poll for its head meanwhile", node.Address, beacon.LateEventsCause)
			warnings = append(warnings, Concern{Name: LateEvents, Text: text, Fix: beacon.LateEventsCure})
		}
	}
	if s.Stopping != "" {
		const fix = "Wait four slots at most. A second signal stops it at once."
		warnings = append(warnings, Concern{Name: Stopping, Text: "it was asked to stop: " + s.Stopping, Fix: fix})
	}
	return slices.Concat(warnings, s.clockWarnings(), s.staleSettings(), s.shareWarnings())
}

func (s Snapshot) shareWarnings() (warnings []Concern) {
	if s.Lacking > 0 {
		warnings = append(warnings, Concern{
			Name: LackingShares,
			Text: fmt.Sprintf("it has no share of %d validators that their pool counts on it for", s.Lacking),
			Fix:  "Restore a later backup of keys.vault, or ask the pool to refresh: `splitkey pool status` names them.",
		})
	}
	if s.NeedsBackup {
		warnings = append(warnings, Concern{
			Name: NeedsBackup,
			Text: "its shares have changed since its last backup",
			Fix:  "Run `splitkey backup FILE`, and move that file off this machine.",
		})
	}
	return warnings
}

// staleSettings warns while the last reload has left the configuration file and the settings in force apart.
func (s Snapshot) staleSettings() []Concern {
	switch last := s.LastReload; {
	case last == nil:
	case last.Refused != "":
		const fix = "Mend config.yaml and run `splitkey reload`. A restart with that file may fail."
		return []Concern{{Name: StaleSettings, Text: "its last reload changed nothing: " + last.Refused, Fix: fix}}
	case len(last.NeedRestart) > 0:
		text := "these settings have changed in config.yaml, and need a restart: " + strings.Join(last.NeedRestart, ", ")
		return []Concern{{Name: StaleSettings, Text: text, Fix: "Restart the operator, or undo the change and reload."}}
	}
	return nil
}

// unknownFork returns the first fork in the chain's schedule that we do not sign for, and that is not over.
func (s Snapshot) unknownFork() (fork duty.Fork, found bool) {
	if s.Chain == nil {
		return fork, false
	}
	for _, f := range s.Chain.Forks() {
		if epoch := max(f.Epoch, s.Chain.EpochOf(s.Slot)); s.Chain.CheckFork(epoch) != nil {
			return s.Chain.ForkAt(epoch), true
		}
	}
	return fork, false
}

func (s Snapshot) begins(f duty.Fork) time.Time { return s.Chain.Start(s.Chain.FirstSlot(f.Epoch)) }

func (s Snapshot) forkConcern(name ConcernName, f duty.Fork) Concern {
	text := fmt.Sprintf("all signing stops at %s UTC: %v", s.begins(f).UTC().Format(time.DateTime), s.Chain.CheckFork(f.Epoch))
	return Concern{Name: name, Text: text, Fix: "Upgrade splitkey before then."}
}

// keepsMissing reports whether we did no duty in the last two busy slots, and missed some in each for this reason.
// That is the only sign of a disk that hangs, and of peers that are linked but cannot sign.
func (s Snapshot) keepsMissing(reason tracker.Reason) bool {
	slots := s.Tracker.Slots()
	return len(slots) >= 2 && !slices.ContainsFunc(slots[len(slots)-2:], func(slot tracker.Slot) bool {
		return slot.Signed+slot.Submitted > 0 || slot.Reasons[reason] == 0
	})
}

// lagsBy reports whether the engine is still in a slot that ended over so long ago.
func (s Snapshot) lagsBy(slack time.Duration) bool {
	return s.Chain != nil && s.Slot != 0 && s.Now.After(s.Chain.Start(s.Slot+1).Add(slack))
}

// Texts returns what each concern says.
func Texts(concerns []Concern) (texts []string) {
	for _, c := range concerns {
		texts = append(texts, c.Text)
	}
	return texts
}
