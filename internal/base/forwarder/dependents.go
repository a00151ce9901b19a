package forwarder

import (
	"maps"
	"slices"
)

// A forwarder cannot see whether its callers have other forwarders. So each says in its pings whether it needs this one.

// need is the body of a caller's ping.
type need byte

const (
	needNone need = 0 // it can be called, has no tunnel, or has another way for each
	needSole need = 1
)

// soleForwarders returns the forwarder of each pool in which we have a line to just one.
func (r *roster) soleForwarders() map[[32]byte]Key {
	r.mu.Lock()
	defer r.mu.Unlock()
	sole, lines := map[[32]byte]Key{}, map[[32]byte]int{}
	for _, key := range r.live.Load().forwarders {
		c := r.candidates[key]
		if c == nil {
			continue
		}
		for _, pool := range c.pools {
			sole[pool] = key
			if lines[pool]++; lines[pool] > 1 {
				delete(sole, pool)
			}
		}
	}
	return sole
}

// needs returns what we say to each forwarder. If we can be called we need none, since a hidden peer calls us.
func (n *Node) needs() map[Key]need {
	needs := map[Key]need{}
	if n.Hidden() && n.tunnels.Tunnels() > 0 {
		for _, key := range slices.AppendSeq(n.tunnels.SoleRelays(), maps.Values(n.roster.soleForwarders())) {
			needs[key] = needSole
		}
	}
	return needs
}

func (n *Node) pingForwarders() {
	needs := n.needs()
	for key, l := range n.roster.live.Load().byForwarder {
		l.ping(needs[key])
	}
}

// notePing is for the forwarder's end.
func (l *line) notePing(body []byte) {
	if len(body) > 0 {
		l.canDoWithout.Store(need(body[0]) == needNone)
	}
}

// dependents returns the sorted names of the operators that have sent packets through us, and may have no other way.
func (n *Node) dependents() (names []string) {
	var keys []Key
	n.server.mu.Lock()
	for key, g := range n.server.guests {
		if slices.ContainsFunc(g.lines, func(a attached) bool { return a.carries.Load() && !a.canDoWithout.Load() }) {
			keys = append(keys, key)
		}
	}
	n.server.mu.Unlock()
	n.roster.mu.Lock()
	defer n.roster.mu.Unlock()
	for _, key := range keys {
		if name, isOperator := n.roster.names[key]; isOperator { // otherwise it is a pool's command
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
