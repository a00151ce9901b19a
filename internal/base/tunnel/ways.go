package tunnel

import (
	"maps"
	"slices"
	"time"
)

// Ways returns, for each tunnel, the forwarders through which it gets answers.
// Our other forwarders may have no line to that tunnel's other end.
func (e *Endpoint) Ways() (all [][]Key) {
	e.mu.Lock()
	tunnels := slices.Collect(maps.Values(e.tunnels))
	e.mu.Unlock()
	for _, c := range tunnels {
		if ways := c.waysAmong(e.Carrier.Relays(c.other.Key)); len(ways) > 0 {
			all = append(all, ways)
		}
	}
	return all
}

// WaysTo is Ways for the tunnels to one party together.
func (e *Endpoint) WaysTo(other Key) (ways []Key) {
	e.mu.Lock()
	tunnels := slices.Collect(maps.Values(e.tunnels))
	e.mu.Unlock()
	for _, c := range tunnels {
		if c.other.Key == other {
			ways = append(ways, c.waysAmong(e.Carrier.Relays(other))...)
		}
	}
	slices.SortFunc(ways, func(a, b Key) int { return slices.Compare(a[:], b[:]) })
	return slices.Compact(ways)
}

func (c *Conn) waysAmong(forwarders []Key) (ways []Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed || c.nextNumber < scoutEvery { // a young tunnel has yet to try the others
		return nil
	}
	now := time.Now()
	for _, forwarder := range forwarders {
		if p := c.paths[forwarder]; p != nil && p.measured && p.stalledFor(now) < c.endpoint.Timeout {
			ways = append(ways, forwarder)
		}
	}
	return ways
}
