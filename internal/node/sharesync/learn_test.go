package sharesync

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// vouchedLogs has two pools, whose logs each have a vouch. It is also an operator that has not reached its node.
type vouchedLogs struct {
	keyenv.Logs
	keyenv.Host
}

func (vouchedLogs) Pools() []manifest.Digest                     { return []manifest.Digest{{1}, {2}} }
func (vouchedLogs) HeadEpoch(manifest.Digest) (duty.Epoch, bool) { return 0, false }
func (vouchedLogs) Reach(manifest.Digest) (duty.Epoch, bool)     { return 0, false }
func (vouchedLogs) Chain() *duty.Chain                           { return nil }

func (vouchedLogs) Final(pool manifest.Digest) *poolstate.State {
	state := new(poolstate.State)
	state.Pool, state.Vouched = pool, 7
	return state
}

func TestAPoolWhoseChangeCannotBeSavedHoldsUpNoOther(t *testing.T) {
	disk := memdisk.New()
	db, err := sharedb.Create(disk, vault.PasswordOf("for tests only"), vault.Light, sharedb.NewContents(nil, manifest.OperatorRecord{}))
	if err != nil {
		t.Fatal(err)
	}
	logs := &mendingLogs{disk: disk}
	disk.SetHook(func(memdisk.Op) error { return errors.New("the disk is full") })
	y := New(keyenv.Env{ShareDB: db, Logs: logs, Host: logs, Log: slog.New(slog.DiscardHandler)})
	if err := y.followLogs(); err == nil || db.Contents().Pools[manifest.Digest{2}].Vouched != 7 {
		t.Errorf("it gives %v, and has copied %+v", err, db.Contents().Pools)
	}
}

// mendingLogs has a disk work again once the second pool's log is asked for.
type mendingLogs struct {
	vouchedLogs
	disk *memdisk.Disk
}

func (l *mendingLogs) Head(pool manifest.Digest) *poolstate.State {
	if pool == (manifest.Digest{2}) {
		l.disk.SetHook(nil)
	}
	return nil
}
