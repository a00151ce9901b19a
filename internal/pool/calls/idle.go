package calls

import (
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
)

const (
	// idleLife is short, since a connection to an operator that has moved fails only after the whole timeout.
	idleLife = 20 * time.Second
	// mostSessions bounds what an operator keeps for nothing: it forgets a session only when the connection ends.
	mostSessions = 64
)

// Idle keeps a command's connections between its steps, since a handshake costs as much as a whole key's session.
// It is safe for concurrent use, and keeps nothing if it is nil.
type Idle struct {
	mu   sync.Mutex
	kept map[route]keptConnection
}

type route struct {
	operator cluster.OperatorID
	key      string
}

type keptConnection struct {
	connection
	expiry *time.Timer
}

// keep takes a sound connection over.
func (c Caller) keep(id cluster.OperatorID, link connection) {
	c.Idle.mu.Lock()
	defer c.Idle.mu.Unlock()
	if c.Idle.kept == nil {
		c.Idle.kept = map[route]keptConnection{}
	}
	c.Idle.kept[route{id, string(c.Key)}] = keptConnection{link, time.AfterFunc(idleLife, func() { _ = link.conn.Close() })}
}

func (c Caller) takeIdle(id cluster.OperatorID) (_ connection, found bool) {
	if c.Idle == nil {
		return connection{}, false
	}
	c.Idle.mu.Lock()
	defer c.Idle.mu.Unlock()
	kept, found := c.Idle.kept[route{id, string(c.Key)}]
	delete(c.Idle.kept, route{id, string(c.Key)})
	return kept.connection, found && kept.expiry.Stop()
}

// Resume hands over a kept connection, or returns nil. The operator may have hung up on it since.
func (c Caller) Resume(id cluster.OperatorID) (*keyapi.Conn, keyapi.Welcome) {
	if link, found := c.takeIdle(id); found {
		return link.conn, link.welcome
	}
	return nil, keyapi.Welcome{}
}

// Close ends the connections that are kept now.
func (i *Idle) Close() {
	if i == nil {
		return
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	for _, kept := range i.kept {
		if kept.expiry.Stop() {
			go func() { _ = kept.conn.Close() }() // that writes, and so can block
		}
	}
	clear(i.kept)
}
