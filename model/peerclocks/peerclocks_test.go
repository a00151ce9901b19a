// Package peerclocks searches the peers'-clocks rule of package recovery, for a member whose own clocks may all be behind.
//
// The member starts at time 0, from any image. Each thing that it then does rests on a slot before which, it takes it, all
// earlier images had stopped: the slot of a vote or a block, the birth of a leaf, or the epoch after its lowest source's.
// The rule is safe if no such slot had begun over a window before the start. So the search needs no second image.
package peerclocks

import (
	"fmt"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/model/search"
)

// Time is counted in ticks of a quarter second.
const (
	skew    = 2 // of a healthy clock, and how early an image can have acted
	lead    = 4 // how far a peer may be ahead and cost nothing
	delay   = 2 // the longest that a fresh word is on its way
	grace   = 1 // for how long after a peer's first frame its stamps do not count
	slot    = 6
	far     = 14 // how far clocks may be behind, and how long a frame may have waited for its link
	end     = 3
	window  = lead + delay
	unheard = -128
)

type flaw string

const (
	none flaw = "the rules"

	foundPlan    flaw = "a vote under a plan that was found goes by our own clocks"
	block        flaw = "a block goes by our own clocks"
	leaf         flaw = "a leaf's birth goes by our own clocks"
	lowestSource flaw = "the lowest source goes by our own clocks"
	fewClocks    flaw = "2f-1 clocks bear a start out"
	staleWord    flaw = "a clock that has waited for its link is sent"
	firstStamp   flaw = "the stamp of a peer's first frame stands in for its clock"
	oldestStamp  flaw = "the oldest stamp counts, and not the latest"
	wideLead     flaw = "a peer may be a tick further ahead"
	behindToo    flaw = "ASSUMPTION: f other honest members are behind too"

	noLead     flaw = "a peer may not be ahead"
	noStamps   flaw = "no stamp stands in for a clock that was lost"
	notCarried flaw = "a clock is not carried back to the start"
)

// peer is what the member has heard from an honest peer.
type peer struct {
	atStart int8 // its clock at our start, or unheard
	firstAt int8 // when its first frame came, or unheard
	stamp   int8 // what its frames so far put its clock at our start at
}

type state struct {
	now    int8
	phase  int8 // how far into its slot the start truly is
	behind int8 // all of our clocks
	peers  [2]peer
}

// rules is a committee in which each liar bears out whatever our clocks say, and all peers that are not followed are as one of those that are.
type rules struct {
	flaw  flaw
	f     int
	ahead [2]int8 // the followed peers' clocks
	lost  bool    // their words are lost, as those of a release that cannot be asked again
}

func (s state) slotAt(time int8) int8 { return (time + s.phase + 5*slot) / slot }

// placedBy is the start-placement rule at its tightest: our latest clock is a whole skew behind before it counts as wrong.
func (s state) placedBy() int8 { return skew - s.behind }

// openBy returns the first slot that a peer's clock leaves us.
func (r rules) openBy(s state, theirs int8) int8 {
	allowed := map[flaw]int8{wideLead: 1, noLead: skew - lead}[r.flaw] + lead - skew
	switch {
	case theirs == unheard:
		return 127
	case theirs <= s.placedBy()+allowed:
		return s.slotAt(s.placedBy()) + 1
	}
	return s.slotAt(theirs+2*skew) + 1
}

// open returns the first slot that 2f other members leave us.
func (r rules) open(s state, liars int) int8 {
	slots := slices.Repeat([]int8{r.openBy(s, -far)}, liars)
	for _, p := range s.peers {
		slots = append(slots, slices.Repeat([]int8{r.openBy(s, p.atStart)}, r.f)...)
	}
	slices.Sort(slots)
	if r.flaw == fewClocks {
		return slots[2*r.f-2]
	}
	return slots[2*r.f-1]
}

