package p2p

// hasTwins reports whether two processes hold p's identity.
// The proof is that one incarnation answered a ping that we sent after another incarnation had linked.
// A plain restart never gives that proof, whatever frames were still under way.
func (p *peer) hasTwins() bool {
	for i, older := range p.links {
		for _, newer := range p.links[i+1:] {
			if !older.retired && !newer.retired &&
				older.incarnation != newer.incarnation && older.aliveAt >= newer.serial {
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
		p.network.log.Error("TWO PROCESSES HOLD ONE OPERATOR'S IDENTITY: "+
			"it counts as Byzantine until its owner stops one", "peer", p.ID)
	} else if p.twins && !twins {
		p.network.log.Info("only one process holds the operator's identity again", "peer", p.ID)
	}
	p.twins = twins
	for _, l := range p.links {
		l.wakeWriter()
	}
}

func (n *network) ReportsTwin() bool {
	return n.heardOfTwin.Load() && len(n.Stats().SelfTwinReporters) > 0
}

// noteTwinReport records what the peer says about our own identity.
func (l *link) noteTwinReport(reported bool) {
	if reported && !l.reportsTwin {
		l.peer.network.heardOfTwin.Store(true)
		l.peer.network.warnings.warn(l.peer.network.log,
			"A PEER SAYS THAT A SECOND PROCESS HOLDS OUR IDENTITY: one peer may be lying, "+
				"but if the status lists several, find the other process and stop it now", "reporter", l.peer.ID)
	}
	if l.reportsTwin != reported {
		l.reportsTwin = reported
		l.peer.network.announceChange()
	}
}
