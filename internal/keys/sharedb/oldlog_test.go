package sharedb

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// Otherwise an operator that has lost pools/ would go back to an earlier fee recipient, until it has fetched that log.
func TestAVaultIsAheadOfAShorterOldLog(t *testing.T) {
	old := oldlog.New(oldlog.Definition(4))
	short := Log{Final: old.Lane().State}
	old.Order(poollog.Order{Vouch: &poollog.Vouch{}})
	c := NewContents(testpool.Identity(1), testpool.Record(1))
	c.Pools[old.State.Pool] = PoolMark{OldLog: OldLogPosition{Height: 1}}
	if !c.IsAheadOf(short) || c.IsAheadOf(Log{Final: old.Lane().State}) {
		t.Error("it would copy from the shorter log, or not from the whole one")
	}
}
