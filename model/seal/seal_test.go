// Package seal searches the sealed plan of package recovery, through two handovers of one key.
//
// A certificate takes f+1 honest givers, and any 2f+1 signers or reporters include one of them. So it is enough that no giver
// signs with a generation at or over its watermark, be it a vote, a block or a leaf. The search follows one giver, for any f.
// Under the watermark its peers report and confirm everything. From there on, 2f+1 of them never have a plan.
//
// A start finds any plan that any image has written, or none, and a vault with or without the limits and the second
// generation. It may run v0.3.1, which knows no seal, and reads the log up to the record that raises its version.
// Its start epoch may lie one ahead, and a process may still be in the epoch before. Views are true.
package seal

import (
	"fmt"
	"testing"

	"github.com/splitkey/splitkey/model/search"
)

type flaw string

const (
	none flaw = "the rules"

	limitInSeal      flaw = "a limit is given in a sealed epoch"
	limitWithoutPlan flaw = "a start that finds no plan gives a limit in its start epoch"
	anyPlanBefore    flaw = "any plan of the epoch before allows a limit"
	storedIsExcuse   flaw = "a stored limit excuses a later one"
	notBegun         flaw = "a limit is judged in a start epoch that has not begun"
	sealAtOnce       flaw = "a plan is sealed although the one before had a new source, or is unknown"
	afterAnother     flaw = "a plan is sealed after another generation's plan with an old source"
	sealAfterLimit   flaw = "a plan is sealed after a limit"
	moveSeals        flaw = "a moved plan is sealed afresh"
	sealUnpassed     flaw = "a member seals before its start check"
	anyPlanPasses    flaw = "an unsealed plan keeps the pass"
	olderPlanPasses  flaw = "a seal of an epoch earlier keeps the pass"
	passesBoth       flaw = "a seal passes the other generation too"
	adoptedPasses    flaw = "an adopted plan keeps the pass"
	oldReadsSwitch   flaw = "a plan is sealed although v0.3.1 can read the switch that ends its generation"
)

type kind int8

const (
	noPlan kind = iota
	oldSource
	newSource
	sealed // its source is old
	kinds
)

type plan struct {
	epoch, generation int8
	kind              kind
}

func (p plan) bit() uint8 { return 1 << (p.generation*int8(kinds) + int8(p.kind)) }

type state struct {
	now int8

	// The process.
	start, latest int8
	proven        bool // it owns its start epoch
	isOld         bool
	wrote         bool // the plan, which it may therefore move
	hasSecond     bool // the vault has the second generation's share and certificate
	passed        [2]bool
	limit         [2]int8 // the vault's, or 0
	plan          plan

	// What any image has left behind. Index 1 is the present epoch, and 0 the one before. Older plans pass nothing.
	written   [2]uint8
	adopted   bool // a plan for the present epoch
	everLimit [2]int8
	gave, bad bool // it has handed the followed generation over for its watermark; it has signed at or over that
}

// rules has the log: for each generation, the first epoch of the switch that ends it, and its certificate's watermark.
type rules struct {
	flaw        flaw
	first, mark [2]int8
	followed    int8
	oldReads    int8 // how many of the switches come before the record that raises the log's version
}

func (s state) ownsLatest() bool { return s.latest > s.start || s.proven }

func (s state) planIn(epoch, generation int8) kind {
	if s.plan.epoch != epoch || s.plan.generation != generation {
		return noPlan
	}
	return s.plan.kind
}

func (s state) hasAnyPlan() bool { return s.plan.kind != noPlan && s.plan.epoch == s.latest }

// serves returns the generation that the process takes to be in force.
func (r rules) serves(s state) int8 {
	if s.hasSecond && s.latest >= r.mark[0] {
		return 1
	}
	return 0
}

func (r rules) started(s state, start int8, p plan, isOld bool) state {
	s.start, s.latest, s.plan, s.isOld = start, start, p, isOld
	s.proven, s.wrote, s.passed = false, false, [2]bool{}
	isSealed := p.kind == sealed || r.flaw == anyPlanPasses && p.kind != noPlan
	if isSealed && (p.epoch == start || r.flaw == olderPlanPasses) && !isOld {
		s.passed[p.generation] = true
		s.passed[1-p.generation] = r.flaw == passesBoth
	}
	if r.flaw == adoptedPasses && start == s.now && s.adopted {
		s.passed[r.followed] = true
	}
	return s
}

