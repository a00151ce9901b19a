package chainlog

// noConflict: no message of the former generation is slashable beside one that its successors may sign.
const (
	noConflict     = "no_conflict"
	bothSignNearby = "goal: a message just under the watermark is signed, and the handover is certified"
)

// watermarks is one handover, with the sources, targets and slots that members.go leaves out.
//
// A message that the former generation will sign is chosen at the start, so the search covers each. A member's nodes
// name any source, and it remembers none, as after a restore. Its clock is anywhere: all that it keeps over any start
// is its latest epoch, which package recovery provides. A limit is never lost, since members.go covers that.
// The zero value of each switch is the rule.
type watermarks struct {
	anySource     bool // a member signs a source that is not before the target
	lowSource     bool // the watermark's source is W-3
	noSourceFloor bool // the successors heed only the target and the slot
	noSlotFloor   bool // or only the source and the target
	noSlotLimit   bool // the limit binds only votes
	limitsLatest  bool // a member gives a limit for an epoch that it has entered
	movesLimit    bool // each handover replaces the stored limit
}

const lastWatermark = 5

// message is a vote, or a block in its target's first slot.
type message struct {
	chosen, block  bool
	source, target epoch
}

type former struct {
	latest, limit epoch
	signed        bool
	handed        uint8 // a set of epochs
}

type watermarkState struct {
	message message
	members [3]former // and one liar
}

func (watermarks) start() (s watermarkState) {
	for i := range s.members {
		s.members[i].latest = 2
	}
	return s
}

func (m watermarks) eachMessage(do func(message)) {
	for target := epoch(2); target <= lastWatermark; target++ {
		do(message{chosen: true, block: true, target: target})
		for source := range target + epoch(count(m.anySource)) {
			do(message{chosen: true, source: source, target: target})
		}
	}
}

func (m watermarks) steps(s watermarkState, take func(watermarkState, label)) {
	step := stepsFrom(s, take)
	if !s.message.chosen {
		m.eachMessage(func(chosen message) {
			step(func(s *watermarkState) { s.message = chosen }, "the message is %+v", chosen)
		})
		return
	}
	for i, member := range s.members {
		if member.latest < lastWatermark {
			step(func(s *watermarkState) { s.members[i].latest++ }, "%c enters epoch %d", 'A'+i, member.latest+1)
		}
		allowed := member.limit == 0 || member.latest < member.limit || s.message.block && m.noSlotLimit
		if s.message.target == member.latest && allowed {
			step(func(s *watermarkState) { s.members[i].signed = true }, "%c signs it", 'A'+i)
		}
		for w := member.latest + 1 - epoch(count(m.limitsLatest)); w <= min(member.latest+1, lastWatermark); w++ {
			step(func(s *watermarkState) {
				if member.limit == 0 || m.movesLimit {
					s.members[i].limit = w
				}
				s.members[i].handed |= 1 << w
			}, "%c hands over for epoch %d", 'A'+i, w)
		}
	}
}

func (m watermarks) broken(s watermarkState) []string {
	signers, conflict, nearby := 1, false, false
	for _, member := range s.members {
		signers += count(member.signed)
	}
	for w := range epoch(lastWatermark + 1) {
		handovers := 1
		for _, member := range s.members {
			handovers += int(member.handed >> w & 1)
		}
		if signers >= 3 && handovers >= 3 {
			conflict = conflict || m.conflictsOver(w, s.message)
			nearby = nearby || s.message.target == w-1 && s.message.source == w-2
		}
	}
	return failing(map[string]bool{noConflict: conflict, bothSignNearby: nearby})
}

// conflictsOver reports whether the successors may sign anything over an epoch's watermark that is slashable beside
// a message. They may sign in any epoch, since their clocks too are anywhere.
func (m watermarks) conflictsOver(w epoch, old message) (conflict bool) {
	floor := w - 2 - epoch(count(m.lowSource))
	m.eachMessage(func(next message) {
		switch {
		case old.block != next.block:
		case old.block:
			conflict = conflict || old.target == next.target && (next.target >= w || m.noSlotFloor)
		case next.target >= w && (next.source >= floor || m.noSourceFloor):
			surrounds := func(a, b message) bool { return a.source < b.source && b.target < a.target }
			conflict = conflict || old.target == next.target || surrounds(old, next) || surrounds(next, old)
		}
	})
	return conflict
}
