// Package reserve searches the rule by which two members that were down together regain a leaf: slashing/reserve.go.
//
// Of two certificates one is honest. So the search follows one leaf, the member that regains it, and that one witness.
// The others say and share whatever suits, but nothing in a generation that is not in force, where at most one honest member
// straggles. model/xmss shows that the words of all three others are safe, so here they make the member's earlier use void.
// The search fails if a process has the leaf, and no record of a use. It would sign again, and a liar completes both uses.
//
// Either member may start any number of times, as this release or as one that knows no reserves. Any frame may come late, or
// again. That covers a snapshot that speaks before it notices, since its original had confirmed the slot, and so closed the
// earlier ones. Once it has noticed, a snapshot keeps the leaf if model/notes lets it.
package reserve

import (
	"fmt"
	"testing"

	"github.com/splitkey/splitkey/model/search"
)

type flaw string

const (
	none flaw = "the rules"

	oneCertificate   flaw = "one certificate is enough"
	fewShares        flaw = "a reserve signs with the shares of two others"
	noPledge         flaw = "a witness certifies with no pledge"
	pledgeOfUsed     flaw = "a member pledges a leaf that it has used"
	pledgeOfLacking  flaw = "a member pledges a leaf that it lacks"
	youngPledge      flaw = "a member pledges while a note of an earlier release may count"
	signsAfterPledge flaw = "a member signs for an earlier slot after its pledge"
	keepsOnSharing   flaw = "a share ends no certificate"
	pledgeOfThatSlot flaw = "a pledge counts although the witness has shared in its slot"
	earlyShare       flaw = "a witness shares for a slot that has not begun"
	pledgeOfBefore   flaw = "a pledge counts although it is older than the witness's start"
	earlyCertificate flaw = "a certificate of the start slot counts"
	plainWord        flaw = "a witness gives an earlier release its word on a reserve"
	anyGeneration    flaw = "a certificate counts in a generation that its hearer would not sign for"
)

const (
	former, next = 0, 1
	never        = int8(-1)
	lastSlot     = 5
)

// process is the member's or the witness's. Its slots count from the leaf's birth.
type process struct {
	isOld       bool
	first       int8 // the slot after its start slot
	has, record bool // the member's
	closed      int8 // the member signs for no earlier slot
	quiet       int8 // the witness has sent no share from this slot on
}

// note is a snapshot of the member that has the leaf, and the last slot in which it can keep that.
type note struct {
	isOld, record bool
	through       int8
}

type state struct {
	now             int8
	used            bool // by the member, and not void
	member, witness process
	saved           note

	// What any image has sent, by generation. Of each word, only the latest matters.
	plain, pledged [2]int8
	shared         [2]uint8 // a bit for each slot
	certified      int8     // in a generation for which the member would take that
}

type rules struct {
	flaw        flaw
	reserveFrom int8
	watermark   int8    // the next generation's first slot
	witnessSits [2]bool // by generation
	// One member may go on serving the former generation: the witness, or else the other.
	witnessStraggles bool
}

func (r rules) inForce(generation int, slot int8) bool {
	return (generation == next) == (slot >= r.watermark)
}

func (r rules) memberServes(generation int, slot int8) bool {
	return r.inForce(generation, slot) || generation == former && !r.witnessStraggles
}

func (r rules) witnessServes(generation int, slot int8) bool {
	return r.witnessSits[generation] && (r.inForce(generation, slot) || generation == former && r.witnessStraggles)
}

func (r rules) pledges(s state, generation int, step func(string, state)) {
	m, to := s.member, s
	if to.pledged[generation] = s.now; r.flaw != signsAfterPledge {
		to.member.closed = s.now
	}
	settled := s.now > m.first || s.now == m.first && r.flaw == youngPledge
	if !m.isOld && settled && s.now >= r.reserveFrom && r.memberServes(generation, s.now) &&
		(m.has || r.flaw == pledgeOfLacking) && (!m.record || r.flaw == pledgeOfUsed) {
		step("the member pledges", to)
	}
}

// testifies has the witness's words. It may always have the leaf unused.
func (r rules) testifies(s state, generation int, step func(string, state)) {
	w := s.witness
	if s.now < w.first || !r.witnessServes(generation, s.now) {
		return
	}
	if to := s; w.isOld || s.now < r.reserveFrom || r.flaw == plainWord {
		to.plain[generation] = s.now
		step("the witness gives a plain word", to)
	}
	from := max(w.quiet, w.first)
	if r.flaw == pledgeOfBefore {
		from = w.quiet
	}
	othersPledge := r.inForce(generation, from) || r.inForce(generation, s.now)
	mayCount := r.memberServes(generation, s.now) || r.flaw == anyGeneration
	if to := s; !w.isOld && s.now >= r.reserveFrom && othersPledge && mayCount && (s.pledged[generation] >= from || r.flaw == noPledge) {
		to.certified = s.now
		step("the witness certifies", to)
	}
}

func (r rules) shares(s state, generation int, step func(string, state)) {
	for slot := max(s.witness.first, s.now-1); slot <= s.now || slot == s.now+1 && r.flaw == earlyShare; slot++ {
		to := s
		to.shared[generation] |= 1 << slot
		switch {
		case r.flaw == pledgeOfThatSlot:
			to.witness.quiet = max(s.witness.quiet, slot)
		case r.flaw != keepsOnSharing:
			to.witness.quiet = max(s.witness.quiet, slot+1)
		}
		if r.witnessServes(generation, slot) {
			step(fmt.Sprint("the witness shares for ", slot), to)
		}
	}
}

