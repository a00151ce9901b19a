package p2p

// VersionOf names the earliest version if the peer has several links, as it has for a moment after an upgrade.
func (n *network) VersionOf(id ID) int {
	p := n.peers()[id]
	if p == nil {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	earliest := 0
	for _, l := range p.links {
		if !l.retired && (earliest == 0 || l.version < earliest) {
			earliest = l.version
		}
	}
	return earliest
}
