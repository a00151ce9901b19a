package xmss

// An epoch has two slots. The leaf is the attestation's of leafEpoch, or a lane's that is born as that epoch begins.
const (
	leafEpoch = 5
	birth     = 2 * leafEpoch

	lead    = 4 // a switch in epoch B has the first epoch B+4
	viewLag = 2 // the view of a start in epoch S has the records before S-2

	// Two members stay. The liar sits in both generations, and signs, confirms and promises everything.
	leaver, newcomer = 2, 3
	former, next     = 0, 1
	// quorum is how many honest members make 2f+1 with the liar.
	quorum = 2
)

// flaw weakens one rule. The rules have none.
type flaw string

const (
	noRecord         flaw = "the record is pruned while the leaf is allowed"
	recordsMessage   flaw = "the record omits the randomizer"
	noPlan           flaw = "an attestation needs no plan"
	signsInStartSlot flaw = "a member attests in its start slot"
	fewConfirmations flaw = "2f confirmations are enough to adopt"
	vouchOwnsEpoch   flaw = "a vouch gives the start epoch"
	noBirth          flaw = "a leaf from before the start is allowed"
	futureLeaf       flaw = "an unborn leaf is allowed"
	shortMargin      flaw = "a start has a margin of only 500 ms"
	lanesUncleared   flaw = "lanes need no clearing"
	byDutysSlot      flaw = "the generation goes by the duty's slot"
	noLimit          flaw = "a handover stores no limit"
	handsEarly       flaw = "a watermark precedes the first epoch"
	handsLate        flaw = "a watermark's epoch has begun"
	shortView        flaw = "a view ends an epoch sooner"
	fewPeers         flaw = "2f-1 other views clear"
	fewPlans         flaw = "2f other plans clear"
	earlyPlans       flaw = "plans of the start epoch clear"
	proofOfAnyDisk   flaw = "a keeper proves a disk that lacks a plan"
	proofMovesStart  flaw = "a proven start keeps the start slot of the one before"
	anyVouchClears   flaw = "a vouch clears an old vault"
)

// set holds slots of leafEpoch, epochs or uses.
type set = uint8

// use is a message under one of two randomizers. Each generation has its own coin, and so its own randomizers.
func use(generation, message, randomizer int) set {
	return 1 << (4*generation + 2*message + randomizer)
}

// plans are one generation's for leafEpoch. Each names a slot.
type plans struct {
	own, adopted         set // of this process
	written, everAdopted set // by any image
}

type member struct {
	start, limit  int8 // a slot; an epoch, or 0
	owns, cleared bool // leafEpoch; for the former generation
	record        set
	plans         [2]plans

	// What any image has done.
	planned          bool // for the present epoch, in the former generation
	handed, released set
}

type state struct {
	slot, switched int8 // the present slot, and the epoch of the block that has the switch
	members        [4]member
}

func (s *state) epoch() int8 { return s.slot / 2 }

// count counts the members but one that meet a condition.
func (s *state) count(but int, meets func(*member) bool) (n int) {
	for i := range s.members {
		if i != but && meets(&s.members[i]) {
			n++
		}
	}
	return n
}

// completed returns the uses that the liar can complete.
func (s *state) completed() (twice set) {
	var once set
	for i := range s.members {
		twice |= once & s.members[i].released
		once |= s.members[i].released
	}
	return twice
}

type rules struct {
	lane bool
	flaw flaw
}

// less is 1 under this flaw.
func (r rules) less(f flaw) int8 {
	if r.flaw == f {
		return 1
	}
	return 0
}

// serves reports whether member i may act at the leaf now, for a generation.
func (r rules) serves(s *state, i, generation int) bool {
	if limit := s.members[i].limit; generation == former {
		return i != newcomer && (limit == 0 || s.epoch() < limit)
	}
	for watermark := int8(leafEpoch); watermark <= s.epoch() && i != leaver; watermark++ {
		certified := s.count(newcomer, func(m *member) bool { return m.handed>>watermark&1 == 1 }) >= quorum
		if certified && (watermark <= leafEpoch || r.flaw == byDutysSlot) {
			return true
		}
	}
	return false
}

// mayClear is the start check. The leaver's node hides the switch, so its view and the liar's never show one.
func (r rules) mayClear(s *state, i int) bool {
	m := &s.members[i]
	shown := s.switched < m.start/2-viewLag-r.less(shortView)
	byViews := !shown || i == leaver && r.flaw == fewPeers
	planners := s.count(i, func(other *member) bool { return other.planned })
	byPlans := planners >= quorum-int(r.less(fewPlans)) && (m.start/2 < s.epoch() || r.flaw == earlyPlans)
	vaultIsCurrent := m.handed == 0 || m.handed&-m.handed == 1<<m.limit
	return byViews || byPlans || vaultIsCurrent || r.flaw == anyVouchClears
}

// settle clears each member and has it plan as soon as it may, since neither ever forbids a step.
func (r rules) settle(s state) state {
	for before := (state{}); before != s; {
		before = s
		for i := range newcomer {
			m := &s.members[i]
			m.cleared = m.cleared || r.mayClear(&s, i)
			if m.cleared && m.start < birth && birth <= s.slot {
				m.start = 0 // all such starts are alike
			}
			m.planned = m.planned || m.cleared && m.start/2 < s.epoch() && r.serves(&s, i, former)
		}
	}
	return s
}

