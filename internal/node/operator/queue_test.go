package operator

import (
	"slices"
	"testing"
)

func TestDropLeavesABatchThatWasTaken(t *testing.T) {
	q := newQueue[int]()
	q.push(1, 2, 3, 4, 5)
	taken := q.take(2)
	q.drop(func(i int) bool { return i%2 == 0 })
	if left := q.take(5); !slices.Equal(taken, []int{1, 2}) || !slices.Equal(left, []int{3, 5}) {
		t.Errorf("%v were taken, and then %v", taken, left)
	}
}
