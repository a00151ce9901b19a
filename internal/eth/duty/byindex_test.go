package duty

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestByIndexDoesWhatAMapDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var got ByIndex[int]
	want := map[ValidatorIndex]int{}
	for step := range 20_000 {
		index := ValidatorIndex(random.IntN(3 * pageSize))
		if step%5 == 0 {
			index = math.MaxUint64 - index
		}
		switch {
		case step%4000 == 3999:
			stale := func(i ValidatorIndex, value int) bool { return i < pageSize || value%2 == 0 }
			got.DeleteFunc(stale)
			maps.DeleteFunc(want, stale)
		case random.IntN(3) == 0:
			got.Delete(index)
			delete(want, index)
		default:
			got.Set(index, step)
			want[index] = step
		}
		_, has := want[index^1]
		if value, found := got.Get(index ^ 1); value != want[index^1] || found != has {
			t.Fatalf("step %d: index %d has %d, %v", step, index^1, value, found)
		}
	}
	var order []ValidatorIndex
	for index := range got.All {
		order = append(order, index)
	}
	if !slices.Equal(order, slices.Sorted(maps.Keys(want))) || !maps.Equal(maps.Collect(got.All), want) {
		t.Error("All yields other values, or in another order")
	}
}
