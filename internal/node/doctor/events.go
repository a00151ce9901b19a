package doctor

import (
	"context"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/eth/beacon"
)

// events checks that each healthy node's event stream announces a block promptly.
// The running operator's word is taken where it has one. Otherwise the check waits for a block.
func (e *exam) events(ctx context.Context, healthy []reading) {
	found := make([]beacon.Events, len(healthy))
	errs := make([]error, len(healthy))
	var unknown []int
	for i, r := range healthy {
		found[i] = e.eventsSeenByOperator(r.name)
		if found[i] == beacon.EventsUnknown {
			unknown = append(unknown, i)
		}
	}
	if len(unknown) > 0 && !e.Quick {
		longest := 2 * healthy[0].chain.SlotLength
		if e.Progress != nil {
			e.Progress(fmt.Sprintf("Waiting up to %v for a block, to see whether its event comes promptly.", longest))
		}
		ctx, cancel := context.WithTimeout(ctx, longest+timeout)
		defer cancel()
		fanout.Over(len(unknown), len(unknown), func(k int) {
			i := unknown[k]
			found[i], errs[i] = healthy[i].client.ProbeEvents(ctx, healthy[i].chain)
		})
	}

	for i, r := range healthy {
		switch {
		case e.operatorSays("late_events", r.name):
		case errs[i] != nil:
			e.note(Warning, "Let /eth/v1/events through any proxy, or every attestation is late.", "%v", errs[i])
		case found[i] == beacon.EventsLate:
			e.note(Warning, beacon.LateEventsCure, "%s %s", r.name, beacon.LateEventsCause)
		case found[i] == beacon.EventsPrompt:
			e.note(Healthy, "", "%s announces its blocks promptly", r.name)
		case !e.Quick:
			e.note(Warning, "Ask again once the chain has blocks.", "%s had no new block to check by", r.name)
		}
	}
}

// eventsSeenByOperator returns what the running operator knows of the stream of the one node with this name.
func (e *exam) eventsSeenByOperator(name string) beacon.Events {
	if e.live == nil {
		return beacon.EventsUnknown
	}
	var seen []beacon.Events
	for _, node := range e.live.Beacons {
		if node.Address == name {
			seen = append(seen, node.Events)
		}
	}
	if len(seen) != 1 {
		return beacon.EventsUnknown // two nodes may be on one host
	}
	return seen[0]
}
