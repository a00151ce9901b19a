package virtual_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// With two slots in an epoch, a new generation begins before the members' next periodic look at their keys.
func TestARefreshUnderIzarLosesNoAttestation(t *testing.T) {
	t.Parallel()
	const scenario = "{validators: 2, slots: 64, slots_per_epoch: 2, proposal_share: 0, gloas_epoch: 0, heze_epoch: 0, izar_epoch: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		for _, slot := range []float64{2, 32} { // which fall in either half of that period
			n.RunTo(slot)
			n.Pool.Do(refreshAll)
		}
		n.ExpectAllLanded(0, 63)
	})
}

func TestARefreshUnderIzarLosesNoBlock(t *testing.T) {
	t.Parallel()
	virtual.Run(t, izarSeats("slots: 48, proposal_share: 0.12"), func(n *virtual.Network) {
		n.RunTo(1)
		n.Pool.Do(refreshAll)
		n.ExpectAllLanded(0, 47)
	})
}

func TestTwoRestartsInTurnUnderIzarLoseNoBlock(t *testing.T) {
	t.Parallel()
	virtual.Run(t, izarSeats("slots: 32, proposal_share: 0.12"), func(n *virtual.Network) {
		n.RunTo(1.9)
		n.Operator(1).Restart(time.Second)
		n.RunTo(9.9)
		n.Operator(2).Restart(time.Second)
		n.ExpectAllLanded(12, 31)
	})
}

// With the first member dead, the newcomer's leaves are needed.
func TestAMoveUnderIzarLosesNoBlock(t *testing.T) {
	t.Parallel()
	virtual.Run(t, izarSeats("slots: 32, proposal_share: 0.5"), func(n *virtual.Network) {
		n.RunTo(1)
		n.Pool.Do(moveIzarKeysTo(1, 2, 3, 5))
		n.RunTo(max(n.Now(), 25.9))
		n.Operator(1).Kill()
		n.ExpectAllLanded(0, 31)
	})
}

func TestAllMembersRestartInTurnUnderIzarAndLoseNoBlock(t *testing.T) {
	t.Parallel()
	virtual.Run(t, izarSeats("slots: 20, proposal_share: 0.5"), func(n *virtual.Network) {
		for i, o := range n.Operators(1, 2, 3, 4) {
			n.RunTo(1.7 + 4*float64(i))
			o.Restart(time.Second)
		}
		n.ExpectAllLanded(0, 19)
	})
}

func TestARestartBesideADeadMemberUnderIzarLosesNoBlock(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M1160", `duties of slots 4 to 14 landed, want all`)
	virtual.Run(t, izarSeats("slots: 16, proposal_share: 0.5"), func(n *virtual.Network) {
		n.Operator(4).Kill()
		n.RunTo(1.7)
		n.Operator(1).Restart(time.Second)
		n.ExpectAllLanded(4, 15)
	})
}

func TestARestartUnderIzarIsWarnedOfForAnEpoch(t *testing.T) {
	t.Parallel()
	virtual.Run(t, izarSeats("slots: 8, proposal_share: 0"), func(n *virtual.Network) {
		n.RunTo(1.5)
		n.Operator(1).Restart(time.Second)
		n.RunTo(5.5)
		expectIzarConcern(n, 1, "izar_leaves_awaited")
		n.RunTo(6.5)
		if concern, shown := concernOf(n.Operator(1), "izar_leaves_awaited"); shown {
			n.T.Errorf("an epoch after its start, it still has %+v", concern)
		}
	})
}

func TestANewcomerUnderIzarSaysThatItAwaitsLeaves(t *testing.T) {
	t.Parallel()
	virtual.Run(t, izarSeats("slots: 32, proposal_share: 0"), func(n *virtual.Network) {
		n.RunTo(1)
		n.Pool.Do(moveIzarKeysTo(1, 2, 3, 5))
		var hasShown, shows bool
		for n.Now() < 30 {
			n.RunTo(n.Now() + 1)
			_, shows = concernOf(n.Operator(5), "izar_leaves_awaited")
			hasShown = hasShown || shows
		}
		if !hasShown || shows {
			n.T.Errorf("it has warned: %v, and still does: %v", hasShown, shows)
		}
	})
}
