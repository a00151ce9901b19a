package coordinator_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// The owner has had exits signed, to keep them in a safe (`pool exit --all --save`). Each member was shown the mandate,
// and an offline guardian leaves it in the folder too. Long after, a thief has a later hot key, and no guardian key.
func TestAThiefOfTheHotKeyExitsNoValidatorByAnOldMandate(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.create(four, []id{5, 6, 7, 8})
		var seen []poollog.Mandate
		w.intercept([]id{4}, func(_ id, step string, qs []codec.Raw, honest answerer) ([]codec.Raw, []error) {
			if step == keyapi.ShowExits.Name {
				seen = append(seen, must(codec.Unmarshal[poollog.Mandate](qs[0])))
			}
			return honest(qs)
		})
		w.allCanExit(2)

		must(w.pool.ReplaceHotKey(w.Context(), vault.Light))
		w.done(w.refresh(), nil)
		w.pass(3 * 24 * 60 * 60 / 96) // three days

		thief := w.openOffline(w.copyFolder("stolen"))
		exits, _, _ := thief.SignMandatedExits(w.Context(), nil, seen)
		if len(exits) > 0 {
			w.Errorf("with the hot key alone, and what operator 4 has seen, the thief has %d signed exits", len(exits))
		}
	})
}

func TestAnExitsMandateExpiresUnderTheSameHotKey(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.reopenOffline()
		_, _, unsigned := w.pool.SignExits(w.Context(), nil)
		mandates := w.signOffline(unsigned, "pool.guardian")
		if left := time.Until(mandates[0].ExitUntil()); left > 7*24*time.Hour || left < 6*24*time.Hour {
			w.Errorf("the guardian's holders have %v", left)
		}
		_, outcome, err := w.pool.SignMandatedExits(w.Context(), nil, mandates)
		w.done(outcome, err)

		for _, n := range w.nodes { // a week passes faster with nobody running
			n.kill()
		}
		time.Sleep(7 * 24 * time.Hour)
		_, _, err = w.pool.SignMandatedExits(w.Context(), nil, mandates)
		w.refused("expired", err)
	})
}
