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
// It may thus lack the entry without which it can take no takeover's notice. So it is a silent witness, and ends no hearing.
// A witness stops voting well before that, so that filling the log silences none of those who have voted, and hides
// nothing that waits. model/clearing/room.go has these rules. A full log still takes notices, and a few takeovers.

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

// takeoversRoom is beside the room. It is more than one offer of other entries can go over the room.
const takeoversRoom = 4 << 20

// checkRoom fails if the log may not grow, by a takeover or else by other entries.
func (p *pool) checkRoom(forTakeover bool) error {
	room, bounded := p.keeper.room()
	most := room
	if forTakeover {
		most += takeoversRoom
	}
	if bounded && p.stored() >= most {
		return fmt.Errorf("our log of the pool has filled its %d MiB, until we raise our setting pool_log_mib", room>>20)
	}
	return nil
}

// checkNotFull fails if the log could not save the next entry.
func (p *pool) checkNotFull() error { return p.checkRoom(false) }

// checkMayVote keeps the last eighth of the room free, which is more than any entry takes.
func (p *pool) checkMayVote() error {
	if room, bounded := p.keeper.room(); bounded && p.stored() >= room/8*7 {
		return fmt.Errorf("our log of the pool has nearly filled its %d MiB, until we raise our setting pool_log_mib", room>>20)
	}
	return nil
}

// checkAllowance bounds later watermarks, of which a hot key could log any number on its own. It holds also if we serve
// only this pool, since a member may serve several. Until those warn of the log's size, there is no bound.
func (p *pool) checkAllowance(spent int64) error {
	if room, _ := p.keeper.room(); spent >= room/8 && p.stored() >= room/4*3 {
		return fmt.Errorf("this hot key's later watermarks take over an eighth of our pool_log_mib of %d, and the log three "+
			"quarters. If the pool has not logged them all, the key is stolen. To go on, run `splitkey pool hot-key`", room>>20)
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
