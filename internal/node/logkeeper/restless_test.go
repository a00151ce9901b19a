package logkeeper

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// All four witnesses have an entry and no vote, as after a loss of their files. Only the guardian's word can help them.
func TestWitnessesThatCannotHelpEachOtherCallAboutOnceAMinute(t *testing.T) {
	inCourt(t, func(c *court) {
		c.up = testpool.IDs(1, 4)
		c.order(creation(1), c.up...)
		ctx, stop := context.WithTimeout(c.Context(), 2*time.Minute)
		defer stop()
		var running sync.WaitGroup
		for _, id := range c.up {
			running.Go(func() { c.keepers[id].keepCaughtUp(ctx) })
		}
		time.Sleep(time.Minute)
		before := c.dials.Load()
		running.Wait()
		if calls := c.dials.Load() - before; calls == 0 || calls > 2*4*3 {
			c.Errorf("they have made %d calls in their second minute", calls)
		}
	})
}
