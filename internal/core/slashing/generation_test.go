package slashing_test

import (
	"errors"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func limitAt(source, target duty.Epoch) duty.Watermark {
	return duty.Watermark{Source: source, Target: target, Slot: decimalChain.FirstSlot(target)}
}

func (g guardRig) caps(source, target duty.Epoch, want error) {
	g.t.Helper()
	if err := g.SetSigningLimit(g.validator, limitAt(source, target)); !errors.Is(err, want) {
		g.t.Fatalf("a limit with source %d and target %d: got %v, want %v", source, target, err, want)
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
	g := newGuardRig(t)
	g.votes(53, 3, nil)
	g.caps(2, 6, slashing.ErrLimitTooLow)
	g.caps(3, 5, slashing.ErrLimitTooLow)
	g.proposes(60, nil) // so a limit that was refused has stopped nothing
	g.caps(3, 6, slashing.ErrLimitTooLow)
	g.caps(3, 7, nil)
}

func TestSigningLimitHoldsAtOnceAndForGood(t *testing.T) {
	g := newGuardRig(t)
	g.caps(4, 6, nil)
	g.caps(8, 10, nil)
	g.Close()
	g.OpenFrom(54)
	g.votes(59, 4, nil)
	g.votes(60, 4, slashing.ErrOutsideGeneration)
	g.successor().votes(60, 5, nil)
}