func (r rules) starts(s state, next func(string, state)) {
	plans := []plan{{}}
	for age, written := range s.written {
		for generation := range int8(2) {
			for k := oldSource; k < kinds; k++ {
				if p := (plan{s.now + int8(age) - 1, generation, k}); written&p.bit() != 0 {
					plans = append(plans, p)
				}
			}
		}
	}
	for _, p := range plans {
		for vault := range 4 {
			s.limit, s.hasSecond = [2][2]int8{{}, s.everLimit}[vault&1], vault&2 != 0 && s.now+1 >= r.mark[0]
			for start := s.now; start <= s.now+1; start++ {
				next("starts", r.started(s, start, p, false))
				next("starts v0.3.1", r.started(s, start, p, true))
			}
		}
	}
}

// mayLimit is line 3 of the rule.
func (r rules) mayLimit(s state, generation int8) bool {
	switch {
	case s.isOld, generation < r.oldReads && r.flaw != oldReadsSwitch:
		return generation < r.oldReads
	case r.flaw == storedIsExcuse && s.limit[generation] != 0:
		return true
	case s.hasAnyPlan() && s.plan.generation != generation:
		return false
	case s.hasAnyPlan():
		return s.plan.kind != sealed || r.flaw == limitInSeal
	}
	before := s.planIn(s.latest-1, generation)
	return s.ownsLatest() || before == newSource || r.flaw == anyPlanBefore && before != noPlan || r.flaw == limitWithoutPlan
}

// maySeal is lines 1 and 6.
func (r rules) maySeal(s state, generation int8) bool {
	before := s.planIn(s.latest-1, generation)
	if r.flaw == afterAnother {
		before = s.planIn(s.latest-1, s.plan.generation)
	}
	outOfReach := generation >= r.oldReads || r.flaw == oldReadsSwitch
	return !s.isOld && outOfReach && (s.limit[generation] == 0 || r.flaw == sealAfterLimit) &&
		(before == oldSource || before == sealed || r.flaw == sealAtOnce)
}

func (s state) planned(generation int8, k kind) state {
	s.plan, s.wrote = plan{s.latest, generation, k}, true
	s.written[s.latest-s.now+1] |= s.plan.bit()
	return s
}

func (r rules) plans(s state, generation int8, next func(string, state)) {
	if r.flaw == moveSeals && s.wrote && s.planIn(s.latest, generation) == oldSource && s.limit[generation] == 0 && r.oldReads == 0 {
		next("moves its plan", s.planned(generation, sealed))
	}
	if !s.ownsLatest() || s.hasAnyPlan() && s.plan.generation >= generation {
		return
	}
	if s.passed[generation] {
		next("plans an old source", s.planned(generation, oldSource))
		next("plans a new source", s.planned(generation, newSource))
	}
	if r.maySeal(s, generation) && (s.passed[generation] || r.flaw == sealUnpassed) {
		next("seals", s.planned(generation, sealed))
	}
}

func lower(limit, to int8) int8 {
	if limit == 0 {
		return to
	}
	return min(limit, to)
}

func (r rules) handsOver(s state, next func(string, state)) {
	g := r.followed
	if s.latest+1 < r.first[g] || !r.mayLimit(s, g) {
		return
	}
	s.gave = s.gave || s.latest+1 == r.mark[g] // with or without a share
	s.limit[g], s.everLimit[g] = lower(s.limit[g], s.latest+1), lower(s.everLimit[g], s.latest+1)
	next("hands over", s)
}

func (r rules) passes(s state, g int8, next func(string, state)) {
	to := s
	to.passed[g] = true
	switch {
	case s.passed[g]:
	case r.first[g] > s.start+1:
		next("passes by views", to)
	case s.latest <= s.now && s.latest > s.start && s.latest < r.mark[g]:
		next("passes by plans", to)
	case s.everLimit[g] == 0 && !s.gave: // it is enough for this that nobody has handed over
		next("passes by the keeper", to)
	}
}

