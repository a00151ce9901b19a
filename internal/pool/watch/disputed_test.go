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

func TestMembersThatLackAQuorumAreNotBlamedForIt(t *testing.T) {
	facts := oneCommittee(4)
	delete(facts.Words, 3)
	delete(facts.Words, 4)
	facts.Words[1].Condition.Disputed = []id{2, 3, 4}
	if trouble := Judge(facts).Validators[0].Members[0].Trouble; trouble != "" {
		t.Errorf("its trouble is %s", trouble)
	}
}
