package chainlog

import (
	"cmp"
	"fmt"
	"slices"
)

// node is what a member's beacon node and execution node may do. Any of them may also be silent.
type node uint8

const (
	// stale: a true answer of any age. A head may also be one that a reorg of up to two epochs has dropped.
	stale node = iota
	// deadFork: what it calls final is final, but its head may lack anything. That head is fresh, and not busy.
	deadFork
	// busyFork: the same, with blocks in half of the slots. That takes luck, or a leak of days.
	busyFork
	// lying: anything, also a final switch that the chain never had.
	lying
)

// seat says what can happen to an honest member. Each can restart at any time.
type seat struct {
	node     node
	restored bool // it can start from any image of its disk
	oldImage bool // also from one that has the program from before the migration
	lingers  bool // it is no witness, begins with the old program although the lane is open, and is always cleared on that
}

// world is one key of one pool. The zero value of each switch is the rule.
//
// The same members sit in every generation, and each generation has its own plans and limits. No slashing store joins
// them, so that is as hard as disjoint committees. A signature needs f+1 honest writers of the epoch's plan, as package
// recovery proves, so the model has only the writing of plans. A member is cleared as soon as any readings allow it.
type world struct {
	f            int
	seats        []seat // the other members, up to 3f+1, lie
	epochs       epoch  // the last one
	lastRecord   epoch  // the last epoch in which a record is included
	switches     int
	orders       []sharing
	thief        bool
	expires      bool // new members drop the pending shares of a switch that has not landed
	stopDrops    bool // and those of a switch whose place a stop has taken
	fastFinality bool // the chain may finalise an epoch sooner than Ethereum does today
	safetyOnly   bool
	wantsStalls  bool // also checks outlastsAStall
	merges       bool // merges past start epochs, which is exact only under the rules
	migrates     bool // the members begin with the old program, and are the old log's witnesses

	// The log.
	hashOnly      bool // the contract has only hashes, and bodies come from the writer
	guardianVoids bool // the guardian voids a record whose body nobody shows
	guardianDrops bool // a new hot key drops the thief's switches, as a takeover does
	garbageHalts  bool // readers stop at a record that they cannot read
	lastWins      bool // a second switch for one generation takes the place of the first
	noProof       bool // a switch needs no proof by the key
	noExpiry      bool
	dropsByClock  bool // a pending share is dropped by the clock, and not by a final reading
	dropsAtHead   bool // a stop that is not final drops it
	shortLead     bool // the first epoch is B+3

	// The readings.
	anyReading    bool // a reading of any age clears
	onlyFirstAsks bool // the same, for every generation but the first
	reachesOneFar bool // a final reading counts for one epoch more
	startOnly     bool // it need cover only the start epoch
	oldHead       bool // a head from before the start epoch counts
	sparseHead    bool // a head counts though it is not busy
	mixedReading  bool // the reach is the finalised block's, and the word is that of a head which may be older
	alone         bool // a member's own view clears it
	fewPeers      bool // it takes the words of 2f-1 others
	allPeers      bool // or of 2f+1 others
	earlyPlans    bool // the others' plans for the start epoch clear
	noHead        bool // only final readings count
	alwaysReads   bool // a running member needs a fresh reading for each epoch

	// The handover.
	noCertificate bool // the successors begin at the first epoch, on the log alone
	actsOnHead    bool // a member hands over for a switch that is not final
	handsAlone    bool // or that no other member calls final
	handsEarly    bool // or before the epoch that precedes the first
	noLimit       bool // it relies on its readings, and stores no limit
	anySuccessor  bool // it does not remember to whom it has handed over
	signsLate     bool // it signs the first epoch after that has begun
	oneWatermark  bool // it signs no later one
	skipsOwn      bool // it hands over a generation that has no certificate

	// The migration.
	opensEarly bool // the lane takes switches while an old witness still runs the old program

	// A second import.
	onlyLogsHistory bool // it takes no handover, and is done once it is final
	forgetsHistory  bool // the next generation does not inherit the history
}

const maxSeats = 5

// promise is a member's part in the end of one generation.
type promise struct {
	limit epoch   // on the disk: the first epoch for which it plans nothing, or 0
	to    sharing // on the disk
	// Since the start.
	cleared bool
	// What any image has done in this epoch.
	planned bool
	handed  uint8 // a set of sharings, for the next epoch
	late    bool  // with signsLate: for the first epoch
}

