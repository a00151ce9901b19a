package recovery_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/core/wire"
)

// Liars can name any source, and only a whole signature may hold a vouch up. lab/virtual has the true ones.
func TestAForgedSignatureHoldsNoVouchUp(t *testing.T) {
	o := misled(t)
	o.start(o.image())
	o.runTo(60, midSlot)
	o.refuses(60, 1)
	subject := wire.SubjectOf(o.validator(0))
	infinity := append([]byte{0xc0}, make([]byte, 95)...)
	o.receives(&wire.LastVote{Subject: subject, Vote: o.vote(55, 4), Signature: infinity}, 2)
	o.receives(&wire.LastVote{Subject: subject, Vote: o.vote(55, 4)}, 3)
	o.do(o.Vouch)
	o.allows(60, 1, nil)
}
