package partials

import (
	"fmt"
	"testing"

	"github.com/splitkey/splitkey/model/search"
)

// This file has one member and one node, in a proposal's slot. The node falls out of sync at any moment, and does not say so
// unasked. It makes each answer at any moment of the request's time, so an older answer may overtake a newer one.
// A node that answers nothing is left out: its member lends, on the word of f+1 others.
//
// The member gives no partial if the node was out of sync before the slot, and none later than one renewal and two
// answers after it fell out.

const (
	noRenewal   flaw = "the node is asked only as the slot begins"
	noFirstWord flaw = "a member joins with no word of this slot"
	ignoresNo   flaw = "a word of being out of sync does not stop a member that has joined"
	oneAnswer   flaw = "THE PROMISE: one renewal and one answer are enough"
)

// In ticks.
const (
	renewal    = 2
	answerTime = 3
	due        = 16
)

type answer int8

const (
	unasked answer = iota
	asked
	yes
	no
)

type watch struct {
	now, fellIn       int8
	requests          [answerTime + 1]answer // by age
	joined, outOfSync bool
}

func (f flaw) watches(s watch, next func(string, watch)) {
	if to := s; s.fellIn > s.now {
		to.fellIn = s.now
		next("THE NODE FALLS OUT OF SYNC", to)
	}
	for age, request := range s.requests {
		to := s
		switch request {
		case asked:
			if to.requests[age] = yes; s.fellIn <= s.now {
				to.requests[age] = no
			}
			next(fmt.Sprint("it answers the request of ", int(s.now)-age), to)
		case yes, no:
			to.requests[age], to.joined, to.outOfSync = unasked, s.joined || request == yes, request == no
			next(fmt.Sprint("the member hears the answer of ", int(s.now)-age), to)
		}
	}
	if to := s; s.now < due && s.requests[answerTime] == unasked {
		to.now++
		copy(to.requests[1:], s.requests[:])
		if to.requests[0] = unasked; to.now%renewal == 0 && f != noRenewal {
			to.requests[0] = asked
		}
		next("tick", to)
	}
}

func surveySync(f flaw) (states int, run string) {
	limit := int8(renewal + 2*answerTime)
	if f == oneAnswer {
		limit -= answerTime
	}
	signsTooLate := func(s watch) bool {
		maySign := (s.joined || f == noFirstWord) && (!s.outOfSync || f == ignoresNo)
		return maySign && (s.fellIn < 0 || s.now > s.fellIn+limit)
	}
	for _, fellIn := range []int8{-1, due + 1} {
		count, found := search.All(watch{fellIn: fellIn, requests: [answerTime + 1]answer{asked}}, f.watches, signsTooLate)
		if states += count; found != "" {
			return states, fmt.Sprintf("%s: %s", f, found)
		}
	}
	return states, ""
}

func TestAMemberSignsNoBlockLongAfterItsNodeFellOutOfSync(t *testing.T) {
	search.Check(t, surveySync, none, noRenewal, noFirstWord, ignoresNo, oneAnswer)
}
