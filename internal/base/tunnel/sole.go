package tunnel

import (
	"maps"
	"slices"
	"time"
)

// SoleRelays returns each forwarder that is the only one through which some tunnel gets answers.
// Our other forwarders may have no line to that tunnel's other end.
func (e *Endpoint) SoleRelays() (sole []Key) {
	e.mu.Lock()
	tunnels := slices.Collect(maps.Values(e.tunnels))
	e.mu.Unlock()
	for _, c := range tunnels {
		if forwarder, found := c.soleForwarder(e.Carrier.Relays(c.other.Key)); found && !slices.Contains(sole, forwarder) {
			sole = append(sole, forwarder)
		}
	}
	return sole
}

func (c *Conn) soleForwarder(forwarders []Key) (sole Key, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed || c.nextNumber < scoutEvery { // a young tunnel has yet to try the others
		return sole, false
	}
	for _, forwarder := range forwarders {
		if p := c.paths[forwarder]; p != nil && p.measured && p.stalledFor(time.Now()) < c.endpoint.Timeout {
			if found {
				return sole, false
			}
			sole, found = forwarder, true
		}
	}
	return sole, found
}
