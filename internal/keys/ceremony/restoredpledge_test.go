package ceremony

import (
	"testing"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/lab/known"
)

// The fourth member's signature is lost on its way, and its disk is then restored to just before the table.
func TestACeremonyBearsARestoreAtThePledge(t *testing.T) {
	t.Parallel()
	known.Bug(t, "P940", "a member no longer shows its table")
	c := newCommittee(t, 1)
	c.makeAllButForget()
	restore := c.backUp()
	c.meet(func(from, _ txmss.Seat, stream, _ int, payload []byte) bool {
		if from == 3 && stream == parties && c.members[3].stored().Pledged {
			clear(payload)
		}
		return true
	})
	restore(3)
	c.finish(nil)
}