func (r rules) lastSlot() int8 {
	if r.lane {
		return birth + 2
	}
	return birth + 1
}

func (r rules) steps(s state, take func(state)) {
	if later := s; s.slot < r.lastSlot() {
		if later.slot++; r.lane { // to a lane, the slots of an epoch are alike
			later.slot += later.slot % 2
		}
		for i := range later.members {
			later.members[i].planned = s.members[i].planned && later.epoch() == s.epoch()
		}
		take(r.settle(later))
	}
	for i := range s.members {
		become := func(m member) {
			if changed := s; m != s.members[i] {
				changed.members[i] = m
				take(r.settle(changed))
			}
		}
		if i != newcomer || r.serves(&s, i, next) { // before that, a start only costs the newcomer its rights
			r.restart(&s, s.members[i], become)
		}
		if i != newcomer {
			r.handOver(&s, s.members[i], become)
		}
		for generation := range 2 {
			switch {
			case !r.serves(&s, i, generation):
			case r.lane:
				r.propose(&s, s.members[i], generation, become)
			case s.epoch() == leafEpoch:
				r.attest(&s, i, generation, become)
			}
		}
	}
}

// images returns what a disk may hold of a set of plans: none, or any one.
func images(ever set) []set { return [4][]set{{0}, {0, 1}, {0, 2}, {0, 1, 2}}[ever] }

// restart loses the record, and may lose the limit, or bring back any plan.
func (r rules) restart(s *state, m member, become func(member)) {
	m.cleared, m.record = false, 0
	if r.flaw != proofMovesStart {
		m.start = s.slot
	}
	// The control has only a member that has signed once be vouched for, which keeps its search short.
	m.owns = s.epoch() < leafEpoch || r.flaw == vouchOwnsEpoch && m.released == use(former, 0, 0)
	// A proven start owns the leaf's epoch if no image has planned for it, in any generation.
	proven := m.plans[former].written|m.plans[next].written == 0 || r.flaw == proofOfAnyDisk && m.released == use(former, 0, 0)
	m.owns = m.owns || proven
	for _, m.limit = range []int8{0, leafEpoch, leafEpoch + 1} {
		if m.limit != 0 && m.handed>>m.limit&1 == 0 {
			continue
		}
		for generation, p := range m.plans { // a second start changes the other generation's
			image := m
			for _, image.plans[generation].own = range images(p.written) {
				for _, image.plans[generation].adopted = range images(p.everAdopted) {
					become(image)
				}
			}
		}
	}
}

// handOver stores a limit, and signs the next epoch's watermark.
func (r rules) handOver(s *state, m member, become func(member)) {
	watermark := s.epoch() + 1 - r.less(handsLate)
	if watermark < max(leafEpoch, s.switched+lead-r.less(handsEarly)) || watermark > r.lastSlot()/2 {
		return
	}
	m.handed |= 1 << watermark
	if m.limit == 0 && r.flaw != noLimit {
		m.limit = watermark
	}
	become(m)
}

func (r rules) propose(s *state, m member, generation int, become func(member)) {
	cleared := m.cleared || generation == next || r.flaw == lanesUncleared
	if cleared && (m.start < birth || r.flaw == noBirth) && (birth <= s.slot || r.flaw == futureLeaf) {
		r.sign(s, m, generation, 0, become)
	}
}

// isNarrow bounds the search: in an epoch of a handover, each generation's attestation has one slot and one randomizer.
func (r rules) isNarrow(s *state) bool { return !r.lane && s.switched+lead == leafEpoch }

// attest lets a member's node name either slot at any time, as after a reorg.
func (r rules) attest(s *state, i, generation int, become func(member)) {
	m := s.members[i]
	p := m.plans[generation]
	for index, slot := range []set{1, 2} {
		if index == 0 && r.isNarrow(s) {
			continue
		}
		if writer := m; m.owns && p.own == 0 && (m.cleared || generation == next) {
			writer.plans[generation].own, writer.plans[generation].written = slot, p.written|slot
			become(writer)
		}
		confirmations := s.count(i, func(other *member) bool {
			return (other.plans[generation].written|other.plans[generation].everAdopted)&slot != 0
		})
		if adopter := m; confirmations >= quorum-int(r.less(fewConfirmations)) {
			adopter.plans[generation].adopted, adopter.plans[generation].everAdopted = slot, p.everAdopted|slot
			become(adopter)
		}
		planned := p.adopted == slot || p.adopted == 0 && p.own == slot || r.flaw == noPlan
		if planned && int(s.slot) == birth+index && (m.start < s.slot || r.flaw == signsInStartSlot) {
			r.sign(s, m, generation, index, become)
		}
	}
}

// sign has no consensus before it: a member may be asked for any use, which covers round changes.
func (r rules) sign(s *state, m member, generation, message int, become func(member)) {
	for randomizer := range 2 {
		u, twin := use(generation, message, randomizer), use(generation, message, 1-randomizer)
		if signer := m; m.record == 0 || r.flaw == noRecord || m.record == twin && r.flaw == recordsMessage {
			signer.record, signer.released = u, m.released|u
			become(signer)
		}
		if r.isNarrow(s) {
			break
		}
	}
}
