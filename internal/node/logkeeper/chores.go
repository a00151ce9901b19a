package logkeeper

import (
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

// A pool chooses how long its log takes to read, and its entries to check. So Run never waits for a log: each pool has
// its own goroutine for the peers' frames that need one, for as long as any are waiting.

// chores are the frames that wait for one pool's log.
type chores struct {
	mu     sync.Mutex
	frames map[cluster.OperatorID][][]byte // nil unless the goroutine runs
	gained map[cluster.OperatorID]bool     // the peers whose frames have brought us something, until Run has seen that
}

// putOff never blocks: a peer with too many frames waiting loses its oldest.
func (p *pool) putOff(from cluster.OperatorID, frame []byte) {
	c := &p.chores
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.frames == nil {
		c.frames = map[cluster.OperatorID][][]byte{}
		p.keeper.gossip.working.Go(p.doChores)
	}
	queue := append(c.frames[from], frame)
	c.frames[from] = slices.Delete(queue, 0, max(0, len(queue)-queuedFrames))
}

func (p *pool) doChores() {
	for waiting := p.chores.next(); len(waiting) > 0; waiting = p.chores.next() {
		for from, frames := range waiting {
			for _, frame := range frames {
				p.keeper.noteMalformed(from, p.keeper.handleWithLog(p, source{from, p.id}, frame))
			}
		}
	}
}

// next returns all that wait. If none do, the goroutine must end.
func (c *chores) next() (waiting map[cluster.OperatorID][][]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	waiting, c.frames = c.frames, nil
	if len(waiting) > 0 {
		c.frames = map[cluster.OperatorID][][]byte{}
	}
	return waiting
}

func (c *chores) noteGain(from cluster.OperatorID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.gained == nil {
		c.gained = map[cluster.OperatorID]bool{}
	}
	c.gained[from] = true
}

// look reports whether a peer has brought us anything since the last look, and whether any frames are being handled.
func (c *chores) look(from cluster.OperatorID) (gained, busy bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	gained = c.gained[from]
	delete(c.gained, from)
	return gained, c.frames != nil
}
