package duty

import (
	"testing"

	"github.com/attestantio/go-eth2-client/spec/phase0"
)

func TestSignaturesFollowTheFork(t *testing.T) {
	c := &Chain{SlotsPerEpoch: 4}
	c.SetForks([]Fork{{Version: Version{7}, Epoch: 20}, {Version: Version{5}, Epoch: 10}, {Fulu, Version{6}, 10}})
	for epoch, version := range map[Epoch]byte{9: 0, 10: 6, 19: 6, 20: 7} {
		if err := c.CheckFork(epoch); (err == nil) != (version == 6) {
			t.Errorf("epoch %d: %v", epoch, err)
		}
		only := &Chain{SlotsPerEpoch: 4, GenesisForkVersion: Version{version}}
		slot := c.FirstSlot(epoch)
		for _, m := range []Message{RandaoReveal{epoch}, Header{Slot: slot}, Attestation{Slot: slot, Target: Checkpoint{Epoch: epoch}}} {
			if c.SigningRoot(m) != only.SigningRoot(m) {
				t.Errorf("a %v of epoch %d is not signed with version %d", m.Kind(), epoch, version)
			}
		}
	}
}

func TestExitIsSignedWithCapella(t *testing.T) {
	c := &Chain{GenesisValidatorsRoot: Root{9}, GenesisForkVersion: Version{1}, CapellaVersion: Version{3}}
	forkData := must((&phase0.ForkData{CurrentVersion: phase0.Version{3}, GenesisValidatorsRoot: phase0.Root{9}}).HashTreeRoot())
	signed := phase0.SigningData{ObjectRoot: must((&phase0.VoluntaryExit{Epoch: 300, ValidatorIndex: 77}).HashTreeRoot()), Domain: phase0.Domain{4}}
	copy(signed.Domain[4:], forkData[:])
	if got := c.ExitRoot(300, 77); got != must(signed.HashTreeRoot()) {
		t.Errorf("got %v", got)
	}
}
