package logkeeper

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// A pool chooses its own witnesses, so it can make its log as long as it likes, and a log takes disk and memory.
// An operator that serves several pools therefore gives each a room. A log that has filled it takes no more entries.
// So it cannot hear of a takeover, and must not go on clearing members: it shows no standing, and counts as silent.

// DefaultRoomMiB is the room of each pool's log, with the entries that takeovers have dropped from it.
const DefaultRoomMiB = 128

// room returns how many bytes a pool's log may take, and whether there is any bound.
func (k *Keeper) room() (bytes int64, bounded bool) {
	return int64(cmp.Or(k.RoomMiB, DefaultRoomMiB)) << 20, len(k.pools()) > 1
}

// stored returns how many bytes the pool's entries take on the disk.
func (p *pool) stored() (bytes int64) {
	name := fmt.Sprintf("%x", p.id[:])
	for _, suffix := range []string{entriesSuffix, droppedSuffix} {
		if info, err := os.Stat(filepath.Join(p.keeper.Folder, name+suffix)); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

// checkRoom fails if the log may not grow. The last entries that it has taken may have gone over the room.
func (p *pool) checkRoom() error {
	if room, bounded := p.keeper.room(); bounded && p.stored() >= room {
		return fmt.Errorf("our log of the pool has filled its %d MiB, until we raise our setting pool_log_mib", room>>20)
	}
	return nil
}

// ShortOfRoom returns, in order, the names of the pools whose logs take three quarters of their room or more.
func (k *Keeper) ShortOfRoom() (names []string) {
	room, bounded := k.room()
	for _, p := range k.pools() {
		if bounded && p.stored() >= room/4*3 {
			names = append(names, p.definition.Name)
		}
	}
	slices.Sort(names)
	return names
}
