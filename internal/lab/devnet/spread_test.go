package devnet

import (
	"fmt"
	"testing"
)

func TestSkewedOperatorsAreSpreadEvenlyByTheirWork(t *testing.T) {
	p := plan("{validators: 20000, operators: 200, operator_skew: 0.5}")
	load := workloadOf(p)
	for _, count := range []int{1, 10, 200} {
		var names []string
		for i := range count {
			names = append(names, fmt.Sprint("m", i))
		}
		var ranges []Range
		var all, most int64
		for _, placement := range ok(Spread(p, names)) {
			var cost int64
			for id := range placement.Operators.each {
				cost += load.cost(id)
			}
			ranges, all, most = append(ranges, placement.Operators), all+cost, max(most, cost)
		}
		must(t, coverOnce(p, ranges))
		if count == 10 && most > all/10*11/10 {
			t.Errorf("the busiest machine has %d of %d", most, all)
		}
	}
}
