package recovery_test

import (
	"testing"
	"time"
)

// In each case the node's next reading is about what our own clock shows.
func TestASnapshotThatBringsANodeInStepIsAStart(t *testing.T) {
	for name, arrange := range map[string]func(*operator){
		"our clock was ahead": func(o *operator) {
			o.wallAhead = time.Minute
			o.runTo(51, time.Second)
		},
		"the node's clock has long been behind": func(o *operator) {
			o.nodes[0].ahead = -time.Minute
			o.runTo(53, time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			o := owner(t, 50)
			arrange(o)
			o.starts = 0
			o.resume(time.Minute)
			o.run(o.chain.SlotLength)
			expect(t, "starts", o.starts, 1)
		})
	}
}
