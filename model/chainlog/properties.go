package chainlog

const (
	// noOverlap: no generation signs in or after an epoch in which a later one, or the owner after a stop, has.
	noOverlap = "no_overlap"
	// oneSuccessor: no generation has certificates for two successors.
	oneSuccessor = "one_successor"
	// keepsHistory: once a second import is done, nothing is signed under its history.
	keepsHistory = "keeps_history"

	// finishesAlone: once the chain finalises, the newest generation comes to sign. No command runs, the guardian does
	// nothing, and the liars are silent.
	finishesAlone = "finishes_alone"
	// needsNoFinality: with no switch in the log, all members can restart and sign on while the chain does not finalise.
	needsNoFinality = "needs_no_finality"
	// needsNoNode: with no switch in the log, all can restart with this epoch's reading on their disks, and sign on
	// without another.
	needsNoNode = "needs_no_node"
	// outlastsAStall: the same as needsNoFinality, with a switch that is not final. The rules break it.
	outlastsAStall = "outlasts_a_stall"
)

func (w world) broken(s state) (broken []string) {
	fails := func(property string, condition bool) {
		if condition {
			broken = append(broken, property)
		}
	}
	fails(noOverlap, s.signers&(1<<s.newest-1) != 0)
	fails(oneSuccessor, s.rivals)
	for g := range w.switches {
		c := s.certificates[g]
		done := c.to == reimport && c.watermark <= s.now && w.certifiedUpTo(s, g)
		if logged := s.log.changes[g]; w.onlyLogsHistory {
			done = logged.to == reimport && s.log.isFinal(g) && w.firstEpoch(logged) <= s.now
		}
		fails(keepsHistory, done && s.now < history && s.signers != 0)
		fails(stopIsCertified, c.to == stop && g == w.switches-1)
		fails(secondImportSigns, c.to == reimport && s.signers>>(g+1) != 0)
	}
	fails(lastGenerationSigns, s.signers>>w.switches != 0)
	if w.safetyOnly {
		return broken
	}

	fails(finishesAlone, !w.heals(s))
	if s.log.changes[0].to == 0 {
		fails(needsNoFinality, !w.signsAfterRestarts(s, func(s state, m member) bool {
			return w.clearsHonestly(s, m, 0, true)
		}))
		fails(needsNoNode, s.log.reach == s.now-finalityLag && !w.signsAfterRestarts(s, func(s state, m member) bool {
			return w.clearsHonestly(s, m, 0, false)
		}))
	} else if w.wantsStalls && !s.log.isFinal(0) {
		fails(outlastsAStall, !w.signsAfterRestarts(s, func(s state, m member) bool {
			return w.clearsHonestly(s, m, 0, true)
		}))
	}
	return broken
}

func (w world) certifiedUpTo(s state, generation int) bool {
	for g := range generation {
		if s.certificates[g].to == 0 {
			return false
		}
	}
	return true
}

// signsAfterRestarts restarts all members, and asks whether they plan in each of the next epochs, with the chain as it is.
func (w world) signsAfterRestarts(s state, allowed func(state, member) bool) bool {
	for i := range w.seats {
		s.members[i].start = s.now
	}
	for range 2 * lead {
		s = w.nextEpoch(s)
		for _, m := range s.members[:len(w.seats)] {
			if !w.mayPlan(s, m, 0) || !allowed(s, m) {
				return false
			}
		}
	}
	return true
}

// heals lets the chain finalise, and the honest members do what the rules say. It counts no liar, and no
// certificate that exists already, since a liar may be the only one to have it.
func (w world) heals(s state) bool {
	clear(s.certificates[:])
	for range lead + 2*w.switches + history {
		s.log.reach = max(s.log.reach, s.now-finalityLag)
		newest := 0
		for g := range w.switches {
			if s.log.changes[g].to != 0 && s.log.changes[g].to != withheld {
				newest = g + 1
			}
			handovers := 0
			for i := range w.seats {
				if to, due := w.mayHandOver(s, g); due {
					s = w.handOver(s, i, g, to)
					handovers += count(s.members[i].promises[g].handed&(1<<to) != 0)
				}
			}
			if handovers >= w.quorum() {
				s.certify(g, certificate{s.log.changes[g].to, s.now + 1})
			}
		}
		s = w.nextEpoch(s)
		if w.signsHonestly(s, newest) && s.now > w.epochs+lead {
			return true
		}
	}
	return false
}

func (w world) signsHonestly(s state, generation int) bool {
	if generation > 0 {
		to := s.log.changes[generation-1].to
		if to == madeUp || to == first && generation == 1 && s.dropped {
			return false
		}
		if to == stop || generation == w.switches {
			return w.inService(s, generation)
		}
	}
	planners := 0
	for _, m := range s.members[:len(w.seats)] {
		planners += count(w.mayPlan(s, m, generation) && w.clearsHonestly(s, m, generation, true))
	}
	return planners >= w.quorum()
}
