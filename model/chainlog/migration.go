package chainlog

import "slices"

// The properties of a migration. noOverlap and keepsHistory are among them.
const (
	// keepsEntries: the lane begins with each entry that 2f+1 witnesses had while they ran the old program.
	keepsEntries = "keeps_entries"
	// sameEnd: each reader goes on from the entry that the opening names.
	sameEnd = "same_end"
	// canMigrate: whatever has happened, the lane can still be opened.
	canMigrate = "can_migrate"
	// canRestart: whatever has happened, the members can still get a view of a start.
	canRestart = "can_restart"

	movesOnTheLane = "goal: a key moves in the old log, and then on the lane"
)

// migrations is one imported key of a pool whose operators upgrade in any order.
//
// Of four witnesses one lies: it votes for all, signs any end, and shows nothing. The hot key may keep a decided entry to
// itself, or show it to anybody at any time. A thief of the guardian sends any opening that counts. The first members are
// no witnesses, and act as one. A restore takes their limit and any part of their old log.
// The zero value of each switch is the rule.
type migrations struct {
	signsWhileOld  bool // a witness says where its log ends while it can still vote
	fewEnds        bool // f+1 witnesses' ends open the lane
	ownEnd         bool // a reader goes on from its own last entry
	pastALock      bool // the command does not mind a lock that names the key
	haltsNothing   bool // a key that the guardian accepts in spite of such a lock signs on
	viewsAnyLog    bool // a member that cannot explain an opening takes a view all the same
	opensAgain     bool // an opening counts after one that its reader cannot explain
	viewsUnopened  bool // before the opening, a member takes a view by its copy of the old log
	dropsHistories bool // the lane begins with no histories
	ignoresFloor   bool // a member hands over although its own certificate lies over the lane's history
	liftsFence     bool // a move for which nobody shows a handover is in no view until it is certified on the lane
	closesByVote   bool // the old witnesses must decide the end
}

type oldEntry int8

const (
	undrawn oldEntry = iota
	otherEntry
	moveEntry
	historyEntry
)

const (
	oldHeights = 2
	// honestQuorum is how many honest witnesses make 2f+1 with the liar.
	honestQuorum = 2
)

type oldWitness struct {
	upgraded       bool
	height, locked int8
	heightWhileOld int8
	signed         [oldHeights + 1]bool // the ends
}

type migrationState struct {
	entries   [oldHeights + 1]oldEntry // by height
	witnesses [3]oldWitness

	opened, byThief bool
	reopened        bool // for readers who lack the entry that has changed the guardian or the witnesses
	resumed         bool // the opening has made the move a switch of the lane
	halted          bool // the guardian has accepted a doubt about the key's holders
	end             int8

	upgraded, limit bool // the first members
	height          int8 // in their old log's file
	floor           bool // their certificate has the later history

	oldMoved, laneMoved bool // certified
	oldSigns            bool // the first members do, after either
	underHistory        bool
	otherEnd            bool
}

func (migrations) start() migrationState { return migrationState{} }

func (s migrationState) witnessesThat(do func(oldWitness) bool) (number int) {
	for _, w := range s.witnesses {
		number += count(do(w))
	}
	return number
}

func (s migrationState) decided(height int8) bool {
	return s.witnessesThat(func(w oldWitness) bool { return max(w.locked, w.height) >= height }) >= honestQuorum
}

func (s migrationState) has(kind oldEntry, upTo int8) bool {
	return slices.Contains(s.entries[:upTo+1], kind)
}

func (m migrations) steps(s migrationState, take func(migrationState, label)) {
	step := stepsFrom(s, take)
	m.witnessSteps(s, step)
	m.memberSteps(s, step)
	if m.opensAgain && s.opened && s.has(otherEntry, s.end) {
		step(func(s *migrationState) { s.reopened = true }, "a restored folder, beside restored witnesses, opens the lane again")
	}
	for end := range int8(oldHeights + 1) {
		if !s.opened {
			m.openings(s, end, step)
		}
	}
}

func (m migrations) witnessSteps(s migrationState, step stepper[migrationState]) {
	for i, w := range s.witnesses {
		settled := func(change func(*migrationState, *oldWitness)) func(*migrationState) {
			return func(s *migrationState) {
				w := &s.witnesses[i]
				if change(s, w); !w.upgraded {
					w.heightWhileOld = w.height
				}
				w.signed[w.height] = w.upgraded || m.signsWhileOld
			}
		}
		step(settled(func(_ *migrationState, w *oldWitness) { w.upgraded = true }), "witness %d upgrades", i)
		next := w.height + 1
		if next > oldHeights {
			continue
		}
		if s.decided(next) {
			step(settled(func(_ *migrationState, w *oldWitness) { w.height = next }), "witness %d gets entry %d", i, next)
		}
		for _, kind := range []oldEntry{otherEntry, moveEntry, historyEntry} {
			isNew := s.entries[next] == undrawn && (kind == otherEntry || !s.has(kind, w.height))
			if !w.upgraded && (isNew || s.entries[next] == kind) {
				vote := func(s *migrationState, w *oldWitness) { s.entries[next], w.locked = kind, next }
				step(settled(vote), "witness %d commits entry %d, of kind %d", i, next, kind)
			}
		}
	}
}

