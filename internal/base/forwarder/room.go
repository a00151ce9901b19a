package forwarder

import (
	"encoding/binary"
	"sync"
	"time"
)

// A caller's window shrinks only once marks come back late. By then each of many callers has a whole window under way,
// and their votes wait behind it. The forwarder sees sooner that its budget is running out. So with each echo it says how
// much the caller may have under way: its part of what the budget can pay for within roomTime.
const (
	roomTime = 400 * time.Millisecond
	roomSize = 4
	// A key is busy for so long after a mark.
	busyTime = time.Second
	// censusLife is how long a count of the keys is used.
	censusLife = 50 * time.Millisecond
)

// census is how many keys of each pool have a line, and how many of them are busy.
type census struct {
	mu          sync.Mutex
	taken       time.Time
	lined, busy map[[32]byte]int
}

func (g *guest) isBusy() bool { return time.Since(time.Unix(0, g.markedAt.Load())) < busyTime }

// poolsOrZero is PoolsOf, but the keys that are no operators' are of pool zero.
func (n *Node) poolsOrZero(key Key) [][32]byte {
	if pools := n.PoolsOf(key[:]); len(pools) > 0 {
		return pools
	}
	return [][32]byte{{}}
}

// roomFor returns the body of a room's message. The budget is shared as in budgetOf, among the busy keys.
// An idle key must reckon with all the others, since they may all begin at once.
func (n *Node) roomFor(key Key, g *guest) []byte {
	c := &n.server.census
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.taken) >= censusLife {
		n.takeCensus()
	}
	rivals := c.lined
	if g.isBusy() {
		rivals = c.busy
	}
	// Only half of what is saved: the callers that had their echoes earlier have been promised more.
	all := int(max(n.server.work.Tokens(), 0)/2 + roomTime.Seconds()*allKeysFactor*workPerSecond)
	room := 0
	for _, pool := range n.poolsOrZero(key) {
		room = max(room, all/max(len(rivals), 1)/max(rivals[pool], 1))
	}
	return binary.BigEndian.AppendUint32(nil, uint32(room))
}

// takeCensus needs the census's mutex held.
func (n *Node) takeCensus() {
	s := n.server
	isBusy := map[Key]bool{}
	s.mu.Lock()
	for key, g := range s.guests {
		if len(g.lines) > 0 {
			isBusy[key] = g.isBusy()
		}
	}
	s.mu.Unlock()
	c := &s.census
	c.taken, c.lined, c.busy = time.Now(), map[[32]byte]int{}, map[[32]byte]int{}
	for key, busy := range isBusy {
		for _, pool := range n.poolsOrZero(key) {
			c.lined[pool]++
			if busy {
				c.busy[pool]++
			}
		}
	}
}
