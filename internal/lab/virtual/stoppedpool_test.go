package virtual_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

func TestAMemberThatStopsServingStillHasViewsOfReboots(t *testing.T) {
	t.Parallel()
	for _, rebooted := range [][]uint32{{2}, {1, 2}} {
		t.Run(fmt.Sprint(rebooted), func(t *testing.T) {
			t.Parallel()
			const scenario = "{validators: 4, slots_per_epoch: 4, slots: 32, proposal_share: 0, events: [{at: 1, who: {ids: [4]}, do: kill}]}"
			virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
				n.RunTo(4.9)
				stopServingPools(n, n.Operator(1))
				n.RunTo(21.9)
				restartAll(n, rebooted...)
				n.ExpectAllLanded(24, 32)
			})
		})
	}
}

// In one case the newcomer dies after the handover, so the leaver may erase only after a second move.
func TestALeaverThatHasStoppedServingErasesItsSecrets(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ izar, twice bool }{"BLS": {}, "leanXMSS": {izar: true}, "two moves": {twice: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, keyChange{"move", 4, c.izar}.options(64), func(n *virtual.Network) {
				n.RunTo(1)
				leaver := n.Operator(4)
				stopServingPools(n, leaver)
				first := n.Pool.DieAtSwitch(replacing(4, 5))
				if c.twice {
					n.Operator(5).Kill()
				}
				runInto(n, first-1, 3)
				leaver.Restart(time.Second)
				if runInto(n, first+1, 0); c.twice {
					n.Pool.Do(replacing(5, 6))
				}
				runEpochs(n, 4)
				if expectIzarParts(n, 4, 0); leaver.Shares().Validators.Get(n.Pool.Keys()[0]).Held() {
					n.T.Error("the leaver still has its share")
				}
			})
		})
	}
}
