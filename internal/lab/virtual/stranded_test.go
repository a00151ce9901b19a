package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// This is why no command may take a key back from newcomers that seem dead: see journal/bugs/C541.md.
// Nobody reads a record from after slot 40, and only the new generation has three members from slot 120 on.
func TestNewcomersThatSeemedDeadSignWithoutAnyLaterRecord(t *testing.T) {
	t.Parallel()
	const scenario = `{operators: 6, validators: 1, slots_per_epoch: 4, slots: 132, proposal_share: 0, events: [
		{at: 8, for: 92, do: partition, who: {ids: [5, 6]}}, {at: 40, do: execution_down, who: all},
		{at: 96, do: kill, who: {ids: [2]}}, {at: 120, do: kill, who: {ids: [3, 4]}}]}`
	virtual.Run(t, virtual.Options{Scenario: scenario, Committee: firstFour, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(2)
		n.Pool.DieAtSwitch(moveTo(n, 1, 2, 5, 6))
		n.ExpectAllLanded(80, 96)
		n.ExpectAllLanded(124, 132)
	})
}
