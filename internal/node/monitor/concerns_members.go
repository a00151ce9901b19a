package monitor

import (
	"fmt"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// This file finds the concerns that involve the other members.

// mostNamed is how many peers one concern names.
const mostNamed = 5

func (s Snapshot) unlinked() bool { return s.Links.Peers > 0 && s.Links.Linked == 0 }

func noLinks(r *review) []Concern {
	const fix = "Let TCP in at the address in our operator record, and out to the peers. " +
		"Then ask whether the peers run. Behind NAT, with an old or restored folder, name a forwarder: see `splitkey serve --help`."
	return when(r.unlinked(), fix, "it has no link to any peer")
}

// alone is the only sign of peers that are linked, but cannot sign.
func alone(r *review) []Concern {
	const text = "no other member took part in any duty of its last two busy slots"
	cutOff := func(slot tracker.Slot) bool { return slot.Done() == 0 && slot.Reasons[tracker.CutOff] > 0 }
	return when(!r.unlinked() && lastTwoAre(r.Tracker.Slots(), cutOff), tracker.CutOff.Advice().Fix, text)
}

// peersHearNothing is the only sign that our frames go nowhere, while the peers' arrive.
func peersHearNothing(r *review) []Concern {
	const fix = "Look for a firewall or a proxy that drops what this machine sends, then restart the operator."
	reporters := r.linkedAmong(r.UnheardBy)
	return when(r.oneIsHonest(reporters), fix, "nothing that it sends arrives at %s", r.nameAll(reporters))
}

func (s Snapshot) linkedAmong(peers []cluster.OperatorID) (linked []p2p.ID) {
	for _, id := range peers {
		if !slices.Contains(s.Links.Unlinked, p2p.ID(id)) {
			linked = append(linked, p2p.ID(id))
		}
	}
	return linked
}

func runsTwice(r *review) []Concern {
	const fix = "Stop one of the two at once, and see that it cannot start again. " +
		"Until then this operator counts as Byzantine."
	return when(r.RunsTwice(), fix, "two processes hold this operator's identity, as seen by %s",
		r.nameAll(r.Links.SelfTwinReporters))
}

func twinReported(r *review) []Concern {
	const fix = "Look for another copy of this folder, and stop it. So few peers may also be lying."
	reporters := r.Links.SelfTwinReporters
	return when(len(reporters) > 0 && !r.RunsTwice(), fix,
		"this operator may run twice, says %s", r.nameAll(reporters))
}

// RunsTwice reports whether an honest peer says that two processes hold our identity.
func (s Snapshot) RunsTwice() bool { return s.oneIsHonest(s.Links.SelfTwinReporters) }

// oneIsHonest reports whether some peers are more than f members of a committee. Fewer must not be able to make us unready.
func (s Snapshot) oneIsHonest(peers []p2p.ID) bool {
	if s.Cluster == nil || len(peers) == 0 {
		return false
	}
	return slices.ContainsFunc(s.Cluster.Validators(), func(v *cluster.Validator) bool {
		reporters := 0
		for _, id := range v.Operators {
			if slices.Contains(peers, p2p.ID(id)) {
				reporters++
			}
		}
		return reporters > v.Committee().F()
	})
}

func peerRunsTwice(r *review) []Concern {
	const fix = "Tell its owner. Until one process stops, that operator counts as Byzantine."
	return when(len(r.Links.Twins) > 0, fix, "two processes hold the identity of %s", r.nameAll(r.Links.Twins))
}

func fenced(r *review) []Concern {
	if r.Fenced == 0 {
		return nil
	}
	return one(r.awaitingPlanFix(), "%d of its validators wait for an epoch plan", r.Fenced)
}

// missingPlanPatience is within how many slots of a start the members that can confirm a plan have done so.
const missingPlanPatience = 3

// awaitingPlanFix says what the missing plans wait for. It suggests a vouch only where waiting has failed, and nobody is away.
func (r *review) awaitingPlanFix() string {
	switch {
	case r.Slot <= r.StartSlot+missingPlanPatience:
		return "Wait a few slots: it signs once 2f+1 other members confirm their plans."
	case r.Uncleared > 0:
		return r.startCheckFix()
	case r.AwaitsPeerClocks:
		return "Fewer than 2f other members are linked, hear us, and have clocks that are not ahead of ours. Mend the links, " +
			"and check the time service here and at the beacon nodes: all of our clocks may be behind."
	case r.NodeSourceLags:
		return "More than f other members name a later source than our beacon node does. " +
			"Compare our node with another: either it lags, or theirs follow another chain. Do not vouch."
	case !r.Finality.Known:
		return "No beacon node has named this epoch's source. " + mendNode
	case !r.Finality.Stalled:
		return "Wait: the chain finalises, so it has a plan in the next epoch at the latest."
	case r.Vouched && !r.refusesVouch() && r.epoch() <= r.Chain.EpochOf(r.StartSlot):
		return "Wait: this disk is vouched for, which gives it a plan from the epoch after its start."
	case len(r.Links.Unlinked) > 0:
		return "The chain does not finalise, so it waits for 2f+1 other members that have a plan. " +
			"Ask these whether they still run: " + r.nameAll(r.Links.Unlinked) + ". If so, fix the links. " +
			"A member that has been down since an earlier epoch comes back with no plan either. " +
			"Then only finality or a vouch helps: read docs/troubleshooting.md on finality."
	}
	const lockedOut = "The chain does not finalise, and every member is linked, but too few report a plan. " +
		"Ask the others what their status says. If they have no plan either, only finality or a vouch helps. "
	switch {
	case r.refusesVouch():
		return lockedOut + vouchElsewhere
	case r.Vouched:
		return lockedOut + "This disk is vouched for, and that was not enough: see docs/troubleshooting.md on finality."
	}
	return lockedOut + "If this data folder was never restored, emptied, copied or run twice, " +
		"`splitkey vouch` ends the wait. Read docs/troubleshooting.md on finality first."
}

const vouchElsewhere = "This store cannot be vouched for. Have a member whose store was never lost run `splitkey vouch`."

// refusesVouch reports whether the slashing store is known to be newer than some shares.
func (r *review) refusesVouch() bool { return r.SetAside != "" || r.VouchRefused > 0 }

func validatorsStopped(r *review) []Concern {
	stopped := r.risk.Stopped - r.risk.StoppedHere
	const fix = "Fix whatever fails here. Then tell the failing members, or their pool."
	return when(stopped > 0 && !r.unlinked(), fix, "%s too many members failing to sign",
		counted(stopped, "validator has", "validators have"))
}

func brink(r *review) []Concern {
	const fix = "Put off any restart until the failing members are back."
	return when(r.risk.Brink > 0, fix, "%s one failure from stopping",
		counted(r.risk.Brink, "validator is", "validators are"))
}

func peersFailing(r *review) []Concern {
	const fix = "Tell their owners, or the pool, whose `splitkey pool scorecard` shows whether others see the same."
	var failing []string
	for _, p := range r.peers {
		if p.Failing() {
			failing = append(failing, fmt.Sprintf("%s is %s", r.nameOf(p.ID), p.state()))
		}
	}
	return when(len(failing) > 0 && !r.unlinked(), fix, "%s failing: %s",
		counted(len(failing), "peer is", "peers are"), firstFew(failing))
}

func (s Snapshot) nameOf(id cluster.OperatorID) string {
	if name := s.Records[id].Name; name != "" {
		return name
	}
	return fmt.Sprint("operator ", id)
}

func (s Snapshot) nameAll(peers []p2p.ID) string {
	var names []string
	for _, id := range peers {
		names = append(names, s.nameOf(cluster.OperatorID(id)))
	}
	return firstFew(names)
}

func firstFew(items []string) string {
	if len(items) <= mostNamed {
		return strings.Join(items, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(items[:mostNamed], ", "), len(items)-mostNamed)
}

func counted(n int, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return fmt.Sprint(n, " ", many)
}
