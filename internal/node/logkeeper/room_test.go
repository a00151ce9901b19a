package logkeeper

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

var otherPool = testpool.Definition(4, func(d *manifest.PoolDefinition) { d.Name = "other" })

// withRoom returns a keeper of two pools, with a room of 1 MiB for each.
func withRoom(t *testing.T) *Keeper {
	k := newKeeper(newFolder(t), 1, nil)
	k.RoomMiB = 1
	must(t, os.WriteFile(filepath.Join(k.Folder, "other.json"), otherPool.Text(), 0o600))
	return k
}

// offerKeys offers so many full mandates for new keys, each some 25 KiB, and returns the first refusal.
func (k *Keeper) offerKeys(pool manifest.Digest, entries int) error {
	return k.with(pool, func(log *poollog.Log) error {
		for range entries {
			tickets := make([]manifest.Digest, poollog.MaxItems)
			for i := range tickets {
				tickets[i] = manifest.Digest{byte(log.State().Height), byte(i), 1}
			}
			if err := testpool.Order(log, testpool.Create(testpool.IDs(1, 4), tickets...)); err != nil {
				return err
			}
		}
		return nil
	})
}

func wantNoRoom(t *testing.T, k *Keeper, err error) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), "pool_log_mib") {
		t.Fatalf("the pool's entries take %d bytes, and the refusal is: %v", k.pools()[poolID].stored(), err)
	}
}

func TestAPoolCannotFillAnOperatorsDiskAndMemoryWithItsLog(t *testing.T) {
	k := withRoom(t)
	must(t, k.offerKeys(poolID, 35))
	if short := k.ShortOfRoom(); !slices.Equal(short, []string{definition.Name}) {
		t.Errorf("before the log is full, these pools are short of room: %v", short)
	}
	wantNoRoom(t, k, k.offerKeys(poolID, 20))
	must(t, k.offerKeys(otherPool.ID(), 1))
	full := k.State(poolID).Height

	k = newKeeper(k.Folder, 1, nil)
	k.RoomMiB = 1
	wantNoRoom(t, k, k.offerKeys(poolID, 1))
	k.nameHotKey(t, manifest.Key{1}) // a notice takes no room

	k = newKeeper(k.Folder, 1, nil)
	k.RoomMiB = 2
	must(t, k.offerKeys(poolID, 1))
	if k.State(poolID).Height != full+1 || k.ShortOfRoom() != nil {
		t.Errorf("with more room the log has %d entries after %d, and %v are short", k.State(poolID).Height, full, k.ShortOfRoom())
	}
}

func TestAFullLogFollowsATakeoverWhichMakesNoRoom(t *testing.T) {
	k := withRoom(t)
	wantNoRoom(t, k, k.offerKeys(poolID, 50))
	must(t, k.with(poolID, func(log *poollog.Log) error {
		takeover := &poollog.Takeover{
			Number: 1, Kept: poolID, HotKey: manifest.KeyOf(testpool.HotKey), Witnesses: testpool.IDs(1, 4),
		}
		entry := poollog.TakeoverEntry(*testpool.Mandate(log.State(), poollog.Order{Takeover: takeover}))
		return log.Offer([]poollog.Decided{{Entry: entry, Quorum: testpool.Votes(poollog.Endorse, 0, entry, 1, 2, 3)}})
	}))
	if height := k.State(poolID).Height; height != 1 {
		t.Fatalf("after the takeover the log has %d entries", height)
	}
	wantNoRoom(t, k, k.offerKeys(poolID, 1))
}

func TestTheLogOfAnOperatorsOnlyPoolHasNoBound(t *testing.T) {
	k := newKeeper(newFolder(t), 1, nil)
	k.RoomMiB = 1
	must(t, k.offerKeys(poolID, 55))
	if short := k.ShortOfRoom(); short != nil {
		t.Errorf("%v is short of room", short)
	}
}

// Witness 1 has 6 MiB of entries, and witness 4 is dead. With a room of 1 MiB it would follow no takeover,
// and with 5 MiB none by a new guardian.
func TestAWitnessWithAFullLogIsSilent(t *testing.T) {
	inCourt(t, func(c *court) {
		c.up = testpool.IDs(1, 3)
		full := c.keepers[1]
		dropped := filepath.Join(full.Folder, fmt.Sprintf("%x", c.id[:])+droppedSuffix)
		must(c, os.WriteFile(dropped, make([]byte, 6<<20), 0o600))
		must(c, os.WriteFile(filepath.Join(full.Folder, "other.json"), otherPool.Text(), 0o600))
		time.Sleep(2 * scanLife)
		for _, room := range []uint32{1, 5, 7} {
			full.RoomMiB = room
			for _, asker := range []cluster.OperatorID{1, 9} {
				ctx, cancel := context.WithTimeout(c.Context(), 10*time.Second)
				heard := false
				c.keepers[asker].HearWitnesses(ctx, c.id, func(h Hearing) { heard = h.States != nil })
				cancel()
				if heard != (room > 6) {
					c.Errorf("with a room of %d MiB, operator %d has heard enough: %v", room, asker, heard)
				}
			}
		}
	})
}
