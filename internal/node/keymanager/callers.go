package keymanager

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

const (
	mostConnections = 16 // open at once, for each key
	// mostReading is how many requests we serve at once for each kind of caller that lacks the hot key.
	mostReading = 1
	// requestRoom is for the requests that are being read or served, of all callers of one kind.
	// A bound for each key is not enough, since a pool can make up any number of operators. It has only one hot key.
	requestRoom = 32 << 20

	// A caller chooses how long the writing of its answer takes. So an answer that is being written holds no place at
	// which others wait. It does hold memory, and each kind of caller has a bound on that.
	mostUnread    = 32 << 20 // bytes
	mostUnreadHot = 128 << 20
)

// callerKind is a kind of client of one pool. Each kind has its own bounds, so readers cannot hold up the hot key, nor the
// operators' handovers.
type callerKind struct {
	pool       manifest.Digest
	access     logkeeper.Access
	isOperator bool
}

// workQueue names the requests that wait for the same places: those of a kind, or of one key of that kind.
type workQueue struct {
	kind callerKind
	key  manifest.Key // zero for the whole kind
}

// callers bounds the connections, the work and the memory that clients can make us hold. The zero value is ready.
type callers struct {
	mu      sync.Mutex
	open    []*caller                   // oldest first
	working map[workQueue]chan struct{} // a value for each request that is being served
}

// caller is a client's connection. Each Write is one whole answer.
type caller struct {
	net.Conn
	all    *callers
	key    manifest.Key
	cancel context.CancelFunc // ends any wait of the request that is being served
	places []chan struct{}    // those that the request holds

	// The lock of all guards these.
	kind   callerKind // as of the request
	asked  int        // the bytes of the request that have come
	unread int        // the bytes of the answer that is being written
}

// add registers a connection. If its key now has too many, the host with the most of them loses its oldest, which
// may come from a machine that has died. So a thief or a stranger that floods us crowds out only itself.
func (all *callers) add(conn net.Conn, key manifest.Key, cancel context.CancelFunc) *caller {
	c := &caller{Conn: conn, all: all, key: key, cancel: cancel}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.open = append(all.open, c)
	var same []*caller
	byHost := map[string]int{}
	for _, other := range all.open {
		if other.key == key {
			same = append(same, other)
			byHost[other.host()]++
		}
	}
	if len(same) > mostConnections {
		all.evict(slices.MaxFunc(same, func(a, b *caller) int { return byHost[a.host()] - byHost[b.host()] }))
	}
	return c
}

func (c *caller) host() string {
	host, _, _ := net.SplitHostPort(c.RemoteAddr().String())
	return host
}

// hangUp ends the connection, and does not wait.
func (c *caller) hangUp() {
	c.cancel()
	go func() { _ = c.Close() }()
}

// evict ends a connection, which then counts towards no bound. The caller holds the lock.
func (all *callers) evict(c *caller) {
	all.open = slices.DeleteFunc(all.open, func(other *caller) bool { return other == c })
	c.hangUp()
}

func (c *caller) remove() {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	c.all.open = slices.DeleteFunc(c.all.open, func(other *caller) bool { return other == c })
}

// expectRequest comes before each request, whose bytes count until the next call.
func (c *caller) expectRequest(kind callerKind) {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	c.kind, c.asked = kind, 0
}

// Read counts what is read. While a room is overfull, its longest request loses its connection.
func (c *caller) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	c.asked += n
	for c.kind.access != logkeeper.Hot {
		var longest *caller
		total := 0
		for _, other := range c.all.open {
			if other.kind != c.kind {
				continue
			}
			total += other.asked
			if longest == nil || other.asked > longest.asked {
				longest = other
			}
		}
		if total <= requestRoom {
			break
		}
		c.all.evict(longest)
	}
	return n, err
}

// beginWork waits for a place. A request outlives its connection, so without this bound a thief could pile up work by
// calling again and again. Only one request of each operator waits among its kind, so operators take turns.
func (c *caller) beginWork(ctx context.Context, kind callerKind) error {
	queues := []workQueue{{kind: kind}}
	if kind.isOperator {
		queues = []workQueue{{kind, c.key}, {kind: kind}}
	}
	for _, queue := range queues {
		places := c.join(queue)
		select {
		case places <- struct{}{}:
			c.places = append(c.places, places)
		case <-ctx.Done():
			c.endWork()
			return net.ErrClosed
		}
	}
	return nil
}

// join returns the places for which a queue waits.
func (c *caller) join(queue workQueue) chan struct{} {
	all := c.all
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.working == nil {
		all.working = map[workQueue]chan struct{}{}
	}
	if all.working[queue] == nil {
		most := mostReading
		if queue.kind.access == logkeeper.Hot {
			most = mostConnections
		}
		all.working[queue] = make(chan struct{}, most)
	}
	c.kind = queue.kind
	return all.working[queue]
}

// endWork may be called twice.
func (c *caller) endWork() {
	for _, place := range c.places {
		<-place
	}
	c.places = nil
}

func (c *caller) Write(answer []byte) (int, error) {
	c.endWork()
	c.holdUnread(len(answer))
	defer c.holdUnread(0)
	return c.Conn.Write(answer)
}

// holdUnread notes the size of the answer that is being written. If that passes the bound, it ends other connections:
// first those of keys that no longer count, and then the oldest of the host that holds most.
func (c *caller) holdUnread(bytes int) {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	c.unread = bytes
	isHot, most := c.kind.access == logkeeper.Hot, mostUnread
	if isHot {
		most = mostUnreadHot
	}
	for bytes > 0 {
		var others []*caller
		total, byHost := bytes, map[string]int{}
		for _, other := range c.all.open {
			if other != c && other.unread > 0 && other.kind == c.kind {
				others = append(others, other)
				total += other.unread
				byHost[other.host()] += other.unread
			}
		}
		if total <= most || len(others) == 0 {
			return
		}
		evicted := slices.MaxFunc(others, func(a, b *caller) int { return cmp.Compare(byHost[a.host()], byHost[b.host()]) })
		// Only one key is the hot key, so any other has been replaced.
		if replaced := slices.IndexFunc(others, func(other *caller) bool { return other.key != c.key }); isHot && replaced >= 0 {
			evicted = others[replaced]
		}
		c.all.evict(evicted)
	}
}
