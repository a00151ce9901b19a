package chainlog

// The properties of copied records, and of the fold's version.
const (
	// onlyOwnCharge: nobody but its holder can use up a hot key's allowance.
	onlyOwnCharge = "only_own_charge"
	// boundedFetch: the bodies that a reader must fetch for one hot key fit its allowance.
	boundedFetch = "bounded_fetch"
	// countsOnce: a record has its effect once.
	countsOnce = "counts_once"
	// landsInTheEnd: whatever strangers do, the writer's records all count once they are sent in their order.
	landsInTheEnd = "lands_in_the_end"
	// buildsAgree: a build that reads on has the same state as every later build.
	buildsAgree = "builds_agree"
	// raiseWaits: no build stops reading before the delay has passed.
	raiseWaits = "raise_waits"

	laterBuildGoesOn = "goal: a record of version 2 counts"
)

// copies has three records of a hot key. The second names the first as its predecessor. The third closes the standing
// rule's moves, so it would count at any time. A stranger copies any of them at any time, also before the original
// lands. The zero value of each switch is the rule.
type copies struct {
	stolen bool // a thief of the hot key also seals bodies of garbage

	chargesCopies bool
	voidIsFree    bool // a void record is not charged
	countsAgain   bool // a copy of a record that has counted is judged like any other
	voidForGood   bool // a body that was void never counts
}

const (
	bodies    = 3
	allowance = bodies
)

type copyState struct {
	charged, counted, voided uint8 // sets of bodies
	spent, fetched           int8
	twice                    bool
}

func (copies) start() copyState { return copyState{} }

func (m copies) steps(s copyState, take func(copyState, label)) {
	step := stepsFrom(s, take)
	for body := range bodies + (allowance+1)*count(m.stolen) {
		step(func(s *copyState) { m.land(s, body) }, "body %d lands", body+1)
	}
}

func (m copies) land(s *copyState, body int) {
	this := uint8(1) << body
	known := s.charged&this != 0
	charges := !known || m.chargesCopies
	if s.counted&this != 0 && !m.countsAgain || charges && s.spent == allowance {
		return // by its header
	}
	void := body >= bodies || body == 1 && s.counted&1 == 0 || body < 2 && s.counted&this != 0 ||
		m.voidForGood && s.voided&this != 0
	s.charged |= this
	s.fetched += int8(count(!known))
	s.spent += int8(count(charges && (!void || !m.voidIsFree)))
	if void {
		s.voided |= this
		return
	}
	s.twice = s.twice || s.counted&this != 0
	s.counted |= this
}

func (copies) broken(s copyState) []string {
	return failing(map[string]bool{onlyOwnCharge: s.spent > s.fetched, boundedFetch: s.fetched > allowance, countsOnce: s.twice})
}

func (copies) allCounted(s copyState) bool { return s.counted == 1<<bodies-1 }

// versions is one lane, and two builds that fold it. Only the later one has version 2. Each takes the first switch
// that it finds valid. The zero value of each switch is the rule.
type versions struct {
	readsOn      bool // a build that lacks the version takes its records for void, and goes on
	readsEarly   bool // the later build takes a record of version 2 before the raise
	raisesAtOnce bool
}

type versionState struct {
	waited    int8 // one more than the days since the mandate to raise the version
	raised    bool
	taken     [2]int8 // by build: the version of the switch that it has taken
	cancelled bool
}

func (versions) start() versionState { return versionState{} }

func (m versions) stopped(s versionState) bool { return s.raised && !m.readsOn }

func (m versions) steps(s versionState, take func(versionState, label)) {
	step := stepsFrom(s, take)
	if s.waited <= delay {
		step(func(s *versionState) { s.waited++ }, "the mandate lands, or waits for a day")
	}
	if s.waited > 0 && !s.raised {
		step(func(s *versionState) { s.cancelled = true }, "a cancellation lands")
	}
	if !s.cancelled && (s.waited > delay || s.waited > 0 && m.raisesAtOnce) {
		step(func(s *versionState) { s.raised = true }, "the version rises")
	}
	for version := int8(1); version <= 2; version++ {
		step(func(s *versionState) {
			if s.taken[0] == 0 && version == 1 && !m.stopped(*s) {
				s.taken[0] = version
			}
			if s.taken[1] == 0 && (version == 1 || s.raised || m.readsEarly) {
				s.taken[1] = version
			}
		}, "a switch of version %d lands", version)
	}
}

func (m versions) broken(s versionState) []string {
	return failing(map[string]bool{
		buildsAgree:      !m.stopped(s) && s.taken[0] != s.taken[1],
		raiseWaits:       m.stopped(s) && s.waited <= delay,
		laterBuildGoesOn: s.taken[1] == 2,
	})
}
