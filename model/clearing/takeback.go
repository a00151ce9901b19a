package clearing

import "slices"

// committeeStops: in the second epoch after the first member has taken its clearing back, the old shares sign nothing,
// and that lasts.
const committeeStops = "committee_stops"

// takeBack begins where rule 2's assumption has failed. The members are back from disks of before a handover, the
// witnesses had lost its watermark, and all were cleared. Now that entry turns up, at each member in its own time.
// Each has looked at it by the end of the epoch after the first did. Members restart at any time, also from a disk
// of before they looked, and may get the entry only then.
type takeBack struct {
	liar  bool // D reports a plan in every epoch, and signs
	ahead bool // all have started in the first epoch, and the watermark is for the second

	slowFellows bool // the others may take any time to look

	noTakingBack     bool
	noHoldOff        bool // the fellows' plans count at once
	nextEpochIsNew   bool // a watermark for the epoch after the start is taken for a new one
	anyPlanEndsDoubt bool // also one that was written without the entry
	dropEndsDoubt    bool // a takeover drops the entry, and the doubt goes with it
}

const takeBackEpochs = 5

type wronglyCleared struct {
	// In memory.
	start     uint8
	cleared   bool
	takenBack uint8 // the epoch, or 0
	// On the disk.
	hasEntry bool
	lastPlan uint8
	standing bool // the last plan counts as one of a cleared member
	knew     bool // its writer had the entry
}

type takeBackState struct {
	epoch, firstLook uint8
	members          [4]wronglyCleared
}

func (t takeBack) honest() set { return span(0, uint8(3-count(t.liar))) }

func (t takeBack) canonical(s takeBackState) takeBackState {
	key := func(m wronglyCleared) int {
		flags := count(m.cleared) | count(m.hasEntry)<<1 | count(m.standing)<<2 | count(m.knew)<<3
		return int(m.start)<<12 | int(m.takenBack)<<8 | int(m.lastPlan)<<4 | flags
	}
	slices.SortFunc(s.members[:t.honest().size()], func(a, b wronglyCleared) int { return key(a) - key(b) })
	return s
}

func (t takeBack) start() takeBackState {
	s := takeBackState{epoch: 1}
	for i := range t.honest().all {
		s.members[i] = wronglyCleared{start: uint8(count(t.ahead)), cleared: true, lastPlan: 1, standing: true}
	}
	return t.plan(s)
}

func (t takeBack) plan(s takeBackState) takeBackState {
	for i := range t.honest().all {
		if m := &s.members[i]; m.cleared && m.start < s.epoch {
			m.start, m.lastPlan, m.standing, m.knew = 0, s.epoch, true, m.hasEntry
		}
	}
	return s
}

// planners counts those of some honest members whose plan for this epoch counts, and the liar.
func (t takeBack) planners(s takeBackState, among set) int {
	planners := count(t.liar)
	for i := range among.all {
		m := s.members[i]
		planners += count(m.lastPlan == s.epoch && (m.cleared || m.standing))
	}
	return planners
}

// look gives the entry to a member that runs. If the watermark's epoch has yet to begin, no plan was wrong, and the
// member is only in doubt from then on.
func (t takeBack) look(m *wronglyCleared, epoch uint8) {
	m.hasEntry = true
	switch {
	case t.noTakingBack, t.nextEpochIsNew && m.start <= 1:
	case t.ahead && epoch == 1:
		m.cleared = false
	default:
		m.cleared, m.standing, m.takenBack = false, false, epoch
	}
}

func (t takeBack) steps(s takeBackState, take func(takeBackState, label)) {
	allHaveIt := true
	for i := range t.honest().all {
		m := s.members[i]
		allHaveIt = allHaveIt && m.hasEntry
		change := func(format string, do func(*wronglyCleared)) {
			next := s
			do(&next.members[i])
			if next.firstLook == 0 && next.members[i].hasEntry {
				next.firstLook = s.epoch
			}
			take(t.plan(next), label{format: format, who: one(i)})
		}
		restart := func(m *wronglyCleared) { m.start, m.cleared, m.takenBack = s.epoch, false, 0 }
		change(restarts, restart)
		if !m.hasEntry && m.cleared {
			change("%s looks at the entry", func(m *wronglyCleared) { t.look(m, s.epoch) })
		}
		if !m.knew {
			change("%s starts with a plan of before it looked, and gets the entry", func(m *wronglyCleared) {
				m.hasEntry, m.standing = true, true
				restart(m)
			})
		}
		endsDoubt := m.standing && m.takenBack == 0 && (m.knew || t.anyPlanEndsDoubt)
		if !m.cleared && (!m.hasEntry || endsDoubt || m.takenBack != 0 && t.dropEndsDoubt) {
			change("the witnesses clear %s", func(m *wronglyCleared) { m.cleared = true })
		}
		heedsPlans := m.takenBack == 0 || s.epoch > m.takenBack+1 || t.noHoldOff
		if !m.cleared && m.start < s.epoch && heedsPlans && t.planners(s, t.honest()&^one(i)) >= quorum {
			change("its fellows clear %s", func(m *wronglyCleared) { m.cleared = true })
		}
	}
	if s.epoch < takeBackEpochs && (allHaveIt || s.firstLook == 0 || s.epoch == s.firstLook || t.slowFellows) {
		next := s
		next.epoch++
		take(t.plan(next), label{format: "epoch %[2]d begins", a: next.epoch})
	}
}

func (t takeBack) broken(s takeBackState) []string {
	if s.firstLook != 0 && s.epoch >= s.firstLook+2 && t.planners(s, t.honest()) >= quorum {
		return []string{committeeStops}
	}
	return nil
}