type member struct {
	start    epoch
	old      bool // it runs the old program
	promises [maxSwitches]promise
}

type certificate struct {
	to        sharing // or 0
	watermark epoch
}

type state struct {
	now          epoch
	log          poolLog
	members      [maxSeats]member
	certificates [maxSwitches]certificate // the earliest, by the generation that each ends
	rivals       bool                     // one generation has certificates for two successors
	dropped      bool                     // the pending shares of the first writer's first switch
	newest       int8                     // the newest generation that has been able to sign
	signers      uint8                    // the generations that have been able to sign in this epoch
}

// quiet is the last epoch in which nothing can be final, so that all starts up to it are alike.
const quiet = finalityLag

func (w world) quorum() int { return 2*w.f + 1 }
func (w world) liars() int  { return 3*w.f + 1 - len(w.seats) }

func (w world) start() state {
	s := state{now: quiet}
	for i := range w.seats {
		s.members[i].start = quiet - 1
		s.members[i].old = w.migrates || w.seats[i].lingers
	}
	s.log.opened = !w.migrates
	return w.settle(s)
}

// covered is the last epoch up to which a reading of the epochs before reach shows every first epoch.
func (w world) covered(reach epoch) epoch {
	return w.firstEpoch(change{included: reach}) - 1 + epoch(count(w.reachesOneFar))
}

// ends reports whether a reading of the epochs before reach leaves open that a generation ends by the given epoch.
func (w world) ends(l poolLog, generation int, reach, by epoch) bool {
	for g, c := range l.changes {
		// A body that is withheld may be any switch.
		if (g == generation || c.hidden) && c.to != 0 && c.included < reach && w.firstEpoch(c) <= by {
			return true
		}
	}
	return l.halted && by > lead
}

// finalView: a final reading, of any age and from any disk, gives a view of a start that shows no switch.
func (w world) finalView(s state, m member, generation int, reach epoch) bool {
	needed := m.start + 1 - epoch(count(w.startOnly))
	if w.alwaysReads {
		needed = s.now
	}
	fresh := w.covered(reach) >= needed || w.anyReading || w.onlyFirstAsks && generation > 0
	return fresh && !w.ends(s.log, generation, reach, needed)
}

// headView: a busy head of the start epoch or later gives such a view. A head of epoch H is sure to have
// only the records before H-2.
func (w world) headView(s state, m member, generation int) bool {
	return !w.noHead && !w.ends(s.log, generation, m.start-2-epoch(count(w.oldHead)), m.start+1)
}

// clearsHonestly is the start check, with nodes that are current, and with no help from a liar.
func (w world) clearsHonestly(s state, m member, generation int, heads bool) bool {
	hasView := w.finalView(s, m, generation, s.log.reach) || heads && w.headView(s, m, generation)
	return hasView && len(w.seats)-1 >= w.peers()
}

// peers is how many other members must give the word of a member's own view.
func (w world) peers() int {
	if w.alone {
		return 0
	}
	return 2*w.f - count(w.fewPeers) + count(w.allPeers)
}

// inService reports whether a generation is over its watermark and its history.
func (w world) inService(s state, generation int) bool {
	if generation == 0 {
		return true
	}
	c := s.certificates[generation-1]
	if w.noCertificate && s.log.isFinal(generation-1) {
		logged := s.log.changes[generation-1]
		c = certificate{logged.to, w.firstEpoch(logged)}
	}
	for g := range generation {
		inherited := g == generation-1 || !w.forgetsHistory
		if s.certificates[g].to == reimport && inherited && s.now < history {
			return false
		}
	}
	return c.to != 0 && c.watermark <= s.now
}

func (w world) mayPlan(s state, m member, generation int) bool {
	limit := m.promises[generation].limit
	return m.start < s.now && (limit == 0 || s.now < limit) && w.inService(s, generation)
}

// mayView reports whether any reading from a member's disk or nodes shows no switch, for the start of the one that asks.
func (w world) mayView(s state, i int, asker member, generation int) bool {
	switch n := w.seats[i].node; {
	case n == lying, n == busyFork && !w.noHead, n == deadFork && w.sparseHead:
		return true
	case w.mixedReading && w.covered(s.log.reach) > asker.start:
		return true
	}
	for reach := range s.log.reach + 1 {
		if w.finalView(s, asker, generation, reach) {
			return true
		}
	}
	return w.headView(s, asker, generation)
}

