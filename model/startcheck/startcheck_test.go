// Package startcheck walks one key at random through four generations, for f = 1 and f = 2. That is too much to search.
//
// It has what ../chainlog leaves out of the start check: vouches, adopted plans, proven starts, a share that comes after
// the start, and a vault and a slashing store that are restored apart.
// A view is true unless its node answers from an old state. ../chainlog has the nodes that lie.
package startcheck

import (
	"fmt"
	"strings"
	"testing"
)

// walks is how many walks the rules must survive, and a control may.
const walks = 100_000

func TestNoGenerationSignsBesideALaterOne(t *testing.T) {
	for name, weakened := range map[string]rules{
		"the rules":         {},
		"noStartCheck":      {noStartCheck: true},
		"lateShareCleared":  {lateShareCleared: true},
		"onlyLastSwitch":    {onlyLastSwitch: true},
		"storedPlanClears":  {storedPlanClears: true},
		"adoptedPlanClears": {adoptedPlanClears: true},
		"limitByWallClock":  {limitByWallClock: true},
		"fewPlans":          {fewPlans: true},
		"proofClears":       {proofClears: true},
		"proofMovesView":    {proofMovesView: true},
		"proofMovesPlans":   {proofMovesPlans: true},
		"vouchClears":       {vouchClears: true},
		"passOutlastsLimit": {passOutlastsLimit: true},
		"passByAnyPlan":     {passByAnyPlan: true},
		"stale nodes":       {staleNodes: true},
		"believesOldState":  {staleNodes: true, believesOldState: true},
		"believesRefusal":   {staleNodes: true, believesRefusal: true},
		"checksApart":       {staleNodes: true, checksApart: true},
	} {
		for f := 1; f <= 2; f++ {
			t.Run(fmt.Sprintf("%s, f=%d", name, f), func(t *testing.T) {
				t.Parallel()
				r, isControl := weakened, weakened != rules{staleNodes: weakened.staleNodes}
				r.f = f
				var signing [generations]int
				for seed := range uint64(walks) {
					w := r.run(seed, false)
					for g, epoch := range w.signedIn {
						signing[g] += int(min(epoch, 1))
					}
					if !w.overlaps() {
						continue
					}
					w = r.run(seed, true)
					t.Logf("walk %d has an overlap:\n%s", seed, strings.Join(w.story, "\n"))
					if !isControl {
						t.Fail()
					}
					return
				}
				t.Logf("no overlap in %d walks. Each generation has signed in so many: %v", walks, signing)
				if isControl || signing[2] == 0 {
					t.Error("wanted an overlap from a control, and a third generation that signs from the rules")
				}
			})
		}
	}
}

// No walk finds this story, since it takes two restores of one member.
func TestAStoredLimitExcusesOnlyItsOwnWatermark(t *testing.T) {
	const a, b = 0, 1
	for _, waives := range []bool{false, true} {
		w := rules{f: 1, limitWaivesAll: waives}.begin([generations]int{3, 3, 3, 3})
		member := &w.holders[a]
		w.log[1] = 2
		w.handOver(a, 0, 2)
		withLimit := member.vault
		member.limit[0], member.sure[0], member.start = 0, false, w.epoch

		w.nextEpoch()
		w.hearPlans(a, 0)
		w.handOver(b, 0, 3)
		w.nextEpoch()
		member.vault = withLimit
		w.handOver(a, 0, 3)
		if w.signedIn[0] != 3 || w.overlaps() != waives {
			t.Errorf("limitWaivesAll is %v: the old shares last signed in epoch %d, and the overlap is %v", waives, w.signedIn[0], w.overlaps())
		}
	}
}
