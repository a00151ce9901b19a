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
	Revoked() duty.Epoch
	Place(doubt duty.Epoch)
	BearOut()
	Forget()
	NoteTwin()
	NoteAbsence()
	Starting(now time.Duration)
	Hold(through duty.Epoch)
	Expect(now, due time.Duration)
}

// stamping is how far the stamps have followed the clock. Each number is as Clock.Starts, Signs or AbsenceEdges.
type stamping struct {
	asked, answered, placed uint64
	agreed, borneOut        uint64
	doubt                   duty.Epoch
	signs, edges            uint64
}

// keepStamps tells the stamps what the last step has found. The next step is due by the monotonic clock.
func (d *Driver) keepStamps(state *engine.State, now, due time.Duration) {
	stamps, s := d.folder.Stamps, &d.stamping
	if stamps == nil {
		return
	}
	d.passSigns()
	start := d.clock.Starts()
	if s.answered == start {
		// Until the keeper has answered, the time that we last gave it must stand: by that it tells its own stall.
		stamps.Expect(now, due)
	} else if s.asked == s.answered {
		d.askForProof()
	}
	if state.MayStamp && (s.placed != start || s.doubt != state.DoubtEpoch) {
		s.placed, s.doubt = start, state.DoubtEpoch
		stamps.Place(state.DoubtEpoch)
	}
	if state.Placed && !state.ClockWrong && !d.clock.Unheard() {
		stamps.Hold(d.clock.HeldEpoch(d.chain))
	}
	if s.agreed == start && s.borneOut != start {
		s.borneOut = start
		stamps.BearOut()
	}
}

// passSigns takes the stamp from the keeper if the clock has seen a new sign of a snapshot.
func (d *Driver) passSigns() {
	if stamps, signs := d.folder.Stamps, d.clock.Signs(); stamps != nil && signs != d.stamping.signs {
		d.stamping.signs = signs
		stamps.Forget()
	}
}

// noteAgreement takes a duty that we are about to sign. A vote for a head shows that a quorum is in our slot.
func (d *Driver) noteAgreement(kind duty.Kind) {
	if kind.WaitsForHead() {
		d.stamping.agreed = d.clock.Starts()
	}
}

func (d *Driver) askForProof() {
	proof := recovery.Proof{Start: d.clock.Starts(), Signs: d.clock.Signs()}
	d.stamping.asked = proof.Start
	d.folder.Stamps.Starting(d.clock.Now().Mono)
	d.platform.Go(keeperPatience, func(ctx context.Context) {
		proof.Keeper, proof.TPM = d.folder.Stamps.Prove(ctx)
		proof.Revoked = d.folder.Stamps.Revoked()
	}, func() {
		d.stamping.answered = proof.Start
		d.step(engine.Proved{Proof: proof})
	})
}
