package slashing_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Two validators sign one vote, and a beacon node corrects the schedule of forks in between.
func TestAMessageIsSignedUnderThePresentScheduleOfForks(t *testing.T) {
	r := newRig(t)
	own := &duty.Chain{Genesis: chain.Genesis, SlotLength: chain.SlotLength, SlotsPerEpoch: chain.SlotsPerEpoch, Deadline: chain.Deadline}
	signer := slashing.NewSigner(r.cluster, r.shares, r.guard, own, func() time.Time { return own.Start(25) })
	for v := range duty.ValidatorIndex(2) {
		own.SetForks([]duty.Fork{{Name: duty.Fulu, Version: duty.Version{byte(v + 1)}}})
		requests := []slashing.SignRequest{attest(v, 25, 1)}
		r.adoptPlans(requests)
		if got := signer.Sign(requests)[0]; got.Err != nil || got.SigningRoot != own.SigningRoot(got.Message) {
			t.Errorf("validator %d has signed under another schedule: %v", v, got.Err)
		}
	}
}
