package chain

import (
	"math"
	"math/bits"
	"slices"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// LayoutFor returns the smallest leanXMSS key that lasts a whole run, with a leaf for each of its blocks and builders. Its anchor is zero.
func LayoutFor(plan *scenario.Plan) txmss.Layout {
	// After a reshuffle, a proposer signs its preferences and auths again.
	redraws := 1 + min(len(plan.Faults.Doing(scenario.Reshuffle)), 3)
	layout := txmss.Layout{Width: uint16(min(mostBlocks(plan)*max(plan.BuildersListed(), 1)*redraws, math.MaxUint16))}
	periods := uint32((plan.Slots-1)/plan.SlotsPerEpoch/txmss.PeriodEpochs + 1)
	layout.Leaves = 1 << bits.Len32(periods*layout.PeriodLeaves())
	return layout
}

// mostBlocks returns for how many blocks a key needs leaves in one period. Preferences are signed up to two epochs ahead.
func mostBlocks(plan *scenario.Plan) int {
	window := (txmss.PeriodEpochs + 2) * plan.SlotsPerEpoch
	if plan.IzarCapEther > 0 { // the proposers then depend on the pool's plan
		share := float64(min(plan.IzarCapEther/deposit.EtherToActivate, plan.Validators)) / float64(plan.Validators)
		return int(txmss.WidthFor(share * plan.ProposalShare * float64(window)))
	}
	world, most, recent := NewWorld(plan), 1, map[duty.ValidatorIndex][]int{}
	for slot := *plan.IzarEpoch * plan.SlotsPerEpoch; slot < plan.Slots; slot++ {
		for _, d := range world.Owed(world.FirstSlot() + duty.Slot(slot)) {
			if d.Kind == duty.KindProposal {
				recent[d.Validator] = append(slices.DeleteFunc(recent[d.Validator], func(old int) bool { return old <= slot-window }), slot)
				most = max(most, len(recent[d.Validator]))
			}
		}
	}
	return most
}
