package clearing

import (
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

func TestNoHandoverFollowsAStartWhileATakeoverMayHaveDroppedItsWatermark(t *testing.T) {
	const start = 5
	pool, id := manifest.Digest{1}, cluster.GenerationID{Generation: 1}
	log := &poollog.State{}
	log.Pool = pool
	a := New(nil, nil, nil)
	hear := func(takeoverWaits bool) {
		shown := recovery.Testimony{Start: 1, Shown: recovery.Watermarks{id: {start + 1}}}
		a.setHeard(shown, logkeeper.Hearing{States: []*poollog.State{log}, TakeoverWaits: takeoverWaits})
	}
	expect := func(when string, epoch duty.Epoch, allowed bool) {
		t.Helper()
		if err := a.CheckHandover(pool, id, epoch, start); (err == nil) != allowed {
			t.Errorf("%s, for epoch %d: %v", when, epoch, err)
		}
	}
	a.Ask(1)
	expect("before the hearing", start+2, false)
	expect("before the hearing", start+3, true)
	hear(true)
	expect("while a takeover waits", start+1, false)
	expect("while a takeover waits", start+2, true)
	hear(false)
	expect("after the hearing", start+1, true)
	a.Ask(2)
	expect("after the next start", start+1, false)
}
