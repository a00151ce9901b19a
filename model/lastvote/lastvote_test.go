// Package lastvote searches the rule that excuses a sighting in the first epoch of a doppelganger check.
//
// An import is made in epoch 0. Its check counts epochs 1 and 2, and the key may sign from epoch 3. Of four members one
// lies, and says at once that its check has passed. In each epoch, every honest member may ask its node about the epoch
// before, or be away, and may take the verdicts of others before or after that. It takes those of f+1 even after a
// detection from epoch 3 on, since that vote may be its own committee's. While a sighting stands, it needs 2f+1.
package lastvote

import (
	"slices"
	"testing"
)

const (
	firstChecked = 1
	firstEpoch   = 3
	lastEpoch    = 6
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
	noExcuse      bool // any sighting is final
	excusesAll    bool // a sighting in any epoch only postpones the check
	lowSource     bool // the low watermark's source is that of a vote in epoch 0
	takesVerdicts bool // the verdicts of f+1 others end a postponed check
	forgets       bool // a detection makes a member forget that its check was postponed
	deaf          bool // no number of verdicts outweighs a sighting
}

type member struct {
	quiet                       int // epochs in a row
	postponed, detected, passed bool
	final                       bool // it has detected a vote from before the committee's first epoch
	needed                      bool // when it passed, the others could not sign without it
	sawFirst                    bool // its node has shown the key live in the first epoch
	attentive                   bool // it has asked about every epoch so far
}

type world struct {
	rules
	lastVote int // the epoch of the old client's last vote, whose source is the epoch before
	nodes    [3]node
}

type state struct {
	epoch   int
	members [3]member
	asked   [3]bool
}

func (w world) shows(n node, epoch int) bool {
	return n != blind && epoch <= w.lastVote || n == late && epoch == w.lastVote+1
}

func (w world) ask(m member, n node, epoch int) member {
	live := w.shows(n, epoch)
	m.sawFirst = m.sawFirst || live && epoch == firstChecked
	switch {
	case live && !w.noExcuse && (epoch == firstChecked || w.excusesAll):
		m.postponed, m.quiet = true, 0
	case live:
		m.detected, m.final = true, epoch < firstEpoch
		m.postponed = m.postponed && !w.forgets
	default:
		m.postponed = false
		m.quiet++
		m.passed = m.quiet == 2
		m.needed = m.passed
	}
	return m
}

// passed counts the honest members that sign. With the liar, one makes f+1, and two make a threshold.
func (s state) passed() int {
	return len(slices.DeleteFunc(s.members[:], func(m member) bool { return !m.passed }))
}

func (w world) takes(m member, passed int) bool {
	if m.postponed && !w.takesVerdicts {
		return passed >= 2 && !m.final && !w.deaf
	}
	return passed >= 1 && !m.final
}

func (w world) steps(s state) (next []state) {
	later := state{epoch: s.epoch + 1, members: s.members}
	for i, m := range s.members {
		if m.passed {
			continue
		}
		if !s.asked[i] && !m.detected {
			after := s
			after.members[i], after.asked[i] = w.ask(m, w.nodes[i], s.epoch-1), true
			next = append(next, after)
			later.members[i].quiet, later.members[i].attentive = 0, false
		}
		if w.takes(m, s.passed()) {
			after := s
			after.members[i].passed, after.members[i].needed = true, s.passed() < 2
			next = append(next, after)
		}
	}
	if s.epoch < lastEpoch {
		next = append(next, later)
	}
	return next
}

func (w world) broken(s state) (broken []string) {
	lowestSource := firstEpoch - 3
	if w.lowSource {
		lowestSource--
	}
	for _, m := range s.members {
		// A member that has seen the key live does not make up a threshold beside that client, nor sign around the vote
		// that it has seen.
		if m.needed && m.sawFirst && w.lastVote == runsOn {
			broken = append(broken, "sighting_holds")
		}
		if m.needed && m.sawFirst && m.attentive && w.lastVote < runsOn && lowestSource < w.lastVote-1 && w.lastVote < firstEpoch {
			broken = append(broken, "no_surround")
		}
		if !m.passed && w.lastVote == 0 && s.passed() == 2 && !w.takes(m, 2) {
			broken = append(broken, "can_join")
		}
		if m.detected && w.lastVote == 0 {
			broken = append(broken, "no_false_alarm")
		}
	}
	return broken
}

func search(r rules) (broken map[string]bool, states int) {
	broken = map[string]bool{}
	for _, lastVote := range []int{0, 1, 2, runsOn} {
		for kinds := range 27 {
			w := world{r, lastVote, [3]node{node(kinds % 3), node(kinds / 3 % 3), node(kinds / 9)}}
			fresh := member{attentive: true}
			queue := []state{{epoch: firstChecked + 1, members: [3]member{fresh, fresh, fresh}}}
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
		{noExcuse: true}:      "no_false_alarm",
		{excusesAll: true}:    "no_surround",
		{lowSource: true}:     "no_surround",
		{takesVerdicts: true}: "sighting_holds",
		{forgets: true}:       "sighting_holds",
		{deaf: true}:          "can_join",
	} {
		if broken, _ := search(control); !broken[property] {
			t.Errorf("%+v breaks %v, want %s", control, broken, property)
		}
	}
}
