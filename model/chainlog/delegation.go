package chainlog

import "math/bits"

// The properties of a delegation.
const (
	// withinItsTerms: the keys that are made, and the exits that are signed, are no more and no others than the guardian
	// has allowed, on all forks together.
	withinItsTerms = "within_its_terms"
	// endBinds: no key is made after the record that ends the delegation. No exit is signed after its expiry, nor from the
	// second epoch after that record's. On a dead fork, none is once that record is older than finality may lag.
	endBinds = "end_binds"
	// exitsShow: the final log names each validator whose exit was signed.
	exitsShow = "exits_show"
	// guardianGoesOn: nothing that the delegated key does makes a revocation, or a draft of the guardian's, void.
	guardianGoesOn = "guardian_goes_on"

	delegateWorks = "goal: the delegated key makes a key and an exit, and is revoked"
)

// delegations is a thief that has the hot key, the delegated key and the signed delegation, which it may hold back.
// The delegation allows one new key, and one exit of the two validators that it covers. It does not cover a third.
//
// The honest members act as one. Their reading is any that the chain has ever shown, which covers a lagging node and a
// restored disk. A dead fork keeps any such reading fresh. Finality may stop. The zero value of each switch is the rule.
type delegations struct {
	anyOrder          bool // the key's signature counts on a resharing
	anyTerms          bool // or on a creation with another address, fee recipient or committee
	anyValidator      bool // or on the exit of a validator that the delegation does not cover
	takesTickets      bool // its creation may replace one that the guardian has open
	noCount           bool
	exitsUnlogged     bool // its exit takes no record, as the guardian's does not
	exitsOnHead       bool // members sign before that record is final
	oldHead           bool // members go by a reading of any age
	endOnceFinal      bool // members pass over an end that is not final
	anyFinality       bool // members sign while their nodes finalise nothing
	checksOnce        bool // members judge an exit when its mandate is shown, and not when they sign
	expiryOnlyInLog   bool // members do not look at their clocks
	sharesTheChain    bool // its creations are chained to the guardian's mandates
	hotKeyRevokes     bool // a revocation needs the hot key's seal
	forgetsRevocation bool // a revocation counts only for a delegation that is in force
	movesOutliveIt    bool // the end leaves its creations open
	outlivesItsKeys   bool // a new guardian or hot key leaves it in force
}

const (
	lastDelegationEpoch = 5
	delegationExpiry    = 4
	mostFinalityLag     = 2
	coveredValidators   = 0b011
)

// delegated is the fold at one block.
type delegated struct {
	logged, inForce, revoked bool
	endedIn                  epoch // of the first record that was meant to end it, or 0
	newKeys                  bool  // the guardian or the hot key is another, so the thief can log nothing more
	created, open, made      int8
	exits                    uint8 // a set of validators
	stale                    bool  // the guardian's draft
	spent                    bool  // the hot key's allowance
	broke                    string
}

type delegationState struct {
	now, readIn         epoch
	reach, readReach    epoch // in which the head was last made final
	onDeadFork          bool
	final, head         delegated
	readFinal, readHead delegatedReading
	shown, signed       uint8 // sets of validators
	late                bool
}

// delegatedReading is what members take from a fold.
type delegatedReading struct {
	inForce bool
	exits   uint8
}

func (delegations) start() delegationState { return delegationState{now: 1} }

func (m delegations) steps(s delegationState, take func(delegationState, label)) {
	step := stepsFrom(s, take)
	if s.now < lastDelegationEpoch {
		step(func(s *delegationState) { s.now++ }, "epoch %d begins", s.now+1)
	}
	step(func(s *delegationState) { s.final, s.reach = s.head, s.now }, "the head becomes final")
	step(func(s *delegationState) { s.head = s.final }, "a reorg drops the tail")
	if s.head.endedIn == 0 && m.mayRevoke(s.head) {
		step(func(s *delegationState) { s.head.revoked = !m.forgetsRevocation; m.end(s) }, "the revocation lands")
	}
	if s.head.endedIn == 0 {
		step(func(s *delegationState) {
			if s.head.newKeys, s.head.endedIn = true, s.now; !m.outlivesItsKeys {
				m.end(s)
			}
		}, "the guardian or the hot key is replaced")
	}
	m.thiefSteps(s, step)
	m.memberSteps(s, step)
}

