package handover

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// stoppedHost is a host whose clock stands still.
type stoppedHost struct {
	keyenv.Host
	chain *duty.Chain
	now   time.Time
}

func (h stoppedHost) Chain() *duty.Chain { return h.chain }
func (h stoppedHost) Now() time.Time     { return h.now }

// An epoch is two slots of two seconds, as in the fleets of `make migration`, so that Margin is half a second.
// There a member led with 0.62 s left, and the others took 0.6 s to follow it.
func TestNoMemberLeadsManyHandoversInAnEpochsLastSlot(t *testing.T) {
	const now = 10
	chain := duty.NewChain(duty.Network{}, duty.ChainSpec{
		GenesisTime: 1, SlotMS: 2000, SlotsPerEpoch: 2, AttestationDue: duty.UsualAttestationDue, AggregateDue: duty.UsualAggregateDue,
	})
	for name, c := range map[string]struct {
		longest, left time.Duration
		putOffTo      duty.Epoch
		leads         bool
	}{
		"before it":                     {150 * time.Millisecond, 2 * time.Second, 0, true},
		"in it, after short waits":      {150 * time.Millisecond, 620 * time.Millisecond, 0, false},
		"in it, with no wait measured":  {0, 620 * time.Millisecond, 0, false},
		"unless a whole epoch was lost": {0, 620 * time.Millisecond, now, true},
	} {
		a := &Agent{switches: map[switchName]*openSwitch{}, pace: pace{epoch: now, present: c.longest}, putOffTo: c.putOffTo}
		a.Host = stoppedHost{chain: chain, now: chain.Start(chain.FirstSlot(now + 1)).Add(-c.left)}
		for generation := range uint32(keyenv.FewKeys + 1) {
			a.switches[switchName{}.at(generation)] = &openSwitch{finalSwitch: &finalSwitch{}}
		}
		if leads := a.hasTimeToLead(now); leads != c.leads {
			t.Errorf("%s: it leads: %v", name, leads)
		}
	}
}
