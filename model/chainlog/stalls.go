package chainlog

// A handover needs its switch to be final. So a view that has a switch still clears, if no checkpoint that has the switch
// is justified as of the start epoch. A checkpoint is justified an epoch before it can be final.

// stallRules weaken that rule. The zero value of each switch is the rule.
type stallRules struct {
	noStallView     bool
	oldStall        bool // the beacon node's head may be from before the start epoch
	stallByFinality bool // the switch need only not be final, as of some moment of the start epoch
	stallByOneNode  bool // the execution node's finalised block is enough
	sparseStall     bool // the head need not be busy since the epoch before the start
}

// showsStall reports whether a member's nodes may show that no justified checkpoint has a switch, as of a start's epoch.
func (w world) showsStall(s state, n node, asker member, generation int) bool {
	switch {
	case w.noStallView, w.noHead:
		return false
	case w.oldStall, n == stuckFinal && w.stallByOneNode, n == deadFork && w.sparseStall:
		return true
	case s.finalisedNow && asker.start == s.now && s.log.changes[generation].included == s.log.reach-1:
		return true
	}
	return s.log.changes[generation].to != 0 && !s.log.isFinal(generation)
}