func (m delegations) mayRevoke(head delegated) bool { return !m.hotKeyRevokes || !head.spent }

func (m delegations) end(s *delegationState) {
	if s.head.inForce, s.head.endedIn = false, s.now; !m.movesOutliveIt {
		s.head.open = 0
	}
}

func (m delegations) thiefSteps(s delegationState, step stepper[delegationState]) {
	if m.hotKeyRevokes {
		step(func(s *delegationState) { s.head.spent = true }, "the thief spends the hot key's allowance")
	}
	if !s.head.logged && !s.head.newKeys {
		step(func(s *delegationState) { s.head.logged, s.head.inForce = true, !s.head.revoked }, "the delegation lands")
	}
	if s.head.open > 0 {
		step(func(s *delegationState) {
			if s.head.open, s.head.made = s.head.open-1, s.head.made+1; s.head.endedIn != 0 {
				s.head.broke = endBinds
			}
		}, "a new key's switch lands")
	}
	if !s.head.inForce || s.now > delegationExpiry {
		return
	}
	if s.head.created < 1+int8(count(m.noCount)) {
		step(func(s *delegationState) {
			s.head.created, s.head.open, s.head.stale = s.head.created+1, s.head.open+1, m.sharesTheChain
		}, "a creation lands")
	}
	if m.anyOrder || m.anyTerms || m.takesTickets {
		step(func(s *delegationState) { s.head.broke = withinItsTerms }, "an order outside the terms lands")
	}
	for v := range 3 {
		if m.covers(v) && (s.head.exits == 0 || m.noCount) {
			step(func(s *delegationState) { s.head.exits |= 1 << v }, "the exit of validator %d lands", v)
		}
	}
}

func (m delegations) covers(validator int) bool {
	return coveredValidators&(1<<validator) != 0 || m.anyValidator
}

func (m delegations) memberSteps(s delegationState, step stepper[delegationState]) {
	step(func(s *delegationState) {
		s.readIn, s.readReach, s.onDeadFork = s.now, s.reach, false
		s.readFinal, s.readHead = delegatedReading{s.final.inForce, s.final.exits}, delegatedReading{s.head.inForce, s.head.exits}
	}, "the members read their nodes")
	if s.readIn != s.now {
		step(func(s *delegationState) { s.readIn, s.onDeadFork = s.now, true }, "the members' nodes follow a dead fork")
	}
	for v := range 3 {
		allowed := m.allowsExit(s, v)
		if allowed && m.checksOnce {
			step(func(s *delegationState) { s.shown |= 1 << v }, "the thief shows the mandate for validator %d", v)
		}
		if allowed || s.shown&(1<<v) != 0 {
			step(func(s *delegationState) {
				s.signed |= 1 << v
				s.late = s.now > delegationExpiry || s.head.endedIn != 0 && s.now > s.head.endedIn+max(1, mostFinalityLag*epoch(count(s.onDeadFork)))
			}, "the members sign the exit of validator %d", v)
		}
	}
}

func (m delegations) allowsExit(s delegationState, validator int) bool {
	ordered := s.readFinal.exits
	if m.exitsOnHead {
		ordered = s.readHead.exits
	}
	return (ordered&(1<<validator) != 0 || m.exitsUnlogged && m.covers(validator)) &&
		s.readFinal.inForce && (s.readHead.inForce || m.endOnceFinal) &&
		(s.readIn+1 >= s.now || m.oldHead) &&
		(s.readReach+mostFinalityLag >= s.now || m.anyFinality) &&
		(s.now <= delegationExpiry || m.expiryOnlyInLog)
}

func (m delegations) broken(s delegationState) []string {
	tooMany := s.final.made > 1 || bits.OnesCount8(s.signed) > 1
	return failing(map[string]bool{
		withinItsTerms: s.head.broke == withinItsTerms || tooMany || s.signed&^coveredValidators != 0,
		endBinds:       s.head.broke == endBinds || s.late,
		exitsShow:      s.signed&^s.final.exits != 0,
		guardianGoesOn: s.head.stale || !m.mayRevoke(s.head),
		delegateWorks:  s.final.made == 1 && s.signed != 0 && s.final.revoked,
	})
}