func (r rules) regains(s state, generation int, step func(string, state)) {
	m, to := s.member, s
	to.member.has = true
	from := m.first
	if r.flaw == earlyCertificate {
		from--
	}
	if !m.isOld && (s.certified >= max(from, 0) || r.flaw == oneCertificate) {
		step("regains by certificates", to)
	}
	// Only an earlier release needs plain words.
	hasWord := !m.isOld || s.plain[generation] >= m.first || !r.witnessSits[generation]
	if hasWord && s.now >= m.first && (r.inForce(generation, m.first) || r.inForce(generation, s.now)) {
		to.used = false
		step("regains by three words", to)
	}
}

func (r rules) signs(s state, generation int, step func(string, state)) {
	m, to := s.member, s
	to.used, to.member.record = true, true
	for slot := max(m.first, m.closed); slot <= s.now; slot++ {
		allShare := r.inForce(generation, slot) && (s.shared[generation]&(1<<slot) != 0 || !r.witnessSits[generation] || r.flaw == fewShares)
		if r.memberServes(generation, slot) && (m.isOld || slot < r.reserveFrom || allShare) {
			step(fmt.Sprint("SIGNS for ", slot), to)
		}
	}
}

func (r rules) starts(s state, step func(string, state)) {
	for _, isOld := range []bool{false, true} {
		fresh, release := process{isOld: isOld, first: s.now + 1}, map[bool]string{true: " an earlier release"}[isOld]
		to := s
		to.member = fresh
		step("the member starts"+release, to)
		to.member, to.witness = s.member, fresh
		step("the witness starts"+release, to)
	}
	if to, m := s, s.member; m.has && s.now >= m.first {
		to.saved = note{m.isOld, m.record, s.now + 1}
		step("the member is saved", to)
	}
	if to := s; s.now <= s.saved.through && s.saved.record == s.used {
		to.member = process{isOld: s.saved.isOld, first: s.now + 1, has: true, record: s.saved.record}
		step("it is resumed, and keeps the leaf", to)
	}
}

func (r rules) steps(s state, step func(string, state)) {
	if to := s; s.now < lastSlot {
		to.now++
		step("NEXT SLOT", to)
	}
	r.starts(s, step)
	for generation := range 2 {
		r.pledges(s, generation, step)
		r.testifies(s, generation, step)
		r.shares(s, generation, step)
		if !s.member.has {
			r.regains(s, generation, step)
		} else if !s.member.record {
			r.signs(s, generation, step)
		}
	}
}

// tidy forgets what can count no more, and how much later than the member's start a word came.
func tidy(s state) state {
	first := s.member.first
	for generation := range 2 {
		s.shared[generation] &^= 1<<max(first, s.member.closed) - 1
		if s.plain[generation] = min(s.plain[generation], first); s.plain[generation] < first {
			s.plain[generation] = never
		}
	}
	if s.certified < s.now {
		if s.certified = min(s.certified, first); s.certified < first-1 {
			s.certified = never
		}
	}
	if s.now > s.saved.through {
		s.saved = note{through: never}
	}
	return s
}

func (r rules) search(bad func(state) bool) (states int, run string) {
	unsaid := [2]int8{never, never}
	born := state{member: process{has: true}, saved: note{through: never}, plain: unsaid, pledged: unsaid, certified: never}
	return search.All(born, func(s state, step func(string, state)) {
		r.steps(s, func(name string, to state) { step(name, tidy(to)) })
	}, bad)
}

func hasForgottenAUse(s state) bool { return s.used && s.member.has && !s.member.record }

func survey(f flaw) (states int, run string) {
	const noMove = lastSlot + 1
	stays, leaves, joins := [2]bool{true, true}, [2]bool{true, false}, [2]bool{false, true}
	cases := []rules{{f, 1, noMove, stays, false}}
	for _, sits := range [][2]bool{leaves, joins, stays} {
		cases = append(cases, rules{f, 1, 3, sits, true}, rules{f, 1, 3, sits, false})
	}
	for _, r := range cases {
		count, found := r.search(hasForgottenAUse)
		if states += count; found != "" {
			return states, fmt.Sprintf("%v: %s", r, found)
		}
	}
	return states, ""
}

func TestNoProcessRegainsALeafThatItsMemberHasUsed(t *testing.T) {
	t.Parallel()
	search.Check(t, survey, none, oneCertificate, fewShares, noPledge, pledgeOfUsed, pledgeOfLacking, youngPledge, signsAfterPledge,
		keepsOnSharing, pledgeOfThatSlot, earlyShare, pledgeOfBefore, earlyCertificate, plainWord, anyGeneration)
}

func TestAWitnessCanCertifyAfterItsOwnShareAndAMembersStart(t *testing.T) {
	t.Parallel()
	r := rules{flaw: none, reserveFrom: 1, watermark: lastSlot + 1, witnessSits: [2]bool{true, true}}
	if _, run := r.search(func(s state) bool {
		return s.witness.quiet > 0 && s.member.first > s.witness.quiet && s.certified >= s.member.first && !s.member.has
	}); run == "" {
		t.Error("it never does")
	}
}
