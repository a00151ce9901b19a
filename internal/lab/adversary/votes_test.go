package adversary_test

import (
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestTheLiarsAttackTheSharedFrameInVain(t *testing.T) {
	for how, shows := range map[string]func(wire.FirstVote) bool{
		"equivocate":   func(v wire.FirstVote) bool { return v.Marked && len(v.Sightings) < 2 },
		"wrong_target": func(v wire.FirstVote) bool { return v.Sightings[0].Signature == [64]byte{} },
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 1, how)
			for s := n.chain.FirstSlot(1); s < n.chain.FirstSlot(25); s += duty.Slot(n.chain.SlotsPerEpoch) {
				n.issue(attestation(s))
				if n.runSlot(s); !n.landed[attestation(s)] {
					t.Errorf("slot %d was missed", s)
				}
			}
			frames, _ := fromAdversary[*wire.Votes](n)
			if !slices.ContainsFunc(frames, func(f *wire.Votes) bool { return slices.ContainsFunc(f.Votes, shows) }) {
				t.Errorf("none of %d frames has the lie", len(frames))
			}
		})
	}
}
