package wait

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAFewAreToldAtOnceAndManyWithinSixSeconds(t *testing.T) {
	for peers, want := range map[int]time.Duration{AtOnce: 0, 1000: 5500 * time.Millisecond, 10_000: 6 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			began, told := time.Now(), 0
			Spread(t.Context(), make([]int, peers), func(int) { told++ })
			if took := time.Since(began); took != want || told != peers {
				t.Errorf("%d of %d were told, in %v", told, peers, took)
			}
		})
	}
}
