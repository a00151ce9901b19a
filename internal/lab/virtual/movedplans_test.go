package virtual_test

import (
	"fmt"
	"strconv"
	"sync"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// A reorg draws the attesters again. Each validator that has yet to attest does so, unless it is drawn into an earlier slot or the very next.
func TestPlansFollowAReshuffleToLaterSlots(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 32, slots_per_epoch: 16, validators: 32, proposal_share: 0, events: [{at: 18.5, do: reshuffle}]}"
	var mu sync.Mutex
	var first, last map[any]int // each validator's earliest slot, in the first list and in the last
	note := func(answer virtual.Object) {
		mu.Lock()
		defer mu.Unlock()
		last = map[any]int{}
		for _, entry := range answer["data"].([]any) {
			attester := entry.(virtual.Object)
			slot, _ := strconv.Atoi(attester["slot"].(string))
			if known, listed := last[attester["validator_index"]]; !listed || slot < known {
				last[attester["validator_index"]] = slot
			}
		}
		if first == nil {
			first = last
		}
	}
	options := virtual.Options{Scenario: scenario, Before: func(n *virtual.Network) {
		n.Operator(1).Nodes[0].Use(virtual.Edit(fmt.Sprint("/duties/attester/", uint64(n.Chain.EpochOf(n.Slot(16)))), note))
	}}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(32)
		landed := n.Landed(16, 32).Landed
		mu.Lock()
		defer mu.Unlock()
		kept, later := 0, 0
		for validator, slot := range last {
			if slot == first[validator] {
				kept++
			} else if slot >= first[validator]+2 {
				later++
			}
		}
		if later == 0 || landed != kept+later {
			n.T.Errorf("%d attestations landed, want the %d that kept their slots and the %d that come later", landed, kept, later)
		}
	})
}
