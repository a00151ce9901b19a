package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// Finality stops before the switch is final, so nobody hands over, and the keys stay with their members.
func TestACommitteeThatRestartsWhileItsSwitchIsOverdueSignsOn(t *testing.T) {
	known.Bug(t, "M185", "duties of slots 48 to 55 landed, want all")
	virtual.Run(t, apart("{at: 8, do: no_finality}"), func(n *virtual.Network) {
		n.RunTo(2)
		n.Pool.DieAtSwitch(moveTo(n, 5, 6, 7, 8))
		n.ExpectAllLanded(32, 40)
		n.RunTo(42)
		restartAll(n, 1, 2, 3, 4)
		n.ExpectAllLanded(48, 56)
	})
}