func (m migrations) openings(s migrationState, end int8, step stepper[migrationState]) {
	needed := honestQuorum - count(m.fewEnds)
	if m.closesByVote {
		if s.decided(end) && s.witnessesThat(func(w oldWitness) bool { return !w.upgraded }) >= needed {
			step(func(s *migrationState) { s.opened, s.end = true, end }, "the witnesses close the log after entry %d", end)
		}
		return
	}
	if s.witnessesThat(func(w oldWitness) bool { return w.signed[end] }) < needed {
		return
	}
	step(func(s *migrationState) { s.opened, s.end, s.byThief = true, end, true }, "a thief opens the lane after entry %d", end)
	// A lock on a history halts nothing.
	raisesNoDoubt := func(w oldWitness) bool {
		return w.signed[end] && w.height == end && (m.pastALock || !s.locksAMove(w, end))
	}
	if s.witnessesThat(raisesNoDoubt) >= needed {
		step(func(s *migrationState) { s.opened, s.end, s.resumed = true, end, s.has(moveEntry, end) && !s.limit }, "the guardian opens the lane after entry %d", end)
	}
	if s.witnessesThat(func(w oldWitness) bool { return w.signed[end] && w.height == end }) >= needed {
		step(func(s *migrationState) { s.opened, s.end, s.halted = true, end, !m.haltsNothing }, "the guardian accepts the key, after entry %d", end)
	}
}

func (s migrationState) locksAMove(w oldWitness, after int8) bool {
	return w.locked > after && s.entries[w.locked] == moveEntry
}

// view returns the last entry of the old log that the members' view of a start shows, if they can have one.
func (m migrations) view(s migrationState) (upTo int8, showsLane, exists bool) {
	switch {
	case !s.upgraded:
		return 0, false, false
	case s.opened && s.height >= s.end:
		return s.end, true, true
	case s.reopened && !s.has(otherEntry, s.height):
		return s.height, false, true
	case s.opened:
		return s.height, false, m.viewsAnyLog
	}
	return s.height, false, m.viewsUnopened
}

func (m migrations) memberSteps(s migrationState, step stepper[migrationState]) {
	step(func(s *migrationState) { s.upgraded = true }, "the first members upgrade")
	if next := s.height + 1; next <= oldHeights && s.decided(next) {
		step(func(s *migrationState) {
			if s.height = next; !s.upgraded {
				s.floor = s.floor || s.entries[next] == historyEntry
			}
		}, "they get entry %d", next)
	}
	if !s.upgraded && s.has(moveEntry, s.height) {
		step(func(s *migrationState) { s.limit, s.oldMoved = true, true }, "they hand over by the old log")
	}
	for height := range s.height + 1 {
		// A history from after the end is only in the members' certificates. The model loses none of those.
		restore := func(s *migrationState) {
			s.upgraded, s.limit, s.height = true, false, height
		}
		step(restore, "they are restored with %d entries, and run the new program", height)
	}
	upTo, showsLane, exists := m.view(s)
	if showsLane && s.halted {
		return
	}
	fenced := s.has(moveEntry, upTo) && (!m.liftsFence || !s.resumed)
	if exists && !s.limit && !fenced && (s.oldMoved || s.laneMoved) && (!showsLane || !s.laneMoved) {
		step(func(s *migrationState) { s.oldSigns = true }, "their views clear them, and they sign")
	}
	if !showsLane {
		return
	}
	if m.ownEnd && s.height != s.end {
		step(func(s *migrationState) { s.otherEnd = true }, "they fold the lane from their own last entry")
	}
	logged := s.has(historyEntry, s.end)
	if logged || !s.floor || m.ignoresFloor {
		lost := (logged || s.floor) && (!logged || m.dropsHistories)
		step(func(s *migrationState) { s.laneMoved, s.limit, s.underHistory = true, true, lost }, "a switch on the lane is certified")
	}
}

// restarts holds if the members have a view, or may have been replaced.
func (m migrations) restarts(s migrationState) bool {
	_, _, exists := m.view(s)
	return exists || s.has(moveEntry, oldHeights)
}

func (m migrations) broken(s migrationState) []string {
	acknowledged := s.witnessesThat(func(w oldWitness) bool { return w.heightWhileOld > s.end }) >= honestQuorum
	return failing(map[string]bool{
		noOverlap:      s.oldSigns && !s.byThief, // who can also vouch
		keepsHistory:   s.underHistory,
		keepsEntries:   s.opened && acknowledged,
		sameEnd:        s.otherEnd,
		movesOnTheLane: s.oldMoved && s.laneMoved,
	})
}
