package chainlog

import "slices"

// The properties of openings.
const (
	// oneOpening: all readers that take an opening take the same record.
	oneOpening = "one_opening"
	// seesOpening: once any reader takes an opening, no reader goes on as if the pool had not migrated.
	seesOpening = "sees_opening"
	// passesStrangers: no stranger stops a reader. Nor does a former guardian, unless it has signed a takeover.
	passesStrangers = "passes_strangers"

	opensPastAThief = "goal: the lane opens after a former guardian's record"
)

// lineages is one lane, with a reader for each entry of a forked old log. Every guardian that the pool ever had writes
// any opening, in any order, and restored witnesses sign any entry as the end. The zero value of each switch is the rule.
type lineages struct {
	ownGuardianOnly  bool // a reader minds only the openings of its own guardian
	anyLineage       bool // an opening counts although it leaves its lineage out
	skipsTakeovers   bool // a reader does not mind an endorsed takeover in a lineage
	trustsOwnBranch  bool // a reader whose log has a takeover does not mind the branch that this has dropped
	skipsEarlierEnd  bool // a reader does not mind a signed end that its log has gone past
	mindsFormer      bool // a reader minds each opening of a former guardian
	mindsSharedLinks bool // a reader minds what its guardian has signed, although its own log has that too
}

// branchEntry is an entry of the old log, with the guardian after it.
type branchEntry struct {
	parent, guardian int
	takeover         bool
}

const (
	noEntry   = -1
	aStranger = -1
)

var forkedLog = [...]branchEntry{
	{noEntry, 0, false},
	{0, 0, false}, // new witnesses
	{1, 1, false},
	{2, 2, false},
	{1, 0, true}, // drops both changes of guardian
	{4, 3, false},
	{2, 1, true},  // goes back to the first branch
	{3, 0, false}, // goes back to the first guardian
	{5, 2, false}, // replaces a guardian that came after a takeover
}

// logHas reports whether the log that ends in an entry has one that matches.
func logHas(end int, matches func(at int) bool) bool {
	return end != noEntry && (matches(end) || logHas(forkedLog[end].parent, matches))
}

func hasTakenOver(end, guardian int) bool {
	return logHas(end, func(at int) bool { return forkedLog[at].takeover && forkedLog[at].guardian == guardian })
}

// laneOpening names an end that the witnesses have signed, or noEntry for one that is made up.
type laneOpening struct {
	signer, end int
	lineageTo   int // the entry up to which it shows the changes of guardian and the takeovers
}

type lineageState struct {
	opened, stopped [len(forkedLog)]bool // by the reader's last entry
	passedThief     [len(forkedLog)]bool
	stoppedInVain   bool
}

func (lineages) start() lineageState { return lineageState{} }

func (m lineages) steps(s lineageState, take func(lineageState, label)) {
	step := stepsFrom(s, take)
	for signer := aStranger; signer <= 3; signer++ {
		for end := noEntry; end < len(forkedLog); end++ {
			for lineageTo := range forkedLog {
				read := func(s *lineageState) { m.read(s, laneOpening{signer, end, lineageTo}) }
				step(read, "guardian %d opens after entry %d, with the lineage of entry %d", signer, end, lineageTo)
			}
		}
	}
}

func (m lineages) read(s *lineageState, o laneOpening) {
	for reader, last := range forkedLog {
		byOwn := o.signer == last.guardian
		byFormer := !byOwn && logHas(reader, func(at int) bool { return forkedLog[at].guardian == o.signer })
		switch {
		case s.opened[reader] || s.stopped[reader]:
		case byOwn && o.end == reader && (o.lineageTo == reader || m.anyLineage):
			s.opened[reader] = true
		case m.minds(reader, o):
			s.stopped[reader] = true
			isOurs := logHas(reader, func(at int) bool { return at == o.lineageTo }) && !hasTakenOver(reader, o.signer)
			isForged := byFormer && o.end == noEntry && isOurs
			s.stoppedInVain = s.stoppedInVain || o.signer == aStranger || isForged
		case byFormer:
			s.passedThief[reader] = true
		}
	}
}

// minds reports whether a reader must reckon that another has taken an opening.
func (m lineages) minds(reader int, o laneOpening) bool {
	own := forkedLog[reader].guardian
	switch {
	case logHas(reader, func(at int) bool { return at == o.end }):
		return o.signer == forkedLog[o.end].guardian && !m.skipsEarlierEnd
	case o.signer != forkedLog[o.lineageTo].guardian, m.ownGuardianOnly && o.signer != own:
		return false
	}
	mayHaveGoneOn := func(guardian int) bool {
		return guardian == own || hasTakenOver(reader, guardian) && !m.trustsOwnBranch
	}
	return m.mindsFormer || mayHaveGoneOn(o.signer) || logHas(o.lineageTo, func(at int) bool {
		entry := forkedLog[at]
		if entry.parent == noEntry || logHas(reader, func(ours int) bool { return ours == at }) && !m.mindsSharedLinks {
			return false
		}
		signer := forkedLog[entry.parent].guardian
		return (entry.takeover || entry.guardian != signer) && mayHaveGoneOn(signer) || entry.takeover && !m.skipsTakeovers
	})
}

func (lineages) broken(s lineageState) []string {
	opened, unaware, pastAThief := 0, false, false
	for reader := range forkedLog {
		opened += count(s.opened[reader])
		unaware = unaware || !s.opened[reader] && !s.stopped[reader]
		pastAThief = pastAThief || s.opened[reader] && s.passedThief[reader]
	}
	return failing(map[string]bool{
		oneOpening:      opened > 1,
		seesOpening:     unaware && slices.Contains(s.opened[:], true),
		passesStrangers: s.stoppedInVain,
		opensPastAThief: pastAThief,
	})
}
