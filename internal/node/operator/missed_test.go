package operator

import (
	"testing"
	"time"
)

func TestFitnessThatComesAndGoesIsToldSeldom(t *testing.T) {
	const looks, pause = 100, 4 * time.Second
	for peers, want := range map[int]int{6: looks / 2, 500: 8} {
		var r relapses
		recoveries := 0
		for look := range looks {
			isSound := look%2 == 0
			told := r.admit(isSound, peers, time.Unix(0, 0).Add(time.Duration(look)*pause))
			if told && !isSound || !told && look == 0 {
				t.Fatalf("with %d peers, look %d tells %v", peers, look, told)
			}
			if told {
				recoveries++
			}
		}
		if recoveries != want {
			t.Errorf("%d peers hear of %d recoveries, want %d", peers, recoveries, want)
		}
	}
}
