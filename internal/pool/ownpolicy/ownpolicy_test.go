package ownpolicy

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

func TestTheLargestPoliciesOfALargePoolFitFewRecords(t *testing.T) {
	const validators = 40_000
	var schedules []Schedule
	want := map[mandate.Named]manifest.OwnPolicy{}
	for i := range validators {
		v := mandate.Named{ValidatorID: manifest.Digest{byte(i), byte(i >> 8)}, Key: mandate.BLS(tbls.PublicKey{1})}
		own := manifest.OwnPolicy{Graffiti: fmt.Sprintf("%32d", max(i, 300)), Builder: manifest.UsesBuilders, GasLimit: math.MaxUint32}
		own.Builders = duty.BuilderList(strings.Repeat("x", mostURLBytes/mandate.MaxItems))
		if i == validators/2 {
			own.Builders = duty.BuilderList(strings.Repeat("x", mostURLBytes))
		}
		want[v], schedules = own, append(schedules, Schedule{v, []poolstate.OwnPolicyChange{{From: math.MaxUint32}}})
	}
	orders := Pack(Change(schedules, func(v mandate.Named, own *manifest.OwnPolicy) { *own = want[v] }))
	signatures := slices.Repeat([]mandate.Signature{{Key: mandate.Ed25519(manifest.Key{1})}}, manifest.MaxGuardianKeys)
	for _, order := range orders {
		entry := poolstate.Entry{Mandate: &mandate.Mandate{Order: order, Signatures: signatures}}
		if size := len(poolstate.EntryFormat.Encode(&entry)); size > lane.MaxEntry || order.CheckShape() != nil {
			t.Fatalf("an entry has %d bytes: %v", size, order.CheckShape())
		}
		for _, policy := range order.OwnPolicies {
			for _, v := range policy.Validators {
				if policy.Own != want[v] {
					t.Fatalf("%v gets %v", v, policy.Own)
				}
				delete(want, v)
			}
		}
	}
	if len(want) > 0 || len(orders) > validators/mandate.MaxItems+3 {
		t.Errorf("%d orders leave out %d validators", len(orders), len(want))
	}
}
