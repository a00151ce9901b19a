package monitor

import (
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/beacon"
)

// This file finds the concerns about clocks.

// describeOffset says how a node's clock stands to the operator's, such as "1.9s behind".
func describeOffset(clock recovery.NodeClock) string {
	offset := time.Duration(clock.OffsetMS) * time.Millisecond
	switch {
	case offset < 0:
		return fmt.Sprintf("%v behind", -offset)
	case offset > 0:
		return fmt.Sprintf("%v ahead", offset)
	}
	return "in step"
}

// clockWrong names each node whose clock has a veto. If none has, a block from the future has stopped the signing.
func clockWrong(r *review) (concerns []Concern) {
	if !r.ClockWrong {
		return nil
	}
	const text = "its clock and a beacon node's disagree"
	for _, clock := range r.Clocks {
		if clock.Vetoes {
			concerns = append(concerns, Concern{
				Node: clock.Node,
				Text: fmt.Sprintf("%s: %s is %s", text, clock.Node, describeOffset(clock)),
				Fix:  r.clockFix(clock) + " Signing resumes by itself.",
			})
		}
	}
	if len(concerns) > 0 {
		return concerns
	}
	const fix = "Check the time service here and on the machine of each beacon node. Signing resumes by itself."
	return one(fix, text+": a node has shown a block from the future, or has not told the time again")
}

func slowNodeClock(r *review) (concerns []Concern) {
	for _, clock := range r.Clocks {
		if clock.Delays && !clock.Vetoes {
			what := fmt.Sprintf("holds up each slot by %v: its clock is behind",
				time.Duration(clock.DelayMS)*time.Millisecond)
			concerns = append(concerns, aboutNode(clock.Node, what, r.clockFix(clock)))
		}
	}
	return concerns
}

func nodeClockJumps(r *review) (concerns []Concern) {
	const what = "has a clock that keeps jumping, and each jump costs us as much as a restart"
	const fix = "Check its time service, and any balancer before it. Or end its URL with " + beacon.ClockOffMark +
		" and reload."
	for _, clock := range r.Clocks {
		if clock.Jumps {
			concerns = append(concerns, aboutNode(clock.Node, what, fix))
		}
	}
	return concerns
}

// clockFix says which clock to fix, where a node's clock and ours differ.
// The other nodes and the peers are the judges.
func (s Status) clockFix(differing recovery.NodeClock) string {
	var withUs, withNode *beacon.Health
	for _, node := range s.Beacons {
		clock, found := s.ClockOf(node)
		switch {
		case !found || clock.ID == differing.ID || clock.Untrusted:
		case !clock.Vetoes && !clock.Delays:
			if withUs == nil || withUs.Local {
				withUs = &node
			}
		case (clock.OffsetMS > 0) == (differing.OffsetMS > 0):
			withNode = &node
		}
	}

	const mendOurs = "So this machine's clock is likely the wrong one: check its time service."
	mendTheirs := fmt.Sprintf("set the clock of %s right, or end that node's URL with %s and reload.",
		differing.Node, beacon.ClockOffMark)
	switch {
	case s.PeersAheadMS != 0 && (s.PeersAheadMS > 0) == (differing.OffsetMS > 0):
		return "Most peers' clocks differ from ours in the same way. " + mendOurs
	case withUs != nil && withUs.Local:
		return fmt.Sprintf("Our clock agrees with %s, but that node is on this machine and shares it. "+
			"If `date` here shows the true time, %s", withUs.Address, mendTheirs)
	case withUs != nil:
		return fmt.Sprintf("Our clock agrees with %s. So %s", withUs.Address, mendTheirs)
	case withNode != nil:
		return fmt.Sprintf("The clock of %s differs from ours in the same way. %s", withNode.Address, mendOurs)
	}
	return "No other node can say which clock is right. If `date` here shows the true time, " + mendTheirs +
		" If not, check this machine's time service."
}

func nodeClockUnread(r *review) (concerns []Concern) {
	for _, clock := range r.Clocks {
		isCached := func(node beacon.Health) bool { return node.ID == clock.ID && node.DateCached }
		if clock.Undated && !clock.Untrusted && !slices.ContainsFunc(r.Beacons, isCached) {
			const what = "sends no Date header, so it cannot check our clock"
			concerns = append(concerns, aboutNode(clock.Node, what, "Let the header through any proxy."))
		}
	}
	for _, node := range r.Beacons {
		if node.DateCached {
			concerns = append(concerns, aboutNode(node.Address, beacon.CachedDateCause, beacon.CachedDateCure))
		}
		if node.DateReplaced {
			concerns = append(concerns, aboutNode(node.Address, beacon.ReplacedDateCause, beacon.ReplacedDateCure))
		}
	}
	return concerns
}

func peerClocks(r *review) []Concern {
	const fix = "Check the time service here and on the beacon node's machine, which may share a wrong clock."
	ahead := time.Duration(r.PeersAheadMS) * time.Millisecond
	if ahead < 0 {
		return one(fix, "most peers' clocks are %v behind its own, or their frames take that long", -ahead)
	}
	return when(ahead > 0, fix, "most peers' clocks are %v ahead of its own", ahead)
}

// ClockConcerns returns what an operator would say of these nodes' clocks. It is for nodes that no operator reads.
func ClockConcerns(nodes []beacon.Health, clocks []recovery.NodeClock) []Concern {
	r := new(review)
	r.Beacons = nodes
	r.Clocks = clocks
	r.ClockWrong = slices.ContainsFunc(clocks, func(c recovery.NodeClock) bool { return c.Vetoes })
	for _, c := range catalogue {
		switch c.name {
		case "clock_wrong", "slow_node_clock", "node_clock_jumps", "node_clock_unread":
			r.runCheck(c)
		}
	}
	return r.Concerns()
}

// describeClock says how a node's clock stands to the operator's, or why that is not known.
func (s Status) describeClock(node beacon.Health) string {
	clock, found := s.ClockOf(node)
	switch {
	case node.DateReplaced:
		return "its clock cannot be read through nginx"
	case node.DateCached:
		return "its clock cannot be read through a cache"
	case !found:
		return "its clock has not been read"
	case clock.Untrusted:
		return "its clock is " + describeOffset(clock) + ", and is turned off"
	}
	return "its clock is " + describeOffset(clock)
}

// ClockOf returns how a node's clock stands to the operator's.
// found is false unless the node's own Date header has lately reached the operator.
func (s Status) ClockOf(node beacon.Health) (clock recovery.NodeClock, found bool) {
	i := slices.IndexFunc(s.Clocks, func(c recovery.NodeClock) bool { return c.ID == node.ID && !c.Undated })
	if i < 0 || node.DateReplaced || node.DateCached {
		return clock, false
	}
	return s.Clocks[i], true
}
