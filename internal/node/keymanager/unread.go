package keymanager

import (
	"cmp"
	"net"
	"slices"

	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

// A caller chooses how long the writing of its answer takes. So an answer that is being written holds no place at
// which others wait. It does hold memory, and each kind of caller of each pool has a bound on that.
const (
	mostUnread    = 32 << 20 // bytes
	mostUnreadHot = 128 << 20
)

// answering is a pool's connection, on which each Write is one whole answer.
type answering struct {
	net.Conn
	pc *poolConnection
}

func (a answering) Write(answer []byte) (int, error) {
	a.pc.endWork()
	a.pc.holdUnread(len(answer))
	defer a.pc.holdUnread(0)
	return a.Conn.Write(answer)
}

// endWork frees what a request holds for its work. It may be called twice.
func (pc *poolConnection) endWork() {
	pc.log = nil
	if pc.place != nil {
		<-pc.place
		pc.place = nil
	}
}

// holdUnread notes the size of the answer that is being written. If that passes the bound, it ends other connections:
// first those of keys that no longer count, and then the oldest of the host that holds most.
func (pc *poolConnection) holdUnread(bytes int) {
	kind := caller{pc.pool, pc.Logs.Access(pc.pool, pc.key)}
	pc.mu.Lock()
	defer pc.mu.Unlock()
	pc.unread, pc.unreadOf = bytes, kind
	most := mostUnread
	if kind.access == logkeeper.Hot {
		most = mostUnreadHot
	}
	for bytes > 0 {
		var others []*poolConnection
		total, byHost := bytes, map[string]int{}
		for _, other := range pc.connections {
			if other != pc && other.unread > 0 && other.unreadOf == kind {
				others = append(others, other)
				total += other.unread
				byHost[other.host()] += other.unread
			}
		}
		if total <= most || len(others) == 0 {
			return
		}
		evicted := slices.MaxFunc(others, func(a, b *poolConnection) int {
			return cmp.Compare(byHost[a.host()], byHost[b.host()])
		})
		// Only one key is the hot key, so any other has been replaced.
		replaced := slices.IndexFunc(others, func(other *poolConnection) bool { return other.key != pc.key })
		if kind.access == logkeeper.Hot && replaced >= 0 {
			evicted = others[replaced]
		}
		pc.evict(evicted)
	}
}
