package beacon

import (
	"encoding/json"
	"maps"
	"net/http"
	"path"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// recipients has the first byte of each validator's fee recipient.
type recipients map[duty.ValidatorIndex]byte

// preparedNode keeps the fee recipients that it is told.
type preparedNode struct {
	*fakeNode
	told recipients
}

func (n preparedNode) RoundTrip(request *http.Request) (*http.Response, error) {
	if path.Base(request.URL.Path) == "prepare_beacon_proposer" {
		var list []struct {
			Validator duty.ValidatorIndex `json:"validator_index,string"`
			Recipient duty.Address        `json:"fee_recipient"`
		}
		if err := json.NewDecoder(request.Body).Decode(&list); err != nil {
			return nil, err
		}
		for _, one := range list {
			n.rig.locked(func() { n.told[one.Validator] = one.Recipient[0] })
		}
	}
	return n.fakeNode.RoundTrip(request)
}

func (n preparedNode) expect(slots float64, want recipients) {
	n.rig.at(slots, func() {
		if !maps.Equal(n.told, want) {
			n.rig.t.Errorf("at %v the node has the fee recipients %v, want %v", slots, n.told, want)
		}
	})
}

// followPrepared follows validators whose fee recipient is 1 in epoch 0, and 2 later. Only validator 1 has duties.
func followPrepared(r *rig, indices ...duty.ValidatorIndex) preparedNode {
	n := preparedNode{r.fakeNode, recipients{}}
	followThrough(r, n, indices...)
	return n
}

func followThrough(r *rig, node http.RoundTripper, indices ...duty.ValidatorIndex) {
	r.client.nodes()[0].http.Transport = node
	policies := []duty.PolicyChange{
		{Policy: duty.Policy{FeeRecipient: duty.Address{1}}}, {From: 1, Policy: duty.Policy{FeeRecipient: duty.Address{2}}},
	}
	var followed []FollowedValidator
	for _, index := range indices {
		followed = append(followed, FollowedValidator{Index: index, PublicKey: tbls.PublicKey{byte(index)}, Policies: policies})
	}
	r.client.SetValidators(followed)
	r.follow()
}

func TestNoNodeHearsOfAValidatorWhoseDepositMayNotBeFinal(t *testing.T) {
	several(t, 1, func(r *rig) { followPrepared(r, 0, 1, 2).expect(1, recipients{0: 1, 1: 1}) })
}

func TestANewFeeRecipientIsToldBeforeTheOldEpochsLastBlock(t *testing.T) {
	several(t, 1, func(r *rig) {
		r.branch = 7 // so validator 1 proposes in that last slot
		n := followPrepared(r, 0, 1)
		n.expect(6.1, recipients{0: 1, 1: 1})
		n.expect(7, recipients{0: 2, 1: 1})
		n.expect(8, recipients{0: 2, 1: 2})
	})
}
