package accounts

import (
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

func TestAStopThatNobodyShowsBlocksNoBooks(t *testing.T) {
	v := Validator{Members: [][]cluster.OperatorID{{1, 2, 3, 4}, nil}, Tenures: []survey.Tenure{{}, {Generation: 1, From: 9, Guessed: true}}}
	if _, isHeld := v.heldIn(20); isHeld || v.isInDoubt(20) {
		t.Errorf("long after its stop, it is held (%v) or in doubt", isHeld)
	}
}

func TestAFormerAccountOfThePoolsIsNoOwnRecipient(t *testing.T) {
	former, present, customers := duty.Address{1}, duty.Address{2}, duty.Address{3}
	pools := []mandate.PoolPolicy{{Policy: manifest.Policy{FeeRecipient: former}}, {From: 9, Policy: manifest.Policy{FeeRecipient: present}}}
	for own, want := range map[duty.Address]int{former: 0, customers: 1} {
		r := Roll{FeeRecipient: func(v *Validator, epoch duty.Epoch) duty.Address {
			if v.ID == (manifest.Digest{}) {
				return pools[min(epoch/9, 1)].Policy.FeeRecipient
			}
			return own
		}}
		v := Validator{ID: manifest.Digest{1}}
		if r.splitTerms(&v, nil, pools); len(v.OwnTerms) != want {
			t.Errorf("with the recipient %v, it has %d terms of its own, want %d", own, len(v.OwnTerms), want)
		}
	}
}
