package ceremonies

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

func TestNobodyProbesUsWithoutEnd(t *testing.T) {
	g, began := newGauge(), time.UnixMilli(0)
	admitted := func(keys int, after time.Duration) (count int) {
		for i := range 1000 {
			if g.admit(manifest.Key{byte(i % keys)}, began.Add(after)) {
				count++
			}
		}
		return count
	}
	for _, try := range []struct {
		keys  int
		after time.Duration
		want  int
	}{{1, 0, probesOfAKey}, {2, time.Hour, probesOfAKey}, {1, speedLife - 1, 0}, {2, speedLife, probesOfAKey}, {250, 3 * speedLife, probesOfAll}} {
		if got := admitted(try.keys, try.after); got != try.want {
			t.Errorf("%d keys after %v: %d probes, want %d", try.keys, try.after, got, try.want)
		}
	}
}
