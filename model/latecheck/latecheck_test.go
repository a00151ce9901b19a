// Package latecheck models what a member makes of a vote that it finds late in an import's check, and when a pass of an
// earlier release is taken back. The chain does not say whose a vote is. There are four members, and one may lie.
package latecheck

import (
	"testing"

	"github.com/splitkey/splitkey/model/search"
)

type flaw string

const (
	none             flaw = ""
	reportsAtOnce    flaw = "each vote since the start is reported"
	oneVerdictCalms  flaw = "one verdict explains a vote"
	firmOverrule     flaw = "two firm verdicts overrule a reported vote"
	keepsOldPasses   flaw = "a stored pass stands"
	takesTheWord     flaw = "a member's report takes a pass back"
	readsNamedEpochs flaw = "a vote in the epoch that the report names takes a pass back"
)

// late is one member whose log is stale, so that it cannot pass. The opening was quiet.
type late struct {
	honest, lying int  // the others that have passed, or say so
	heard         int  // verdicts that have come
	own, foreign  bool // such a vote is on the chain
	doubts        bool
	reported      bool
	fresh, passed bool
}

func (s late) steps(flawed flaw, step func(string, late)) {
	do := func(name string, possible bool, change func(*late)) {
		if to := s; possible && !s.passed {
			change(&to)
			step(name, to)
		}
	}
	enough := 2
	if flawed == oneVerdictCalms {
		enough = 1
	}
	do("another member passes", s.honest+s.lying < 3 && !s.foreign, func(s *late) { s.honest++ })
	do("the liar says that it has", s.lying == 0 && s.honest < 3, func(s *late) { s.lying++ })
	do("a verdict comes", s.heard < s.honest+s.lying, func(s *late) { s.heard++ })
	do("the committee votes", s.honest+s.lying == 3, func(s *late) { s.own = true })
	do("the old client votes", s.honest+s.lying < 3, func(s *late) { s.foreign = true })
	do("the member sees a vote", s.own || s.foreign, func(s *late) { s.doubts, s.reported = true, s.reported || flawed == reportsAtOnce })
	do("the honest verdicts have had their time", s.doubts && s.heard >= s.honest, func(s *late) { s.reported = s.reported || s.heard < enough })
	do("its log is fresh", true, func(s *late) { s.fresh = true })
	do("it passes", s.fresh && (s.heard == 3 || s.heard == 2 && (!s.reported || flawed == firmOverrule)), func(s *late) { s.passed = true })
}

// isBad also holds if the member would keep silent on a vote from before any honest pass.
func (s late) isBad(flawed flaw) (bad bool) {
	if s.doubts && s.honest == 0 && s.heard == s.lying && !s.reported {
		bad = true
		s.steps(flawed, func(_ string, to late) { bad = bad && !to.reported })
	}
	return bad || s.reported && !s.foreign || s.reported && s.foreign && s.passed && s.heard < 3
}

func TestALateMemberKnowsItsCommitteesVotes(t *testing.T) {
	search.Check(t, func(flawed flaw) (int, string) {
		return search.All(late{}, func(s late, step func(string, late)) { s.steps(flawed, step) }, func(s late) bool { return s.isBad(flawed) })
	}, none, reportsAtOnce, oneVerdictCalms, firmOverrule)
}

// review is three members that an earlier release has passed, and that have signed since. The fourth reports a vote.
type review struct {
	inOpening                          bool // the old client has voted there
	reportsOpening, reportsLater       bool
	hasReviewed, hasTakenBackThePasses bool
}

func TestOnlyAVoteInTheOpeningTakesAPassBack(t *testing.T) {
	search.Check(t, func(flawed flaw) (int, string) {
		return search.All(review{}, func(s review, step func(string, review)) {
			if s.hasReviewed {
				return
			}
			voted, opening, later, reviewed := s, s, s, s
			voted.inOpening, opening.reportsOpening, later.reportsLater, reviewed.hasReviewed = true, true, true, true
			step("the old client has voted in the opening", voted)
			step("the fourth reports a vote in the opening", opening)
			step("the fourth reports a later vote", later)
			reviewed.hasTakenBackThePasses = flawed == takesTheWord || flawed == readsNamedEpochs && s.reportsLater ||
				s.inOpening && flawed != keepsOldPasses
			if s.reportsOpening || s.reportsLater {
				step("the three review their passes", reviewed)
			}
		}, func(s review) bool { return s.hasReviewed && s.hasTakenBackThePasses != s.inOpening })
	}, none, keepsOldPasses, takesTheWord, readsNamedEpochs)
}
