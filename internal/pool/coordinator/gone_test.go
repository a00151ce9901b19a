package coordinator_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// restartBesideADeadWitness leaves a pool of four with member 4 dead, and all others restarted.
func (w *world) restartBesideADeadWitness() {
	w.create(four)
	w.nodes[4].kill()
	for _, m := range four[:3] {
		w.nodes[m].restart()
	}
	w.pass(1)
	w.refused("has not heard from op4", w.pool.SetDelay(w.Context(), 2*poolDelay))
	if log := w.status().Log; log.CanDecide || !slices.Equal(log.Awaited, []id{4}) {
		w.Fatalf("the status is %+v", log)
	}
}

func TestAPoolOfFourReplacesItsDeadMemberAfterARestart(t *testing.T) {
	t.Parallel()
	shape{operators: 4, capacity: 10, strangers: 1}.run(t, func(w *world) {
		w.restartBesideADeadWitness()
		w.refused("op3 answers", w.pool.SayGone(w.Context(), []id{3}))
		w.ok(w.pool.SayGone(w.Context(), []id{4}))
		if log := w.status().Log; !log.CanDecide || len(log.Awaited) > 0 {
			w.Fatalf("the status is %+v", log)
		}
		w.ok(w.bothKeys().order(poollog.Order{Admit: w.records(5)}))

		w.nodes[2].restart() // and `pool replace` is the same word
		time.Sleep(poolDelay)
		w.pass(1)
		w.done(w.pool.Replace(w.Context(), 4))
		w.expectMembers(0, 1, 2, 3, 5)
	})
}

func TestAnOfflineGuardianSaysThatAWitnessIsGone(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.restartBesideADeadWitness()
		offline := w.openOffline(w.copyFolder("offline"))
		var unsigned *coordinator.UnsignedError
		if err := offline.SayGone(w.Context(), []id{4}); !errors.As(err, &unsigned) {
			w.Fatalf("with no guardian at hand: %v", err)
		}
		w.refused("quorum has not signed", offline.Apply(w.Context(), unsigned.Mandates))
		poollog.SignAll(unsigned.Mandates, w.bothKeys().guardians...)
		w.ok(offline.Apply(w.Context(), unsigned.Mandates))
		w.ok(w.pool.SetDelay(w.Context(), 2*poolDelay))
		if w.pool.State().Retired[4] {
			w.Error("the word has retired the witness")
		}
	})
}
