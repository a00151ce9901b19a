package tunnel

import (
	"maps"
	"slices"
	"time"
)

// SoleRelays returns each relay that is the only one through which some tunnel gets answers.
// Our other relays may have no line to that tunnel's other end.
func (e *Endpoint) SoleRelays() (sole []Key) {
	e.mu.Lock()
	tunnels := slices.Collect(maps.Values(e.tunnels))
	e.mu.Unlock()
	relays := e.Carrier.Relays()
	for _, c := range tunnels {
		if relay, found := c.soleRelay(relays); found && !slices.Contains(sole, relay) {
			sole = append(sole, relay)
		}
	}
	return sole
}

func (c *Conn) soleRelay(relays []Key) (sole Key, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed || c.nextNumber < scoutEvery { // a young tunnel has yet to try the others
		return sole, false
	}
	for _, relay := range relays {
		if p := c.paths[relay]; p != nil && p.measured && p.stalledFor(time.Now()) < c.endpoint.Timeout {
			if found {
				return sole, false
			}
			sole, found = relay, true
		}
	}
	return sole, found
}
