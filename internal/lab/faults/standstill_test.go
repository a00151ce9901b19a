package faults

import (
	"testing"
	"time"
)

func TestAStandstillCountsOnlyWhileItsBacklogIsRead(t *testing.T) {
	began := time.UnixMilli(0)
	s := &Standstills{beat: began}
	for _, look := range []struct{ atMS, wantMS int64 }{
		{250, 0}, {750, 0}, {2750, 2000}, {3000, 2000}, {3400, 2000}, {3750, 2000}, {3751, 0}, {4751, 1000}, {5700, 1949},
	} {
		if got := s.Latest(time.UnixMilli(look.atMS)).Milliseconds(); got != look.wantMS {
			t.Errorf("at %d ms: %d ms, want %d", look.atMS, got, look.wantMS)
		}
	}
}