func (r rules) act(s state, next func(string, state)) {
	r.starts(s, next)
	g := r.serves(s)
	r.passes(s, g, next)
	if to := s; s.start == s.now && s.written[1] == 0 && !s.proven {
		to.proven = true
		next("is proven", to)
	}
	if to := s; s.latest < s.now {
		to.latest, to.wrote = s.now, false
		next("enters the epoch", to)
	}
	if to := s; !s.hasSecond && s.now+1 >= r.mark[0] {
		to.hasSecond = true
		next("gets the second generation", to)
	}
	if s.latest <= s.now || r.flaw == notBegun && !s.isOld {
		r.handsOver(s, next)
	}
	if s.latest > s.now || s.limit[g] != 0 && s.latest >= s.limit[g] {
		return
	}
	r.plans(s, g, next)
	if to := s; r.flaw == adoptedPasses && s.latest == s.now && s.latest < r.mark[g] {
		to.adopted = true
		next("adopts", to)
	}
	if to := s; s.gave && g == r.followed && s.latest >= r.mark[g] && (s.passed[g] || s.planIn(s.latest, g) != noPlan) {
		to.bad = true
		next("SIGNS", to)
	}
}

// tidy forgets what no rule reads.
func (r rules) tidy(s state) state {
	if s.latest > s.start {
		s.proven, s.start = false, max(s.start, r.first[0]-3)
	}
	if s.plan.epoch < s.latest-1 {
		s.plan = plan{}
	}
	s.wrote = s.wrote && r.flaw == moveSeals
	return s
}

func (r rules) steps(s state, next func(string, state)) {
	r.act(s, func(name string, to state) { next(name, r.tidy(to)) })
	if s.now <= r.mark[r.followed] && s.latest >= s.now {
		s.now, s.written, s.adopted = s.now+1, [2]uint8{s.written[1]}, false
		next("NEXT EPOCH", s)
	}
}

func (r rules) begin() state { return r.tidy(state{start: -1, passed: [2]bool{true, true}}) }

func logs(f flaw) (all []rules) {
	for oldReads := range int8(2) {
		all = append(all,
			rules{f, [2]int8{2, 9}, [2]int8{3, 9}, 0, oldReads}, // the first switch is overdue
			rules{f, [2]int8{1, 3}, [2]int8{1, 3}, 1, oldReads},
			rules{f, [2]int8{2, 3}, [2]int8{2, 3}, 1, oldReads}) // the second generation signs for one epoch
	}
	return all
}

func survey(f flaw) (states int, run string) {
	for _, r := range logs(f) {
		count, found := search.All(r.begin(), r.steps, func(s state) bool { return s.bad })
		if states += count; found != "" {
			return states, fmt.Sprintf("%v: %s", r, found)
		}
	}
	return states, ""
}

func TestNoGiverSignsOverItsWatermark(t *testing.T) {
	t.Parallel()
	states, run := survey(none)
	if t.Logf("%d states", states); run != "" {
		t.Error(run)
	}
}

func TestControls(t *testing.T) {
	t.Parallel()
	for _, f := range []flaw{
		limitInSeal, limitWithoutPlan, anyPlanBefore, storedIsExcuse, notBegun, sealAtOnce, afterAnother, sealAfterLimit,
		moveSeals, sealUnpassed, anyPlanPasses, olderPlanPasses, passesBoth, adoptedPasses, oldReadsSwitch,
	} {
		_, run := survey(f)
		if t.Log(run); run == "" {
			t.Errorf("%s: it breaks nothing", f)
		}
	}
}

// Once the faults end, there is no further start, and the node names new sources. Nothing need pass the member.
func TestAHandoverWaitsForOneEpochAtMost(t *testing.T) {
	t.Parallel()
	for _, r := range logs(none)[:2] {
		waits := func(s state) bool {
			g := r.followed
			if s.isOld || s.latest != s.now || s.now+1 < max(r.first[g], r.mark[0]*g) || r.mayLimit(s, g) {
				return false
			}
			s.now, s.latest, s.hasSecond = s.now+1, s.now+1, g == 1
			return !r.mayLimit(s, g) || !r.mayLimit(s.planned(g, newSource), g)
		}
		if _, run := search.All(r.begin(), r.steps, waits); run != "" {
			t.Error(run)
		}
	}
}

func TestARestartKeepsItsPassWhileItsSwitchIsOverdue(t *testing.T) {
	r := logs(none)[0]
	kept := func(s state) bool { return s.start >= r.first[0] && r.started(s, s.start, s.plan, false).passed[0] }
	if _, run := search.All(r.begin(), r.steps, kept); run == "" {
		t.Error("no start keeps its pass")
	}
}
