package virtual_test

import (
	"fmt"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// The links turn slow in slot 0, and have been measured by slot 2. Each member then leads first once.
func TestEveryBlockLandsThatANearLeaderHasTimeFor(t *testing.T) {
	t.Parallel()
	const slow = `{at: 0.3, who: {ids: [%s]}, do: slow, delay_ms: %d}`
	const fourthDies = `{at: 0.3, who: {ids: [4]}, do: kill}`
	for name, c := range map[string]struct {
		members int
		events  string
		fork    string
	}{
		"850 ms, after a dead leader":                          {4, fmt.Sprintf(slow, "1", 850) + "," + fourthIsDead, ""},
		"1200 ms, before a dead leader":                        {4, fmt.Sprintf(slow, "3", 1200) + "," + fourthIsDead, ""},
		"two of 1200 ms":                                       {4, fmt.Sprintf(slow, "1, 2", 1200), ""},
		"three of 300 ms":                                      {4, fmt.Sprintf(slow, "1, 2, 3", 300), ""},
		"three of seven, of 650 ms":                            {7, fmt.Sprintf(slow, "1, 2, 3", 650), ""},
		"two of 450 ms, which only one near member finds slow": {4, fmt.Sprintf(slow, "1, 2", 450), ""},
		// No early reveal shows who is dead, and the slow member has last measured the dead one as near.
		"under Izar, after a leader that dies":  {4, fmt.Sprintf(slow, "1", 850) + "," + fourthDies, "izar_epoch: 0, "},
		"under Izar, before a leader that dies": {4, fmt.Sprintf(slow, "3", 850) + "," + fourthDies, "izar_epoch: 0, "},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := fmt.Sprintf(everySlotOurs, c.members, 2+c.members, c.fork+`build_ms: 1000, events: [`+c.events+`]`)
			result := virtual.Run(t, virtual.Options{Scenario: scenario, Allow: []audit.Rule{audit.Liveness}}, nil)
			for _, o := range result.Outcomes {
				if slot := o.Slot - result.Cluster.FirstSlot; o.Kind == record.Proposal && slot >= 2 && o.Miss != nil {
					t.Errorf("the block of slot %d was lost", slot)
				}
			}
		})
	}
}

// The uplink turns slow just after each build, so no round trip shows it. Any other round would need that member too.
func TestEveryBlockLandsOverAnUplinkThatTurnsSlowInItsRoundBesideADeadMember(t *testing.T) {
	t.Parallel()
	landEveryBlock(t, 4, 8,
		`build_ms: 1000, events: [`+fourthIsDead+`, {at: 1.085, for: 0.15, every: 1, who: {ids: [1]}, do: slow, delay_ms: 900}]`, nil)
}
