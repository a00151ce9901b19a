package keeper

import (
	"testing"
	"time"
)

func TestAWorkerEndsTheStampThatAnOldKeeperWouldKeep(t *testing.T) {
	for name, c := range map[string]struct {
		lastDue, now   time.Duration
		watched, keeps bool
	}{
		"a short absence":             {lastDue: time.Hour, now: time.Hour + longestAbsence, keeps: true},
		"a long absence":              {lastDue: time.Hour, now: time.Hour + longestAbsence + 1},
		"the upgrade from v0.3.0":     {now: time.Hour, keeps: true},
		"the keeper judges by itself": {lastDue: time.Hour, now: 2 * time.Hour, watched: true, keeps: true},
	} {
		page := new(Page)
		page.write(1, stamp{doubt: 3})
		page.lastDue.Store(int64(c.lastDue))
		page.watched.Store(c.watched)
		page.standInForKeeper(c.now, longestAbsence)
		if _, kept := page.read(1); kept != c.keeps {
			t.Errorf("%s: the stamp is kept: %v", name, kept)
		}
	}
}
