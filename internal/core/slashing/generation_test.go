package slashing_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func (g guardRig) capsAt(asked duty.Watermark, source, target duty.Epoch) {
	g.t.Helper()
	if got, want := g.SetSigningLimit(g.validator, asked), (duty.Watermark{Source: source, Target: target, Slot: decimalChain.FirstSlot(target)}); got != want {
		g.t.Fatalf("signing limit %+v, want %+v", got, want)
	}
}

func TestGenerationSignsOnlyBetweenItsWatermarkAndItsLimit(t *testing.T) {
	g := newGuardRig(t)
	g.validator.GenerationBounds = cluster.GenerationBounds{LowWatermark: duty.Watermark{Source: 3, Target: 5, Slot: 52}, SigningLimit: duty.Watermark{Source: 4, Target: 7, Slot: 70}}
	g.records(49, duty.RandaoReveal{Epoch: 4}, slashing.ErrOutsideGeneration)
	g.votes(49, 3, slashing.ErrOutsideGeneration)
	g.votes(50, 2, slashing.ErrOutsideGeneration)
	g.proposes(51, slashing.ErrOutsideGeneration)
	g.votes(50, 3, nil)
	g.proposes(52, nil)
	g.votes(69, 5, slashing.ErrOutsideGeneration) // the next generation may vote from source 4, around this vote
	g.votes(69, 4, nil)
	g.proposes(69, nil)
	g.votes(70, 4, slashing.ErrOutsideGeneration)
	g.proposes(70, slashing.ErrOutsideGeneration)
	g.records(70, duty.RandaoReveal{Epoch: 7}, slashing.ErrOutsideGeneration)
}

func TestLimitCoversAllThatTheStoreHolds(t *testing.T) {
	low := duty.Watermark{Source: 1, Target: 2}
	for _, test := range []struct {
		before         func(guardRig)
		source, target duty.Epoch
	}{
		{func(guardRig) {}, 1, 2},
		{func(g guardRig) { g.votes(53, 3, nil) }, 3, 6},
		{func(g guardRig) { g.proposes(60, nil) }, 1, 7},
		{func(g guardRig) { g.validator.LowWatermark = duty.Watermark{Source: 7, Target: 9, Slot: 90} }, 7, 9},
	} {
		g := newGuardRig(t)
		test.before(g)
		g.capsAt(low, test.source, test.target)
	}
}

func TestSigningLimitHoldsAtOnceAndForGood(t *testing.T) {
	g := newGuardRig(t)
	g.capsAt(duty.Watermark{Source: 4, Target: 6}, 4, 6)
	g.capsAt(duty.Watermark{Source: 8, Target: 10}, 4, 6)
	g.Close()
	g.OpenFrom(54)
	g.votes(59, 4, nil)
	g.votes(60, 4, slashing.ErrOutsideGeneration)
	g.successor().votes(60, 5, nil)
}
