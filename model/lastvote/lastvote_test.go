// Package lastvote searches when a doppelganger check begins, and whose verdicts can end it.
//
// An import's history ends in epoch 0. Some nodes show a vote in the epoch after its own, so the check counts from epoch 2,
// and the share signs no source under that of a vote in epoch 1. The committee's own votes begin in epoch 4, or in epoch 3
// for an import of the witnesses' log, whose members may have passed with the earlier release.
//
// Of four members one lies, and says at once that its check has passed. In each epoch, every honest member may ask its
// node about the epoch before, or be away, and may take the verdicts of f+1 others before or after that. It takes none
// once it has seen a vote that cannot be its own committee's.
package lastvote

import (
	"slices"
	"testing"
)

const (
	firstChecked = 2
	lastEpoch    = 7
	runsOn       = lastEpoch // the last vote of a client that nobody stops
)

type node int

const (
	exact node = iota
	late       // also shows a vote in the epoch after its own
	blind      // shows no vote
)

// rules are the product's when all fields are false.
type rules struct {
	earlyCheck bool // the check counts the epoch after the history's last
	lowSource  bool // the least source is that of a vote in epoch 0
	overrules  bool // verdicts end any detection
	deaf       bool // verdicts end none
}

type member struct {
	quiet            int // epochs in a row
	detected, passed bool
	sawAnother       bool // it has detected a vote from before the committee's first epoch
}

type world struct {
	rules
	lastVote int // the epoch of the old client's last vote, whose source is the epoch before
	ownFrom  int
	nodes    [3]node
}

type state struct {
	epoch     int
	signsFrom int // the epoch in which the committee has begun, or zero
	members   [3]member
	asked     [3]bool
}

func (w world) ask(s state, m member, n node) member {
	epoch := s.epoch - 1
	voted := epoch <= w.lastVote || 0 < s.signsFrom && s.signsFrom <= epoch
	if n != blind && voted || n == late && epoch == w.lastVote+1 {
		m.detected, m.sawAnother = true, epoch < w.ownFrom
		return m
	}
	m.quiet++
	m.passed = m.quiet == 2
	return m
}

// passed counts the honest members that sign. With the liar, one makes f+1, and two make a threshold.
func (s state) passed() int {
	return len(slices.DeleteFunc(s.members[:], func(m member) bool { return !m.passed }))
}

func (w world) takes(m member, passed int) bool {
	return passed >= 1 && (!m.sawAnother || w.overrules) && (!m.detected || !w.deaf)
}

func (w world) steps(s state) (next []state) {
	later := state{epoch: s.epoch + 1, signsFrom: s.signsFrom, members: s.members}
	if s.signsFrom == 0 && s.passed() >= 2 {
		later.signsFrom = s.epoch
	}
	for i, m := range s.members {
		if m.passed {
			continue
		}
		if !s.asked[i] && !m.detected {
			after := s
			after.members[i], after.asked[i] = w.ask(s, m, w.nodes[i]), true
			next = append(next, after)
			later.members[i].quiet = 0
		}
		if w.takes(m, s.passed()) {
			after := s
			after.members[i].passed = true
			next = append(next, after)
		}
	}
	if s.epoch < lastEpoch {
		next = append(next, later)
	}
	return next
}

func (w world) broken(s state) (broken []string) {
	leastSource := firstChecked - 2
	if w.lowSource {
		leastSource--
	}
	for _, m := range s.members {
		if m.passed && m.sawAnother {
			broken = append(broken, "sighting_holds")
		}
		// No check looks at these votes. A later one that a member misses is not covered.
		if m.passed && w.lastVote < firstChecked && leastSource < w.lastVote-1 {
			broken = append(broken, "no_surround")
		}
		if !m.passed && w.lastVote == 0 && s.passed() == 2 && !w.takes(m, 2) {
			broken = append(broken, "can_join")
		}
		if m.detected && w.lastVote == 0 && s.signsFrom == 0 {
			broken = append(broken, "no_false_alarm")
		}
	}
	return broken
}

func search(r rules) (broken map[string]bool, states int) {
	broken = map[string]bool{}
	first := state{epoch: firstChecked + 1}
	if r.earlyCheck {
		first.epoch--
	}
	for _, lastVote := range []int{0, 1, 2, 3, runsOn} {
		for kinds := range 2 * 27 {
			w := world{r, lastVote, 3 + kinds/27, [3]node{node(kinds % 3), node(kinds / 3 % 3), node(kinds / 9 % 3)}}
			queue := []state{first}
			for seen := map[state]bool{}; len(queue) > 0; queue = queue[1:] {
				if s := queue[0]; !seen[s] {
					seen[s] = true
					states++
					for _, property := range w.broken(s) {
						broken[property] = true
					}
					queue = append(queue, w.steps(s)...)
				}
			}
		}
	}
	return broken, states
}

func TestRules(t *testing.T) {
	broken, states := search(rules{})
	if t.Logf("%d states", states); len(broken) > 0 {
		t.Errorf("the rules break %v", broken)
	}
}

func TestControls(t *testing.T) {
	for control, property := range map[rules]string{
		{earlyCheck: true}: "no_false_alarm",
		{lowSource: true}:  "no_surround",
		{overrules: true}:  "sighting_holds",
		{deaf: true}:       "can_join",
	} {
		if broken, _ := search(control); !broken[property] {
			t.Errorf("%+v breaks %v, want %s", control, broken, property)
		}
	}
}
