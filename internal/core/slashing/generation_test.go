package slashing_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func (s seat) capsAt(asked duty.Watermark, source, target duty.Epoch) {
	s.t.Helper()
	if got, want := s.SetSigningLimit(s.validator, asked), (duty.Watermark{Source: source, Target: target, Slot: decimalChain.FirstSlot(target)}); got != want {
		s.t.Fatalf("ceiling %+v, want %+v", got, want)
	}
}

func TestGenerationSignsOnlyBetweenItsWatermarkAndItsLimit(t *testing.T) {
	s := newSeat(t)
	s.validator.GenerationBounds = cluster.GenerationBounds{LowWatermark: duty.Watermark{Source: 3, Target: 5, Slot: 52}, SigningLimit: duty.Watermark{Source: 4, Target: 7, Slot: 70}}
	s.hasWatermark(3, 5, 52)
	s.records(49, duty.RandaoReveal{Epoch: 4}, slashing.ErrOutsideGeneration)
	s.votes(49, 3, slashing.ErrOutsideGeneration)
	s.votes(50, 2, slashing.ErrOutsideGeneration)
	s.proposes(51, slashing.ErrOutsideGeneration)
	s.votes(50, 3, nil)
	s.proposes(52, nil)
	s.votes(69, 5, slashing.ErrOutsideGeneration) // the heirs may vote from source 4, around it
	s.votes(69, 4, nil)
	s.proposes(69, nil)
	s.votes(70, 4, slashing.ErrOutsideGeneration)
	s.proposes(70, slashing.ErrOutsideGeneration)
	s.records(70, duty.RandaoReveal{Epoch: 7}, slashing.ErrOutsideGeneration)
}

func TestLimitCoversAllThatMayHaveBeenSigned(t *testing.T) {
	low := duty.Watermark{Source: 1, Target: 2}
	for _, test := range []struct {
		before         func(seat)
		source, target duty.Epoch
	}{
		{func(seat) {}, 1, 2},
		{func(s seat) { s.votes(53, 3, nil) }, 3, 6},
		{func(s seat) { s.proposes(60, nil) }, 1, 7},
		{func(s seat) { s.Fence(53) }, 4, 6},
		{func(s seat) { s.validator.LowWatermark = duty.Watermark{Source: 7, Target: 9, Slot: 90} }, 7, 9},
	} {
		s := newSeat(t)
		test.before(s)
		s.capsAt(low, test.source, test.target)
	}
}

func TestCapHoldsAtOnceAndForGood(t *testing.T) {
	s := newSeat(t)
	s.capsAt(duty.Watermark{Source: 4, Target: 6}, 4, 6)
	s.capsAt(duty.Watermark{Source: 8, Target: 10}, 4, 6)
	s.Fence(53)
	s.Vouch()
	s.votes(59, 4, nil)
	s.votes(60, 4, slashing.ErrOutsideGeneration)

	successor := *s.validator
	successor.Generation++
	seat{s.Guard, t, &successor, s.self}.votes(60, 5, nil)
}

func TestAnswersCountForOneGeneration(t *testing.T) {
	s := newSeat(t)
	successor := *s.validator
	successor.Generation++
	s.Fence(53)
	s.hears(53, 0, 0, 2, 3, 4)
	seat{s.Guard, t, &successor, s.self}.hasWatermark(4, 6, 54)
}