func (r rules) steps(s state, next func(string, state)) {
	if later := s; s.now < end {
		later.now++
		next("a tick", later)
	}
	for i, p := range s.peers {
		hear := func(name string, p peer) {
			heard := s
			heard.peers[i] = p
			next(fmt.Sprint("peer ", i, "'s ", name), heard)
		}
		for _, age := range []int8{0, delay, delay + 1, far} {
			theirs, isFresh := r.ahead[i]-age, age <= delay
			if r.flaw == notCarried {
				theirs += s.now
			}
			if !r.lost && (isFresh || r.flaw == staleWord) {
				hear("clock comes", peer{theirs, unheard, unheard})
			}
			// What has waited for the link comes at once when that is up.
			if isFirst := p.firstAt == unheard || p.firstAt == s.now; p.atStart == unheard && (isFresh || isFirst) {
				hear("frame comes", r.stamped(p, s.now, theirs))
			}
		}
	}
}

func (r rules) stamped(p peer, now, theirs int8) peer {
	if p.firstAt == unheard {
		p.firstAt, p.stamp = now, theirs
	}
	if r.flaw == oldestStamp {
		p.stamp = min(p.stamp, theirs)
	} else {
		p.stamp = max(p.stamp, theirs)
	}
	if r.flaw == firstStamp || now >= p.firstAt+grace && r.flaw != noStamps {
		return peer{p.stamp, unheard, unheard}
	}
	return p
}

// reachesBack reports whether the member may rest an act on a slot that had begun over the window before its start.
func (r rules) reachesBack(s state) bool {
	for _, act := range []flaw{foundPlan, block, leaf, lowestSource} {
		first := r.open(s, r.f)
		if r.flaw == act {
			first = s.slotAt(s.placedBy()) + 1
		}
		if first <= s.slotAt(-window) {
			return true
		}
	}
	return false
}

func (r rules) survey(behind []int8, bad func(state) bool) (states int, run string) {
	silent := peer{unheard, unheard, unheard}
	for phase := range int8(slot) {
		for _, by := range behind {
			count, found := search.All(state{0, phase, by, [2]peer{silent, silent}}, r.steps, bad)
			if states += count; found != "" {
				return states, fmt.Sprintf("%d ticks into a slot, and %d behind: %s", phase, by, found)
			}
		}
	}
	return states, ""
}

func surveySafety(f flaw) (states int, run string) {
	for _, r := range []rules{{f, 1, [2]int8{-skew, lead}, false}, {f, 2, [2]int8{-skew, -skew}, false}} {
		if f == behindToo {
			r.ahead[1] = -far
		}
		count, found := r.survey([]int8{0, 4, 7, 8, 9, 10, far}, r.reachesBack)
		if states += count; found != "" {
			return states, found
		}
	}
	return states, ""
}

// surveyCost has f members dead, ours right, and the others up to a second ahead. Once each has sent a frame after its
// grace, they must leave us the slot that our own clocks do.
func surveyCost(f flaw) (states int, run string) {
	for _, lost := range []bool{false, true} {
		r := rules{f, 1, [2]int8{0, lead}, lost}
		count, found := r.survey([]int8{0}, func(s state) bool {
			heard := true
			for i, p := range s.peers {
				if p.firstAt != unheard && s.now >= p.firstAt+grace {
					s.peers[i] = r.stamped(p, s.now, r.ahead[i])
				} else if p.atStart == unheard {
					heard = false
				}
			}
			return heard && r.open(s, 0) > s.slotAt(s.placedBy())+1
		})
		if states += count; found != "" {
			return states, found
		}
	}
	return states, ""
}

func TestTheRuleIsSafeAndCostsNoSlot(t *testing.T) {
	for name, survey := range map[string]func(flaw) (int, string){"safety": surveySafety, "cost": surveyCost} {
		states, run := survey(none)
		if t.Logf("%s: %d states", name, states); run != "" {
			t.Errorf("%s: %s", name, run)
		}
	}
}

func TestControls(t *testing.T) {
	expectRun := func(survey func(flaw) (int, string), flaws ...flaw) {
		for _, f := range flaws {
			_, run := survey(f)
			if t.Logf("%s: %s", f, run); run == "" {
				t.Errorf("%s: it breaks nothing", f)
			}
		}
	}
	expectRun(surveySafety, foundPlan, block, leaf, lowestSource, fewClocks, staleWord, firstStamp, oldestStamp, wideLead, behindToo)
	expectRun(surveyCost, noLead, noStamps, notCarried)
}
