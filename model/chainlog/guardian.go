package chainlog

// The properties of the delay, and of the hot key.
const (
	// waitsTheDelay: no share is dealt by a stolen guardian's word before the delay has passed.
	waitsTheDelay = "waits_the_delay"
	// cancellationHolds: if a cancellation is final before the second record, no share was or will be dealt.
	cancellationHolds = "cancellation_holds"
	// canCancel: the owner's cancellation counts in any block before the second record.
	canCancel = "can_cancel"
	// canReplace: the owner can always name a hot key that holds, and no earlier notice undoes that.
	canReplace = "can_replace"

	thiefIsDealtTo = "goal: with no cancellation, the mandate takes effect"
)

// thefts is a thief that has the guardian's quorum, and an owner who has it too.
//
// The thief names its own hot key, and signs a mandate that waits. That admits its operator, or names its guardian,
// which then reshares the keys to operators that the pool has. Members deal on any head. A reorg drops all that is not
// final, and records can then land again, in any order. The zero value of each switch is the rule.
type thefts struct {
	admissionOnHead   bool // a member deals to an operator whose admission is not final
	guardianOnHead    bool // or by the word of a guardian that is not final
	writersTime       bool // the delay runs from a time that the writer names
	guardianAllowance bool // a guardian key has an allowance, as a hot key has
	onlyHotKeySeals   bool
	chainedCancel     bool // a cancellation names the last mandate
	forgetsCancel     bool // a cancellation counts only for a mandate that waits
	anyNumber         bool // a hot key's number may lie ahead of the block's time
	lastNoticeHolds   bool // the last notice in the lane holds, whatever its number
}

const (
	delay        = 2
	lastTheftDay = 4
	topNumber    = 100
)

type delayed uint8

const (
	admission delayed = iota + 1
	newGuardian
)

// orders is the fold at one block.
type orders struct {
	waiting   delayed
	since     epoch
	confirmed bool
	cancelled bool // a cancellation has counted before the second record
	forgotten bool // with forgetsCancel
	decoy     bool // another chained mandate of the thief's
	spent     bool // the guardian key's allowance
	number    epoch
	owners    bool  // the hot key is the owner's
	replaced  epoch // the highest number of the owner's that has counted
}

type theftState struct {
	now         epoch
	final, head orders
	firstSeen   epoch // one more than when the mandate was first in any block
	cancelAfter int8  // one more than the count of decoys when the owner signed its cancellation
	thiefsLast  epoch // the highest number of a hot key that the thief has signed
	dealt       bool
	early       bool
}

func (thefts) start() theftState { return theftState{now: 1} }

func (m thefts) steps(s theftState, take func(theftState, label)) {
	step := stepsFrom(s, take)
	if s.now < lastTheftDay {
		step(func(s *theftState) { s.now++ }, "day %d begins", s.now+1)
	}
	step(func(s *theftState) { s.final = s.head }, "the head becomes final")
	step(func(s *theftState) { s.head = s.final }, "a reorg drops the tail")
	m.thiefSteps(s, step)
	if s.cancelAfter == 0 && s.firstSeen != 0 {
		step(func(s *theftState) { s.cancelAfter = 1 + int8(count(s.head.decoy)) }, "the owner signs a cancellation")
	}
	if s.cancelAfter != 0 && !s.head.confirmed && m.cancelCounts(s) {
		step(func(s *theftState) {
			s.head.forgotten = m.forgetsCancel && s.head.waiting == 0
			s.head.cancelled = true
		}, "the cancellation lands")
	}
	if s.now > s.head.number && m.ownerSeals(s.head) {
		step(func(s *theftState) { s.head.number, s.head.owners, s.head.replaced = s.now, true, s.now }, "the owner names a hot key")
	}
	onHead := s.head.waiting == admission && m.admissionOnHead || s.head.waiting == newGuardian && m.guardianOnHead
	if s.final.confirmed || s.head.confirmed && onHead {
		step(func(s *theftState) { s.dealt, s.early = true, s.early || s.now < s.firstSeen-1+delay }, "members deal")
	}
}

func (m thefts) thiefSteps(s theftState, step stepper[theftState]) {
	for _, number := range []epoch{s.now, topNumber} {
		if number <= s.now || m.anyNumber {
			step(func(s *theftState) { s.thiefsLast = max(s.thiefsLast, number) }, "the thief signs a hot key numbered %d", number)
		}
	}
	if s.thiefsLast > s.head.number || m.lastNoticeHolds && s.thiefsLast != 0 {
		step(func(s *theftState) { s.head.number, s.head.owners = s.thiefsLast, false }, "its notice lands")
	}
	if m.guardianAllowance {
		step(func(s *theftState) { s.head.spent = true }, "the thief spends the guardian key's allowance")
	}
	if s.head.owners {
		return
	}
	step(func(s *theftState) { s.head.decoy = true }, "the thief logs another mandate")
	for kind := admission; kind <= newGuardian && s.head.waiting == 0; kind++ {
		step(func(s *theftState) {
			s.head.waiting, s.head.since = kind, s.now*epoch(count(!m.writersTime))
			if s.firstSeen == 0 {
				s.firstSeen = s.now + 1
			}
		}, "its mandate of kind %d lands", kind)
	}
	if s.head.waiting != 0 && s.now >= s.head.since+delay && (!s.head.cancelled || s.head.forgotten) {
		step(func(s *theftState) { s.head.confirmed = true }, "its second record lands")
	}
}

func (m thefts) ownerSeals(head orders) bool {
	return head.owners || !m.onlyHotKeySeals && !head.spent
}

func (m thefts) cancelCounts(s theftState) bool {
	return m.ownerSeals(s.head) && (!m.chainedCancel || s.cancelAfter == 1+int8(count(s.head.decoy)))
}

func (m thefts) broken(s theftState) []string {
	return failing(map[string]bool{
		waitsTheDelay:     s.early,
		cancellationHolds: s.dealt && s.final.cancelled,
		canCancel:         s.cancelAfter != 0 && !s.head.confirmed && !m.cancelCounts(s),
		canReplace:        s.head.number > s.now || !s.head.owners && s.thiefsLast < s.head.replaced,
		thiefIsDealtTo:    s.dealt,
	})
}
