package watch

import "testing"

func TestTwoFailingCommitteesDoNotAddUpToAThird(t *testing.T) {
	for want, disputes := range map[Signing][][]id{Safe: {{2, 4, 9}, {3, 4, 9}}, Brink: {{2, 4, 9}, {4, 3, 2}}} {
		facts := oneCommittee(4)
		facts.Words[1].Condition.Disputed, facts.Words[1].Condition.Disputes = []id{2, 3, 4, 9}, disputes
		if got := Judge(facts).Validators[0].Signing; got != want {
			t.Errorf("with %v in dispute the validator is %s, want %s", disputes, got, want)
		}
	}
}
