package coordinator_test

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"
)

// An operator is stopped while it waits for the second answer of a member that has lost its new share.
func TestAStopEndsTheWaitForSecondAnswers(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		first := w.create(four)[0]
		w.done(w.refresh(), nil)
		w.pass(1)
		w.eraseWhatIsProved()
		time.Sleep(slotLength)
		w.loseNewestShare(first.PublicKey, 1)

		const stopAfter = 10 * time.Millisecond
		ctx, cancel := context.WithTimeout(w.Context(), stopAfter)
		defer cancel()
		p, began := w.nodes[3].current(), time.Now()
		proved := p.Proved(ctx, slices.Collect(maps.Values(p.ShareDB.Contents().Replaced())), w.epoch())
		if took := time.Since(began); took != stopAfter || len(proved) > 0 {
			w.Errorf("it took %v, and %d sharings count as proved", took, len(proved))
		}
	})
}
