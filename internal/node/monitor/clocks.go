package monitor

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// DescribeOffset says how a node's clock stands to the operator's, such as "1.9s behind".
func DescribeOffset(clock recovery.NodeClock) string {
	offset := time.Duration(clock.OffsetMS) * time.Millisecond
	switch {
	case offset < 0:
		return fmt.Sprintf("%v behind", -offset)
	case offset > 0:
		return fmt.Sprintf("%v ahead", offset)
	}
	return "in step"
}

// wrongClockConcern names the nodes whose clocks have a veto.
// If none has, a block from the future has stopped the signing.
func (s Snapshot) wrongClockConcern() Concern {
	concern := Concern{
		Name:  ClockWrong,
		Text:  "its clock and a beacon node's disagree",
		Fix:   tracker.ClockWrong.Advice().Fix,
		Halts: true,
	}
	var vetoes []string
	for _, clock := range s.Clocks {
		if clock.Vetoes {
			vetoes = append(vetoes, fmt.Sprintf("%s is %s", clock.Node, DescribeOffset(clock)))
		}
	}
	if len(vetoes) > 0 {
		concern.Text += ": " + strings.Join(vetoes, ", ")
		concern.Fix = recovery.ClockAdvice + ". Signing resumes by itself."
	}
	return concern
}

// clockWarnings names the nodes whose clocks hold up the slots, and those that cannot check the operator's clock.
func (s Snapshot) clockWarnings() (warnings []Concern) {
	warn := func(name ConcernName, node, what, fix string) {
		warnings = append(warnings, Concern{Name: name, Text: fmt.Sprintf("beacon node %s %s", node, what), Fix: fix})
	}
	for _, clock := range s.Clocks {
		if clock.Delays && !clock.Vetoes {
			delay := time.Duration(clock.DelayMS) * time.Millisecond
			what := fmt.Sprintf("holds up each slot by %v: its clock is behind", delay)
			warn(SlowNodeClock, clock.Node, what, recovery.ClockAdvice+".")
		}
		if clock.Undated && !clock.Untrusted {
			warn(NodeClockUnread, clock.Node, "sends no Date header of its own, so it cannot check our clock",
				"Let the header through any proxy.")
		}
	}
	for _, node := range s.Beacons {
		if node.DateCached {
			warn(NodeClockUnread, node.Address, beacon.CachedDateCause, beacon.CachedDateCure)
		}
		if node.DateReplaced {
			warn(NodeClockUnread, node.Address, beacon.ReplacedDateCause, beacon.ReplacedDateCure)
		}
	}
	return warnings
}

// ClockOf returns how a node's clock stands to the operator's.
// found is false if the node has not lately sent a Date header.
func (s Status) ClockOf(node beacon.Health) (clock recovery.NodeClock, found bool) {
	i := slices.IndexFunc(s.Clocks, func(c recovery.NodeClock) bool { return c.ID == node.ID && !c.Undated })
	if i < 0 {
		return clock, false
	}
	return s.Clocks[i], true
}

func (e exposition) nodeClocks(s Status) {
	write := func(name, help string, value func(recovery.NodeClock) any) {
		sample := e.family("splitkey_beacon_node_clock_"+name, help)
		for i, node := range s.Beacons {
			if clock, found := s.ClockOf(node); found {
				sample(value(clock), "node", node.Address, "place", fmt.Sprint(i+1))
			}
		}
	}
	write("offset_seconds", "How far the beacon node's clock is ahead of ours, or behind if negative.",
		func(c recovery.NodeClock) any { return float64(c.OffsetMS) / 1000 })
	write("delay_seconds", "For how long the beacon node's clock held up the last slot.",
		func(c recovery.NodeClock) any { return float64(c.DelayMS) / 1000 })
	write("veto", "1 while the beacon node's clock is so far from ours that nothing is signed.",
		func(c recovery.NodeClock) any { return c.Vetoes })
}
