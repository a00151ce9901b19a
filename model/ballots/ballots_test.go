package ballots_test

import (
	"fmt"
	"testing"
)

func TestTheRulesHold(t *testing.T) {
	for earlier := range honest {
		t.Run(fmt.Sprintf("%d members of v0.3.1", earlier), func(t *testing.T) {
			states, broken, at := world{earlier: earlier}.search("")
			if broken != "" {
				t.Fatalf("%q breaks in %+v", broken, at)
			}
			t.Logf("%d states", states)
		})
	}
}

func TestEachControlBreaksAProperty(t *testing.T) {
	for name, c := range map[string]struct {
		controls
		breaks string
	}{
		"a mark counts in a committee that it does not name": {controls{markServesAll: true}, "agreement"},
		"a mark binds its sender in every committee":         {controls{markBindsAll: true}, "lands"},
		"another committee's sightings are a proof":          {controls{strangersProve: true}, "validated"},
		"2f sightings need no check":                         {controls{fewerUnchecked: true}, "lands"},
		"2f marks decide":                                    {controls{fewerMarks: true}, "agreement"},
		"the instance forgets the mark":                      {controls{joinForgetsMark: true}, "agreement"},
		"the instance forgets the vote":                      {controls{joinForgetsVote: true}, "lands"},
		"the instance forgets the decision":                  {controls{joinForgetsDecision: true}, "agreement"},
		"a member votes again after a restart":               {controls{restartVotes: true}, "agreement"},
		"a member of v0.3.1 gets the shared frame":           {controls{earlierGetsSharedFrame: true}, "lands"},
		"a member that has decided joins no instance":        {controls{deciderStaysOut: true}, "lands"},
	} {
		t.Run(name, func(t *testing.T) {
			states, broken, _ := world{earlier: one(c.earlierGetsSharedFrame), controls: c.controls}.search(c.breaks)
			if broken != c.breaks {
				t.Errorf("it breaks %q, want %q", broken, c.breaks)
			}
			t.Logf("%d states", states)
		})
	}
}
