package coordinator_test

import (
	"slices"
	"testing"
)

func TestACommandNamesWhomItsMandateHasNotReached(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.create(four)
		w.pool.Progress = func(step string, _, _ int) {
			if step == "sending the log to the operators" {
				w.nodes[2].kill()
			}
		}
		must(w.pool.SetPolicy(w.Context(), 0, newGraffiti))
		if got := w.pool.Unreached(); !slices.Equal(got, []string{"op2"}) {
			w.Errorf("it names %v", got)
		}
	})
}
