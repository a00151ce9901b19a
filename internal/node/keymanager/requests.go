package keymanager

import (
	"net"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

// requestRoom is for the requests that are being read or served, of all callers with one kind of access to one pool.
// A bound for each key is not enough, since a pool can make up any number of operators. It has only one hot key.
const requestRoom = 32 << 20

// asked is how much of a request has come, and from whose room that is.
type asked struct {
	caller caller
	bytes  int
}

// next reads a request. Its bytes count until the next call.
func (pc *poolConnection) next() (keyapi.Request, error) {
	from := caller{pc.pool, pc.Logs.Access(pc.pool, pc.key)}
	pc.mu.Lock()
	pc.asked = asked{caller: from}
	pc.mu.Unlock()
	if from.access == logkeeper.Hot {
		return pc.conn.Next(connectionTimeout)
	}
	return (&keyapi.Conn{Conn: asking{pc.conn, pc}}).Next(connectionTimeout)
}

// asking counts what is read. While a room is overfull, its longest request loses its connection.
type asking struct {
	net.Conn
	pc *poolConnection
}

func (a asking) Read(b []byte) (int, error) {
	n, err := a.Conn.Read(b)
	pc := a.pc
	pc.mu.Lock()
	defer pc.mu.Unlock()
	pc.asked.bytes += n
	for {
		var longest *poolConnection
		total := 0
		for _, other := range pc.connections {
			if other.asked.caller != pc.asked.caller {
				continue
			}
			total += other.asked.bytes
			if longest == nil || other.asked.bytes > longest.asked.bytes {
				longest = other
			}
		}
		if total <= requestRoom {
			return n, err
		}
		pc.evict(longest)
	}
}
