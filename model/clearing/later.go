package clearing

// resumesAlone: with no command and D silent, A, B and C come to sign again, or to hand over at one watermark.
const resumesAlone = "resumes_alone"

// later is a committee with rules that the product does not have. They let members that have missed a watermark's epoch
// hand over at a later one, with no hot key. With no switch set, it has today's rules.
type later struct {
	committee
	unlogged   bool // a member in doubt hands over for the next epoch with no entry, and its fellows may follow
	onWord     bool // the witnesses log the next watermark on the word of f+1 members that cannot sign
	wordOfPeer bool // a member that can sign gives that word too, if another says that it cannot
}

// steps adds nothing for a member's word, since a committee's log may get the next watermark at any time.
func (l later) steps(s committeeState, take func(committeeState, label)) {
	l.committee.steps(s, take)
	watermark := s.epoch + 1
	if !l.unlogged || s.epoch == l.epochs || s.shown&span(0, s.epoch) == 0 {
		return
	}
	for i := range l.honest().all {
		if m := s.members[i]; !m.cleared && l.inDoubt(s, m, s.shown) {
			next := s
			next.logged |= one(watermark) // so that it can have a certificate; no witness shows it
			next.members[i].handed |= one(watermark)
			if m.under(watermark) {
				next.members[i].limit = watermark
			}
			take(next, label{format: "%s hands over at %d, which the log lacks", who: one(i), a: watermark})
		}
	}
}

func (l later) broken(s committeeState) []string {
	broken := l.committee.broken(s)
	stuck := 3 - l.heal(s, true, false).size()
	// This takes for granted that the witnesses decide the entry. All three then hand over: see poolCanFinish.
	isLogged := l.onWord && (stuck >= 2 || l.wordOfPeer)
	if stuck > 0 && !isLogged && l.certified(s) == 0 && !s.shown.has(s.epoch+1) {
		broken = append(broken, resumesAlone)
	}
	return broken
}
