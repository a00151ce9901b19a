package recovery_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/dealer"
)

func TestAnOperatorWithManyPeersAsksThemAllUnlessASampleShowsFinality(t *testing.T) {
	const peers = 48
	const sample = 24
	order := dealer.Order{Addresses: slices.Repeat([]string{"host:1"}, 1+peers)}
	var validators []duty.ValidatorIndex
	for first := uint32(2); first <= peers; first += 3 {
		validators = append(validators, duty.ValidatorIndex(len(order.Committees)))
		order.Committees = append(order.Committees, []uint32{1, first, first + 1, first + 2})
	}
	keys, err := dealer.Deal(order, rand.NewChaCha8([32]byte{}))
	expect(t, "the error", err, nil)

	// The operator starts in epoch 5, so its lowest source is 4. In epoch 6, source 5 shows finality.
	for name, c := range map[string]struct {
		ownSource             duty.Epoch
		agreeing, disagreeing int
		askedFirst, askedNext int
	}{
		"the sample bears our node out": {5, 18, 6, sample, 0},
		"our node is misled":            {5, 17, 7, sample, peers - sample},
		"too few answer":                {5, 17, 0, sample, peers - 17},
		"our node shows no finality":    {4, 40, 0, peers, peers - 40},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOperator(t, 59, midSlot)
			o.cluster = keys.Cluster
			o.start(o.disk)
			askedIn := func(s duty.Slot) []cluster.OperatorID {
				o.askedWhom = nil
				o.runTo(s, midSlot)
				return o.askedWhom
			}
			o.runTo(60, midSlot)
			o.lists(60, validators...)
			o.do(func() { o.HearSource(o.vote(60, c.ownSource)) })

			asked := askedIn(61)
			expect(t, "members asked first", len(asked), c.askedFirst)
			o.receives(&wire.Reports{Epoch: 6, NodeSource: 5}, asked[:c.agreeing]...)
			o.receives(&wire.Reports{Epoch: 6, NodeSource: 1}, asked[c.agreeing:][:c.disagreeing]...)
			expect(t, "members asked next", len(askedIn(62)), c.askedNext)
		})
	}
}