// mayClear is the start check. The old program goes by its witnesses, of which only liars and old programs answer.
func (w world) mayClear(s state, i, generation int) bool {
	m := s.members[i]
	agree, witnesses := w.liars(), w.liars()
	for j, other := range s.members[:len(w.seats)] {
		witnesses += count(other.old)
		switch {
		case j == i:
		case other.old: // its plan stands for its view
			agree += count(other.promises[generation].planned && max(m.start, other.start) < s.now)
		default:
			agree += count(w.mayView(s, j, m, generation))
		}
	}
	if m.old {
		return w.seats[i].lingers || witnesses >= w.quorum()
	}
	return agree >= w.peers() && w.mayView(s, i, m, generation)
}

// settle has each member plan, and notes each signature and certificate that the liars can then complete.
func (w world) settle(s state) state {
	for g := range w.switches {
		planners, late := w.liars(), w.liars()
		var handovers [withheld + 1]int
		for i := range w.seats {
			p := &s.members[i].promises[g]
			p.cleared = p.cleared || w.mayClear(s, i, g)
			p.planned = p.planned || p.cleared && w.mayPlan(s, s.members[i], g)
			planners += count(p.planned)
			late += count(p.late)
			for to := range handovers {
				handovers[to] += count(p.handed&(1<<to) != 0)
			}
		}
		if planners >= w.quorum() {
			s.signs(g)
			for i := range w.seats {
				// Cleared by plans: 2f+1 others plan an epoch after its start, or it is a planner, and cleared already.
				p := &s.members[i].promises[g]
				p.cleared = p.cleared || s.members[i].start < s.now || w.earlyPlans
				p.planned = true // further plans change nothing
			}
		}
		for to, honest := range handovers {
			if honest+w.liars() >= w.quorum() {
				s.certify(g, certificate{sharing(to), s.now + 1})
			}
		}
		for i := range w.seats {
			s.members[i].promises[g].handed &^= 1 << s.certificates[g].to // further handovers change nothing
		}
		if c := s.log.changes[g]; late >= w.quorum() {
			s.certify(g, certificate{c.to, w.firstEpoch(c)})
		}
	}
	// Nothing ends the last generation, and the owner of a stopped key obeys only its history.
	for g := 1; g <= w.switches; g++ {
		if (g == w.switches || s.certificates[g-1].to == stop) && w.inService(s, g) {
			s.signs(g)
		}
	}
	return s
}

func (s *state) signs(generation int) {
	s.signers |= 1 << generation
	s.newest = max(s.newest, int8(generation))
}

func (s *state) certify(generation int, c certificate) {
	switch earlier := &s.certificates[generation]; {
	case earlier.to == 0:
		*earlier = c
	case earlier.to != c.to:
		s.rivals = true
	}
}

func (w world) nextEpoch(s state) state {
	s.now++
	s.signers = 0
	for i := range w.seats {
		for g := range s.members[i].promises {
			p := &s.members[i].promises[g]
			p.planned, p.handed = false, 0
			if p.limit != 0 {
				p.limit = 1 // all limits that have passed are alike
			}
		}
	}
	for g := range s.certificates {
		if s.certificates[g].to != 0 {
			s.certificates[g].watermark = 1
		}
	}
	return s
}

// mayHandOver reports whether a handover is due, for a member whose nodes have told the truth.
func (w world) mayHandOver(s state, generation int) (sharing, bool) {
	c := s.log.changes[generation]
	due := w.firstEpoch(c) <= s.now+1 || w.handsEarly
	if w.oneWatermark {
		due = w.firstEpoch(c) == s.now+1
	}
	skipped := c.to == withheld || c.to == reimport && w.onlyLogsHistory
	return c.to, c.to != 0 && due && !skipped && (s.log.isFinal(generation) || w.actsOnHead)
}

// faultyWords is how many members can call a word final that is not.
func (w world) faultyWords() int {
	n := w.liars()
	for _, seat := range w.seats {
		n += count(seat.node == lying)
	}
	return n
}

