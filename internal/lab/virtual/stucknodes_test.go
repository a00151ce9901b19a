package virtual_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

func TestOnlyAFallbackWithTheSameSoftwareOverrulesAStuckFirstNode(t *testing.T) {
	t.Parallel()
	const teku = `"beacon_node":{"code":"TK","name":"teku","version":"v26.1.0","commit":"0x1a2b3c4d"}`
	execution := func(name, commit string) string {
		return fmt.Sprintf(`%s,"execution_client":{"name":%q,"version":"v1","commit":%q}`, teku, name, commit)
	}
	for name, test := range map[string]struct {
		software [2]string
		lands    bool
	}{
		"the same":                 {[2]string{execution("besu", "0x12345678"), execution("besu", "0x12345678")}, true},
		"another execution client": {[2]string{execution("besu", "0x12345678"), execution("geth", "0x12345678")}, false},
		"a placeholder":            {[2]string{execution("unknown", "0x00000000"), execution("unknown", "0x00000000")}, false},
		"no execution client":      {[2]string{teku, teku}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const scenario = "{slots: 13, slots_per_epoch: 4, validators: 4, proposal_share: 0}"
			virtual.Run(t, virtual.Options{Scenario: scenario, Nodes: 2, Allow: mayMissDuties}, func(n *virtual.Network) {
				n.RunTo(2.9)
				for _, o := range n.Operators(1, 2) {
					for i, node := range o.Nodes {
						node.Use(answerWith("/v2/node/version", http.StatusOK, `{"data":{`+test.software[i]+`}}`))
					}
					stick(n, o.Nodes[0], n.Slot(2))
				}
				if test.lands {
					n.ExpectAllLanded(8, 12)
				} else {
					n.ExpectNoneLanded(9, 12)
				}
			})
		})
	}
}

func TestAStuckFallbackCostsNothingBesideAFirstNodeThatRefusesItsEvents(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 26, slots_per_epoch: 8, validators: 16, proposal_share: 0, events: [{at: 2, who: {ids: [4]}, do: kill}]}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Nodes: 2, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(2.9)
		nodes := n.Operator(1).Nodes
		stick(n, nodes[1], n.Slot(2))
		nodes[0].Use(answerWith("/events", http.StatusForbidden, "no streams"))
		nodes[0].Stop()
		nodes[0].Start()
		n.ExpectAllLanded(8, 25)
	})
}

// Two members' fallbacks date Heze, and claim a head in every slot. The chain stays at Gloas, and has no blocks for a while.
func TestASparesFalseDateAndFalseHeadCostNothingInEmptySlots(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 12, slots_per_epoch: 4, validators: 8, gloas_epoch: 0, proposal_share: 0, empty_share: 1}"
	options := virtual.Options{Scenario: scenario, Nodes: 2, Allow: mayMissDuties, Before: func(n *virtual.Network) {
		for _, o := range n.Operators(1, 2) {
			o.Nodes[1].Use(virtual.Edit("/config/spec", func(answer virtual.Object) {
				dataOf(answer)["HEZE_FORK_VERSION"] = "0x99000000"
				dataOf(answer)["HEZE_FORK_EPOCH"] = fmt.Sprint(n.Chain.EpochOf(n.Slot(4)))
			}))
			o.Nodes[1].Use(virtual.Edit("/node/syncing", func(answer virtual.Object) {
				present, _ := n.Chain.SlotAt(time.Now())
				dataOf(answer)["head_slot"], dataOf(answer)["sync_distance"] = fmt.Sprint(present), "0"
			}))
			o.Nodes[1].Use(virtual.Edit("/headers/head", func(answer virtual.Object) {
				present, _ := n.Chain.SlotAt(time.Now())
				dataOf(answer)["header"].(virtual.Object)["message"].(virtual.Object)["slot"] = fmt.Sprint(present)
			}))
		}
	}}
	virtual.Run(t, options, func(n *virtual.Network) { n.ExpectAllLanded(0, 11) })
}

// As the last epoch begins, every node names an older source for two slots. The epoch before had no
// quorum, so no signature rules that source out. This is what fails scenarios/bench/flood-and-old-disk.yaml.
func TestAnOldSourceAsAnEpochBeginsCostsOnlyItsOwnSlots(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M15", `duties of slots 19 to 22 landed, want all`)
	const scenario = `{validators: 24, slots: 24, slots_per_epoch: 8, proposal_share: 0, events: [
		{at: 7.8, for: 7, who: {ids: [3, 4]}, do: kill}, {at: 16, for: 2, who: all, do: bait, with: surround}]}`
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) { n.ExpectAllLanded(19, 23) })
}
