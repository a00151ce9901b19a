package coordinator_test

import (
	"slices"
	"testing"
)

func TestAnExitThatCannotBeSignedLeavesTheDelegationWhole(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		ctx := w.Context()
		w.delegate(delegation(2, 1))
		w.createOnce("a", 2)
		keys := must(w.pool.ExitableKeys(ctx))
		w.pool.Beacon = w.nodeKnowing(keys[0])
		records := w.laneLength()

		_, outcome, err := w.pool.SignExits(ctx, keys[1:])
		w.ok(err)
		w.fails("the chain does not know it yet", outcome)
		w.refused("and not at 7", lastError(w.pool.SignEarlyExits(ctx, keys[:1], 7, nil)))
		w.equal("records", w.laneLength(), records)

		exits, outcome, err := w.pool.SignExits(ctx, keys)
		w.ok(err)
		w.fails("the chain does not know it yet", outcome)
		w.equal("signed and counted exits", []int{len(exits), int(w.pool.OwnDelegation().Exited)}, []int{1, 1})
	})
}

func TestExitsAreDraftedInTheOrderOfTheirKeys(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four, four, four)
		w.sendGuardianAway()
		keys := must(w.pool.ExitableKeys(w.Context()))
		slices.Reverse(keys)
		drafted := w.signOffline(lastError(w.pool.SignExits(w.Context(), keys))).Mandates[0].Exit.Validators
		for i, key := range keys {
			w.equal("key", drafted[i].Key.BLS, key)
		}
	})
}

func TestADraftBeyondTheDelegationHasEveryExit(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four, four, four)
		w.delegate(delegation(0, 1))
		keys := must(w.pool.ExitableKeys(w.Context()))
		w.pool.Beacon = w.nodeKnowing(keys[:2]...)
		w.equal("drafted exits", len(w.signOffline(lastError(w.pool.SignExits(w.Context(), keys))).Mandates[0].Exit.Validators), 3)
	})
}
