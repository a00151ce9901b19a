package chainlog

// The properties of a key that comes back to its members in a second pool.
const (
	// onePoolAtATime: the second pool's shares sign in no epoch in which the first pool's can.
	onePoolAtATime = "one_pool_at_a_time"

	signsForTheNext = "goal: the members sign for the second pool"
)

// successions is a committee that acts as one, and serves two pools. The owner has overruled the claim, so the second
// pool's import may come at any time, with any first epoch. The zero value of each switch is the rule.
type successions struct {
	beforeStop  bool // the members take the second pool's import with no stop of the first
	forgetsStop bool // the second pool's shares sign from their own first epoch
}

type successionState struct {
	stopsAt, nextFrom epoch // zero until the members have that certificate
	firstSigned       epoch // the last epoch in which the first pool's shares have, by any clock
}

func (successions) start() successionState { return successionState{} }

func (m successions) steps(s successionState, take func(successionState, label)) {
	step := stepsFrom(s, take)
	for e := epoch(1); e <= 4 && s.nextFrom == 0; e++ {
		if s.stopsAt == 0 || e < s.stopsAt {
			step(func(s *successionState) { s.firstSigned = max(s.firstSigned, e) }, "the first pool signs in epoch %d", e)
		}
		if s.stopsAt == 0 && e > s.firstSigned {
			step(func(s *successionState) { s.stopsAt = e }, "the first pool stops at epoch %d", e)
		}
		if from := max(e, s.stopsAt); s.stopsAt != 0 || m.beforeStop {
			if m.forgetsStop {
				from = e
			}
			step(func(s *successionState) { s.nextFrom = from }, "the second pool imports from epoch %d", e)
		}
	}
}

func (successions) broken(s successionState) []string {
	return failing(map[string]bool{
		onePoolAtATime:  s.nextFrom != 0 && s.nextFrom <= s.firstSigned,
		signsForTheNext: s.nextFrom != 0 && s.firstSigned != 0,
	})
}
