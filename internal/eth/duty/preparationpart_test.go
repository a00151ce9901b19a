package duty

import "testing"

// A reorg can give a proposal to another validator of the same committee. The two must not share an instance.
func TestTwoValidatorsPreparationsForOneSlotAreDifferentParts(t *testing.T) {
	for _, kind := range []Kind{KindProposerPreferences, KindBuilderAuth} {
		one := Duty{Kind: kind, Slot: 10, ProposalSlot: 20, Validator: 1}
		other := one
		other.Validator = 2
		if one.Part() == other.Part() {
			t.Errorf("both validators' %v have the part %d", kind, one.Part())
		}
	}
}
