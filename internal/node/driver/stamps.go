package driver

import (
	"context"
	"time"

	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// keeperPatience is how long a start waits for a keeper that does not answer.
const keeperPatience = 2 * time.Second

// Stamps keeps the stamp of the store's plans off the disk. A *keeper.Stamps is one. Only Prove may wait.
type Stamps interface {
	Prove(context.Context) (keeper, tpm recovery.Match)
	Place(doubt duty.Epoch)
	Forget()
	Expect(now, due time.Duration)
}

// stamping is how far the stamps have followed the clock. Each number is as Clock.Starts or Clock.Signs.
type stamping struct {
	asked, answered, placed uint64
	signs                   uint64
}

// keepStamps tells the stamps what the last step has found. The next step is due by the monotonic clock.
func (d *Driver) keepStamps(state *engine.State, now, due time.Duration) {
	stamps, s := d.folder.Stamps, &d.stamping
	if stamps == nil {
		return
	}
	if signs := d.clock.Signs(); signs != s.signs {
		s.signs = signs
		stamps.Forget()
	}
	start := d.clock.Starts()
	if s.answered == start {
		// Until the keeper has answered, the time that we last gave it must stand: by that it tells its own stall.
		stamps.Expect(now, due)
	} else if s.asked == s.answered {
		d.askForProof()
	}
	if state.Placed && s.placed != start {
		s.placed = start
		stamps.Place(state.DoubtEpoch)
	}
}

func (d *Driver) askForProof() {
	proof := recovery.Proof{Start: d.clock.Starts(), Signs: d.clock.Signs()}
	d.stamping.asked = proof.Start
	d.platform.Go(keeperPatience, func(ctx context.Context) {
		proof.Keeper, proof.TPM = d.folder.Stamps.Prove(ctx)
	}, func() {
		d.stamping.answered = proof.Start
		d.step(engine.Proved{Proof: proof})
	})
}
