// Package badframes counts the frames that were dropped for one cause, and says when the log should name their sender.
package badframes

import (
	"fmt"
	"math/bits"
	"sync"
)

// Count counts dropped frames by their sender. The zero Count is ready, and is safe for concurrent use.
type Count struct {
	mu     sync.Mutex
	byPeer map[uint32]uint64
	total  uint64
}

// Add counts a frame, and returns a line for the log if one is due. A line is due at a peer's first frame, and whenever
// the peer's count has doubled. So a million bad frames take twenty lines, and one peer's flood hides no other peer.
func (c *Count) Add(peer uint32, why error) (line string, due bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byPeer == nil {
		c.byPeer = map[uint32]uint64{}
	}
	c.total++
	c.byPeer[peer]++
	count := c.byPeer[peer]
	if bits.OnesCount64(count) != 1 {
		return "", false
	}
	return fmt.Sprintf("we dropped a frame from operator %d (%d so far): %v", peer, count, why), true
}

// Total returns how many frames all peers have sent.
func (c *Count) Total() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.total
}
