package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

func TestAnExitOfAllKnowsOfKeysThatATakeoverHasDropped(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		kept := w.pool.State().Height
		w.create(four)
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		w.refused("a takeover has dropped 1 validators", w.pool.CheckNoOthersSign(w.Context()))
		w.ok(w.pool.AppendDropped(w.Context()))
		w.ok(w.pool.CheckNoOthersSign(w.Context()))
	})
}

func TestAnExitOfAllKnowsOfAnUnfinishedStop(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, _ := w.importedAndSigning()
		w.cutAt(keyapi.Handover.Name, nil, func() { _, _ = w.stop(secret) })
		w.refused("is unfinished", w.pool.CheckNoOthersSign(w.Context()))
		must(w.stop(secret))
		w.ok(w.pool.CheckNoOthersSign(w.Context()))
	})
}

func TestAPolicyKnowsOfKeysThatATakeoverHasDropped(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		kept := w.pool.State().Height
		w.create(four)
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		w.refused("MAY KEEP THE OLD ONE", w.pool.CheckPolicyReachesAll(w.Context()))
		w.ok(w.pool.AppendDropped(w.Context()))
		w.ok(w.pool.CheckPolicyReachesAll(w.Context()))
	})
}
