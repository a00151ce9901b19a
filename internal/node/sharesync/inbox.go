package sharesync

import (
	"errors"
	"sync"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
)

// peerEvent is a frame from a peer. An event with no frame says that a link to the peer has come up.
type peerEvent struct {
	from  cluster.OperatorID
	frame []byte
}

// inbox queues events for Run, so that the Syncer never blocks a link. Each peer has its own allowance of bytes, so a
// peer that floods us loses only its own frames.
type inbox struct {
	filled chan struct{}

	mu     sync.Mutex
	events []peerEvent
	bytes  map[cluster.OperatorID]int
}

func newInbox() inbox {
	return inbox{filled: make(chan struct{}, 1), bytes: map[cluster.OperatorID]int{}}
}

// put reports whether the sender's allowance had room for the event.
func (b *inbox) put(event peerEvent, allowance int) bool {
	const overhead = 64
	b.mu.Lock()
	defer b.mu.Unlock()
	used := b.bytes[event.from] + len(event.frame) + overhead
	if used > allowance {
		return false
	}
	b.events = append(b.events, event)
	b.bytes[event.from] = used
	wait.Signal(b.filled)
	return true
}

func (b *inbox) drain() (events []peerEvent) {
	b.mu.Lock()
	defer b.mu.Unlock()
	events, b.events = b.events, nil
	clear(b.bytes)
	return events
}

// Frame queues a frame that starts with Tag. It never blocks.
func (y *Syncer) Frame(from cluster.OperatorID, frame []byte) {
	const allowance, forEachValidator = 512 << 10, 256 // bytes
	queued := y.inbox.put(peerEvent{from, frame}, allowance+forEachValidator*y.ShareDB.Contents().Validators.Len())
	if queued {
		return
	}
	line, due := y.crowded.Add(uint32(from), errCrowded)
	if due {
		y.Log.Info(line) // an honest peer can do this while our disk is slow
	}
}

var errCrowded = errors.New("the key manager has too many of that operator's frames waiting")

// DroppedFrames counts the peers' frames that a Syncer has not used, since its start.
type DroppedFrames struct {
	Malformed uint64 `json:"frames_malformed"` // those with a forged certificate too
	Crowded   uint64 `json:"frames_over_allowance"`
}

// DroppedFrames returns the counts so far.
func (y *Syncer) DroppedFrames() DroppedFrames {
	return DroppedFrames{Malformed: y.malformed.Total(), Crowded: y.crowded.Total()}
}

// dropMalformed counts a frame that no honest peer sends, and now and then names the sender in the log.
func (y *Syncer) dropMalformed(from cluster.OperatorID, why error) {
	line, due := y.malformed.Add(uint32(from), why)
	if due {
		y.Log.Warn(line)
	}
}

// Linked is called for each new link. The peer may be back from an old backup, so Run sends it our generation counts.
func (y *Syncer) Linked(peer cluster.OperatorID) {
	y.Frame(peer, nil)
}
