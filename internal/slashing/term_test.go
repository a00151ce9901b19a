package slashing_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/slashing"
)

func (s seat) capsAt(asked slashing.Floor, source, target duty.Epoch) {
	s.t.Helper()
	if got, want := s.Cap(s.validator, asked), (slashing.Floor{Source: source, Target: target, Slot: decimalChain.FirstSlot(target)}); got != want {
		s.t.Fatalf("ceiling %+v, want %+v", got, want)
	}
}

func TestTermSignsOnlyBetweenItsFloorAndItsCeiling(t *testing.T) {
	s := newSeat(t)
	s.validator.Term = cluster.Term{Floor: cluster.Floor{Source: 3, Target: 5, Slot: 52}, Ceiling: cluster.Floor{Source: 4, Target: 7, Slot: 70}}
	s.hasFloor(3, 5, 52)
	s.records(49, duty.Reveal{Epoch: 4}, slashing.ErrTerm)
	s.votes(49, 3, slashing.ErrTerm)
	s.votes(50, 2, slashing.ErrTerm)
	s.proposes(51, slashing.ErrTerm)
	s.votes(50, 3, nil)
	s.proposes(52, nil)
	s.votes(69, 5, slashing.ErrTerm) // the heirs may vote from source 4, around it
	s.votes(69, 4, nil)
	s.proposes(69, nil)
	s.votes(70, 4, slashing.ErrTerm)
	s.proposes(70, slashing.ErrTerm)
	s.records(70, duty.Reveal{Epoch: 7}, slashing.ErrTerm)
}

func TestCeilingCoversAllThatMayHaveBeenSigned(t *testing.T) {
	low := slashing.Floor{Source: 1, Target: 2}
	for _, test := range []struct {
		before         func(seat)
		source, target duty.Epoch
	}{
		{func(seat) {}, 1, 2},
		{func(s seat) { s.votes(53, 3, nil) }, 3, 6},
		{func(s seat) { s.proposes(60, nil) }, 1, 7},
		{func(s seat) { s.Fence(53) }, 4, 6},
		{func(s seat) { s.validator.Floor = cluster.Floor{Source: 7, Target: 9, Slot: 90} }, 7, 9},
	} {
		s := newSeat(t)
		test.before(s)
		s.capsAt(low, test.source, test.target)
	}
}

func TestCapHoldsAtOnceAndForGood(t *testing.T) {
	s := newSeat(t)
	s.capsAt(slashing.Floor{Source: 4, Target: 6}, 4, 6)
	s.capsAt(slashing.Floor{Source: 8, Target: 10}, 4, 6)
	s.Fence(53)
	s.Vouch()
	s.votes(59, 4, nil)
	s.votes(60, 4, slashing.ErrTerm)

	heir := *s.validator
	heir.Generation++
	seat{s.Guard, t, &heir, s.self}.votes(60, 5, nil)
}

func TestAnswersCountForOneTerm(t *testing.T) {
	s := newSeat(t)
	heir := *s.validator
	heir.Generation++
	s.Fence(53)
	s.hears(53, 0, 0, 2, 3, 4)
	seat{s.Guard, t, &heir, s.self}.hasFloor(4, 6, 54)
}
