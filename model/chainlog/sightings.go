package chainlog

// The properties of a doppelganger check that some members have missed.
const (
	// staysRefused: no check passes once an honest member has told of a vote from outside the pool.
	staysRefused = "stays_refused"

	passesBesideALiar = "goal: members that have missed nothing pass, whatever a liar tells"
)

// sightings is one import's check by 2f+1 members, which act as one, and may be down or restored at any time. The last member
// watches throughout, or lies. An outside signer votes in any epochs. The zero value of each switch is the rule.
type sightings struct {
	ignoresSightings bool // a check passes on two quiet epochs, whatever a member has seen before them
}

const lastSightingEpoch = 6

// sightingState counts epochs from 1.
type sightingState struct {
	now, quietFrom        epoch
	seenIn, toldOf        epoch // by the last member
	lied, refused, passed bool
}

func (sightings) start() sightingState { return sightingState{now: 1, quietFrom: 1} }

func (m sightings) steps(s sightingState, take func(sightingState, label)) {
	if s.passed || s.now == lastSightingEpoch {
		return
	}
	step := stepsFrom(s, take)
	step(func(s *sightingState) { s.now++ }, "epoch %d is quiet", s.now)
	step(func(s *sightingState) { s.refused, s.seenIn, s.now = true, s.now, s.now+1 }, "the outside signer votes in epoch %d", s.now)
	step(func(s *sightingState) { s.refused, s.quietFrom, s.toldOf = false, s.now, 0 }, "the members begin their check again")
	step(func(s *sightingState) { s.toldOf, s.lied = s.seenIn, false }, "the last member tells what it has seen")
	for told := epoch(1); told <= s.now; told++ {
		step(func(s *sightingState) { s.toldOf, s.lied = told, true }, "the last member makes up a vote of epoch %d", told)
	}
	if !s.refused && s.now >= s.quietFrom+2 && (s.toldOf == 0 || s.toldOf >= s.quietFrom || m.ignoresSightings) {
		step(func(s *sightingState) { s.passed = true }, "the check passes")
	}
}

func (sightings) broken(s sightingState) []string {
	return failing(map[string]bool{
		staysRefused:      s.passed && s.toldOf != 0 && !s.lied,
		passesBesideALiar: s.passed && s.toldOf == 1 && s.lied,
	})
}
