package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// The former members have restarted, and two have lost their shares. So they could not deal the generation again.
func TestAKeptResharingIsFinishedOnceTheGuardianHasOrderedItAgain(t *testing.T) {
	for name, isOffline := range map[string]bool{"the guardian is at hand": false, "it is offline": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				key := w.create(four)[0].PublicKey
				w.cutAt(keyapi.Handover.Name, nil, func() { w.refresh() })
				for _, m := range four[:2] {
					w.nodes[m].change(func(c *sharedb.Contents) { c.Validators[key].Generations[0].Share = nil })
				}
				w.takeOver(coordinator.TakeoverOptions{Witnesses: four})
				for _, m := range four {
					w.nodes[m].restart()
				}
				if isOffline {
					w.reopenOffline()
					outcome, err := w.pool.Resume(w.Context())
					w.fails("the guardian must order it again", outcome)
					w.ok(w.pool.Apply(w.Context(), w.signOffline(err, w.pool.Definition().Name+".guardian")))
				}
				w.done(w.pool.Resume(w.Context()))
				v := w.theValidator()
				if c := w.certificateOf(key); c.Generation != 1 || v.Open != nil || len(v.Newest().Sharings) != 1 {
					w.Errorf("the key is in generation %d, and the log has %+v", c.Generation, v)
				}
			})
		})
	}
}

func TestClearedMembersFinishAKeptResharingWithNoGuardian(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		key := w.create(four)[0].PublicKey
		w.cutAt(keyapi.Handover.Name, nil, func() { w.refresh() })
		w.takeOver(coordinator.TakeoverOptions{Witnesses: four})
		w.nodes[1].restart()
		w.reopenOffline()
		w.done(w.pool.Resume(w.Context()))
		if c := w.certificateOf(key); c.Generation != 1 {
			w.Errorf("the key is in generation %d", c.Generation)
		}
	})
}
