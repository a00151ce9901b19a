package recovery_test

import "testing"

func TestAValidatorThatOwesNoAttestationYetIsNotFenced(t *testing.T) {
	o := startedIn(t, 53)
	o.lists(65, 0)
	o.lists(55, 7)
	expect(t, "validators fenced before its first epoch", o.State().Fenced, 0)
	expect(t, "the node is blamed for a missing source", o.LacksOnlySource(), false)
	o.lists(55, 0, 7)
	expect(t, "validators fenced once it attests", o.State().Fenced, 1)
}
