package monitor

import (
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// This file finds the concerns about the chain and the beacon nodes, their clocks apart.

var mendNode = tracker.BeaconNode.Advice().Fix

// dissentFix is wary: to take a node out that rejects a bad chain would have us vote for that chain.
const dissentFix = "See in that node's log whether it rejects blocks. Only if it is stuck, fix it or take it out."

func noChain(r *review) []Concern {
	if r.NoChainSpec {
		const fix = "Run `splitkey chain-spec confirm`. The operator need not be stopped."
		return one(fix, "nobody has confirmed its network's chain spec")
	}
	return when(!r.Running, mendNode, "it has not learnt its chain from a beacon node yet")
}

func noBeaconNode(r *review) []Concern {
	if !slices.ContainsFunc(r.Beacons, beacon.Health.Usable) {
		return one(mendNode, "no beacon node is up and in sync")
	}
	fix := mendNode
	if slices.ContainsFunc(r.Beacons, func(node beacon.Health) bool { return node.DateCached }) {
		fix = beacon.CachedDateCure
	}
	if r.NodesSilent {
		return one(fix, "no beacon node has answered /eth/v1/node/syncing in this slot or the last")
	}
	if r.signedOfLate() {
		return nil
	}
	return oldHead(r)
}

// signedOfLate reports whether we released a partial in one of our last two busy slots, in this epoch or the last.
func (s Snapshot) signedOfLate() bool {
	slots := s.Tracker.Slots()
	return slices.ContainsFunc(slots[max(0, len(slots)-2):], func(slot tracker.Slot) bool {
		return slot.Released > 0 && s.Chain.EpochOf(slot.Slot)+1 >= s.epoch()
	})
}

// oldHead stays silent beside a halt, under which nothing is signed.
func oldHead(r *review) []Concern {
	if r.halted() {
		return nil
	}
	// We keep to the target of a node that dissents, so no fallback makes up for it.
	misleads := func(node beacon.Health) bool { return node.Dissents && node.Stuck(r.Chain, r.Slot) }
	if r.judgesHeads() && slices.ContainsFunc(r.Beacons, misleads) {
		return one(dissentFix, "the beacon node whose target it keeps to has had no block for over an epoch")
	}
	return when(r.nodesStuck(), beacon.StuckCure, "no beacon node that answers has had a block for over an epoch")
}

// nodesStuck reports whether no usable node has a recent head. A head is judged only by a clock that a node agrees with.
func (s Snapshot) nodesStuck() bool {
	follows := func(node beacon.Health) bool { return node.Usable() && !node.Stuck(s.Chain, s.Slot) }
	return s.judgesHeads() && !slices.ContainsFunc(s.Beacons, follows)
}

func (s Snapshot) judgesHeads() bool { return s.Running && s.Placed && !s.ClockWrong }

// indexUnknown stays silent beside a halt, whose fix is the better one.
func indexUnknown(r *review) []Concern {
	const fix = "See in the log why. The node must serve /eth/v1/beacon/states/head/validators, also through any proxy."
	return when(r.LookUpFails && r.Undeposited > 0 && !r.halted(), fix,
		"no beacon node will look up %s, so it cannot sign for any of those that are active",
		counted(r.Undeposited, "validator with no index", "validators with no index"))
}

func dutiesUnknown(r *review) []Concern {
	unknown := r.DutiesUnknown && r.MissingLists == "" // or else the attestations go on
	if r.Omitted > 0 && r.NoAttesters && !unknown {
		return r.omission()
	}
	unknown = unknown && r.Chain.CheckFork(r.epoch()) == nil // at an unknown fork, no node is to blame
	return when(unknown, mendNode, "no beacon node has named the duties and the source of epoch %d", r.epoch())
}

// listMissing stays silent beside a halt, under which no list is of use.
func listMissing(r *review) []Concern {
	const fix = "See in the log what the node answers to /eth/v1/validator/duties. Fix the node or its proxy, or add a fallback."
	return when(r.MissingLists != "" && !r.halted(), fix,
		"no beacon node has named the %s of epoch %d, so those duties are missed; the attestations go on",
		r.MissingLists, r.epoch())
}

// someDutiesUnknown stays silent beside a halt, which an empty list is.
func someDutiesUnknown(r *review) []Concern {
	if r.Omitted == 0 || r.halted() {
		return nil
	}
	return r.omission()
}

func (s Snapshot) omission() []Concern {
	const fix = "Compare the node's answer to /eth/v1/validator/duties/attester with another node's, and look at any proxy."
	return one(fix, "the beacon node names no attestation in epoch %d, nor in the one before, for %s",
		s.epoch(), counted(s.Omitted, "active validator", "active validators"))
}

func (s Snapshot) epoch() duty.Epoch { return s.Chain.EpochOf(s.Slot) }

func nodeUnusable(r *review) (concerns []Concern) {
	const fix = "Check the URL, and that the node and its execution client run and are in sync. " +
		"Or take the node out of `beacon`, and reload."
	for _, node := range r.Beacons {
		switch {
		case node.Dissents:
			concerns = append(concerns, aboutNode(node.Address, node.Cause(), dissentFix))
		case node.Problem != "":
			concerns = append(concerns, aboutNode(node.Address, "cannot be used: "+node.Cause(), fix))
		case node.NoExecution:
			concerns = append(concerns, NoExecution(node.Address))
		case r.judgesHeads() && node.Stuck(r.Chain, r.Slot) && !r.nodesStuck():
			what := fmt.Sprintf("has had no block since slot %d", node.Head)
			concerns = append(concerns, aboutNode(node.Address, what, dissentFix))
		}
	}
	return concerns
}

// NoExecution returns the concern about a node that has lost its execution client.
func NoExecution(node string) Concern {
	concern := aboutNode(node, "says that its execution client is offline, so it can import and build no block",
		"Start that execution client, and see in the node's log that the two connect.")
	concern.Name = "node_unusable"
	return concern
}

func nodeForksDiffer(r *review) (concerns []Concern) {
	for _, node := range r.Beacons {
		if node.OtherForks {
			concerns = append(concerns, OtherForks(node.Address))
		}
	}
	return concerns
}

// OtherForks returns the concern about a node whose forks are not those that the operator goes by:
// the built-in ones, and then those of its first node.
func OtherForks(node string) Concern {
	const what = "has other forks in its schedule than those that we go by"
	concern := aboutNode(node, what, "Upgrade whichever node is out of date.")
	concern.Name = "node_forks_differ"
	return concern
}

// poorBlocksToWarn lets one proposal pass at which a builder was too slow for our node.
const poorBlocksToWarn = 2

func nodeLacksBuilders(r *review) (concerns []Concern) {
	const fix = "Before Gloas, connect the node to a relay. From Gloas on, let it reach the builders in the pool's policy."
	for _, node := range r.Beacons {
		if node.NoBuilder != "" {
			what := "reaches no builder, though a pool wants builders' blocks: " + node.NoBuilder
			concerns = append(concerns, aboutNode(node.Address, what, fix))
		}
	}
	first := slices.IndexFunc(r.Beacons, beacon.Health.Usable)
	if r.PoorBlocks >= poorBlocksToWarn && first >= 0 && r.Beacons[first].NoBuilder == "" {
		what := fmt.Sprintf("lacked the builder's bid that another member had, at our last %d proposals with one", r.PoorBlocks)
		concerns = append(concerns, aboutNode(r.Beacons[first].Address, what, fix))
	}
	return concerns
}

func lateEvents(r *review) (concerns []Concern) {
	for _, node := range r.Beacons {
		if node.Events == beacon.EventsLate {
			what := beacon.LateEventsCause + "; we poll for its head meanwhile"
			concerns = append(concerns, aboutNode(node.Address, what, beacon.LateEventsCure))
		}
	}
	return concerns
}

func noLiveness(r *review) []Concern {
	mayAnswer := func(node beacon.Health) bool { return !node.NoLiveness }
	stuck := r.DoppelgangerChecking > 0 && !slices.ContainsFunc(r.Beacons, mayAnswer)
	return when(stuck, "To run that check, "+beacon.LivenessAdvice+".",
		"%d of its validators wait for a doppelganger check, but every beacon node refuses liveness requests",
		r.DoppelgangerChecking)
}

func atUnknownFork(r *review) []Concern {
	err := r.Chain.CheckFork(r.epoch())
	return when(err != nil, tracker.UnknownFork.Advice().Fix, "%v", err)
}

// unknownForkNext finds a fork that is too near for a warning, since an upgrade takes a restart.
func unknownForkNext(r *review) []Concern {
	fork, found := r.unknownFork()
	if !found || fork.Epoch != r.epoch()+1 {
		return nil
	}
	return []Concern{ComingFork(r.Chain, fork)}
}

func unknownForkAhead(r *review) []Concern {
	fork, found := r.unknownFork()
	if !found || fork.Epoch <= r.epoch()+1 {
		return nil
	}
	return []Concern{ComingFork(r.Chain, fork)}
}

// ComingFork returns the concern about a fork that this build does not sign for.
func ComingFork(c *duty.Chain, f duty.Fork) Concern {
	date := c.Start(c.FirstSlot(f.Epoch)).UTC().Format(time.DateTime)
	return one("Upgrade splitkey before then.", "all signing stops at %s UTC: %v", date, c.CheckFork(f.Epoch))[0]
}

func (s Snapshot) unknownFork() (fork duty.Fork, found bool) {
	if s.Chain == nil {
		return fork, false
	}
	return s.Chain.UnknownFork(s.epoch())
}

func (s Snapshot) begins(f duty.Fork) time.Time { return s.Chain.Start(s.Chain.FirstSlot(f.Epoch)) }

// Finality says whether the chain finalises, going by the source that our beacon node names for votes.
// On a chain that finalises, the source is always the epoch before the target.
type Finality struct {
	Known   bool   `json:"known"` // a node has named the source of this epoch or the last
	Stalled bool   `json:"stalled"`
	Text    string `json:"text"`
}

func (s Snapshot) describeFinality() Finality {
	named := s.NamedSource
	if s.Chain == nil || named == nil || named.Target+1 < s.epoch() {
		return Finality{Text: "not known, since no beacon node has lately named a vote's source"}
	}
	if named.Source+1 < named.Target {
		const text = "the chain does not finalise: in epoch %d, the last justified epoch is %d"
		return Finality{Known: true, Stalled: true, Text: fmt.Sprintf(text, named.Target, named.Source)}
	}
	return Finality{Known: true, Text: fmt.Sprintf("the chain finalises: epoch %d is justified", named.Source)}
}

func noFinality(r *review) []Concern {
	const fix = "Check with another source that this is not only your node's view. " +
		"Until the chain finalises, put off restores, moves and long stops: see docs/troubleshooting.md on finality."
	return when(r.Finality.Stalled, fix, "%s", r.Finality.Text)
}
