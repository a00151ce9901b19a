package recovery_test

import (
	"errors"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// This file has what a start makes of a plan that was adopted before it.

func TestAnAdoptedPlanOutlastsAStart(t *testing.T) {
	for name, start := range map[string]func(*operator){
		"a restart": func(o *operator) { o.start(o.image()) },
		"a stall":   func(o *operator) { o.stall(15 * time.Second) },
	} {
		t.Run(name+" in the start epoch", func(t *testing.T) {
			o := startedIn(t, 53)
			o.refuses(58, 1)
			o.hears(58, 1, 2, 3, 4)
			start(o)
			o.allows(58, 1, nil)
			o.runTo(60, midSlot)
			o.refuses(65, 0)
			o.plans(65, 1)
		})
		t.Run(name+" beside a plan of our own", func(t *testing.T) {
			o := owner(t, 50)
			o.plans(57, 4)
			o.sees(58, 2)
			o.hears(58, 2, 2, 3, 4)
			start(o)
			o.allows(58, 2, nil)
			o.allows(57, 4, slashing.ErrOffPlan)
			o.runTo(60, midSlot)
			o.plans(65, 2)
		})
	}
}

// A later image may have signed source 5 in epoch 6.
func TestAPlanThatWasAdoptedInAnEarlierEpochCountsForNothing(t *testing.T) {
	o := fenced(t)
	o.hears(55, 1, 2, 3, 4)
	image := o.image()
	o.runTo(63, midSlot)
	o.start(image)
	o.runTo(70, midSlot)
	o.refuses(75, 1)
}

func TestAnAdoptedPlanIsOfOneGeneration(t *testing.T) {
	o := fenced(t)
	o.hears(55, 1, 2, 3, 4)
	o.handOver(1, 5)
	o.start(o.image())
	o.refuses(55, 1)
}

func TestAnAdoptedPlanOnTheDiskIsNoClearing(t *testing.T) {
	o := restored(t, 53)
	o.sees(58, 4)
	o.hears(58, 4, 2, 3, 4)
	o.start(o.image())
	o.allows(58, 4, nil)
	o.hearsView(o.ending(0), 2, 3, 4)
	expect(t, "cleared", o.Guard.Cleared(o.validator(0)), false)
}

func TestAStopWaitsUntilAnAdoptedPlanIsSaved(t *testing.T) {
	o := fenced(t)
	o.disk.SetHook(func(memdisk.Op) error { return errors.New("input/output error") })
	o.hears(55, 1, 2, 3, 4)
	expect(t, "whether a stop may go ahead", o.Planned(5), false)
	o.disk.SetHook(nil)
	o.runTo(54, midSlot)
	expect(t, "whether a stop may go ahead", o.Planned(5), true)
}

// We have backed source 5 in epoch 6. The disk is current, and shows that every clock is wrong at the start.
func TestAnAdoptedPlanCountsForNothingBesideALaterPlanOfOurOwn(t *testing.T) {
	o := fenced(t)
	o.hears(55, 1, 2, 3, 4)
	o.runTo(60, midSlot)
	o.plans(65, 5)
	o.confirms(65, 5, true)
	o.wallAhead = -5 * o.chain.SlotLength
	o.nodes[0].ahead = o.wallAhead
	o.start(o.image())
	o.expectStart(55)
	o.runTo(75, midSlot)
	expect(t, "the report for epoch 6", o.report().Reports[0].LowestSource, 5)
	o.refuses(75, 1)
}
