package recovery_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/core/slashing"
)

// reshuffled returns an operator in slot 50 that has planned slot 53, and whose node now lists slot 58.
func reshuffled(t *testing.T) *operator {
	o := keeper(t, 50)
	o.plans(53, 4)
	o.lists(58, 0)
	return o
}

func TestAnUnusedPlanMovesToALaterSlotOnceNoMemberCanBeInItsOwn(t *testing.T) {
	o := reshuffled(t)
	o.runTo(54, midSlot)
	expect(t, "the plan in the next slot", o.report().Reports[0].Plan, slashing.Plan{Slot: 53, Source: 4})
	o.runTo(55, midSlot)
	o.allows(58, 4, nil)
	o.allows(53, 4, slashing.ErrOffPlan)

	o.start(o.image())
	o.runTo(58, midSlot)
	o.allows(58, 4, nil)
}

func TestAMovedPlanKeepsItsSource(t *testing.T) {
	o := reshuffled(t)
	o.runTo(56, midSlot)
	o.sees(59, 3)
	o.allows(59, 3, slashing.ErrOffPlan)
	expect(t, "the source", o.report().Reports[0].Plan.Source, 4)
}

func TestNoPlanMovesThatMayHaveBeenUsed(t *testing.T) {
	for name, use := range map[string]func(*operator){
		"signed under":      func(o *operator) { o.signs(53, 4) },
		"confirmed":         func(o *operator) { o.confirms(53, 4, true) },
		"adopted":           func(o *operator) { o.hears(53, 4, 2, 3, 4) },
		"found on the disk": func(o *operator) { o.start(o.image()) },
	} {
		t.Run(name, func(t *testing.T) {
			o := reshuffled(t)
			o.runTo(53, midSlot)
			use(o)
			o.runTo(56, midSlot)
			o.sees(58, 4)
			o.runTo(58, midSlot)
			written, _ := o.Guard.Written(o.validator(0))
			expect(t, "the plan", written, slashing.Plan{Slot: 53, Source: 4})
		})
	}
}

// The stamp says nothing of signatures, so this disk matches it.
func TestAProvenStartMovesNoPlan(t *testing.T) {
	o := reshuffled(t)
	unsigned := o.image()
	o.signs(53, 4)
	o.disk = unsigned
	o.restartProven(56, midSlot, 1)
	o.sees(58, 4)
	o.runTo(58, midSlot)
	o.allows(58, 4, slashing.ErrOffPlan)
}

func TestUnderIzarNoPlanMoves(t *testing.T) {
	o := underIzar(t, 50)
	o.plans(53, 4)
	o.lists(58, 0)
	o.runTo(58, midSlot)
	o.allows(58, 4, slashing.ErrOffPlan)
}
