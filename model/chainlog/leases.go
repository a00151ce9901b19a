package chainlog

// The properties of a lease. noOverlap is among them.
const (
	// haltBinds: two epochs after the opening, the holders whose generation it has ended plan no more.
	haltBinds = "halt_binds"

	signsWithNoNode = "goal: the holders sign on, although nobody has an execution node"
)

// leases is one key whose generation the opening ends, by a halt or by leaving its move out. Its holders act as one, and
// read the lane, ask the witnesses or restart whenever they like, or never. Of four witnesses one lies. No witness need
// have a node, and all can be restored once the holders have heard them object. The zero value of each switch is the rule.
type leases struct {
	noLease         bool // holders plan for as long as their key is in use
	fewAssents      bool // the word of f+1 witnesses renews a lease
	unannounced     bool // the pool sends the opening although too few witnesses have saved it
	announcedInRAM  bool // a witness's restart loses the announcement
	forgetsRefusal  bool // witnesses that have objected can renew the lease later
	trustsYoungLane bool // the former members go by an opening as soon as the head has it
}

const leaseLength = 2

type leaseState struct {
	knowing int  // honest witnesses that have the announcement
	left    int  // epochs of the lease, with the present one
	refused bool // f+1 witnesses have objected
	hasRead bool // the holders have read the opening
	opened  bool
	age     int // of the opening, in epochs, up to leaseLength
	unread  int // epochs since the holders' last reading, up to leaseLength
}

func (leases) start() leaseState { return leaseState{} }

func (m leases) steps(s leaseState, take func(leaseState, label)) {
	const honest = 3
	step := stepsFrom(s, take)
	step(func(s *leaseState) {
		s.left, s.age, s.unread = max(s.left-1, 0), min(s.age+count(s.opened), leaseLength), min(s.unread+1, leaseLength)
	}, "an epoch passes")
	step(func(s *leaseState) { s.left, s.hasRead, s.unread = leaseLength, s.opened, 0 }, "the holders read the lane")
	step(func(s *leaseState) { s.knowing = min(s.knowing+1, honest) }, "a witness saves the announcement")
	if !s.refused { // a start with no node passes no start check
		step(func(s *leaseState) { s.left = 0 }, "the holders restart")
	}
	if s.knowing >= honestQuorum || m.unannounced {
		step(func(s *leaseState) { s.opened = true }, "the opening lands")
	}
	if honest-s.knowing >= honestQuorum-count(m.fewAssents) && (!s.refused || m.forgetsRefusal) {
		step(func(s *leaseState) { s.left = leaseLength }, "the liar and the witnesses that know nothing renew the lease")
	}
	if s.knowing > 0 {
		step(func(s *leaseState) { s.refused = true }, "f+1 witnesses object")
	}
	if s.refused || m.announcedInRAM {
		step(func(s *leaseState) { s.knowing = 0 }, "the witnesses forget")
	}
}

func (m leases) broken(s leaseState) []string {
	holdersSign := !s.hasRead && (s.left > 0 || m.noLease)
	formerSign := s.opened && (s.age == leaseLength || m.trustsYoungLane)
	return failing(map[string]bool{
		haltBinds:       holdersSign && s.age == leaseLength,
		noOverlap:       holdersSign && formerSign && s.age < leaseLength, // later, haltBinds has it
		signsWithNoNode: holdersSign && s.unread == leaseLength,
	})
}
