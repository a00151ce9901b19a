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
// have heard them object, they can be restored to a log by which they pass over it. They can lose the pool's definition,
// and a reorg can replace an earlier opening that kept their generation. The zero value of each switch is the rule.
type leases struct {
	noLease         bool // holders plan for as long as their key is in use
	fewAssents      bool // the word of f witnesses renews a lease
	assentsUnread   bool // a witness's word holds for the present, whenever it has read the lane
	forgetsRefusal  bool // witnesses that have objected can renew the lease later
	vouchRenews     bool // a vouch renews a lease while the holders' beacon node, which may be stuck, has no later block
	endsInVault     bool // only a save of the vault ends the generation
	trustsYoungLane bool // the former members go by an opening as soon as the head has it
	lossLifts       bool // holders that lose the pool's definition need no lease
	blindStartLifts bool // nor do those that start without it
	headLifts       bool // an opening lifts the lease before it is final
	trustsSeats     bool // holders that the opening's log does not name take a witness's word that it halts no key of theirs
	sparesUnnamed   bool // an opening ends nothing of an import that its log lacks
	picksOpenings   bool // holders and witnesses pass over an opening that a named or former guardian could have made up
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
	lost    bool // they lack the pool's definition, so they neither read nor ask
	lifted  bool // they take their lease for endless
	rival   bool // the head has an opening that keeps their generation
	unnamed bool // the opening's log lacks their generation
	dubious bool // their copy of the old log cannot tell the opening from a false one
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
	isMinded := s.opened && (!s.dubious || !m.picksOpenings)
	if !s.lost {
		step(func(s *leaseState) {
			s.left, s.unread, s.behind = leaseLength, 0, false
			s.hasRead = isMinded && (!s.unnamed || !m.sparesUnnamed)
			s.lifted = s.rival && m.headLifts
		}, "the holders read the lane")
		step(func(s *leaseState) { s.lost, s.lifted = true, s.lifted || m.lossLifts }, "the holders lose the definition")
	}
	if !s.opened {
		step(func(s *leaseState) { s.unnamed = true }, "the log that is to be migrated loses the generation")
		step(func(s *leaseState) { s.dubious = true }, "the holders miss a change of guardian and witnesses")
	}
	step(func(s *leaseState) { s.lost = false }, "the holders get the definition back")
	step(func(s *leaseState) { s.rival = !s.opened }, "an opening that keeps the generation lands")
	step(func(s *leaseState) { s.vetted, s.objects = leaseLength, isMinded }, "an honest witness reads the lane")
	step(func(s *leaseState) { s.opened, s.rival = true, false }, "the opening lands, in the place of any other")
	step(func(s *leaseState) { s.behind = s.opened }, "the holders' beacon node catches up")
	step(func(s *leaseState) { s.saved = s.hasRead }, "the holders save their vaults")
	if !s.behind && m.vouchRenews {
		step(func(s *leaseState) { s.left = leaseLength }, "the holders get true vouches")
	}
	if s.refused {
		step(func(s *leaseState) { s.objects = false }, "the witnesses are restored")
	} else { // a start with no node passes no start check
		step(func(s *leaseState) { s.left, s.hasRead, s.lifted = 0, s.saved, s.lost && m.blindStartLifts }, "the holders restart")
	}
	if s.objects {
		step(func(s *leaseState) { s.refused = true }, "f+1 witnesses object")
	}
	if s.lost || s.refused && !m.forgetsRefusal {
		return
	}
	if !s.objects || s.unnamed && m.trustsSeats {
		step(func(s *leaseState) { s.left = max(s.left, s.vetted) }, "the liars and an honest witness assent")
	}
	if m.fewAssents || m.assentsUnread && !s.objects {
		step(func(s *leaseState) { s.left = leaseLength }, "witnesses renew the lease with no honest reading")
	}
}

func (m leases) broken(s leaseState) []string {
	holdersSign := !s.hasRead && (s.left > 0 || s.lifted || m.noLease) || s.hasRead && !s.saved && m.endsInVault
	formerSign := s.opened && (s.age == leaseLength || m.trustsYoungLane)
	return failing(map[string]bool{
		haltBinds:       holdersSign && s.age == leaseLength,
		noOverlap:       holdersSign && formerSign && s.age < leaseLength, // later, haltBinds has it
		signsWithNoNode: holdersSign && s.unread == leaseLength,
	})
}
