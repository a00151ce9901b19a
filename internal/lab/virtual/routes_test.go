package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// Each cut comes after the last frames before a slot, so that slot's own duties must find it out, and still land.
func TestNoDutyIsLostToBrokenRoutesThatLeaveAWayRound(t *testing.T) {
	t.Parallel()
	const cut = "{at: 2.99, do: cut, "
	for name, events := range map[string]string{
		"one beside a dead member": cut + "who: {ids: [1]}, peers: {ids: [2]}}, {at: 0, who: {ids: [4]}, do: kill}",
		"two":                      cut + "who: {ids: [1]}, peers: {ids: [2]}}, " + cut + "who: {ids: [3]}, peers: {ids: [4]}}",
		"one way beside a dead member": cut + "who: {ids: [1]}, peers: {ids: [2]}, direction: out}, " +
			"{at: 0, who: {ids: [4]}, do: kill}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := "{slots: 8, slots_per_epoch: 4, proposal_share: 1, gloas_epoch: 0, ethereum_times: true, events: [" + events + "]}"
			virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) { n.ExpectAllLanded(0, 8) })
		})
	}
}
