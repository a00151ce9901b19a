package chainlog

import "fmt"

type epoch = int8

const (
	// finalityLag: in epoch E, the records of epochs before E-2 can be final.
	finalityLag = 2
	// lead: a switch that is included in epoch B has its first epoch at B+4.
	lead = 4
	// expiry is the last epoch in which the chain may include the first writer's first switch.
	expiry = 0
	// history is the first epoch over the history that a second import brings.
	history = 6

	maxSwitches = 3
)

// sharing tells apart the rival successors of one generation.
type sharing uint8

const (
	first    sharing = iota + 1 // a move by one writer
	second                      // a move by another writer, or by a thief that carries out an open mandate
	reimport                    // a second import, with more history
	stop
	madeUp   // a thief's, which nobody holds
	withheld // a bare hash, of garbage; only with hashOnly
)

func (s sharing) String() string {
	return [...]string{"nothing", "move 1", "move 2", "a second import", "a stop", "a made-up sharing", "a bare hash"}[s]
}

// change is a switch that the fold has taken. It ends one generation.
type change struct {
	to       sharing // or 0
	included epoch
	hidden   bool // with hashOnly: the thief shows the body only to whom it likes
}

// poolLog is the fold of the canonical chain.
//
// The records of the epochs before reach are final. Only those of epoch reach are spelled out beside them, and a reorg
// takes those away. Since reach may lag and then catch up at once, that gives every final chain. What a later part of
// the tail adds can only stop a member, so leaving it out hides no signature.
type poolLog struct {
	reach     epoch
	changes   [maxSwitches]change // by the generation that each ends
	newHotKey bool                // the guardian has named one
	opened    bool                // the migration is over
	halted    bool                // only with garbageHalts
}

func (w world) firstEpoch(c change) epoch { return c.included + lead - epoch(count(w.shortLead)) }

func (l poolLog) isFinal(generation int) bool {
	c := l.changes[generation]
	return c.to != 0 && c.included < l.reach
}

// record is what anybody can put on the chain. The contract refuses nothing.
type record struct {
	ends    int // the generation
	to      sharing
	stolen  bool // sealed by the first hot key, which the thief has too
	garbage bool
	hidden  bool
}

// fold applies one record. A record that is not valid is void.
func (w world) fold(l poolLog, r record) poolLog {
	switch {
	case r.stolen && l.newHotKey, !l.opened:
	case r.garbage:
		l.halted = w.garbageHalts
	case r.ends > 0 && (l.changes[r.ends-1].to == 0 || l.changes[r.ends-1].to == stop):
	case l.changes[r.ends].to != 0 && !w.lastWins:
	case r.to == madeUp && !w.noProof:
	case r.to == first && r.ends == 0 && l.reach > expiry && w.expires && !w.noExpiry:
	default:
		l.changes[r.ends] = change{r.to, l.reach, r.hidden}
	}
	return l
}

func (w world) chainSteps(s state, take func(state, label)) {
	with := func(l poolLog, text label) {
		if l != s.log {
			next := s
			next.log = l
			take(w.settle(next), text)
		}
	}
	if s.log.reach < s.now-finalityLag+epoch(count(w.fastFinality)) {
		l := s.log
		l.reach++
		with(l, func() string { return fmt.Sprintf("epoch %d becomes final", s.log.reach) })
	}
	reorged := s.log
	for g, c := range reorged.changes {
		if c.included == reorged.reach {
			reorged.changes[g] = change{}
		}
	}
	with(reorged, say("a reorg drops the tail"))

	if s.log.reach > w.lastRecord {
		return
	}
	include := func(r record, by string) {
		with(w.fold(s.log, r), func() string {
			if r.garbage {
				return "the thief appends garbage"
			}
			return fmt.Sprintf("%s ends generation %d by %v, in a block of epoch %d", by, r.ends, r.to, s.log.reach)
		})
	}
	for g := range w.switches {
		for _, to := range w.orders {
			include(record{ends: g, to: to}, "a writer")
		}
		if w.thief {
			include(record{ends: g, to: second, stolen: true}, "the thief")
			include(record{ends: g, to: madeUp, stolen: true}, "the thief")
		}
		if w.hashOnly {
			include(record{ends: g, to: second, stolen: true, hidden: true}, "the thief, with a withheld body,")
			include(record{ends: g, to: withheld, stolen: true, hidden: true}, "the thief")
		}
	}
	if !w.thief {
		return
	}
	include(record{garbage: true, stolen: true}, "")
	if !s.log.newHotKey {
		with(w.replaceHotKey(s.log), say("the guardian names a new hot key"))
	}
}

// replaceHotKey voids what the old key seals later, and nothing else.
func (w world) replaceHotKey(l poolLog) poolLog {
	l.newHotKey = true
	for g, c := range l.changes {
		if w.guardianVoids && c.hidden || w.guardianDrops && c.to == second {
			clear(l.changes[g:])
			break
		}
	}
	return l
}
