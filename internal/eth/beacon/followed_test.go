package beacon

import (
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestOnlyAChangeOfTheFollowedHasTheListsFetchedAgain(t *testing.T) {
	c := ok(NewWith(Seams{}, "http://127.0.0.1:1"))
	var lastAsked int
	follow := func(version int, recipient byte) (changed bool) {
		c.SetFollowed(Followed{Listed: testValidators, Rest: []duty.ValidatorIndex{0, 2}, Find: func(index duty.ValidatorIndex) FollowedValidator {
			lastAsked = version
			policies := []duty.PolicyChange{{Policy: duty.Policy{FeeRecipient: duty.Address{recipient}}}}
			return FollowedValidator{Index: index, PublicKey: tbls.PublicKey{byte(10 + index)}, Policies: policies}
		}})
		select {
		case <-c.changed:
			return true
		default:
			return false
		}
	}
	if !follow(1, 7) || follow(2, 7) {
		t.Error("only the first of two equal sets is a change")
	}
	set := c.validators.Load()
	if set.find(2).PublicKey[0] != 12 || set.find(1).PublicKey[0] != 1 || !slices.Equal(set.indices, []duty.ValidatorIndex{0, 1, 2}) {
		t.Errorf("the set has %v", set.indices)
	}
	if lastAsked != 2 {
		t.Error("the earlier seats stay in memory")
	}
	if !follow(3, 8) {
		t.Error("another fee recipient is no change")
	}
}
