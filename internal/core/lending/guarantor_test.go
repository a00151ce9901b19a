package lending_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/lending"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

var chain = &duty.Chain{Genesis: time.Unix(1_700_000_000, 0), SlotLength: 12 * time.Second, SlotsPerEpoch: 8}

func at(s duty.Slot, into time.Duration) recovery.Instant {
	wall := chain.Start(s).Add(into)
	return recovery.Instant{Wall: wall, Mono: wall.Sub(chain.Genesis)}
}

// Our clock is behind the lender's, so each of its questions comes before the slot.
func TestAGuarantorAnswersEachSlotsQuestionOnce(t *testing.T) {
	step := &instance.Stepper{Chain: chain}
	g := lending.NewGuarantor(step)
	for s := duty.Slot(5); s < 8; s++ {
		step.Now, step.Actions = at(s, -100*time.Millisecond), nil
		g.Hear(2, &wire.SlotQuestion{Slot: s, Token: 1}, s-1)
		step.Now = at(s, 0)
		for token := range uint64(2) {
			g.HearClocks(s, step.Now.Mono, []recovery.Reading{{Date: chain.Start(s)}})
			if g.Hear(2, &wire.SlotQuestion{Slot: s, Token: 2 + token}, s) {
				t.Errorf("slot %d: a second question has our nodes asked", s)
			}
		}
		if len(step.Actions) != 1 {
			t.Errorf("slot %d: %d answers", s, len(step.Actions))
		}
	}
}

func TestAGuarantorTakesNoReadingFromBeforeTheQuestion(t *testing.T) {
	step := &instance.Stepper{Chain: chain, Now: at(5, 300*time.Millisecond)}
	g := lending.NewGuarantor(step)
	if !g.Hear(2, &wire.SlotQuestion{Slot: 5, Token: 1}, 5) {
		t.Error("our nodes are not asked")
	}
	if g.HearClocks(5, at(5, 0).Mono, []recovery.Reading{{Date: chain.Start(5)}}); len(step.Actions) > 0 {
		t.Error("it has answered")
	}
}
