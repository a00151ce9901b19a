package chainlog

// The properties of a lease. noOverlap is among them.
const (
	// haltBinds: two epochs after the opening, the holders whose generation it has ended plan no more.
	haltBinds = "halt_binds"

	signsWithNoNode = "goal: the holders sign on, although they have no execution node"
)

// leases is one key whose generation the opening ends, by a halt or by leaving its move out. Its holders act as one, and
// read the lane, ask the witnesses or restart whenever they like, or never. Of those witnesses f lie, so one honest assent
// is enough. They need not be the ones that have signed the opening, so only the lane tells them of it. Once the holders
// have heard them object, they can be restored to a log by which they pass over it. The zero value of each switch is the rule.
type leases struct {
	noLease         bool // holders plan for as long as their key is in use
	fewAssents      bool // the word of f witnesses renews a lease
	assentsUnread   bool // a witness's word holds for the present, whenever it has read the lane
	forgetsRefusal  bool // witnesses that have objected can renew the lease later
	vouchRenews     bool // a vouch renews a lease while the holders' beacon node, which may be stuck, has no later block
	endsInVault     bool // only a save of the vault ends the generation
	trustsYoungLane bool // the former members go by an opening as soon as the head has it
}

const leaseLength = 2

type leaseState struct {
	objects bool // the honest witness has read the opening
	vetted  int  // epochs of a lease from its last reading
	left    int  // epochs of the lease, with the present one
	refused bool // f+1 witnesses have objected
	hasRead bool // the holders have read the opening
	behind  bool // the holders' beacon node has a block that they have not read
	saved   bool // their vaults have followed the opening, which may never happen
	opened  bool
	age     int // of the opening, in epochs, up to leaseLength
	unread  int // epochs since the holders' last reading, up to leaseLength
}

func (leases) start() leaseState { return leaseState{} }

func (m leases) steps(s leaseState, take func(leaseState, label)) {
	step := stepsFrom(s, take)
	step(func(s *leaseState) {
		s.left, s.vetted = max(s.left-1, 0), max(s.vetted-1, 0)
		s.age, s.unread = min(s.age+count(s.opened), leaseLength), min(s.unread+1, leaseLength)
	}, "an epoch passes")
	step(func(s *leaseState) { s.left, s.hasRead, s.unread, s.behind = leaseLength, s.opened, 0, false }, "the holders read the lane")
	step(func(s *leaseState) { s.vetted, s.objects = leaseLength, s.opened }, "an honest witness reads the lane")
	step(func(s *leaseState) { s.opened = true }, "the opening lands")
	step(func(s *leaseState) { s.behind = s.opened }, "the holders' beacon node catches up")
	step(func(s *leaseState) { s.saved = s.hasRead }, "the holders save their vaults")
	if !s.behind && m.vouchRenews {
		step(func(s *leaseState) { s.left = leaseLength }, "the holders get true vouches")
	}
	if s.refused {
		step(func(s *leaseState) { s.objects = false }, "the witnesses are restored")
	} else { // a start with no node passes no start check
		step(func(s *leaseState) { s.left = 0 }, "the holders restart")
	}
	if s.objects {
		step(func(s *leaseState) { s.refused = true }, "f+1 witnesses object")
	}
	if s.refused && !m.forgetsRefusal {
		return
	}
	if !s.objects {
		step(func(s *leaseState) { s.left = max(s.left, s.vetted) }, "the liars and an honest witness assent")
	}
	if m.fewAssents || m.assentsUnread && !s.objects {
		step(func(s *leaseState) { s.left = leaseLength }, "witnesses renew the lease with no honest reading")
	}
}

func (m leases) broken(s leaseState) []string {
	holdersSign := !s.hasRead && (s.left > 0 || m.noLease) || s.hasRead && !s.saved && m.endsInVault
	formerSign := s.opened && (s.age == leaseLength || m.trustsYoungLane)
	return failing(map[string]bool{
		haltBinds:       holdersSign && s.age == leaseLength,
		noOverlap:       holdersSign && formerSign && s.age < leaseLength, // later, haltBinds has it
		signsWithNoNode: holdersSign && s.unread == leaseLength,
	})
}
