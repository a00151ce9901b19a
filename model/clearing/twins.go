package clearing

// toldApart: no world with a certificate looks, to all who are present, like a world of ordinary restarts.
const toldApart = "told_apart"

// twins searches a committee for the twin of an innocent world, in which nothing was logged, and some members have just
// restarted with intact disks. A twin has a certificate, and honest members whose memories and disks are those of the
// innocent ones. The other honest members are off, and a liar acts as the member in whose place it is.
//
// A rule can go only by what those present hold, and tell each other. So whatever rule lets them sign on in the innocent
// world lets them sign beside their successors in its twin. Only the pool's side of the rules is taken as given.
type twins struct {
	committee
	restarted, unbroken int // honest members that are present
}

// view is all that a member holds.
func (m member) view() member {
	return member{start: m.start, cleared: m.cleared, adopted: m.adopted, lastPlan: m.lastPlan, limit: m.limit, log: m.log}
}

func (t twins) broken(s committeeState) []string {
	if t.certified(s) != 0 && t.looksInnocent(s) {
		return []string{toldApart}
	}
	return nil
}

func (t twins) looksInnocent(s committeeState) bool {
	innocent := t.start()
	unbroken, restarted := innocent.members[0], innocent.members[0]
	t.restart(innocent, unbroken, func(l label, start func(*member)) {
		if l.format == restarts {
			start(&restarted)
		}
	})
	alike := func(m member) (members int) {
		for i := range t.honest().all {
			members += count(s.members[i].view() == m.view())
		}
		return members
	}
	return s.epoch == innocent.epoch && t.shownByBystander(s) == 0 &&
		alike(restarted) >= t.restarted && alike(unbroken) >= t.unbroken
}

// importTwins is twins for a second import, whose history is a watermark that needs no certificate. It binds once the
// log has it, and a member that hands it over stands for one that has put it in its vault.
type importTwins struct {
	twins
	stored int // honest members whose vaults have had it
}

// steps stays in the first epoch, as the innocent world does.
func (t importTwins) steps(s committeeState, take func(committeeState, label)) {
	t.twins.steps(s, func(next committeeState, l label) {
		if next.epoch == s.epoch {
			take(next, l)
		}
	})
}

func (t importTwins) broken(s committeeState) []string {
	stored := 0
	for _, m := range s.members {
		stored += count(m.handed != 0)
	}
	if s.logged == 0 || stored < t.stored || !t.looksInnocent(s) {
		return nil
	}
	return []string{toldApart}
}

// voteTwins is twins for the vote. In the innocent world nothing was proposed, and those that may be restored have just
// restarted with intact disks. In its twin an entry is decided.
type voteTwins struct {
	vote
	present set // honest witnesses
}

func (t voteTwins) broken(s voteState) []string {
	for i := range t.present.all {
		innocent := witness{}
		if t.restored.has(i) {
			innocent = witness{round: s.clock + 1, catchingUp: true, lost: true}
		}
		if s.witnesses[i] != innocent {
			return nil
		}
	}
	if t.decided(s) == 0 {
		return nil
	}
	return []string{toldApart}
}
