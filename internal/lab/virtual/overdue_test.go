package virtual_test

import (
	"fmt"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// The keys have moved, and all former members are restored from before that. Their execution nodes call the switch not final.
func TestASwitchThatOnlySeemsOverdueClearsNoRestoredMember(t *testing.T) {
	t.Parallel()
	hideJustification := func(n *virtual.Network, ids ...uint32) {
		for _, o := range n.Operators(ids...) {
			o.Nodes[0].Use(virtual.Edit("/finality_checkpoints", func(answer virtual.Object) {
				answer["data"].(virtual.Object)["current_justified"].(virtual.Object)["epoch"] = fmt.Sprint(n.Chain.EpochOf(n.Slot(0)))
			}))
		}
	}
	for name, beaconNodes := range map[string]func(*virtual.Network){
		"the beacon nodes are healthy": func(*virtual.Network) {},
		"two beacon nodes lie":         func(n *virtual.Network) { hideJustification(n, 1, 2) },
		"the beacon nodes are stuck": func(n *virtual.Network) {
			hideJustification(n, 1, 2, 3, 4)
			for _, o := range n.Operators(1, 2, 3, 4) {
				o.Nodes[0].Use(virtual.Edit("/headers/head", func(answer virtual.Object) {
					answer["data"].(virtual.Object)["header"].(virtual.Object)["message"].(virtual.Object)["slot"] = fmt.Sprint(n.Slot(8))
				}))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, apart("{at: 41, do: partition, who: {ids: [5, 6, 7, 8]}}"), func(n *virtual.Network) {
				n.RunTo(2)
				backups := map[*virtual.Operator]virtual.Backup{}
				for _, o := range n.Operators(1, 2, 3, 4) {
					backups[o] = o.BackUp()
				}
				n.Pool.DieAtSwitch(moveTo(n, 5, 6, 7, 8))
				n.RunTo(42)
				for id := uint32(1); id <= 4; id++ {
					o := n.Operator(id)
					o.Kill()
					o.RestoreAll(backups[o])
					loseLog(n, o)
					n.Ledger.SetFault(id, ledger.Fault{FinalStuckAt: n.Slot(0)})
				}
				beaconNodes(n)
				startAll(n, 1, 2, 3, 4)
				n.RunTo(52)
				for o := range backups {
					if s := o.Status(); s.InDoubt != len(n.Pool.Keys()) {
						n.T.Errorf("operator %d has %d keys in doubt, and %d uncleared", o.ID, s.InDoubt, s.Uncleared)
					}
				}
			})
		})
	}
}
