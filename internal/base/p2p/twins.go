package p2p

// hasTwins tells whether one incarnation has answered a ping that was sent after
// another had linked. After a restart none can, whatever was still under way.
func (p *peer) hasTwins() bool {
	for i, older := range p.links {
		for _, newer := range p.links[i+1:] {
			if !older.retired && !newer.retired && older.incarnation != newer.incarnation && older.aliveAt >= newer.serial {
				return true
			}
		}
	}
	return false
}

// reviewTwins logs a change, and has each link told of it.
func (p *peer) reviewTwins() {
	twins := !p.closed() && p.hasTwins()
	if twins && !p.twins {
		p.mesh.log.Error("TWO PROCESSES HOLD ONE OPERATOR'S IDENTITY: it counts as Byzantine until its owner stops one", "peer", p.ID)
	} else if p.twins && !twins {
		p.mesh.log.Info("only one process holds the operator's identity again", "peer", p.ID)
	}
	p.twins = twins
	for _, l := range p.links {
		l.wakeWriter()
	}
}

// noteTwinReport records what the peer says about our own identity.
func (l *link) noteTwinReport(reported bool) {
	if reported && !l.reportsTwin {
		l.peer.mesh.warnSparingly("A PEER SAYS THAT A SECOND PROCESS HOLDS OUR IDENTITY: one peer may be lying, "+
			"but if the status lists several, find the other process and stop it now", "reporter", l.peer.ID)
	}
	l.reportsTwin = reported
}
