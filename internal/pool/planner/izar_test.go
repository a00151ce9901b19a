package planner

import (
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestAFormerMemberGetsOnlyItsOwnSeatOfAnIzarKey(t *testing.T) {
	log := testpool.New(testpool.Definition(6))
	dealt := log.Create(testpool.IDs(1, 4), 1)[0]
	key := new(izarkey.Certificate)
	key.Charter.Validator = dealt.PublicKey
	for seat, member := range dealt.Members {
		key.Charter.Identities[seat] = member.Identity
	}
	log.Reshare(dealt, []cluster.OperatorID{1, 2, 3, 5})
	log.Create([]cluster.OperatorID{1, 2, 3, 6}, 2) // so that operator 4 has the fewest seats
	p := Pool{Log: log.State, Operators: log.State.Operators, IzarKeys: map[tbls.PublicKey]*izarkey.Certificate{dealt.PublicKey: key}}
	v := log.State.Validator(dealt.ValidatorID)
	for name, c := range map[string]struct {
		request Request
		want    []cluster.OperatorID
	}{
		"a replacement":   {Replace(1), []cluster.OperatorID{2, 3, 5, 6}},
		"its own seat":    {MoveTo(testpool.IDs(1, 4)), testpool.IDs(1, 4)},
		"another seat":    {MoveTo(testpool.IDs(2, 5)), nil},
		"two at one time": {MoveTo(testpool.IDs(3, 6)), nil},
	} {
		candidates := p.Candidates()
		members, err := p.withIzarKey(v, candidates, func() ([]cluster.OperatorID, error) { return c.request.Choose(v, candidates) })
		if !slices.Equal(members, c.want) || (err != nil) != (c.want == nil) {
			t.Errorf("%s: the members are %v, and the error is %v", name, members, err)
		}
		if candidates[3].Capacity == 0 || (candidates[3].Seats == 1) != slices.Contains(members, 4) {
			t.Errorf("%s leaves the candidate %+v", name, candidates[3])
		}
	}
}
