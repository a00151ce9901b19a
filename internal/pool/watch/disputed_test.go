package watch

import "testing"

func TestAMemberIsInDoubtOnlyInTheCommitteeThatDoesNotAgree(t *testing.T) {
	for want, disputed := range map[Signing][]id{Safe: {2, 3, 9}, Brink: {2, 3, 4, 9}} {
		facts := oneCommittee(4)
		facts.Words[1].Condition.Disputed = disputed
		if got := Judge(facts).Validators[0].Signing; got != want {
			t.Errorf("with %v disputed the validator is %s, want %s", disputed, got, want)
		}
	}
}
