package engine_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/core/engine"
)

func TestAFrameThatAPeerQueuedBeforeItsLinkIsNoLie(t *testing.T) {
	p := newProposal(t, 4, smallBlock)
	peer, receiver := p.leaders[2], p.members[p.leaders[1]]
	for _, tag := range []byte{2, 6, 8, 9} {
		p.post(receiver.Self, engine.Received{From: peer, Frame: []byte{tag, 0}})
		p.drain()
	}
	if malformed := receiver.State().Counters.Malformed; malformed != 1 {
		t.Errorf("%d frames count as malformed, want only the one whose tag no version has had", malformed)
	}
}