// handOver stores the limit and the successor, and signs the watermark of the next epoch.
func (w world) handOver(s state, i, generation int, to sharing) state {
	p := &s.members[i].promises[generation]
	if s.members[i].old {
		return s
	}
	if generation > 0 && !w.skipsOwn && (s.certificates[generation-1].to == 0 || s.certificates[generation-1].watermark > s.now) {
		return s
	}
	if p.to != 0 && p.to != to {
		return s
	}
	if p.limit == 0 && !w.noLimit {
		p.limit = s.now + 1
	}
	if !w.anySuccessor {
		p.to = to
	}
	p.handed |= 1 << to
	return s
}

func (w world) steps(s state, take func(state, label)) {
	if s.now < w.epochs {
		take(w.settle(w.nextEpoch(s)), func() string { return fmt.Sprintf("epoch %d begins", s.now+1) })
	}
	w.chainSteps(s, take)
	if !s.log.opened && (w.opensEarly || !slices.ContainsFunc(s.members[:], func(m member) bool { return m.old })) {
		next := s
		next.log.opened = true
		take(next, say("the guardian opens the lane"))
	}
	if w.mayDropPending(s) {
		next := s
		next.dropped = true
		take(next, say("the new members drop their pending shares of move 1"))
	}
	for i := range w.seats {
		step := func(next state, format string, args ...any) {
			if next != s {
				take(w.settle(next), func() string { return string(rune('A'+i)) + fmt.Sprintf(format, args...) })
			}
		}
		for g := range w.switches {
			if to, due := w.mayHandOver(s, g); due {
				step(w.handOver(s, i, g, to), " hands generation %d over to %v", g, to)
				if w.signsLate && w.firstEpoch(s.log.changes[g]) <= s.now {
					next := w.handOver(s, i, g, to)
					next.members[i].promises[g].late = true
					step(next, " signs the first epoch of %v late", to)
				}
			}
			for _, to := range w.orders {
				if w.seats[i].node == lying && (w.handsAlone || w.faultyWords() >= w.quorum()) {
					step(w.handOver(s, i, g, to), " hands generation %d over to %v, on its node's word", g, to)
				}
			}
		}
		if s.now == quiet && w.seats[i].node != lying && !w.migrates {
			continue
		}
		next := s
		next.members[i].start = s.now
		for g := range w.switches {
			next.members[i].promises[g].cleared = false
		}
		step(next, " restarts")
		if other := next; s.members[i].old {
			other.members[i].old = false
			step(other, " is upgraded")
		} else if w.seats[i].oldImage {
			other.members[i].old = true
			for g := range w.switches {
				p := &other.members[i].promises[g]
				p.limit, p.to = 0, 0
			}
			step(other, " is restored, with the old program")
		}
		// An image may lack any of the limits. One with a later limit would refuse more than one with none.
		for lost := 1; lost < 1<<w.switches && w.seats[i].restored; lost++ {
			image := next
			for g := range w.switches {
				if p := &image.members[i].promises[g]; lost&(1<<g) != 0 {
					p.limit, p.to = 0, 0
				}
			}
			if image != next {
				step(image, " is restored, from before its handover")
			}
		}
	}
}

// mayDropPending: a pending share goes once a final reading shows that its switch has expired unused, or a stop in its place.
func (w world) mayDropPending(s state) bool {
	landed := s.log.isFinal(0) && s.log.changes[0].to == first
	expired := s.log.reach > expiry || w.dropsByClock && s.now > expiry+lead
	stopped := s.log.changes[0].to == stop && (s.log.isFinal(0) || w.dropsAtHead)
	return !s.dropped && (w.expires && expired || w.stopDrops && stopped) && !landed
}

func (w world) canonical(s state) state {
	for i := range w.seats {
		// A member that no view clears has a switch before it. Once a reorg drops that, any start is cleared.
		if w.merges && s.members[i].start < s.now {
			s.members[i].start = s.now - 1
		}
	}
	key := func(m member) (k uint64) {
		k = uint64(m.start)<<1 | uint64(count(m.old))
		for _, p := range m.promises {
			k = k<<19 | uint64(count(p.cleared))<<18 | uint64(p.limit)<<13 | uint64(p.to)<<10 | uint64(p.handed)<<2 | uint64(count(p.planned)<<1|count(p.late))
		}
		return k
	}
	for from := 0; from < len(w.seats); {
		to := from + 1
		for to < len(w.seats) && w.seats[to] == w.seats[from] {
			to++
		}
		slices.SortFunc(s.members[from:to], func(a, b member) int { return cmp.Compare(key(a), key(b)) })
		from = to
	}
	return s
}
